package command

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// staleLockCheckInterval separates an adapter's checks of one transaction that may be live.
	staleLockCheckInterval = time.Second
	// Beyond these counts a lock is not scheduled. The request that it blocks schedules it again.
	maxCheckedTransactionCount = 1024
	maxScheduledLockCount      = 4096
)

// staleLockCheckID identifies the locks that one status check decides.
type staleLockCheckID struct {
	startTS    uint64
	primaryKey string
	// rollsBackIfNotExist is unset until the lock has expired, because the primary key's lock request may still be running.
	rollsBackIfNotExist bool
}

// staleLockCheckTable has one entry for each running task of checks.
type staleLockCheckTable struct {
	mutex sync.Mutex
	// scheduled holds, by key, the locks that the task's next check covers. lockCount is their total.
	scheduled map[staleLockCheckID]map[string]*kvrpcpb.LockInfo
	lockCount int
}

// addLock reports whether the caller must start the task of id.
func (t *staleLockCheckTable) addLock(id staleLockCheckID, lock *kvrpcpb.LockInfo) (isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	locks, isRunning := t.scheduled[id]
	if t.lockCount >= maxScheduledLockCount || !isRunning && len(t.scheduled) >= maxCheckedTransactionCount {
		return false
	}
	if t.scheduled == nil {
		t.scheduled = map[staleLockCheckID]map[string]*kvrpcpb.LockInfo{}
	}
	if locks == nil {
		locks = map[string]*kvrpcpb.LockInfo{}
		t.scheduled[id] = locks
	}
	if locks[string(lock.Key)] == nil {
		t.lockCount++
	}
	locks[string(lock.Key)] = lock
	return !isRunning
}

// takeLocks ends the task of id if it returns no lock.
func (t *staleLockCheckTable) takeLocks(id staleLockCheckID) map[string]*kvrpcpb.LockInfo {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	locks := t.scheduled[id]
	if t.lockCount -= len(locks); len(locks) == 0 {
		delete(t.scheduled, id)
	} else {
		t.scheduled[id] = nil
	}
	return locks
}

// scheduleStaleLockCheck resolves lock in the background. client-go does the same, unless it has resolved an async commit of that
// transaction. It then only repeats that resolution, which misses a key that a statement's retry dropped. See journal/delayed-lock-requests.md.
func (s *Service) scheduleStaleLockCheck(lock *kvrpcpb.LockInfo) {
	id := staleLockCheckID{
		startTS: lock.LockVersion, primaryKey: string(lock.PrimaryLock), rollsBackIfNotExist: hasReachedAge(lock, s.getStaleLockCurrentTS(lock, true), 0)}
	table := &s.peers.staleLockChecks
	if !table.addLock(id, lock) {
		return
	}
	s.peers.tasks.start(func(ctx context.Context) {
		// Each check follows the requests that have seen its locks.
		for locks := table.takeLocks(id); len(locks) > 0; locks = table.takeLocks(id) {
			if !s.removeStaleSecondaryLocks(ctx, id, locks) && clock.Sleep(ctx, staleLockCheckInterval) != nil {
				return
			}
		}
	})
}

// removeStaleSecondaryLocks removes locks, which wakes their waiters, unless the transaction id may be live.
func (s *Service) removeStaleSecondaryLocks(ctx context.Context, id staleLockCheckID, locks map[string]*kvrpcpb.LockInfo) (hasEnded bool) {
	ctx, cancel := context.WithTimeout(ctx, primaryCheckTimeout)
	defer cancel()
	primaryKey := []byte(id.primaryKey)
	owner, isKnown := s.config.Regions.GetOwnerByKey(primaryKey)
	if !isKnown {
		return false
	}
	status, err := callOwner(ctx, s, owner, s.KvCheckTxnStatus, tikvpb.TikvClient.KvCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{
		Context: buildOwnerContext(owner), PrimaryKey: primaryKey, LockTs: id.startTS,
		CurrentTs:          s.getStaleLockCurrentTS(&kvrpcpb.LockInfo{LockVersion: id.startTS}, true),
		RollbackIfNotExist: id.rollsBackIfNotExist, ResolvingPessimisticLock: true, VerifyIsPrimary: true,
	})
	if err != nil || status.RegionError != nil || status.LockInfo != nil || status.Error != nil && status.Error.PrimaryMismatch == nil {
		return false
	}
	for _, lock := range locks {
		if owner, _ := s.config.Regions.GetOwnerByKey(lock.Key); owner.IsLocal {
			// After a failure, the blocked request schedules the lock again.
			_, _ = s.KVPessimisticRollback(ctx, &kvrpcpb.PessimisticRollbackRequest{
				Context: buildOwnerContext(owner), StartVersion: id.startTS, ForUpdateTs: lock.LockForUpdateTs, Keys: [][]byte{lock.Key}})
		}
	}
	return true
}
