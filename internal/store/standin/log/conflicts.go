package log

import (
	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxConflictSetBytes bounds each half of the history. At the bound the older
// half is dropped early, and commits that would need it fail as too old.
const maxConflictSetBytes = 256 << 20

// conflictNodeOverheadBytes estimates the memory of one tree item without its key.
const conflictNodeOverheadBytes = 64

type versionedKey struct {
	key     string
	version kv.Version
}

// conflictSet holds the last write version of keys and ranges.
type conflictSet struct {
	// baseVersion is below every write in the set.
	baseVersion kv.Version
	byteCount   int
	points      *btree.BTreeG[versionedKey]
	// boundaries is a step function: an item's version holds up to the next item.
	boundaries *btree.BTreeG[versionedKey]
}

func newConflictSet(baseVersion kv.Version) *conflictSet {
	isLess := func(first, second versionedKey) bool { return first.key < second.key }
	return &conflictSet{baseVersion: baseVersion, points: btree.NewG(16, isLess), boundaries: btree.NewG(16, isLess)}
}

func isSingleKey(keys kv.Range) bool {
	length := len(keys.Begin)
	return len(keys.End) == length+1 && keys.End[length] == 0 && string(keys.End[:length]) == string(keys.Begin)
}

func (s *conflictSet) getRangeVersion(key versionedKey) (version kv.Version) {
	s.boundaries.DescendLessOrEqual(key, func(item versionedKey) bool {
		version = item.version
		return false
	})
	return version
}

func (s *conflictSet) insert(tree *btree.BTreeG[versionedKey], item versionedKey) {
	if _, isReplaced := tree.ReplaceOrInsert(item); !isReplaced {
		s.byteCount += len(item.key) + conflictNodeOverheadBytes
	}
}

func (s *conflictSet) addWrite(keys kv.Range, version kv.Version) {
	begin := versionedKey{string(keys.Begin), version}
	if isSingleKey(keys) {
		s.insert(s.points, begin)
		return
	}
	end := versionedKey{key: string(keys.End)}
	end.version = s.getRangeVersion(end)
	var covered []versionedKey
	s.boundaries.AscendRange(begin, end, func(item versionedKey) bool {
		covered = append(covered, item)
		return true
	})
	for _, item := range covered {
		s.boundaries.Delete(item)
		s.byteCount -= len(item.key) + conflictNodeOverheadBytes
	}
	s.insert(s.boundaries, begin)
	s.insert(s.boundaries, end)
}

func (s *conflictSet) hasWriteAfter(keys kv.Range, readVersion kv.Version) bool {
	begin := versionedKey{key: string(keys.Begin)}
	if s.getRangeVersion(begin) > readVersion {
		return true
	}
	if isSingleKey(keys) {
		item, _ := s.points.Get(begin)
		return item.version > readVersion
	}
	hasWrite := false
	visit := func(item versionedKey) bool {
		hasWrite = hasWrite || item.version > readVersion
		return !hasWrite
	}
	end := versionedKey{key: string(keys.End)}
	s.points.AscendRange(begin, end, visit)
	s.boundaries.AscendRange(begin, end, visit)
	return hasWrite
}

// conflictHistory covers the version window with two sets, so that expiry drops
// a whole set at once.
type conflictHistory struct {
	window         kv.Version
	older, current *conflictSet
}

func newConflictHistory(window, baseVersion kv.Version) *conflictHistory {
	return &conflictHistory{window: window, older: newConflictSet(baseVersion), current: newConflictSet(baseVersion)}
}

// isTooOld reports whether writes after readVersion may be unknown or expired.
func (h *conflictHistory) isTooOld(readVersion, commitVersion kv.Version) bool {
	return readVersion < h.older.baseVersion || readVersion < commitVersion-h.window
}

func (h *conflictHistory) hasConflict(reads []kv.Range, readVersion kv.Version) bool {
	for _, keys := range reads {
		if h.current.hasWriteAfter(keys, readVersion) ||
			readVersion < h.current.baseVersion && h.older.hasWriteAfter(keys, readVersion) {
			return true
		}
	}
	return false
}

// addWrites records a commit, whose version is above all earlier ones.
func (h *conflictHistory) addWrites(writes []kv.Range, version kv.Version) {
	if version-h.current.baseVersion > h.window || h.current.byteCount > maxConflictSetBytes {
		h.older, h.current = h.current, newConflictSet(version-1)
	}
	for _, keys := range writes {
		h.current.addWrite(keys, version)
	}
}
