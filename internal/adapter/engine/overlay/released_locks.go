package overlay

import (
	"maps"
	"slices"
)

// releasedLocks has the hash of each lock key that came and went between two
// checkpoints, with the sequence number of its removal. Only the log has those.
type releasedLocks struct {
	// unindexed holds the additions since the last lookup, which only bulk writes make.
	unindexed []releasedLock
	sequences map[uint64]uint64
}

type releasedLock struct{ keyHash, sequence uint64 }

func (l *releasedLocks) addRecord(r *record) {
	l.unindexed = append(l.unindexed, releasedLock{hashKey(r.Key), r.sequence})
}

func (l *releasedLocks) hasKey(key []byte) bool {
	if l.sequences == nil && len(l.unindexed) > 0 {
		l.sequences = make(map[uint64]uint64, len(l.unindexed))
	}
	for _, lock := range l.unindexed {
		l.sequences[lock.keyHash] = max(l.sequences[lock.keyHash], lock.sequence)
	}
	l.unindexed = nil
	return l.sequences[hashKey(key)] != 0
}

func (l *releasedLocks) removeBelow(floor uint64) {
	if l.unindexed = slices.DeleteFunc(l.unindexed, func(lock releasedLock) bool { return lock.sequence < floor }); len(l.unindexed) == 0 {
		l.unindexed = nil
	}
	if maps.DeleteFunc(l.sequences, func(_, sequence uint64) bool { return sequence < floor }); len(l.sequences) == 0 {
		l.sequences = nil
	}
}
