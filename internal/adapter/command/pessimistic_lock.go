package command

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// lateTransactionAge is the age from which a transaction's writes skip the commit interval.
const lateTransactionAge = 100 * time.Millisecond

// isLateInTransaction reports whether ts is lateTransactionAge or more after
// startTS. Such a transaction has probably waited for a lock that others now wait
// for, on any adapter, so each of its commits delays a whole queue.
func isLateInTransaction(startTS, ts uint64) bool {
	return oracle.ExtractPhysical(ts)-oracle.ExtractPhysical(startTS) >= lateTransactionAge.Milliseconds()
}

// isFirstLockRequest reports whether request starts its transaction's locking. client-go sets IsFirstLock only for a statement
// with one key. For several keys it sends the batch of the primary key first, and never with fair locking.
func isFirstLockRequest(request *kvrpcpb.PessimisticLockRequest) bool {
	return request.IsFirstLock || !txn.IsFair(request) &&
		slices.ContainsFunc(request.Mutations, func(mutation *kvrpcpb.Mutation) bool { return bytes.Equal(mutation.Key, request.PrimaryLock) })
}

// lockRequest is the state of a KvPessimisticLock call across its waits.
type lockRequest struct {
	service *Service
	request *kvrpcpb.PessimisticLockRequest
	command writeCommand

	response *kvrpcpb.PessimisticLockResponse
	// waiter is enqueued if the last attempt succeeded and it is not nil.
	waiter *lockwait.Waiter
	// deadline is set by the first wait and bounds all of them.
	deadline time.Time
	// isBlocked is set once the request has met a lock.
	isBlocked bool
}

// KvPessimisticLock locks keys, and waits for a blocked one as the request allows.
func (s *Service) KvPessimisticLock(ctx context.Context, request *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, error) {
	l := lockRequest{service: s, request: request}
	response, err := l.buildResponse(l.run(ctx))
	blocked := blockedRequest{startTS: request.StartVersion, forUpdateTS: request.ForUpdateTs}
	if s.removeStaleLocks(ctx, request.Context, blocked, l.getWaitTimeout(), response.GetErrors()) {
		l = lockRequest{service: s, request: request, deadline: l.deadline}
		return l.buildResponse(l.run(ctx))
	}
	return response, err
}

// buildResponse converts the result of run.
func (l *lockRequest) buildResponse(err error) (*kvrpcpb.PessimisticLockResponse, error) {
	if err == nil {
		return l.response, nil
	}
	response := &kvrpcpb.PessimisticLockResponse{}
	if l.isBlocked && txn.IsFair(l.request) {
		response.Results = []*kvrpcpb.PessimisticLockKeyResult{{Type: kvrpcpb.PessimisticLockKeyResultType_LockResultFailed}}
	}
	response.RegionError, response.Errors, err = splitErrorList(err)
	return response, err
}

func (l *lockRequest) run(ctx context.Context) (err error) {
	if err := txn.ValidateLockMutations(l.request.Mutations); err != nil {
		return err
	}
	if l.command, err = newLockingCommand("acquire_pessimistic_lock", l.request.Context, l.request.Mutations); err != nil {
		return err
	}
	l.command.returnsValues, l.command.startTS = l.request.ReturnValues, l.request.StartVersion
	l.command.skipsCommitInterval = !l.request.IsFirstLock && isLateInTransaction(l.request.StartVersion, l.request.ForUpdateTs)
	if isFirstLockRequest(l.request) {
		l.command.newWorkTS = l.request.StartVersion
	}
	incarnation := l.service.config.Regions.Engine()
	// A waiter holds no latch and no admission budget.
	for err = l.attempt(ctx); err == nil && l.waiter != nil; {
		waiter := l.waiter
		l.waiter, l.command.newWorkTS = nil, 0
		outcome := l.service.waits.Wait(ctx, waiter)
		switch outcome.Kind {
		case lockwait.Resumed:
			err = l.attempt(ctx)
		case lockwait.TimedOut:
			err = cmp.Or(confirmFence(ctx, incarnation, l.request.Context), error(txn.NewLockedError(outcome.Lock)))
		case lockwait.Deadlocked:
			err = cmp.Or(confirmFence(ctx, incarnation, l.request.Context), error(txn.NewDeadlockError(outcome.Deadlock)))
		case lockwait.Released:
			err = txn.NewPessimisticRetryError(l.request, waiter.Mutation.Key, outcome.Release.StartTS, outcome.Release.CommitTS)
		case lockwait.Executed, lockwait.Canceled:
			l.setKeyResult(outcome.Result)
			err = outcome.Err
		}
		if waiter.IsFair() && (outcome.Kind == lockwait.Resumed || outcome.Kind == lockwait.Canceled) {
			l.service.waits.ContinueWakeUp(waiter.Mutation.Key)
		}
	}
	if err == nil && isFirstLockRequest(l.request) {
		l.service.expiry.RecordFirstLock(l.request.StartVersion, l.request.ForUpdateTs)
	}
	return err
}

// attempt runs the request once. It sets either the response or the waiter.
func (l *lockRequest) attempt(ctx context.Context) error {
	isResumed := l.isBlocked && txn.IsFair(l.request)
	return l.service.runWrite(ctx, l.command, func(batch *txn.Batch) (_ *lockWait, err error) {
		l.waiter = nil
		var blocker *txn.Blocker
		if isResumed {
			var result *kvrpcpb.PessimisticLockKeyResult
			result, blocker, err = txn.ResumePessimisticLock(batch, l.request)
			l.setKeyResult(result)
		} else {
			l.response, blocker, err = txn.PessimisticLock(batch, l.request)
		}
		if l.isBlocked = isResumed || blocker != nil; blocker != nil {
			return l.buildWait(ctx, blocker)
		}
		return nil, err
	})
}

// buildWait sets l.waiter, unless the request may not wait.
func (l *lockRequest) buildWait(ctx context.Context, blocker *txn.Blocker) (*lockWait, error) {
	if l.request.WaitTimeout < 0 {
		return nil, txn.NewLockedError(blocker.Lock)
	} else if err := ctx.Err(); err != nil {
		return nil, err
	}
	if l.deadline.IsZero() {
		l.deadline = time.Now().Add(l.getWaitTimeout())
	}
	l.waiter = &lockwait.Waiter{Request: l.request, Mutation: blocker.Mutation, Deadline: l.deadline, Share: admission.GetWaiterShare(ctx)}
	return &lockWait{waiter: l.waiter, holder: blocker.Lock}, nil
}

// getWaitTimeout returns 0 for a request that may not wait.
func (l *lockRequest) getWaitTimeout() time.Duration {
	if timeoutMillis := l.request.WaitTimeout; timeoutMillis != 0 && timeoutMillis < lockwait.MaxWaitDuration.Milliseconds() {
		return time.Duration(max(timeoutMillis, 0)) * time.Millisecond
	}
	return lockwait.MaxWaitDuration
}

func (l *lockRequest) setKeyResult(result *kvrpcpb.PessimisticLockKeyResult) {
	l.response = &kvrpcpb.PessimisticLockResponse{Results: []*kvrpcpb.PessimisticLockKeyResult{result}}
}

// redirectMovedWaiters runs until ctx ends. No release reaches the waiters of a region that has moved, so they would wait for
// their timeouts while later transactions take the row. Their next attempts get the region error instead.
func (s *Service) redirectMovedWaiters(ctx context.Context) {
	for ctx.Err() == nil {
		view := s.config.Regions.Topology()
		s.waits.ResumeWaiters(func(key []byte) bool {
			owner, isKnown := s.config.Regions.GetOwnerByKey(key)
			return isKnown && !owner.IsLocal
		})
		select {
		case <-view.Superseded():
		case <-ctx.Done():
		}
	}
}

// HasHotKey is lockwait.Manager.HasHotKey.
func (s *Service) HasHotKey(now time.Time) bool { return s.waits.HasHotKey(now) }

// GetLockWaitInfo lists the lock requests that wait on this adapter.
func (s *Service) GetLockWaitInfo(context.Context, *kvrpcpb.GetLockWaitInfoRequest) (*kvrpcpb.GetLockWaitInfoResponse, error) {
	return &kvrpcpb.GetLockWaitInfoResponse{Entries: s.waits.ListWaits()}, nil
}
