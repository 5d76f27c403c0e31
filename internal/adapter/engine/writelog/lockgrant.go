package writelog

import (
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// LockGrant is a write that releases a lock and grants it to a waiter. It is published, and
// its latches are released, once witnesses have it. The new holder's commands then overlap
// its store commit. See journal/lock-witnesses.md.
//
// It can hold a transaction's commit, and every snapshot of the store must be valid without
// the witnesses. So until the store has it, a command that has seen it either waits for Outcome, or
// lists it in WriteOptions.Dependencies, which copies its entry into that write's log record.
// Replay ignores the duplicate.
type LockGrant struct {
	// Outcome is resolved with the store commit.
	Outcome future.Future
	updates []mvcc.KeyUpdate
	write   *Write
}

// CanBeDependencyOf reports whether plan fits in one foreground commit with the grant and the grant's dependencies.
func (g *LockGrant) CanBeDependencyOf(plan *mvcc.Plan) bool {
	return len(plan.Steps) == 1 && plan.Steps[0].Size()+g.write.request.Bytes <= min(maxForegroundBytes, g.write.region.log.stepBytes)
}

func (g *LockGrant) hasEntry(entry commitlog.Entry) bool {
	return entry.Sequence == g.write.request.Entry.Sequence
}

// LockGrants is ordered oldest first.
type LockGrants []*LockGrant

// SelectByKey returns the grants that change a key for which isSelected returns true.
func (l LockGrants) SelectByKey(isSelected func(key []byte) bool) (selected LockGrants) {
	for _, grant := range l {
		if slices.ContainsFunc(grant.updates, func(update mvcc.KeyUpdate) bool { return isSelected(update.Key) }) {
			selected = append(selected, grant)
		}
	}
	return selected
}

// SelectWithDependencies returns latest and the grants on which it depends.
func (l LockGrants) SelectWithDependencies(latest *LockGrant) (selected LockGrants) {
	for _, grant := range l {
		if grant == latest || slices.ContainsFunc(latest.write.request.DependencyEntries, grant.hasEntry) {
			selected = append(selected, grant)
		}
	}
	return selected
}

// ListLockGrants returns the published grants that the store may lack. The caller must not modify the result.
func (r *RegionLog) ListLockGrants() LockGrants {
	if grants := r.lockGrants.Load(); grants != nil {
		return *grants
	}
	return nil
}

// addLockGrant precedes the publication, so that ListLockGrants afterwards covers all that a command has seen.
func (r *RegionLog) addLockGrant(grant *LockGrant) {
	r.log.mutex.Lock()
	defer r.log.mutex.Unlock()
	r.lockGrants.Store(new(append(slices.Clip(r.ListLockGrants()), grant)))
}

// endLockGrant takes the outcome of the store commit. After an error the store is closed.
func (r *RegionLog) endLockGrant(grant *LockGrant, err error) {
	r.log.mutex.Lock()
	r.lockGrants.Store(new(slices.DeleteFunc(slices.Clone(r.ListLockGrants()), func(other *LockGrant) bool { return other == grant })))
	r.log.mutex.Unlock()
	grant.Outcome.Resolve(err)
}

// waitForLockGrants follows a checkpoint's snapshot of the overlay.
func (r *RegionLog) waitForLockGrants() {
	for _, grant := range r.ListLockGrants() {
		<-grant.Outcome.Done()
	}
}
