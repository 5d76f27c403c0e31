package command

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func (f *fixture) collectGarbage(collectionTS uint64) {
	region, regionError := f.config.Regions.OpenRegion(f.ctx, f.context.RegionId)
	require.Nil(f.t, regionError)
	require.NoError(f.t, region.Range.CollectGarbage(f.ctx, collectionTS))
}

func (f *fixture) requireSafePointRefusal(response interface{ GetErrors() []*kvrpcpb.KeyError }, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
	require.Len(f.t, response.GetErrors(), 1)
	require.Contains(f.t, response.GetErrors()[0].Abort, "StartTsBelowSafePoint")
}

func TestRequestDelayedPastGarbageCollectionWritesNothing(t *testing.T) {
	type delayedRequest func(*fixture, *kvrpcpb.PrewriteRequest)
	sendPrewrite := func(useAsyncCommit, tryOnePC bool, actions ...kvrpcpb.PrewriteRequest_PessimisticAction) delayedRequest {
		return func(f *fixture, request *kvrpcpb.PrewriteRequest) {
			request.UseAsyncCommit, request.TryOnePc = useAsyncCommit, tryOnePC
			if len(actions) > 0 {
				request.ForUpdateTs, request.PessimisticActions = request.StartVersion, actions
			}
			f.requireSafePointRefusal(f.KvPrewrite(f.ctx, request))
		}
	}
	sendLock := func(mode kvrpcpb.PessimisticLockWakeUpMode) delayedRequest {
		return func(f *fixture, request *kvrpcpb.PrewriteRequest) {
			lock := f.buildLockRequest(request.PrimaryLock, mode)
			lock.StartVersion, lock.ForUpdateTs = request.StartVersion, request.StartVersion
			f.requireSafePointRefusal(f.KvPessimisticLock(f.ctx, lock))
		}
	}
	for name, sendDelayed := range map[string]delayedRequest{
		"two phases":            sendPrewrite(false, false),
		"async commit":          sendPrewrite(true, false),
		"one phase":             sendPrewrite(false, true),
		"locked key":            sendPrewrite(false, true, kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK),
		"unlocked key":          sendPrewrite(false, true, kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK),
		"lazy constraint check": sendPrewrite(false, true, kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK),
		"normal lock":           sendLock(kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal),
		"fair lock":             sendLock(kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock),
		"flush": func(f *fixture, request *kvrpcpb.PrewriteRequest) {
			f.requireSafePointRefusal(f.KvFlush(f.ctx, &kvrpcpb.FlushRequest{
				Context: f.context, Mutations: request.Mutations, PrimaryKey: request.PrimaryLock, StartTs: request.StartVersion, Generation: 1}))
		},
	} {
		for outcome, isCommitted := range map[string]bool{"commit": true, "rollback": false} {
			t.Run(name+" after a "+outcome, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					key := []byte("row")
					startTS := f.prewriteKeys("delayed", key)
					if isCommitted {
						f.commitKeys(startTS, key)
						f.deleteInOnePhase(key)
					} else {
						_, err := f.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{Context: f.context, StartVersion: startTS, Keys: [][]byte{key}})
						require.NoError(t, err)
					}
					f.collectGarbage(f.allocateTS())

					sendDelayed(f, f.buildPrewrite(startTS, []byte("delayed"), key))
					require.Empty(t, f.scanAllLocks())
					require.Empty(t, f.countValues(f.allocateTS()))
				})
			})
		}
	}
}

func (f *fixture) requirePrewrite(request *kvrpcpb.PrewriteRequest) *kvrpcpb.PrewriteResponse {
	f.t.Helper()
	response, err := f.KvPrewrite(f.ctx, request)
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
	require.Empty(f.t, response.Errors)
	return response
}

func (f *fixture) deleteInOnePhase(key []byte) {
	request := f.buildPrewrite(f.allocateTS(), nil, key)
	request.TryOnePc, request.Mutations[0].Op = true, kvrpcpb.Op_Del
	require.NotZero(f.t, f.requirePrewrite(request).OnePcCommitTs)
}

func TestRetryBelowSafePointReportsNoFailureOfCommittedTransaction(t *testing.T) {
	for name, tryOnePC := range map[string]bool{"async commit": false, "one phase": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				keys := buildKeys(2)
				request := f.buildPrewrite(f.allocateTS(), []byte("value"), keys...)
				request.Context, request.UseAsyncCommit, request.TryOnePc = f.buildContext(keys[0]), !tryOnePC, tryOnePC
				commitTS := f.requirePrewrite(request).OnePcCommitTs
				if !tryOnePC {
					commitTS = f.commitKeys(request.StartVersion, keys...)
				}
				request.Context.IsRetryRequest = true

				f.deleteInOnePhase(keys[0])
				f.collectGarbage(f.allocateTS())
				response := f.requirePrewrite(request)
				require.Equal(t, commitTS, max(response.OnePcCommitTs, response.MinCommitTs), "the second key has the commit record")
				require.Equal(t, map[string]int{"value": 1}, f.countValues(f.allocateTS()))

				f.deleteInOnePhase(keys[1])
				f.collectGarbage(f.allocateTS())
				_, err := f.KvPrewrite(f.ctx, request)
				require.ErrorIs(t, err, txn.ErrOutcomeCollected)
				require.Empty(t, f.countValues(f.allocateTS()))
			})
		})
	}
}

func TestTransactionBelowSafePointCommitsKeysThatItHasLocked(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(3)
		lock := f.buildLockRequest(keys[0], kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal)
		_, err := f.lockKey(lock)
		require.NoError(t, err)
		startTS := f.prewriteKeys("value", keys[1])
		f.collectGarbage(f.allocateTS())

		f.requirePrewrite(f.buildOnePhaseCommit(lock, []byte("value")))
		duplicate := f.buildPrewrite(startTS, []byte("value"), keys[1:]...)
		duplicate.Mutations[1].Op = kvrpcpb.Op_CheckNotExists
		f.requirePrewrite(duplicate)
		f.commitKeys(startTS, keys[1])
		require.Equal(t, map[string]int{"value": 2}, f.countValues(f.allocateTS()))
	})
}

// The fixture collects nothing, and cannot ask placement for the safe point.
func TestNewOwnerReadsSafePointFromStore(t *testing.T) {
	const safePoint = 1000
	db := memkv.New()
	_, err := safepoint.UpdateGC(t.Context(), db, safePoint)
	require.NoError(t, err)
	f := newFixtureWithOwnership(t, ownership.Config{DB: db, LeaseDuration: time.Hour})

	f.requireSafePointRefusal(f.KvPrewrite(f.ctx, f.buildPrewrite(safePoint-1, nil, []byte("row"))))
	f.requirePrewrite(f.buildPrewrite(safePoint, nil, []byte("row")))
}

func TestRetryOfCollectedCommitGetsNoKeyError(t *testing.T) {
	for retryName, changeRetry := range map[string]func(*kvrpcpb.PrewriteRequest){
		"one phase":    func(*kvrpcpb.PrewriteRequest) {},
		"async commit": func(retry *kvrpcpb.PrewriteRequest) { retry.TryOnePc, retry.UseAsyncCommit = false, true },
		"divided batch": func(retry *kvrpcpb.PrewriteRequest) {
			retry.TryOnePc, retry.UseAsyncCommit, retry.Context.IsRetryRequest, retry.TxnSize = false, true, false, math.MaxUint64
		},
		"pessimistic": func(retry *kvrpcpb.PrewriteRequest) {
			retry.ForUpdateTs = retry.StartVersion
			retry.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
		},
	} {
		for rowName, changeRow := range map[string]func(*fixture, []byte){
			"deleted":     (*fixture).deleteInOnePhase,
			"overwritten": func(f *fixture, key []byte) { f.putKeys("newer", key) },
			"locked":      func(f *fixture, key []byte) { f.putKeys("newer", key); f.prewriteKeys("newest", key) },
		} {
			t.Run(retryName+"/"+rowName, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					key := []byte("row")
					f.putKeys("older", key)
					request := f.buildPrewrite(f.allocateTS(), []byte("value"), key)
					request.Context, request.TryOnePc = f.buildContext(key), true
					f.requirePrewrite(request)
					changeRow(f, key)
					f.collectGarbage(f.allocateTS())

					request.Context.IsRetryRequest = true
					changeRetry(request)
					_, err := f.KvPrewrite(f.ctx, request)
					require.ErrorIs(t, err, txn.ErrOutcomeCollected)
				})
			})
		}
	}
}

func TestRetryBelowSafePointIsRefusedIfOlderVersionIsLatest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		f.putKeys("older", keys[1])
		request := f.buildPrewrite(f.allocateTS(), []byte("value"), keys...)
		request.Context, request.TryOnePc = f.buildContext(keys[0]), true
		request.Context.IsRetryRequest = true
		f.collectGarbage(f.allocateTS())
		f.requireSafePointRefusal(f.KvPrewrite(f.ctx, request))

		request.Mutations[1].Op = kvrpcpb.Op_Lock
		_, err := f.KvPrewrite(f.ctx, request)
		require.ErrorIs(t, err, txn.ErrOutcomeCollected, "a committed Lock mutation also leaves the older version")
	})
}

func TestRollbackAtSafePointHoldsAfterItsRecordedCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, startTime := []byte("row"), time.Now()
		config := ownership.Config{DB: memkv.New(), ReadClock: func() time.Duration { return time.Since(startTime) }}
		f := newFixtureWithOwnership(t, config)
		restartAdapter := func() {
			require.NoError(t, f.config.Regions.Shutdown(t.Context()))
			f = newFixtureWithOwnership(t, config)
		}
		const safePoint = 1000
		rollback, err := f.KvBatchRollback(t.Context(), &kvrpcpb.BatchRollbackRequest{Context: f.context, StartVersion: safePoint, Keys: [][]byte{key}})
		require.NoError(t, err)
		require.Equal(t, &kvrpcpb.BatchRollbackResponse{}, rollback)
		_, err = safepoint.UpdateGC(t.Context(), config.DB, safePoint)
		require.NoError(t, err)
		// c28cc45 collects at the safe point itself.
		f.collectGarbage(safePoint)
		_, err = kv.Transact(t.Context(), config.DB, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
			return topology.RecordCollectedSafePoint(t.Context(), transaction)
		})
		require.NoError(t, err)

		for range 2 {
			restartAdapter()
			f.requireSafePointRefusal(f.KvPrewrite(f.ctx, f.buildPrewrite(safePoint, []byte("delayed"), key)))
		}

		_, err = safepoint.UpdateGC(t.Context(), config.DB, safePoint+1)
		require.NoError(t, err)
		restartAdapter()
		f.requirePrewrite(f.buildPrewrite(safePoint+1, []byte("valid"), key))
	})
}

func TestRetryBelowSafePointIsRefusedIfOlderVersionWasReplacedAboveIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("row")
		f.putKeys("older", key)
		request := f.buildPrewrite(f.allocateTS(), []byte("value"), key)
		request.Context, request.TryOnePc = f.buildContext(key), true
		request.Context.IsRetryRequest = true
		f.collectGarbage(f.allocateTS())
		newerTS := f.putKeys("newer", key)

		response, err := f.KvPrewrite(f.ctx, request)
		require.NoError(t, err)
		require.Len(t, response.Errors, 1)
		require.Equal(t, newerTS, response.Errors[0].GetConflict().GetConflictCommitTs())
	})
}

func TestRetryBelowSafePointFindsOwnCommitAboveIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("row")
		f.putKeys("older", key)
		request := f.buildPrewrite(f.allocateTS(), []byte("value"), key)
		collectionTS := f.allocateTS()
		request.Context, request.TryOnePc, request.MinCommitTs = f.buildContext(key), true, f.allocateTS()
		commitTS := f.requirePrewrite(request).OnePcCommitTs
		f.putKeys("newer", key)
		f.collectGarbage(collectionTS)

		request.Context.IsRetryRequest = true
		require.Equal(t, commitTS, f.requirePrewrite(request).OnePcCommitTs)
	})
}
