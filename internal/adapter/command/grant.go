package command

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// maxGrantCount bounds the waiters' requests that one release runs. Each further waiter runs its own, and then wakes the next.
const maxGrantCount = 64

// takeWaiters adds the waiters that changes concern to e.completion. It runs under the latches.
func (e *execution) takeWaiters(changes []txn.LockChange) {
	waits := e.service.waits
	for _, change := range changes {
		if change.IsAcquisition {
			buildLock := func() *kvrpcpb.LockInfo { return txn.BuildLockInfo(change.Key, change.Lock) }
			if acquisition := waits.BeginAcquisition(change.Key, buildLock); acquisition != nil {
				completion := e.getCompletion()
				completion.acquisitions = append(completion.acquisitions, acquisition)
			}
		} else if change.Lock == nil {
			e.wakeWaiters(change.Key, lockwait.Release{StartTS: change.StartTS, CommitTS: change.CommitTS})
		}
	}
}

// wakeWaiters takes the head of the queue of key, and the next one after each fair waiter that ends without the lock.
func (e *execution) wakeWaiters(key []byte, release lockwait.Release) {
	for grantCount := 0; ; grantCount++ {
		wakeUp := e.service.waits.BeginWakeUp(key, release)
		if wakeUp == nil {
			return
		}
		completion := e.getCompletion()
		completion.wakeUps = append(completion.wakeUps, wakeUp)
		if grantCount == maxGrantCount || !e.grantLock(wakeUp) {
			return
		}
	}
}

// grantLock runs the request of a fair waiter after the release and in the same
// write. No newcomer can overtake it, and the grant costs one store commit.
// If the request has no definite answer here, the waiter runs it again itself.
func (e *execution) grantLock(wakeUp *lockwait.WakeUp) (hasEndedWithoutLock bool) {
	waiter := wakeUp.GetFairWaiter()
	if waiter == nil {
		return false
	}
	if request := waiter.Request.Context; request.GetRegionId() != e.owned.ID || request.GetRegionEpoch().GetVersion() != e.region.Record.Version {
		// The region has split or merged during the wait, which the waiter's own run reports.
		return false
	}
	var batch txn.Batch
	batch.Reset(e.writer, e.inputs, &e.region, [][]byte{waiter.Mutation.Key})
	result, blocker, err := txn.ResumePessimisticLock(&batch, waiter.Request)
	effects, err := e.applyBatch(&batch, err, waiter.Request.Context)
	switch _, keyError, _ := txn.SplitError(err); {
	case keyError != nil:
		wakeUp.SetResult(nil, err)
		return true
	case err == nil && blocker == nil:
		wakeUp.SetResult(result, nil)
		e.service.reportLockHolders(effects.LockChanges)
		e.takeWaiters(effects.LockChanges)
		return len(effects.LockChanges) == 0
	}
	return false
}
