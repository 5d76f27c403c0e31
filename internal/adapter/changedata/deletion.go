package changedata

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// OnRangeDeletion implements engine.Observer. It loads the values of the queued changes
// in span, which the scan of a new subscription would not find. It does not wait for the client.
func (s *subscription) OnRangeDeletion(ctx context.Context, region *engine.Range, span mvcc.Span) error {
	changes := s.listUnloadedChanges(span)
	var totalBytes int64
	defer func() { s.stream.memory.Release(&s.stream.share, totalBytes) }()
	for rest := changes; len(rest) > 0; {
		batch := selectBatch(rest)
		loadedBytes, err := s.loadBatch(ctx, region, batch)
		totalBytes, rest = totalBytes+loadedBytes, rest[len(batch):]
		if errors.Is(err, errCongested) || errors.Is(err, mvcc.ErrValueMissing) || errors.Is(err, mvcc.ErrCorrupt) {
			// A repeated deletion would fail again.
			s.closeQueue()
			return nil
		} else if err != nil {
			return err
		}
	}
	s.replaceChanges(changes)
	return nil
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

// replaceChanges puts the loaded results of listUnloadedChanges in the queue, whose first changes may have been sent since.
func (s *subscription) replaceChanges(loaded []change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := len(s.queue) - 1; index >= 0 && len(loaded) > 0; index-- {
		queued, last := &s.queue[index], &loaded[len(loaded)-1]
		if queued.unloaded != last.unloaded {
			continue
		}
		queued.unloaded.isReplaced.Store(true)
		previousBytes := queued.getQueuedBytes()
		*queued, loaded = change{row: last.row}, loaded[:len(loaded)-1]
		s.stream.memory.Add(&s.stream.share, queued.getQueuedBytes())
		s.stream.memory.Release(&s.stream.share, previousBytes)
		s.queueBytes += queued.getQueuedBytes() - previousBytes
	}
}
