package command

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
)

// writeGroupInterval is the resolution of a write's start time in a stallTracker.
const writeGroupInterval = 100 * time.Millisecond

// minAnnouncedStall lets the other adapters notice a stall within client-go's shortest lock TTL, 3 s.
const minAnnouncedStall = 1500 * time.Millisecond

// stallTracker finds the writes that take minOutage or longer, whatever their result. Leases
// and timestamps continue while the store throttles commits, lacks the shard of some rows,
// or a region waits for lock witnesses.
type stallTracker struct {
	// newest is the last element of groups.
	newest atomic.Pointer[writeGroup]
	// probed is the group of the last successful probe commit.
	probed atomic.Pointer[writeGroup]
	// probeTS is the latest timestamp that was known at the start of a successful probe commit.
	probeTS atomicmax.Value[uint64]
	mutex   sync.Mutex
	groups  []*writeGroup
}

// writeGroup counts the writes that started within writeGroupInterval of startTime.
type writeGroup struct {
	startTime time.Time
	// probeTS is stallTracker.probeTS at startTime.
	probeTS      uint64
	runningCount atomic.Int64
	// stallDuration is the duration of the longest finished write, if that reached minOutage.
	stallDuration atomicmax.Value[time.Duration]
}

// beginWrite returns the group on which the caller must call endWrite.
func (t *stallTracker) beginWrite() *writeGroup {
	group := t.newest.Load()
	if group == nil || time.Since(group.startTime) >= writeGroupInterval {
		group = t.replaceNewestGroup(group)
	}
	group.runningCount.Add(1)
	return group
}

func (t *stallTracker) replaceNewestGroup(previous *writeGroup) *writeGroup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.newest.Load() == previous {
		group := &writeGroup{startTime: time.Now(), probeTS: t.probeTS.Load()}
		t.groups = append(slices.DeleteFunc(t.groups, func(old *writeGroup) bool {
			return time.Since(old.startTime) >= minOutage && !old.isRecovering()
		}), group)
		t.newest.Store(group)
	}
	return t.newest.Load()
}

// endWrite does nothing on a nil group.
func (g *writeGroup) endWrite() {
	if g == nil {
		return
	}
	if duration := time.Since(g.startTime); duration >= minOutage {
		g.stallDuration.Raise(duration)
	}
	g.runningCount.Add(-1)
}

// isRecovering reports whether a write of the group is stalled, or its client may not have resumed.
func (g *writeGroup) isRecovering() bool {
	return g.getRemainingRecovery() > 0
}

// getRemainingRecovery assumes that a stalled write ends now.
func (g *writeGroup) getRemainingRecovery() time.Duration {
	age := time.Since(g.startTime)
	if g.runningCount.Load() > 0 && age >= minOutage {
		return computeRecoveryDuration(age)
	}
	stall := g.stallDuration.Load()
	return stall + computeRecoveryDuration(stall) - age
}

func (t *stallTracker) getRemainingRecovery() (remaining time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, group := range t.groups {
		remaining = max(remaining, group.getRemainingRecovery())
	}
	return remaining
}

// hasOutage is true from when a write has taken minAnnouncedStall until shortly before the end of its recovery period.
func (t *stallTracker) hasOutage() bool {
	return t.getRemainingRecovery() >= computeRecoveryDuration(minAnnouncedStall)
}

func (t *stallTracker) hasRecentProbe() bool {
	group := t.probed.Load()
	return group != nil && time.Since(group.startTime) < minOutage
}

// isRecoveringFromStall is isRecovering for all writes that started at or before maxStartTime.
// A successful probe that started after expiryTS ends any stall that began before expiryTS,
// so the writes after that probe are ignored.
func (t *stallTracker) isRecoveringFromStall(maxStartTime time.Time, expiryTS uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.groups, func(group *writeGroup) bool {
		return !group.startTime.After(maxStartTime) && group.probeTS <= expiryTS && group.isRecovering()
	})
}
