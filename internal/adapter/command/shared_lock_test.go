package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// acquireSharedLock locks primaryKey exclusively and key in shared mode, and returns the request for primaryKey.
func (f *fixture) acquireSharedLock(primaryKey, key []byte) *kvrpcpb.PessimisticLockRequest {
	primary := f.buildLockRequest(primaryKey, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal)
	require.Zero(f.t, f.sendLockRequest(primary))
	shared := *primary
	shared.Mutations = []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_SharedPessimisticLock, Key: key}}
	require.Zero(f.t, f.sendLockRequest(&shared))
	return primary
}

// listSharedLockMembers returns the start timestamps of the members of the shared lock that blocks a prewrite of key.
func (f *fixture) listSharedLockMembers(key []byte, startTS uint64) (members []uint64) {
	response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(startTS, []byte("next"), key))
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
	for _, keyError := range response.Errors {
		require.NotEmpty(f.t, keyError.Locked.GetSharedLockInfos())
		for _, member := range keyError.Locked.SharedLockInfos {
			members = append(members, member.LockVersion)
		}
	}
	return members
}

// A client that has resolved an async commit never removes a lock that the transaction has left on another key.
func TestSharedLockOfEndedTransactionBlocksNoWriter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		live, ended := f.acquireSharedLock([]byte("live"), key), f.acquireSharedLock([]byte("ended"), key)
		f.requirePrewrite(f.buildOnePhaseCommit(ended, []byte("value")))
		writerTS := f.allocateTS()
		for range staleLockCheckWait / minCountedWait {
			require.Equal(t, []uint64{live.StartVersion, ended.StartVersion}, f.listSharedLockMembers(key, writerTS))
			waitForBackgroundCheck()
		}
		require.Equal(t, []uint64{live.StartVersion}, f.listSharedLockMembers(key, writerTS))

		f.requirePrewrite(f.buildOnePhaseCommit(live, []byte("value")))
		writer := f.buildLockRequest(key, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal)
		writer.WaitTimeout = -1
		time.Sleep(staleLockCheckInterval)
		for attempt := range staleLockCheckWait/minCountedWait + 1 {
			response, err := f.KvPessimisticLock(f.ctx, writer)
			require.NoError(t, err)
			require.Nil(t, response.RegionError)
			require.Equal(t, attempt == staleLockCheckWait/minCountedWait, len(response.Errors) == 0, "attempt %d", attempt)
			waitForBackgroundCheck()
		}
	})
}

func TestStatusCheckIgnoresSharedLockOfAnotherTransaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		checkStatus := func(lockTS uint64, rollsBack bool) *kvrpcpb.CheckTxnStatusResponse {
			response, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
				Context: f.context, PrimaryKey: key, LockTs: lockTS, CurrentTs: f.allocateTS(), RollbackIfNotExist: rollsBack, VerifyIsPrimary: true})
			require.NoError(t, err)
			return response
		}
		committedTS := f.prewriteKeys("value", key, []byte("secondary"))
		commitTS, undecidedTS := f.commitKeys(committedTS, key), f.allocateTS()
		holder := f.acquireSharedLock([]byte("holder"), key)

		require.Equal(t, &kvrpcpb.CheckTxnStatusResponse{CommitVersion: commitTS}, checkStatus(committedTS, true))
		require.NotNil(t, checkStatus(undecidedTS, false).Error.GetTxnNotFound())
		require.Equal(t, &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_LockNotExistRollback}, checkStatus(undecidedTS, true))
		require.Equal(t, &kvrpcpb.CheckTxnStatusResponse{}, checkStatus(undecidedTS, false))
		require.NotNil(t, checkStatus(holder.StartVersion, true).Error.GetPrimaryMismatch())
		require.Equal(t, []uint64{holder.StartVersion}, f.listSharedLockMembers(key, f.allocateTS()))
	})
}

// KvCheckTxnStatus gives primary_mismatch here, as 955d00c does for any shared lock.
func TestDividedCheckFindsCommitBesideOwnSharedLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, olderTS := buildKeys(2), f.allocateTS()
		delayed := f.buildLockRequest(keys[0], fairMode)
		delayed.Mutations[0].Op = kvrpcpb.Op_SharedPessimisticLock
		startTS, _ := f.commitWithCheck(keys[0], keys[1])
		delayed.StartVersion, delayed.ForUpdateTs = startTS, startTS
		require.Zero(t, f.sendLockRequest(delayed))
		f.requirePrewrite(f.buildPrewrite(olderTS, nil, keys[1]))
		require.Equal(t, &kvrpcpb.PrewriteResponse{}, f.requirePrewrite(f.buildDividedCheck(startTS, keys[0], keys[1])))
	})
}

// The first check finds a live transaction. The second request's check waits out the interval, and needs no further attempt.
func TestStaleLockCheckWithinTheIntervalIsOnlyDeferred(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		holder := f.acquireSharedLock([]byte("primary"), key)
		repeatPrewrite := func() {
			writerTS := f.allocateTS()
			for range staleLockCheckWait / minCountedWait {
				require.Equal(t, []uint64{holder.StartVersion}, f.listSharedLockMembers(key, writerTS))
			}
			waitForBackgroundCheck()
		}
		repeatPrewrite()
		f.requirePrewrite(f.buildOnePhaseCommit(holder, []byte("value")))
		repeatPrewrite()
		time.Sleep(staleLockCheckInterval)
		require.Empty(t, f.listSharedLockMembers(key, f.allocateTS()))
	})
}
