package command

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestLatePrewriteOfUnlockedKeyFailsAfterDecidingRollback(t *testing.T) {
	for name, test := range map[string]struct{ isPrimary, isRetry, hasNewerCommit, hasFallenBack bool }{
		"async secondary":                           {},
		"async secondary below a newer commit":      {hasNewerCommit: true},
		"retry of a secondary below a newer commit": {isRetry: true, hasNewerCommit: true},
		"secondary after a fallback to two phases":  {hasFallenBack: true},
		"two-phase primary":                         {isPrimary: true},
		"two-phase primary below a newer commit":    {isPrimary: true, hasNewerCommit: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNewAndOldOwner(t, func(t *testing.T, f *fixture) {
				key, startTS := []byte("index"), f.allocateTS()
				request := f.buildPrewrite(startTS, []byte("late"), key)
				if test.isPrimary {
					status, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
						Context: f.context, PrimaryKey: key, LockTs: startTS, CurrentTs: f.allocateTS(), RollbackIfNotExist: true})
					require.NoError(t, err)
					require.Equal(t, kvrpcpb.Action_LockNotExistRollback, status.Action)
				} else {
					request.PrimaryLock, request.UseAsyncCommit = []byte("row"), !test.hasFallenBack
					status, err := f.KvCheckSecondaryLocks(f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
						Context: f.context, Keys: [][]byte{key}, StartVersion: startTS})
					require.NoError(t, err)
					require.Equal(t, &kvrpcpb.CheckSecondaryLocksResponse{}, status)
				}
				if test.hasNewerCommit {
					f.putKeys("newer", key)
				}
				request.Context, request.ForUpdateTs = f.buildContext(key), f.allocateTS()
				request.Context.IsRetryRequest = test.isRetry
				request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK}

				response, err := f.KvPrewrite(f.ctx, request)
				require.NoError(t, err)
				require.Len(t, response.Errors, 1)
				require.Equal(t, kvrpcpb.WriteConflict_SelfRolledBack, response.Errors[0].GetConflict().GetReason())
				require.Empty(t, f.scanAllLocks())
			})
		})
	}
}

func TestLatePrewriteOfCommittedKeyWritesNothingWithoutStatusCache(t *testing.T) {
	for name, test := range map[string]struct{ useAsyncCommit, tryOnePC, hasNewerCommit bool }{
		"two phases":                     {},
		"async commit":                   {useAsyncCommit: true},
		"one phase":                      {tryOnePC: true},
		"one phase below a newer commit": {tryOnePC: true, hasNewerCommit: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNewAndOldOwner(t, func(t *testing.T, f *fixture) {
				key, startTS, expectedValue := []byte("index"), f.allocateTS(), "late"
				request := f.buildPrewrite(startTS, []byte(expectedValue), key)
				request.ForUpdateTs, request.UseAsyncCommit, request.TryOnePc = f.allocateTS(), test.useAsyncCommit, test.tryOnePC
				request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK}
				first, err := f.KvPrewrite(f.ctx, request)
				require.NoError(t, err)
				if !test.tryOnePC {
					f.commitKeys(startTS, key)
				}
				if test.hasNewerCommit {
					expectedValue = "newer"
					f.putKeys(expectedValue, key)
				}
				require.Equal(t, map[string]int{expectedValue: 1}, f.countValues(f.allocateTS()))
				clear(f.statusCache.getShard(startTS).current)

				late, err := f.KvPrewrite(f.ctx, request)
				require.NoError(t, err)
				require.Nil(t, late.RegionError)
				require.Empty(t, late.Errors)
				require.Equal(t, first.OnePcCommitTs, late.OnePcCommitTs)
				require.Empty(t, f.scanAllLocks())
				require.Equal(t, map[string]int{expectedValue: 1}, f.countValues(f.allocateTS()))
			})
		})
	}
}

// returnedPairCounter counts the pairs that a store's reads return.
type returnedPairCounter struct {
	kv.DB
	pairCount atomic.Int64
}

func (c *returnedPairCounter) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := c.DB.Read(ctx, version, queries)
	for _, result := range results {
		c.pairCount.Add(int64(len(result.Pairs)))
	}
	return results, err
}

func TestPrewriteOfUnlockedKeysReadsNoHistoryBelowForUpdateTS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := &returnedPairCounter{DB: memkv.New()}, buildKeys(10)
		f := newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour})
		request := f.buildPrewrite(f.allocateTS(), []byte("value"), keys...)
		for range 100 {
			f.putKeys("older", keys...)
		}
		request.ForUpdateTs = f.allocateTS()
		for range keys {
			request.PessimisticActions = append(request.PessimisticActions, kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK)
		}
		f.putKeys("newer", keys...)
		f.advanceTime(time.Minute) // The records reach the store's tables.
		synctest.Wait()
		store.pairCount.Store(0)

		response, err := f.KvPrewrite(f.ctx, request)
		require.NoError(t, err)
		require.Empty(t, response.Errors)
		require.LessOrEqual(t, int(store.pairCount.Load()), 2*len(keys))
		require.Len(t, f.scanAllLocks(), len(keys))
	})
}

// runWithNewAndOldOwner runs test in a new region, and in one that is older than maxTimestampDrift.
func runWithNewAndOldOwner(t *testing.T, test func(*testing.T, *fixture)) {
	for _, age := range []time.Duration{0, 2 * maxTimestampDrift} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.ageRegion(age)
			test(t, f)
		})
	}
}

func (f *fixture) ageRegion(age time.Duration) {
	f.countValues(f.allocateTS()) // It opens the region.
	f.lastTS.Store(addDuration(f.lastTS.Load(), age))
	f.countValues(f.allocateTS())
}

func (f *fixture) buildUnlockedPrewrite(startTS uint64, key []byte) *kvrpcpb.PrewriteRequest {
	request := f.buildPrewrite(startTS, []byte("new"), key)
	request.Context, request.ForUpdateTs, request.UseAsyncCommit = f.buildContext(key), startTS, true
	request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK}
	return request
}

func TestPrewriteOfColdUnlockedKeyOverlapsItsReadWithItsCommit(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{0: 2, 2 * maxTimestampDrift: 1} {
		synctest.Test(t, func(t *testing.T) {
			store, keys := &meteredStore{DB: memkv.New()}, buildKeys(bulkKeyCount)
			store.peakQueryCount.Store(new(atomicmax.Value[int64]))
			f := newFixtureWithCache(t, store, 1)
			f.putKeys("old", keys...) // A bulk commit caches no head.
			f.checkpointOpenRegions()
			time.Sleep(time.Second)
			f.ageRegion(age)
			store.isMetering.Store(true)
			startTS, startTime := f.allocateTS(), time.Now()
			response, err := f.KvPrewrite(f.ctx, f.buildUnlockedPrewrite(startTS, keys[0]))
			require.NoError(t, err)
			require.NotZero(t, response.MinCommitTs)
			require.Equal(t, expectedCount, int(time.Since(startTime)/roundTripTime), "round trips of the prewrite at age %v", age)
			startTime = time.Now()
			f.commitKeys(startTS, keys[0])
			require.Equal(t, 1, int(time.Since(startTime)/roundTripTime), "round trips of the commit")
			store.isMetering.Store(false)
			require.Equal(t, map[string]int{"new": 1, "old": len(keys) - 1}, f.countValues(f.allocateTS()))
			time.Sleep(roundTripTime)
		})
	}
}

func TestLatePrewriteFindsRollbackOfEarlierOwner(t *testing.T) {
	for _, lead := range []time.Duration{0, maxTimestampDrift / 2} {
		synctest.Test(t, func(t *testing.T) {
			store, key := memkv.New(), []byte("index")
			first := newFixtureWithCache(t, store, 0)
			startTS := addDuration(first.allocateTS(), lead)
			first.context.RequestOrigin = kvrpcpb.RequestOrigin_RequestOriginTiDB
			status, err := first.KvCheckSecondaryLocks(first.ctx, &kvrpcpb.CheckSecondaryLocksRequest{Context: first.context, Keys: [][]byte{key}, StartVersion: startTS})
			require.NoError(t, err)
			require.Equal(t, &kvrpcpb.CheckSecondaryLocksResponse{}, status)
			first.config.Regions.Close()

			second := newFixtureWithCache(t, store, 0)
			second.ageRegion(2 * maxTimestampDrift)
			response, err := second.KvPrewrite(second.ctx, second.buildUnlockedPrewrite(startTS, key))
			require.NoError(t, err)
			require.Nil(t, response.RegionError)
			require.Len(t, response.Errors, 1)
			require.Equal(t, kvrpcpb.WriteConflict_SelfRolledBack, response.Errors[0].GetConflict().GetReason())
		})
	}
}
