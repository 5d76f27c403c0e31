package command

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// client-go omits CheckNotExists keys from an async commit's secondaries, so a resolver does not wait for them.
func TestAsyncCommitThatFailsItsExistenceCheckIsNotCommitted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rowKey, uniqueKey := []byte("row"), []byte("unique")
		f.putKeys("old", uniqueKey)
		startTS := f.allocateTS()
		primary, check := f.buildPrewrite(startTS, []byte("new"), rowKey), f.buildPrewrite(startTS, nil, uniqueKey)
		primary.UseAsyncCommit, check.UseAsyncCommit = true, true
		check.PrimaryLock, check.Mutations[0].Op = rowKey, kvrpcpb.Op_CheckNotExists
		prewritten, err := f.KvPrewrite(f.ctx, primary)
		require.NoError(t, err)
		require.Empty(t, prewritten.Errors)
		f.advanceTime(4 * time.Second)
		if lock := f.checkPrewriteStatus(rowKey, startTS).LockInfo; lock.GetUseAsyncCommit() {
			_, err = f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{
				Context: f.context, StartVersion: startTS, CommitVersion: lock.MinCommitTs, Keys: [][]byte{rowKey}})
			require.NoError(t, err)
		}

		checked, err := f.KvPrewrite(f.ctx, check)
		require.NoError(t, err)
		require.Len(t, checked.Errors, 1)
		require.NotNil(t, checked.Errors[0].AlreadyExist)
		var violation error
		if f.countValues(f.allocateTS())["new"] > 0 {
			violation = errors.New("the transaction failed with already_exist, but its row is committed")
		}
		knownbug.Expect(t, "An async commit can fail its existence check and still commit", violation)
	})
}
