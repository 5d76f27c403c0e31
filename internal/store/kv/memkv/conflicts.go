package memkv

import (
	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// boundary gives the last write version of the keys from key to the next boundary.
type boundary struct {
	key     string
	version kv.Version
}

// generation is a step function from keys to their last write version.
type generation struct {
	boundaries *btree.BTreeG[boundary]
	maxVersion kv.Version
}

// conflictHistory holds the write conflict ranges of at least the version
// window, in two generations so that expired ranges are dropped in bulk.
type conflictHistory struct {
	current, previous *generation
}

func newConflictHistory() *conflictHistory {
	return &conflictHistory{current: newGeneration(), previous: newGeneration()}
}

func newGeneration() *generation {
	return &generation{boundaries: btree.NewG(treeDegree, func(a, b boundary) bool { return a.key < b.key })}
}

func (h *conflictHistory) isWrittenAfter(keys kv.Range, version kv.Version) bool {
	return !keys.IsEmpty() && (h.current.isWrittenAfter(keys, version) || h.previous.isWrittenAfter(keys, version))
}

// add requires version to be at least every version added before.
func (h *conflictHistory) add(keys kv.Range, version kv.Version) {
	if keys.IsEmpty() {
		return
	}
	boundaries := h.current.boundaries
	begin := boundary{key: string(keys.Begin), version: version}
	end := boundary{key: string(keys.End)}
	end.version = h.current.getVersion(end.key)
	var covered []boundary
	boundaries.AscendRange(begin, end, func(inner boundary) bool {
		if inner.key != begin.key {
			covered = append(covered, inner)
		}
		return true
	})
	for _, inner := range covered {
		boundaries.Delete(inner)
	}
	boundaries.ReplaceOrInsert(begin)
	boundaries.ReplaceOrInsert(end)
	h.current.maxVersion = version
}

// prune drops the previous generation once it cannot conflict with a read
// version of oldestVersion or later.
func (h *conflictHistory) prune(oldestVersion kv.Version) {
	if h.previous.maxVersion <= oldestVersion && h.current.maxVersion != 0 {
		h.previous, h.current = h.current, newGeneration()
	}
}

func (g *generation) getVersion(key string) kv.Version {
	var version kv.Version
	g.boundaries.DescendLessOrEqual(boundary{key: key}, func(floor boundary) bool {
		version = floor.version
		return false
	})
	return version
}

func (g *generation) isWrittenAfter(keys kv.Range, version kv.Version) bool {
	if g.maxVersion <= version {
		return false
	}
	begin := boundary{key: string(keys.Begin)}
	isWritten := g.getVersion(begin.key) > version
	g.boundaries.AscendRange(begin, boundary{key: string(keys.End)}, func(inner boundary) bool {
		isWritten = isWritten || inner.version > version
		return !isWritten
	})
	return isWritten
}
