package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
)

// retryLockRequest is a client that sends no status check. It returns the lock that still blocks its last attempt, or nil.
func (f *fixture) retryLockRequest(request *kvrpcpb.PessimisticLockRequest) (blocking *kvrpcpb.LockInfo) {
	for range staleLockCheckInterval/lockwait.MaxWaitDuration + 2 {
		startTime := time.Now()
		response, err := f.KvPessimisticLock(f.ctx, request)
		require.NoError(f.t, err)
		require.Nil(f.t, response.RegionError)
		if len(response.Errors) == 0 {
			return nil
		}
		blocking = response.Errors[0].Locked
		require.NotNil(f.t, blocking)
		time.Sleep(lockwait.MaxWaitDuration - time.Since(startTime))
	}
	return blocking
}

// lockAfterCommit repeats a fair lock request for key after its transaction has committed.
func (f *fixture) lockAfterCommit(key []byte) {
	request := f.buildLockRequest(key, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock)
	_, err := f.lockKey(request)
	require.NoError(f.t, err)
	committed, err := f.KvPrewrite(f.ctx, f.buildOnePhaseCommit(request, []byte("value")))
	require.NoError(f.t, err)
	require.NotZero(f.t, committed.OnePcCommitTs)
	_, err = f.KvPessimisticLock(f.ctx, request)
	require.NoError(f.t, err)
}

func TestDelayedFairLockOfCommittedTransactionBlocksNoOptimisticWrite(t *testing.T) {
	for name, write := range map[string]func(*fixture, *kvrpcpb.PrewriteRequest) []*kvrpcpb.KeyError{
		"prewrite": func(f *fixture, request *kvrpcpb.PrewriteRequest) []*kvrpcpb.KeyError {
			response, err := f.KvPrewrite(f.ctx, request)
			require.NoError(f.t, err)
			require.Nil(f.t, response.RegionError)
			return response.Errors
		},
		"flush": func(f *fixture, request *kvrpcpb.PrewriteRequest) []*kvrpcpb.KeyError {
			response, err := f.KvFlush(f.ctx, &kvrpcpb.FlushRequest{
				Context: f.context, Mutations: request.Mutations, PrimaryKey: request.PrimaryLock, StartTs: request.StartVersion, Generation: 1})
			require.NoError(f.t, err)
			require.Nil(f.t, response.RegionError)
			return response.Errors
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				keys := buildKeys(2)
				for _, key := range keys {
					f.lockAfterCommit(key)
				}
				request := f.buildPrewrite(f.allocateTS(), []byte("next"), keys...)
				require.Len(t, write(f, request), len(keys))
				time.Sleep(staleLockCheckInterval)
				require.Len(t, write(f, request), len(keys))
				require.Empty(t, write(f, request))
			})
		})
	}
}

// client-go sends no status check for a transaction whose outcome it has cached, and no rollback for a primary key.
func TestDelayedFairLockOfCommittedTransactionBlocksNoWaiter(t *testing.T) {
	const mode, noWait = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock, -1
	for _, waitTimeout := range []int64{0, noWait} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			key := []byte("key")
			f.lockAfterCommit(key)
			waiter := f.buildLockRequest(key, mode)
			waiter.WaitTimeout = waitTimeout
			require.Nil(t, f.retryLockRequest(waiter))
			require.Equal(t, map[string]int{"value": 1}, f.countValues(f.allocateTS()))
		})
	}
}

func TestRepeatedLockRequestsRemoveNoUndecidedLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const mode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
		key := []byte("key")
		holder := f.buildLockRequest(key, mode)
		f.putKeys("conflict", key)
		require.Nil(t, f.retryLockRequest(holder))
		f.advanceTime(time.Minute)
		require.Equal(t, holder.StartVersion, f.retryLockRequest(f.buildLockRequest(key, mode)).GetLockVersion())
	})
}
