package main

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	treeDegree = 16
	// lockWaitInterval is the period at which lock waiters run again and notice their timeouts.
	lockWaitInterval = 100 * time.Millisecond
)

// entry is all that a shard holds for one key, so that a command needs one lookup for each key.
type entry struct {
	key  []byte
	lock *mvcc.Lock
	// head is valid if hasHead is set. It is the overlay's head, or the one that a write has loaded.
	head               []byte
	hasHead, isOrdered bool
	// latchOwner is the write that has the key. Reads at or above pendingTS wait for it, unless that is 0.
	latchOwner *command
	pendingTS  uint64
	// latchWaiters run again when latchOwner ends, and lockWaiters when lock is removed.
	latchWaiters, lockWaiters []*command
}

// region is the state of one region. It belongs to its shard.
type region struct {
	txn.Region
	shard *shard
	// entries orders the entries that a scan must see.
	entries *btree.BTreeG[*entry]
	// records is the overlay of the history, the archive and the chunks.
	records *btree.BTreeG[kv.Pair]
}

// shard is a logically single-threaded engine for a group of regions. No method blocks.
type shard struct {
	mutex  sync.Mutex
	server *server
	index  int

	entries map[string]*entry
	// contended holds the entries that have lockWaiters.
	contended map[*entry]struct{}
	maxTS     uint64
	commits   commitCache
	runnable  []*command
	// view and batch are reused by every command.
	view  keyView
	batch txn.Batch

	// queueMutex guards the fields of combineCommands.
	queueMutex       sync.Mutex
	queued, combined []*command
	hasCombiner      bool
}

// commitCache is a direct-mapped set of start timestamps.
type commitCache [1 << 14]uint64

func (c *commitCache) getSlot(startTS uint64) *uint64 {
	return &c[(startTS>>18*31+startTS)%uint64(len(c))]
}

// IsKnownCommitted implements txn.Inputs.Commits.
func (c *commitCache) IsKnownCommitted(startTS uint64) bool { return *c.getSlot(startTS) == startTS }

func newFormat(incarnation uint64) *mvcc.Format {
	var sequence atomic.Uint64
	return &mvcc.Format{Version: mvcc.FormatVersion3, Limits: kv.DefaultLimits(), InlineValueBytes: 4 << 10,
		NewChunkID: func() mvcc.ChunkID { return mvcc.ChunkID{Incarnation: incarnation, Sequence: sequence.Add(1)} }}
}

func newRegion(bounds txn.Region, owner *shard) *region {
	return &region{Region: bounds, shard: owner,
		entries: btree.NewG(treeDegree, func(a, b *entry) bool { return bytes.Compare(a.key, b.key) < 0 }),
		records: btree.NewG(treeDegree, func(a, b kv.Pair) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

// runCommands advances commands, and those that they wake, until each is finished or suspended.
func (s *shard) runCommands(w *worker, commands []*command) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startTime := time.Now()
	s.runnable = append(s.runnable, commands...)
	for index := 0; index < len(s.runnable); index++ {
		if c := s.runnable[index]; c.stage == stagePublish {
			s.publishWrite(c)
			s.finishCommand(w, c)
		} else {
			s.runCommand(w, c)
		}
	}
	s.runnable = s.runnable[:0]
	counters.engineTime.Add(int64(time.Since(startTime)))
}

// combineCommands is runCommands without waiting: if another worker runs the shard, that one takes commands too.
func (s *shard) combineCommands(w *worker, commands []*command) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if s.queued = append(s.queued, commands...); s.hasCombiner {
		return
	}
	for s.hasCombiner = true; len(s.queued) > 0; {
		s.queued, s.combined = s.combined[:0], s.queued
		s.queueMutex.Unlock()
		s.runCommands(w, s.combined)
		s.queueMutex.Lock()
	}
	s.hasCombiner = false
}

// wakeLockWaiters lets all lock waiters check their timeouts.
func (s *shard) wakeLockWaiters(w *worker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for e := range s.contended {
		for _, c := range e.lockWaiters {
			w.dispatch(c)
		}
		e.lockWaiters = nil
	}
	clear(s.contended)
}

// runCommand runs the rule of c from its start. A rule has no effect unless it completes.
func (s *shard) runCommand(w *worker, c *command) {
	if c.isWrite() && !c.hasLatches && !s.acquireLatches(c) {
		return
	}
	v := &s.view
	v.reset(s, c)
	var err error
	if c.isWrite() {
		err = s.runWrite(c, w.now)
	} else {
		s.maxTS = max(s.maxTS, c.readTS%mvcc.MaxTimestamp)
		err = c.runReadRule(v)
	}
	c.hasRun = true
	switch {
	case err == nil && len(c.updates) > 0:
		w.writes = append(w.writes, c)
	case errors.Is(err, errNeedsStore):
		w.misses = append(w.misses, c)
	case errors.Is(err, errWaitsForWrite):
		counters.waits.Add(1)
		v.blocker.latchWaiters = append(v.blocker.latchWaiters, c)
	case errors.Is(err, errWaitsForLock):
		counters.waits.Add(1)
		s.releaseLatches(c)
		v.blocker.lockWaiters, s.contended[v.blocker] = append(v.blocker.lockWaiters, c), struct{}{}
	default:
		if err != nil {
			c.setError(err)
		}
		s.finishCommand(w, c)
	}
}

func (s *shard) finishCommand(w *worker, c *command) {
	s.releaseLatches(c)
	c.stage = stageReply
	w.finished = append(w.finished, c)
}

// acquireLatches takes the latches of all keys of c, or queues c at the first one that is taken.
func (s *shard) acquireLatches(c *command) bool {
	c.entries = c.entries[:0]
	for _, key := range c.listKeys() {
		e := s.entries[string(key)]
		if e == nil {
			e = &entry{key: bytes.Clone(key)}
			s.entries[unsafe.String(unsafe.SliceData(e.key), len(key))] = e
		} else if e.latchOwner != nil {
			counters.waits.Add(1)
			e.latchWaiters = append(e.latchWaiters, c)
			return false
		}
		c.entries = append(c.entries, e)
	}
	for _, e := range c.entries {
		e.latchOwner = c
	}
	c.hasLatches = true
	return true
}

func (s *shard) releaseLatches(c *command) {
	if !c.hasLatches {
		return
	}
	for _, e := range c.entries {
		if e.lock == nil && len(e.lockWaiters) > 0 {
			s.runnable, e.lockWaiters = append(s.runnable, e.lockWaiters...), nil
			delete(s.contended, e)
		}
		s.runnable = append(s.runnable, e.latchWaiters...)
		e.latchOwner, e.pendingTS, e.latchWaiters = nil, 0, nil
	}
	c.hasLatches = false
}

// runWrite runs the rule of a latched command, and sets its updates and mutations.
func (s *shard) runWrite(c *command, now time.Time) error {
	v, b := &s.view, &s.batch
	b.Reset(v, txn.Inputs{Commits: &s.commits}, &c.region.Region, c.keys)
	const maxEntryBytes = 8 << 20
	err := b.Apply(c.runWriteRule(b, v, now), &c.context, maxEntryBytes)
	effects := b.GetEffects()
	s.maxTS = max(s.maxTS, effects.MaxTS%mvcc.MaxTimestamp)
	if err != nil {
		return err
	}
	for _, startTS := range effects.Committed {
		*s.commits.getSlot(startTS) = startTS
	}
	encoded := mvcc.Batch{Format: s.server.format, RegionStart: c.region.Start, Updates: c.updates[:0]}
	for _, state := range v.states[:v.stateCount] {
		if _, hasRecordChange := state.DescribeChanges(); hasRecordChange {
			if err := v.loadHead(state); err != nil {
				return err
			}
		}
		if err := encoded.AddKey(v, &state.KeyState); err != nil {
			return err
		}
	}
	if len(encoded.Updates) > 0 {
		plan := encoded.MakePlan(mvcc.Transactional, maxEntryBytes)
		if len(plan.Steps) != 1 {
			return fmt.Errorf("write needs %d store transactions, expected 1", len(plan.Steps))
		}
		c.updates, c.mutations = encoded.Updates, plan.Steps[0]
	}
	return nil
}

// publishWrite makes a durable write visible.
func (s *shard) publishWrite(c *command) {
	for index := range c.updates {
		update := &c.updates[index]
		e := c.findEntry(update.Key)
		if update.HasLockChange {
			e.lock = update.Lock
		}
		if update.HasHeadChange {
			e.head, e.hasHead = update.Head, true
		}
		c.region.orderEntry(e)
	}
	for _, mutation := range c.mutations {
		switch class := mvcc.GetTableClass(mutation.Key); {
		case class == mvcc.LockClass || class == mvcc.HeadClass:
		case mutation.Type == kv.Set:
			c.region.records.ReplaceOrInsert(kv.Pair{Key: mutation.Key, Value: mutation.Value})
		case mutation.Type == kv.Clear:
			// A range clear removes only unreferenced chunks, which may stay.
			c.region.records.Delete(kv.Pair{Key: mutation.Key})
		}
	}
}

func (r *region) orderEntry(e *entry) {
	if !e.isOrdered {
		e.isOrdered = true
		r.entries.ReplaceOrInsert(e)
	}
}
