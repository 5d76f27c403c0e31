package command

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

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
			release := lockwait.Release{StartTS: change.StartTS, CommitTS: change.CommitTS}
			if wakeUp := waits.BeginWakeUp(change.Key, release); wakeUp != nil {
				completion := e.getCompletion()
				completion.wakeUps = append(completion.wakeUps, wakeUp)
				e.grantLock(wakeUp)
			}
		}
	}
}

// grantLock runs the request of a fair waiter after the release and in the same
// write. No newcomer can overtake it, and the grant costs one store commit.
// If the request has no definite answer here, the waiter runs it again itself.
func (e *execution) grantLock(wakeUp *lockwait.WakeUp) {
	waiter := wakeUp.GetFairWaiter()
	if waiter == nil {
		return
	}
	if request := waiter.Request.Context; request.GetRegionId() != e.owned.ID || request.GetRegionEpoch().GetVersion() != e.region.Record.Version {
		// The region has split or merged during the wait, which the waiter's own run reports.
		return
	}
	var batch txn.Batch
	batch.Reset(e.writer, e.inputs, &e.region, [][]byte{waiter.Mutation.Key})
	result, blocker, err := txn.ResumePessimisticLock(&batch, waiter.Request)
	effects, err := e.applyBatch(&batch, err, waiter.Request.Context)
	switch _, keyError, _ := txn.SplitError(err); {
	case keyError != nil:
		wakeUp.SetResult(nil, err)
	case err == nil && blocker == nil:
		wakeUp.SetResult(result, nil)
		e.service.reportLockHolders(effects.LockChanges)
		e.takeWaiters(effects.LockChanges)
	}
}
