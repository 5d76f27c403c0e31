package command

import (
	"errors"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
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
		ended := f.acquireSharedLock([]byte("ended"), key)
		f.requirePrewrite(f.buildOnePhaseCommit(ended, []byte("value")))
		writerTS := f.allocateTS()
		for range staleLockCheckWait / minCountedWait {
			require.Equal(t, []uint64{ended.StartVersion}, f.listSharedLockMembers(key, writerTS))
		}
		var violation error
		if slices.Contains(f.listSharedLockMembers(key, writerTS), ended.StartVersion) {
			violation = errors.New("the shared lock of the committed transaction still blocks the prewrite")
		}
		knownbug.Expect(t, "A leftover shared lock can block a writer", violation)
	})
}

func TestStatusCheckIgnoresSharedLockOfAnotherTransaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		startTS := f.prewriteKeys("value", key, []byte("secondary"))
		commitTS := f.commitKeys(startTS, key)
		f.acquireSharedLock([]byte("holder"), key)
		response, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{Context: f.context, PrimaryKey: key, LockTs: startTS})
		require.NoError(t, err)
		var violation error
		if response.CommitVersion != commitTS {
			require.NotNil(t, response.Error.GetPrimaryMismatch())
			violation = errors.New("the status check of a committed transaction gives primary_mismatch")
		}
		knownbug.Expect(t, "A shared lock on a primary key hides a commit", violation)
	})
}
