// Package undolog keeps the values that writes replace while readers need an earlier state.
package undolog

import (
	"bytes"
	"cmp"
	"container/list"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	treeDegree          = 16
	recordOverheadBytes = 192
)

// ErrOverflow means that a snapshot's records were dropped because they exceeded the Budget.
var ErrOverflow = errors.New("writes during the read exceeded the memory for undo records")

// Record is the head or the lock that StoreKey had before a write. Both are nil if it was absent.
type Record struct {
	StoreKey, Head []byte
	Lock           *mvcc.Lock
}

func (r *Record) estimateBytes() int64 {
	lockBytes := 0
	if r.Lock != nil {
		lockBytes, _ = r.Lock.EstimateMemory()
	}
	return int64(recordOverheadBytes + len(r.StoreKey) + len(r.Head) + lockBytes)
}

// chain holds the records of one store key by ascending epoch.
type chain struct {
	storeKey []byte
	entries  []chainEntry
}

type chainEntry struct {
	// epoch is that of the newest snapshot at the time of the write.
	epoch  uint64
	record *Record
}

// findIndex returns the index of the first entry at or above epoch.
func (c *chain) findIndex(epoch uint64) int {
	index, _ := slices.BinarySearchFunc(c.entries, epoch, func(entry chainEntry, epoch uint64) int { return cmp.Compare(entry.epoch, epoch) })
	return index
}

func (c *chain) findRecord(epoch uint64) *Record {
	if index := c.findIndex(epoch); index < len(c.entries) {
		return c.entries[index].record
	}
	return nil
}

// Log holds, for each open Snapshot, the first record of each key that was written after
// it. It is empty without snapshots, and safe for concurrent use.
type Log struct {
	Budget        *memory.Account
	snapshotCount atomic.Int64

	mutex     sync.Mutex
	lastEpoch uint64
	// snapshots holds each open *Snapshot, oldest first.
	snapshots list.List
	chains    *btree.BTreeG[*chain]
}

// Snapshot is the state before all writes that were added to the log after OpenSnapshot.
type Snapshot struct {
	log   *Log
	epoch uint64
	// element is nil after Close or an overflow.
	element *list.Element
	// chains have exactly one entry between epoch and the next snapshot's.
	chains []*chain
}

// OpenSnapshot returns a snapshot, which must be closed.
func (l *Log) OpenSnapshot() *Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastEpoch++
	l.snapshotCount.Add(1)
	s := &Snapshot{log: l, epoch: l.lastEpoch}
	s.element = l.snapshots.PushBack(s)
	return s
}

// HasSnapshots reports whether a write must call AddWrite. It takes no lock.
func (l *Log) HasSnapshots() bool {
	return l.snapshotCount.Load() > 0
}

// AddWrite excludes one write from all open snapshots. It must precede the write's first visible effect.
func (l *Log) AddWrite(records []Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.snapshots.Len() == 0 {
		return
	}
	if l.chains == nil {
		l.chains = btree.NewG(treeDegree, func(a, b *chain) bool { return bytes.Compare(a.storeKey, b.storeKey) < 0 })
	}
	newest := l.snapshots.Back().Value.(*Snapshot)
	for _, record := range records {
		c := l.findChain(record.StoreKey)
		if c == nil {
			c = &chain{storeKey: record.StoreKey}
			l.chains.ReplaceOrInsert(c)
		} else if c.findRecord(newest.epoch) != nil {
			continue
		}
		// The head must not pin the store reply that it is part of.
		record.Head = bytes.Clone(record.Head)
		c.entries, newest.chains = append(c.entries, chainEntry{newest.epoch, &record}), append(newest.chains, c)
		l.Budget.Add(nil, record.estimateBytes())
	}
	for l.Budget.GetFree(l.Budget.GetUsed()) < 0 && l.snapshots.Len() > 0 {
		l.removeSnapshot(l.snapshots.Front().Value.(*Snapshot))
	}
}

func (l *Log) findChain(storeKey []byte) *chain {
	if l.chains == nil {
		return nil
	}
	c, _ := l.chains.Get(&chain{storeKey: storeKey})
	return c
}

// removeSnapshot passes to the previous snapshot the records that it needs, and drops the others.
func (l *Log) removeSnapshot(s *Snapshot) {
	var previous *Snapshot
	if element := s.element.Prev(); element != nil {
		previous = element.Value.(*Snapshot)
	}
	for _, c := range s.chains {
		index := c.findIndex(s.epoch)
		if previous != nil && c.findIndex(previous.epoch) == index {
			previous.chains = append(previous.chains, c)
			continue
		}
		l.Budget.Release(nil, c.entries[index].record.estimateBytes())
		if c.entries = slices.Delete(c.entries, index, index+1); len(c.entries) == 0 && l.snapshots.Len() > 1 {
			l.chains.Delete(c)
		}
	}
	l.snapshots.Remove(s.element)
	if s.element, s.chains = nil, nil; l.snapshotCount.Add(-1) == 0 {
		l.chains = nil
	}
}

// Close frees the records that only this snapshot needs.
func (s *Snapshot) Close() {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if s.element != nil {
		s.log.removeSnapshot(s)
	}
}

// FindRecord returns the state of storeKey in the snapshot, or nil if the key has not been written since.
func (s *Snapshot) FindRecord(storeKey []byte) (*Record, error) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if s.element == nil {
		return nil, ErrOverflow
	} else if c := s.log.findChain(storeKey); c != nil {
		return c.findRecord(s.epoch), nil
	}
	return nil, nil
}

// ListRecords is FindRecord for all store keys in keys, in ascending order.
func (s *Snapshot) ListRecords(keys kv.Range) (records []*Record, err error) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if s.element == nil {
		return nil, ErrOverflow
	} else if s.log.chains != nil {
		s.log.chains.AscendRange(&chain{storeKey: keys.Begin}, &chain{storeKey: keys.End}, func(c *chain) bool {
			if record := c.findRecord(s.epoch); record != nil {
				records = append(records, record)
			}
			return true
		})
	}
	return records, nil
}
