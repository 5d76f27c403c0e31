package command

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/expiry"
)

// maxRetryDelay is client-go's longest backoff after a write has failed for lack of the store.
const maxRetryDelay = 2 * time.Second

// stallTracker finds the oldest unfinished write. Leases and timestamps continue while the
// store throttles commits, lacks the shard of some rows, or a region waits for lock witnesses.
type stallTracker struct {
	open atomic.Pointer[writeGroup]

	// Only getProgress uses the rest. closed is in order of age.
	closed []*writeGroup
	// A stalled write that fails is unfinished until its retry has succeeded. failedTS is the closeTS of the first
	// such write, or 0, and maxRetryTS bounds the closeTS of the last one's retry.
	failedTS, maxRetryTS uint64
}

// writeGroup counts the writes that began between two calls of getProgress.
type writeGroup struct {
	runningCount atomic.Int64
	// closeTS is the argument of the second call.
	closeTS uint64
	// isStalled is set once the group is expiry.MinOutage old, and hasFailed if a write fails after that.
	isStalled, hasFailed atomic.Bool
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

// recordResult may precede endWrite. It does nothing on a nil group.
func (g *writeGroup) recordResult(err error) {
	if g != nil && err != nil && g.isStalled.Load() && !isKeyError(err) {
		g.hasFailed.Store(true)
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
	t.closed = slices.DeleteFunc(append(t.closed, group), func(group *writeGroup) bool {
		isFinished := group.runningCount.Load() == 0
		if group.hasFailed.Swap(false) {
			t.failedTS, t.maxRetryTS = min(cmp.Or(t.failedTS, nowTS), group.closeTS), addDuration(nowTS, maxRetryDelay+expiry.RoundInterval)
		}
		group.isStalled.Store(addDuration(group.closeTS, expiry.MinOutage) <= nowTS)
		return isFinished
	})
	progressTS := nowTS
	if len(t.closed) > 0 {
		progressTS = t.closed[0].closeTS
	}
	if progressTS > t.maxRetryTS {
		t.failedTS = 0
	}
	return min(cmp.Or(t.failedTS, progressTS), progressTS)
}
