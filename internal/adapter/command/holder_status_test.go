package command

import (
	"strconv"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestStatusChecksOfOldHolderSearchItsKeyOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const versionCount, checkCount = 50, 200
		key := []byte("account")
		lock := f.buildLockRequest(key, fairMode)
		for index := range versionCount {
			f.putKeys(strconv.Itoa(index), key)
		}
		// The versions are checkpointed, and leave the overlay.
		time.Sleep(time.Minute)
		locked, err := f.lockKey(lock)
		require.NoError(t, err)
		require.Equal(t, kvrpcpb.PessimisticLockKeyResultType_LockResultLockedWithConflict, locked.Results[0].Type)

		initialReadCount := f.store.readCount.Load()
		for range checkCount {
			response, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
				Context: f.context, PrimaryKey: key, LockTs: lock.StartVersion, CurrentTs: lock.StartVersion})
			require.NoError(t, err)
			require.Equal(t, lock.StartVersion, response.GetLockInfo().GetLockVersion())
		}
		const fenceReadCount = checkCount
		require.Less(t, int(f.store.readCount.Load()-initialReadCount)-fenceReadCount, checkCount)
	})
}
