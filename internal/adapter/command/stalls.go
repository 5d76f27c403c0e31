package command

import (
	"slices"
	"sync/atomic"
)

// stallTracker finds the oldest unfinished write. Leases and timestamps continue while the
// store throttles commits, lacks the shard of some rows, or a region waits for lock witnesses.
type stallTracker struct {
	open atomic.Pointer[writeGroup]
	// closed is in order of age. Only getProgress uses it.
	closed []*writeGroup
}

// writeGroup counts the writes that began between two calls of getProgress.
type writeGroup struct {
	runningCount atomic.Int64
	// closeTS is the argument of the second call.
	closeTS uint64
}

// beginWrite returns the group on which the caller must call endWrite.
func (t *stallTracker) beginWrite() *writeGroup {
	for {
		group := t.open.Load()
		if group.runningCount.Add(1); t.open.Load() == group {
			return group
		}
		group.endWrite()
	}
}

// endWrite does nothing on a nil group.
func (g *writeGroup) endWrite() {
	if g != nil {
		g.runningCount.Add(-1)
	}
}

// getProgress implements expiry.Config.GetWriteProgress.
func (t *stallTracker) getProgress(nowTS uint64) uint64 {
	group := t.open.Swap(new(writeGroup))
	group.closeTS = nowTS
	t.closed = slices.DeleteFunc(append(t.closed, group), func(group *writeGroup) bool { return group.runningCount.Load() == 0 })
	if len(t.closed) == 0 {
		return nowTS
	}
	return t.closed[0].closeTS
}
