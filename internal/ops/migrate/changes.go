package migrate

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// changeOverheadBytes is the memory of an entry of changeSet apart from its key.
const changeOverheadBytes = 80

// changeInterval contains the commit timestamps of a key's unapplied changes: (afterTS, lastTS].
type changeInterval struct {
	afterTS, lastTS uint64
}

// changeSet holds the keys whose changes are not yet applied.
type changeSet struct {
	maxBytes int
	// ignored holds the commits that addChange drops.
	ignored *ownCommits

	mutex        sync.Mutex
	intervals    map[string]changeInterval
	byteCount    int
	lastChangeTS uint64
	// changedSpans holds the keys that a range deletion or an ingest may have changed, by the
	// timestamp from which snapshots show that.
	changedSpans map[uint64]spanSet
}

func newChangeSet(maxBytes int) *changeSet {
	return &changeSet{maxBytes: maxBytes, intervals: map[string]changeInterval{}, changedSpans: map[uint64]spanSet{}}
}

// addChange waits while the set is full.
func (s *changeSet) addChange(ctx context.Context, key []byte, added changeInterval) error {
	if s.ignored.containsKey(key, added.lastTS) {
		return nil
	}
	for !s.tryAddChange(key, added) {
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (s *changeSet) tryAddChange(key []byte, added changeInterval) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known, exists := s.intervals[string(key)]; exists {
		added = changeInterval{min(known.afterTS, added.afterTS), max(known.lastTS, added.lastTS)}
	} else if s.byteCount >= s.maxBytes {
		return false
	} else {
		s.byteCount += len(key) + changeOverheadBytes
	}
	s.intervals[string(key)], s.lastChangeTS = added, max(s.lastChangeTS, added.lastTS)
	return true
}

// takeKeys returns, in order, the keys that may have changed at or before
// timestamp. Those that may also have changed later stay in the set.
func (s *changeSet) takeKeys(timestamp uint64) (keys [][]byte) {
	s.mutex.Lock()
	for key, interval := range s.intervals {
		if interval.afterTS >= timestamp {
			continue
		}
		if keys = append(keys, []byte(key)); interval.lastTS > timestamp {
			s.intervals[key] = changeInterval{timestamp, interval.lastTS}
		} else {
			delete(s.intervals, key)
			s.byteCount -= len(key) + changeOverheadBytes
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// takeKeyChangedAfter removes all keys, and returns the first that has changed after timestamp, or nil.
func (s *changeSet) takeKeyChangedAfter(timestamp uint64) (first []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, interval := range s.intervals {
		if interval.lastTS > timestamp && (first == nil || key < string(first)) {
			first = []byte(key)
		}
	}
	clear(s.intervals)
	s.byteCount = 0
	return first
}

func (s *changeSet) addChangedSpan(span mvcc.Span, changeTS uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !span.IsEmpty() {
		s.changedSpans[changeTS], s.lastChangeTS = s.changedSpans[changeTS].add(span), max(s.lastChangeTS, changeTS)
	}
}

// takeChangedSpans returns all changed spans, and those among them whose change a snapshot at timestamp
// may lack. The latter stay in the set.
func (s *changeSet) takeChangedSpans(timestamp uint64) (all, later spanSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for changeTS, spans := range s.changedSpans {
		for _, span := range spans {
			if all = all.add(span); changeTS > timestamp {
				later = later.add(span)
			}
		}
		if changeTS <= timestamp {
			delete(s.changedSpans, changeTS)
		}
	}
	return all, later
}

func (s *changeSet) isHalfFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byteCount >= s.maxBytes/2
}

func (s *changeSet) getLastChangeTS() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastChangeTS
}

func (s *changeSet) raiseLastChangeTS(timestamp uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastChangeTS = max(s.lastChangeTS, timestamp)
}
