package engine

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
)

// write is a command's entry in the order of its range's writes. It runs after
// the writes that were admitted earlier on any of its keys. All latches are
// requested in one step, so the order is first come, first served and has no cycle.
type write struct {
	// done is closed when the write has been published or has failed.
	done chan struct{}
	// err is the commit's error, set before done is closed.
	err          error
	isCommitting atomic.Bool
	isReleased   atomic.Bool

	keyHashes    []uint64
	predecessors []*write
	marks        []*lockEntry
	// contention is WriteOptions.Contention.
	contention ContentionObserver
}

// ContentionObserver lets a command exclude from its latency the time that it waits
// for the latches of other commands with an observer. Its methods must not block.
type ContentionObserver interface {
	OnLatchWaitBegin()
	OnLatchWaitEnd()
}

// admit requests the latches of w.keyHashes.
func (r *Range) admit(w *write, noWait bool) error {
	w.done = make(chan struct{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return ErrRangeClosed
	}
	if noWait && (r.exclusive != nil || slices.ContainsFunc(w.keyHashes, func(keyHash uint64) bool { return r.latches[keyHash] != nil })) {
		return ErrWouldBlock
	}
	if r.latches == nil {
		r.latches = map[uint64]*write{}
	}
	if r.exclusive != nil {
		w.predecessors = append(w.predecessors, r.exclusive)
	}
	for _, keyHash := range w.keyHashes {
		holder := r.latches[keyHash]
		if count := len(w.predecessors); holder != nil && holder != w && (count == 0 || w.predecessors[count-1] != holder) {
			w.predecessors = append(w.predecessors, holder)
		}
		r.latches[keyHash] = w
	}
	r.register(w)
	return nil
}

// admitExclusive requests the latches of all keys. The caller holds r.mutex.
func (r *Range) admitExclusive() (*write, error) {
	if r.isClosed {
		return nil, ErrRangeClosed
	}
	r.exclusive = &write{done: make(chan struct{}), predecessors: slices.Collect(maps.Keys(r.writes))}
	r.register(r.exclusive)
	return r.exclusive, nil
}

func (r *Range) register(w *write) {
	if r.writes == nil {
		r.writes = map[*write]struct{}{}
	}
	r.writes[w] = struct{}{}
}

// acquire waits for the latches of an admitted write. After an error the write
// releases itself, once its predecessors are done.
func (r *Range) acquire(ctx context.Context, w *write) error {
	for _, predecessor := range w.predecessors {
		if err := r.waitForPredecessor(ctx, w, predecessor); err != nil {
			go func() {
				for _, predecessor := range w.predecessors {
					<-predecessor.done
				}
				r.release(w, nil)
			}()
			return err
		}
	}
	w.predecessors = nil
	return nil
}

func (r *Range) waitForPredecessor(ctx context.Context, w, predecessor *write) error {
	if w.contention != nil && predecessor.contention != nil && !predecessor.isReleased.Load() {
		w.contention.OnLatchWaitBegin()
		defer w.contention.OnLatchWaitEnd()
	}
	return r.engine.wait(ctx, predecessor.done)
}

// release ends a write. Readers see the effect of publish, which may be nil, and
// the removal of the pending marks as one step.
func (r *Range) release(w *write, publish func()) {
	r.mutex.Lock()
	if publish != nil {
		publish()
	}
	for _, entry := range w.marks {
		r.locks.ClearPending(entry)
	}
	for _, keyHash := range w.keyHashes {
		if r.latches[keyHash] == w {
			delete(r.latches, keyHash)
		}
	}
	if r.exclusive == w {
		r.exclusive = nil
	}
	if delete(r.writes, w); len(r.writes) == 0 && len(w.keyHashes) > maxRetainedLatches {
		r.latches = nil
	}
	r.mutex.Unlock()
	w.isReleased.Store(true)
	close(w.done)
}

// maxRetainedLatches is the command size after which an idle range frees its
// latch map, because a map never shrinks.
const maxRetainedLatches = 64

// markPending makes reads of key at or above ts wait for w. The caller holds r.mutex.
func (r *Range) markPending(w *write, key []byte, ts uint64) {
	if entry := r.locks.MarkPending(key, w, ts); entry != nil {
		w.marks = append(w.marks, entry)
	}
}

// listWrites returns the writes in progress, or only those that are committing.
func (r *Range) listWrites(onlyCommitting bool) []*write {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var writes []*write
	for w := range r.writes {
		if !onlyCommitting || w.isCommitting.Load() {
			writes = append(writes, w)
		}
	}
	return writes
}

// waitForWrites waits for the writes that listWrites returns now.
func (r *Range) waitForWrites(ctx context.Context, onlyCommitting bool) error {
	for _, w := range r.listWrites(onlyCommitting) {
		if err := r.engine.wait(ctx, w.done); err != nil {
			return err
		}
	}
	return nil
}

// waitForOutcome returns the result of a write that has begun to commit. When
// the lease is lost it gives up, and the write keeps its latches until it is settled.
func (r *Range) waitForOutcome(w *write) error {
	if !w.isReleased.Load() && r.engine.wait(context.Background(), w.done) != nil {
		return ErrUnknownOutcome
	}
	return w.err
}
