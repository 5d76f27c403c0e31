package command

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// urgentTransactionAge is the age from which a transaction's writes are urgent.
const urgentTransactionAge = 100 * time.Millisecond

// isLateInTransaction reports whether ts is urgentTransactionAge or more after
// startTS. Such a transaction has probably waited for a lock that others now wait
// for, on any adapter, so each of its commits delays a whole queue.
func isLateInTransaction(startTS, ts uint64) bool {
	return oracle.ExtractPhysical(ts)-oracle.ExtractPhysical(startTS) >= urgentTransactionAge.Milliseconds()
}

// lockRequest is the state of a KvPessimisticLock call across its waits.
type lockRequest struct {
	service *Service
	request *kvrpcpb.PessimisticLockRequest
	command writeCommand

	response *kvrpcpb.PessimisticLockResponse
	// waiter is set while the request is enqueued.
	waiter *lockwait.Waiter
	// deadline is set by the first wait and bounds all of them.
	deadline time.Time
	// isBlocked is set once the request has met a lock.
	isBlocked bool
}

// KvPessimisticLock locks keys, and waits for a blocked one as the request allows.
func (s *Service) KvPessimisticLock(ctx context.Context, request *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, error) {
	l := lockRequest{service: s, request: request}
	err := l.run(ctx)
	if err == nil {
		return l.response, nil
	}
	response := &kvrpcpb.PessimisticLockResponse{}
	if l.isBlocked && txn.IsFair(request) {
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
	l.command.returnsValues = l.request.ReturnValues
	l.command.isUrgent = !l.request.IsFirstLock && isLateInTransaction(l.request.StartVersion, l.request.ForUpdateTs)
	// Once the latch is free, a release could grant the lock to a request that then fails.
	l.command.onDiscarded = l.cancelWaiter
	// A waiter holds no latch and no admission budget.
	for err = l.attempt(ctx); err == nil && l.waiter != nil; {
		waiter := l.waiter
		l.waiter = nil
		switch outcome := l.service.waits.Wait(ctx, waiter); outcome.Kind {
		case lockwait.Resumed:
			err = l.attempt(ctx)
		case lockwait.TimedOut:
			err = txn.NewLockedError(outcome.Lock)
		case lockwait.Deadlocked:
			err = txn.NewDeadlockError(outcome.Deadlock)
		case lockwait.Released:
			err = txn.NewPessimisticRetryError(l.request, waiter.Mutation.Key, outcome.Release.StartTS, outcome.Release.CommitTS)
		case lockwait.Executed, lockwait.Canceled:
			l.setKeyResult(outcome.Result)
			err = outcome.Err
		}
	}
	return err
}

// attempt runs the request once. It sets either the response or the waiter.
func (l *lockRequest) attempt(ctx context.Context) error {
	isResumed := l.isBlocked
	err := l.service.write(ctx, l.command, func(batch *txn.Batch) (err error) {
		var blocker *txn.Blocker
		if isResumed {
			var result *kvrpcpb.PessimisticLockKeyResult
			result, blocker, err = txn.ResumePessimisticLock(batch, l.request)
			l.setKeyResult(result)
		} else {
			l.response, blocker, err = txn.PessimisticLock(batch, l.request)
		}
		if l.isBlocked = isResumed || blocker != nil; blocker != nil {
			if err := ctx.Err(); err != nil {
				return err
			}
			return l.enqueue(blocker)
		}
		return err
	})
	if err != nil {
		l.cancelWaiter()
	}
	return err
}

// enqueue runs under the latch of the blocked key.
func (l *lockRequest) enqueue(blocker *txn.Blocker) error {
	timeoutMillis := l.request.WaitTimeout
	if timeoutMillis < 0 {
		return txn.NewLockedError(blocker.Lock)
	}
	if l.deadline.IsZero() {
		timeout := lockwait.MaxWaitDuration
		if timeoutMillis > 0 && timeoutMillis < timeout.Milliseconds() {
			timeout = time.Duration(timeoutMillis) * time.Millisecond
		}
		l.deadline = time.Now().Add(timeout)
	}
	waiter := &lockwait.Waiter{Request: l.request, Mutation: blocker.Mutation, Deadline: l.deadline}
	if l.service.waits.Enqueue(waiter, blocker.Lock) != nil {
		return txn.NewBusyError()
	}
	l.waiter = waiter
	return nil
}

func (l *lockRequest) cancelWaiter() {
	if l.waiter != nil {
		l.service.waits.Cancel(l.waiter)
		l.waiter = nil
	}
}

func (l *lockRequest) setKeyResult(result *kvrpcpb.PessimisticLockKeyResult) {
	l.response = &kvrpcpb.PessimisticLockResponse{Results: []*kvrpcpb.PessimisticLockKeyResult{result}}
}

// GetLockWaitInfo lists the lock requests that wait on this adapter.
func (s *Service) GetLockWaitInfo(context.Context, *kvrpcpb.GetLockWaitInfoRequest) (*kvrpcpb.GetLockWaitInfoResponse, error) {
	return &kvrpcpb.GetLockWaitInfoResponse{Entries: s.waits.ListWaits()}, nil
}
