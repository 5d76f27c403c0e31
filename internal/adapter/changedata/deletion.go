package changedata

import (
	"context"
	"errors"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// This file keeps the values of queued changes that a range deletion removes. The scan of a new subscription would not find them.

// PreloadValues implements engine.Observer. It does not wait for the client.
func (s *subscription) PreloadValues(ctx context.Context, region *engine.Range, span mvcc.Span) error {
	for rest := s.listUnloadedChanges(span); len(rest) > 0; {
		batch := selectBatch(rest)
		if err := s.loadQueuedBatch(ctx, region, batch); isPermanentLoadError(err) {
			return nil // OnRangeDeletion ends the subscription, unless a concurrent deletion has loaded the batch.
		} else if err != nil {
			return err
		}
		rest = rest[len(batch):]
	}
	return nil
}

// OnRangeDeletion implements engine.Observer. Writes wait for it, so it loads at most one batch. With more it ends the subscription, unless canPreload is set.
func (s *subscription) OnRangeDeletion(ctx context.Context, region *engine.Range, span mvcc.Span, canPreload bool) error {
	changes, err := s.listUnloadedChanges(span), errCongested
	if len(selectBatch(changes)) == len(changes) {
		err = s.loadQueuedBatch(ctx, region, changes)
	} else if canPreload {
		return engine.ErrNeedsPreload
	}
	if isPermanentLoadError(err) {
		s.closeQueue()
		return nil
	}
	return err
}

// isPermanentLoadError reports whether a repeated deletion would get err again.
func isPermanentLoadError(err error) bool {
	return errors.Is(err, errCongested) || errors.Is(err, mvcc.ErrValueMissing) || errors.Is(err, mvcc.ErrCorrupt)
}

// loadQueuedBatch completes the changes in the queue of which batch has copies.
func (s *subscription) loadQueuedBatch(ctx context.Context, region *engine.Range, batch []change) error {
	loadedBytes, err := s.loadBatch(ctx, region, batch)
	defer s.stream.releaseMemory(loadedBytes)
	if err == nil {
		s.replaceChanges(batch)
	}
	return err
}

// listUnloadedChanges returns copies of the queued changes in span that lack their values.
func (s *subscription) listUnloadedChanges(span mvcc.Span) (changes []change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range s.queue {
		if queued.needsLoad() && span.Contains(queued.row.Key) {
			changes = append(changes, queued)
		}
	}
	return changes
}

// replaceChanges puts the loaded results of listUnloadedChanges in the queue. Any of them may have been sent or replaced since.
func (s *subscription) replaceChanges(loaded []change) {
	rows := make(map[*unloadedVersion]*cdcpb.Event_Row, len(loaded))
	for index := range loaded {
		rows[loaded[index].unloaded] = &loaded[index].row
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := 0; index < len(s.queue) && len(rows) > 0; index++ {
		queued := &s.queue[index]
		if !queued.needsLoad() || rows[queued.unloaded] == nil {
			continue
		}
		replaced, previousBytes := queued.unloaded, queued.getQueuedBytes()
		queued.unloaded.isReplaced.Store(true)
		*queued = change{row: *rows[replaced]}
		delete(rows, replaced)
		s.stream.addMemory(queued.getQueuedBytes() - previousBytes)
		s.queueBytes += queued.getQueuedBytes() - previousBytes
	}
}
