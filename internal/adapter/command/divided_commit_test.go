package command

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func (f *fixture) buildDividedCheck(startTS uint64, primaryKey, key []byte) *kvrpcpb.PrewriteRequest {
	request := f.buildDividedPrewrite(startTS, primaryKey, key)
	request.Mutations[0].Op = kvrpcpb.Op_CheckNotExists
	return request
}

// commitWithCheck writes writtenKey in one phase, with an existence check of checkedKey.
func (f *fixture) commitWithCheck(writtenKey, checkedKey []byte) (startTS, commitTS uint64) {
	request := f.buildPrewrite(f.allocateTS(), []byte("value"), writtenKey, checkedKey)
	request.TryOnePc, request.Mutations[1].Op = true, kvrpcpb.Op_CheckNotExists
	commitTS = f.requirePrewrite(request).OnePcCommitTs
	require.NotZero(f.t, commitTS)
	return request.StartVersion, commitTS
}

func (f *fixture) requireKeyError(request *kvrpcpb.PrewriteRequest) *kvrpcpb.KeyError {
	f.t.Helper()
	response, err := f.KvPrewrite(f.ctx, request)
	require.NoError(f.t, err)
	require.Len(f.t, response.Errors, 1)
	return response.Errors[0]
}

func TestDividedCheckOfCommittedTransactionSucceeds(t *testing.T) {
	for name, blockKey := range map[string]func(f *fixture, olderTS uint64, key []byte){
		"newer version": func(f *fixture, _ uint64, key []byte) { f.putKeys("newer", key) },
		"newer lock":    func(f *fixture, _ uint64, key []byte) { f.prewriteKeys("newer", key) },
		// client-go waits for this lock, and reports a failure if it outlasts the backoff.
		"older lock": func(f *fixture, olderTS uint64, key []byte) { f.requirePrewrite(f.buildPrewrite(olderTS, nil, key)) },
		"older lock, and shared lock on the primary key": func(f *fixture, olderTS uint64, key []byte) {
			f.requirePrewrite(f.buildPrewrite(olderTS, nil, key))
			f.shareKeys(1, buildKeys(1), false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				keys, olderTS := buildKeys(2), f.allocateTS()
				startTS, commitTS := f.commitWithCheck(keys[0], keys[1])
				blockKey(f, olderTS, keys[1])

				check := f.buildDividedCheck(startTS, keys[0], keys[1])
				require.Equal(t, &kvrpcpb.PrewriteResponse{}, f.requirePrewrite(check))
				check.UseAsyncCommit = true
				require.Equal(t, &kvrpcpb.PrewriteResponse{MinCommitTs: commitTS}, f.requirePrewrite(check))
			})
		})
	}
}

func TestDividedPrewriteFindsCommitRecordAfterConflictOfCheckedKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		startTS, commitTS := f.commitWithCheck(keys[1], keys[0])
		f.putKeys("newer", keys[0])

		request := f.buildDividedCheck(startTS, keys[1], keys[0])
		request.UseAsyncCommit, request.Mutations = true, append(request.Mutations, &kvrpcpb.Mutation{Key: keys[1]})
		require.Equal(t, commitTS, f.requirePrewrite(request).MinCommitTs)
	})
}

func TestRefusalProvenByItsOwnKeysLeavesPrimaryKeyUnchanged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(3)
		f.putKeys("older", keys[1])
		startTS := f.allocateTS()
		f.putKeys("newer", keys[2])

		require.NotNil(t, f.requireKeyError(f.buildDividedCheck(startTS, keys[0], keys[1])).AlreadyExist)
		require.NotNil(t, f.requireKeyError(f.buildDividedPrewrite(startTS, keys[0], keys[2])).Conflict)
		f.requirePrewrite(f.buildDividedPrewrite(startTS, keys[0], keys[0]))
	})
}

func TestDividedCheckRollsBackOnlyIfClientStopsAtItsLockError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(3)
		f.prewriteKeys("older", keys[1])
		startTS := f.allocateTS()
		f.prewriteKeys("newer", keys[2])

		require.NotNil(t, f.requireKeyError(f.buildDividedCheck(startTS, keys[0], keys[1])).Locked)
		require.NotNil(t, f.checkPrewriteStatus(keys[0], startTS).Error.GetTxnNotFound())
		require.NotNil(t, f.requireKeyError(f.buildDividedCheck(startTS, keys[0], keys[2])).Locked)
		conflict := f.requireKeyError(f.buildDividedPrewrite(startTS, keys[0], keys[0])).Conflict
		require.Equal(t, kvrpcpb.WriteConflict_SelfRolledBack, conflict.GetReason())
	})
}

func TestDelayedDividedCheckAbortsNoPrewrittenTransaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		startTS := f.prewriteKeys("value", keys[0])
		check := f.buildDividedCheck(startTS, keys[0], keys[1])
		f.requirePrewrite(check)
		f.putKeys("newer", keys[1])

		require.NotNil(t, f.requireKeyError(check).Conflict)
		f.commitKeys(startTS, keys[0])
	})
}

func TestDividedTransactionWithoutWritesIsRefusedBelowSafePoint(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		key := []byte("row")
		check := f.buildDividedCheck(f.allocateTS(), key, key)
		f.collectGarbage(f.allocateTS())
		f.requireSafePointRefusal(f.KvPrewrite(f.ctx, check))
	})
}

// The primary key's owner can have polled a safe point that this adapter has not.
func TestDividedCheckUsesSafePointOfStore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		check := f.buildDividedCheck(f.allocateTS(), keys[0], keys[1])
		check.UseAsyncCommit = true
		f.putKeys("newer", keys[1])
		_, err := safepoint.UpdateGC(f.ctx, f.store.DB, f.allocateTS())
		require.NoError(t, err)

		_, err = f.KvPrewrite(f.ctx, check)
		require.ErrorIs(t, err, txn.ErrOutcomeCollected)
	})
}

func TestDividedCheckIsRetryableWhilePrimaryKeyIsUnreachable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		startTS, _ := f.commitWithCheck(keys[0], keys[1])
		f.putKeys("newer", keys[1])
		f.splitAt(keys[1])
		regions := f.config.Regions
		f.Close()
		f.transferRegion(keys[0], f.startSecondAdapter())
		// This Service cannot dial.
		f.switchAdapter(regions, f.buildContext(keys[1]).RegionId)

		response, err := f.KvPrewrite(f.ctx, f.buildDividedCheck(startTS, keys[0], keys[1]))
		require.NoError(t, err)
		require.Empty(t, response.Errors)
		require.Contains(t, response.RegionError.String(), "region of the primary key is unavailable")
	})
}

func TestDividedPrewriteNeverSucceedsWithoutLocksInFormat2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := memkv.New()
		_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
			change.SetInitialFormat(2)
			return nil
		})
		require.NoError(t, err)
		f := newFixtureWithOwnership(t, ownership.Config{DB: db, LeaseDuration: time.Hour})
		keys := buildKeys(2)
		request := f.buildDividedPrewrite(f.allocateTS(), keys[0], keys[1])
		f.collectGarbage(f.allocateTS())

		_, err = f.KvPrewrite(f.ctx, request)
		require.ErrorIs(t, err, txn.ErrOutcomeCollected)
	})
}
