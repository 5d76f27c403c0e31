package engine

import (
	"cmp"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// handOver is a write that releases a lock and grants it to a waiter. It is published, and
// its latches are released, once witnesses have it. The new holder's commands then overlap
// its store commit. See journal/lock-witnesses.md.
//
// It can hold a transaction's commit, and every snapshot of the store must be valid without
// the witnesses. So until the store has it, whatever has seen it either waits, or carries a
// copy of its entry in its own log record. Replay ignores the duplicate.
type handOver struct {
	// outcome ends with the store commit.
	outcome future.Future
	updates []mvcc.KeyUpdate
	request *groupcommit.Request
}

// handOverList holds a stream's published hand-overs that the store may lack, oldest first. It is immutable.
type handOverList []*handOver

func (s *stream) listHandOvers() handOverList {
	if list := s.handOvers.Load(); list != nil {
		return *list
	}
	return nil
}

// addHandOver precedes the publication, so that listHandOvers afterwards covers all that a command has seen.
func (s *stream) addHandOver(h *handOver) {
	s.engine.log.mutex.Lock()
	defer s.engine.log.mutex.Unlock()
	s.handOvers.Store(new(append(slices.Clip(s.listHandOvers()), h)))
}

// endHandOver takes the outcome of the store commit. After an error the engine is closed.
func (s *stream) endHandOver(h *handOver, err error) {
	s.engine.log.mutex.Lock()
	s.handOvers.Store(new(slices.DeleteFunc(slices.Clone(s.listHandOvers()), func(other *handOver) bool { return other == h })))
	s.engine.log.mutex.Unlock()
	h.outcome.Resolve(err)
}

// selectSeen returns the hand-overs that change one of reader's keys.
func (l handOverList) selectSeen(reader *keyReader) (seen handOverList) {
	for _, h := range l {
		if slices.ContainsFunc(h.updates, func(update mvcc.KeyUpdate) bool { return reader.findState(update.Key) != nil }) {
			seen = append(seen, h)
		}
	}
	return seen
}

// waitForStore must be followed by a check of the lease or by a commit, which fail if a hand-over did.
func (l handOverList) waitForStore(store *tables.Reader) error {
	for _, h := range l {
		if err := store.WaitFor(&h.outcome); err != nil {
			return err
		}
	}
	return nil
}

// waitForHandOvers follows a checkpoint's snapshot of the overlay.
func (s *stream) waitForHandOvers() {
	for _, h := range s.listHandOvers() {
		<-h.outcome.Done()
	}
}

// waitForHandOvers follows a read. A scan or a list of locks does not record the keys that it has seen.
func (s *snapshot) waitForHandOvers() error {
	seen := s.region.stream.listHandOvers()
	if !s.hasScanned && len(s.states) > 0 {
		seen = seen.selectSeen(&s.keyReader)
	}
	return seen.waitForStore(&s.store)
}

// Prefetch implements mvcc.KeyReader. It waits for the hand-overs of s.states, which keyReader.Prefetch drops.
func (s *snapshot) Prefetch(keys [][]byte, depth mvcc.PrefetchDepth) error {
	if err := s.region.stream.listHandOvers().selectSeen(&s.keyReader).waitForStore(&s.store); err != nil {
		return err
	}
	for _, state := range s.states {
		s.earlierKeys = append(s.earlierKeys, state.Key)
	}
	return s.keyReader.Prefetch(keys, depth)
}

// orderAfterHandOvers follows prepare, and returns its error or that of a wait.
func (w *writer) orderAfterHandOvers(options WriteOptions, prepareErr error) error {
	unsettled := w.region.stream.listHandOvers()
	seen := unsettled.selectSeen(&w.keyReader)
	if len(seen) == 0 {
		return prepareErr
	}
	if latest := seen[len(seen)-1]; prepareErr == nil && w.canOverlap(options, latest) {
		for _, h := range unsettled {
			if h == latest || slices.ContainsFunc(latest.request.CarriedEntries, h.hasEntry) {
				w.carried = append(w.carried, h)
			}
		}
		seen = slices.DeleteFunc(seen, func(h *handOver) bool { return slices.Contains(w.carried, h) })
	}
	return cmp.Or(seen.waitForStore(&w.store), prepareErr)
}

func (h *handOver) hasEntry(entry commitlog.Entry) bool {
	return entry.Sequence == h.request.Entry.Sequence
}

// canOverlap reports whether the write can go on without holding its latches until the store has latest.
func (w *writer) canOverlap(options WriteOptions, latest *handOver) bool {
	if len(w.batch.Updates) == 0 {
		return !options.NoWait
	}
	return !options.IsBulk && len(w.plan.Steps) == 1 &&
		w.plan.Steps[0].Size()+latest.request.Bytes <= min(maxForegroundBytes, w.region.engine.stepBytes)
}

// carryEntries moves w.carried into the request.
func (w *writer) carryEntries() {
	if s, entry := &w.region.stream, &w.request.Entry; len(w.carried) > 0 && entry.Sequence == 0 {
		// A record's key is its highest sequence number, which must not be a copy's.
		entry.Stream = s.id
		s.assignSequence(entry, floorEntryBytes)
	}
	for _, h := range w.carried {
		w.request.CarriedEntries = append(w.request.CarriedEntries, h.request.Entry)
		w.request.Bytes += mvcc.Step(h.request.Entry.Mutations).Size()
	}
	w.carried = nil // Otherwise each hand-over of a hot key would keep all earlier ones in memory.
}

// getPendingWrite returns what the command's own answer waits for.
func (w *writer) getPendingWrite() PendingWrite {
	switch {
	case w.handOver != nil:
		return PendingWrite{region: w.region, outcome: &w.handOver.outcome}
	case len(w.batch.Updates) > 0:
		return PendingWrite{region: w.region, outcome: &w.latches.Outcome}
	case len(w.carried) > 0:
		return PendingWrite{region: w.region, outcome: &w.carried[len(w.carried)-1].outcome}
	default:
		return PendingWrite{}
	}
}
