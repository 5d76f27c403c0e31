package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// sendLockRequest returns the start timestamp of the lock that fails request, or 0 after success.
func (f *fixture) sendLockRequest(request *kvrpcpb.PessimisticLockRequest) (lockTS uint64) {
	response, err := f.KvPessimisticLock(f.ctx, request)
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
	if len(response.Errors) == 0 {
		return 0
	}
	require.NotNil(f.t, response.Errors[0].Locked)
	return response.Errors[0].Locked.LockVersion
}

// waitForBackgroundCheck outlasts, in virtual time, a check of a stale lock and its store commit.
func waitForBackgroundCheck() { time.Sleep(10 * time.Millisecond) }

// lockAfterCommit repeats a fair lock request for key after its transaction has committed.
func (f *fixture) lockAfterCommit(key []byte) (startTS uint64) {
	request := f.buildLockRequest(key, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock)
	_, err := f.lockKey(request)
	require.NoError(f.t, err)
	committed, err := f.KvPrewrite(f.ctx, f.buildOnePhaseCommit(request, []byte("value")))
	require.NoError(f.t, err)
	require.NotZero(f.t, committed.OnePcCommitTs)
	require.Zero(f.t, f.sendLockRequest(request))
	return request.StartVersion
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
				// client-go repeats the request without a backoff, because the cached status has no TTL.
				for range staleLockCheckWait / minCountedWait {
					require.Len(t, write(f, request), len(keys))
				}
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
			f.advanceTime(time.Minute)
			waiter := f.buildLockRequest(key, mode)
			waiter.WaitTimeout = waitTimeout
			require.Zero(t, f.sendLockRequest(waiter))
			require.Equal(t, waiter.StartVersion, f.sendLockRequest(f.buildLockRequest(key, mode)))
			require.Equal(t, map[string]int{"value": 1}, f.countValues(f.allocateTS()))
		})
	}
}

func TestRemovalOfRecentStaleLockDependsOnlyOnRequests(t *testing.T) {
	const mode, noWait = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock, -1
	for waitTimeout, expectedFailureCount := range map[int64]int{0: 3, 500: 7, noWait: 31} {
		for _, delay := range []time.Duration{0, 4 * time.Second} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				key := []byte("key")
				lockTS := f.lockAfterCommit(key)
				waiter, other := f.buildLockRequest(key, mode), f.buildLockRequest(key, mode)
				waiter.WaitTimeout, other.WaitTimeout = waitTimeout, waitTimeout
				for range expectedFailureCount {
					require.Equal(t, lockTS, f.sendLockRequest(waiter))
					require.Equal(t, lockTS, f.sendLockRequest(other))
					f.advanceTime(delay)
				}
				require.Zero(t, f.sendLockRequest(waiter))
			})
		}
	}
}

func TestRepeatedLockRequestsRemoveNoUnexpiredLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const mode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
		key := []byte("key")
		holder := f.buildLockRequest(key, mode)
		f.putKeys("conflict", key)
		require.Zero(t, f.sendLockRequest(holder))
		_, err := f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{
			Context: f.context, PrimaryLock: key, StartVersion: holder.StartVersion, AdviseLockTtl: 61_000})
		require.NoError(t, err)
		earlyWaiter := f.buildLockRequest(key, mode)
		f.advanceTime(time.Minute)
		lateWaiter := f.buildLockRequest(key, mode)
		for range 10 {
			require.Equal(t, holder.StartVersion, f.sendLockRequest(earlyWaiter))
			require.Equal(t, holder.StartVersion, f.sendLockRequest(lateWaiter))
		}
	})
}

// The key has no record of the transaction, which has committed with another primary key.
func TestExpiredLockOnFormerPrimaryKeyBlocksNoWaiter(t *testing.T) {
	for name, startsAfterExpiry := range map[string]bool{"early waiter": false, "late waiter": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				key := []byte("key")
				delayed := f.buildLockRequest(key, fairMode)
				require.Zero(t, f.sendLockRequest(delayed))
				waiter := f.buildLockRequest(key, fairMode)
				f.advanceTime(time.Minute)
				if startsAfterExpiry {
					waiter = f.buildLockRequest(key, fairMode)
				}
				for range staleLockCheckWait/time.Second - 1 {
					require.Equal(t, delayed.StartVersion, f.sendLockRequest(waiter), "the first checks are left to the client, as on TiKV")
				}
				require.Zero(t, f.sendLockRequest(waiter))
			})
		})
	}
}

func TestCheckOfLockThatHasJustExpiredIsLeftToClient(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		holder := f.buildLockRequest(key, fairMode)
		require.Zero(t, f.sendLockRequest(holder))
		waiter := f.buildLockRequest(key, fairMode)
		f.advanceTime(time.Duration(holder.LockTtl)*time.Millisecond + time.Second)
		for range 2 * staleLockCheckWait / time.Second {
			require.Equal(t, holder.StartVersion, f.sendLockRequest(waiter))
		}
	})
}

func TestBlockedRequestIsCountedAmongManyOthers(t *testing.T) {
	var requests blockedRequests
	for round := range uint64(4) {
		require.Equal(t, round == 3, requests.addWait(blockedRequest{}, time.Second))
		for index := range uint64(maxBlockedRequestCount - 1) {
			requests.addWait(blockedRequest{lockTS: round + 1, startTS: index}, 0)
		}
		require.LessOrEqual(t, len(requests.waits)+len(requests.previousWaits), 2*maxBlockedRequestCount)
	}
}

func TestDelayedFairLockExpiresAfterItsCommitRecordIsCollected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const mode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
		key := []byte("key")
		delayed := f.buildLockRequest(key, mode)
		require.Zero(t, f.sendLockRequest(delayed))
		deletion := f.buildOnePhaseCommit(delayed, nil)
		deletion.Mutations[0].Op = kvrpcpb.Op_Del
		f.requirePrewrite(deletion)
		require.Zero(t, f.sendLockRequest(delayed))
		f.collectGarbage(f.allocateTS())

		waiter := f.buildLockRequest(key, mode)
		for range 2 * staleLockCheckWait / time.Second {
			require.Equal(t, delayed.StartVersion, f.sendLockRequest(waiter), "the lock's TTL has not passed")
		}
		f.advanceTime(staleLockCheckAge)
		require.Zero(t, f.sendLockRequest(f.buildLockRequest(key, mode)))
	})
}

// After it has resolved an async commit, client-go answers each further lock of that transaction by
// resolving the same keys again. A key that a statement's retry has dropped is not among them.
func TestLockOnKeyOutsideItsTransactionBlocksNoWriter(t *testing.T) {
	primaryKey := []byte("primary")
	for name, test := range map[string]struct {
		// prepare receives the request that has locked the primary key.
		prepare   func(*fixture, *kvrpcpb.PessimisticLockRequest)
		isRemoved bool
	}{
		"committed": {func(f *fixture, primary *kvrpcpb.PessimisticLockRequest) {
			f.requirePrewrite(f.buildOnePhaseCommit(primary, []byte("value")))
		}, true},
		"former primary key, expired": {func(f *fixture, primary *kvrpcpb.PessimisticLockRequest) {
			f.releaseLock(primary)
			f.advanceTime(30 * time.Second)
		}, true},
		"former primary key, not expired": {(*fixture).releaseLock, false},
		"live": {func(f *fixture, primary *kvrpcpb.PessimisticLockRequest) {
			_, err := f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{
				Context: f.context, PrimaryLock: primaryKey, StartVersion: primary.StartVersion, AdviseLockTtl: 31_000})
			require.NoError(f.t, err)
			f.advanceTime(30 * time.Second)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				key, primary := []byte("key"), f.buildLockRequest(primaryKey, fairMode)
				require.Zero(t, f.sendLockRequest(primary))
				dropped := *primary
				dropped.Mutations = []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}}
				require.Zero(t, f.sendLockRequest(&dropped))
				test.prepare(f, primary)

				writer := f.buildLockRequest(key, fairMode)
				writer.WaitTimeout = -1
				for range staleLockCheckWait / minCountedWait {
					require.Equal(t, primary.StartVersion, f.sendLockRequest(writer))
					waitForBackgroundCheck()
				}
				require.Equal(t, test.isRemoved, f.sendLockRequest(writer) == 0)
			})
		})
	}
}

func (f *fixture) releaseLock(request *kvrpcpb.PessimisticLockRequest) {
	response, err := f.KVPessimisticRollback(f.ctx, &kvrpcpb.PessimisticRollbackRequest{
		Context: f.context, StartVersion: request.StartVersion, ForUpdateTs: request.ForUpdateTs, Keys: [][]byte{request.Mutations[0].Key}})
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
}
