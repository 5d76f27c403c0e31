package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// client-go sends no status check for a transaction whose outcome it has cached, and no rollback for a primary key.
func TestDelayedFairLockOfCommittedTransactionBlocksNoWaiter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const mode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
		key := []byte("key")
		request := f.buildLockRequest(key, mode)
		_, err := f.lockKey(request)
		require.NoError(t, err)
		committed, err := f.KvPrewrite(f.ctx, f.buildOnePhaseCommit(request, []byte("value")))
		require.NoError(t, err)
		require.NotZero(t, committed.OnePcCommitTs)
		_, err = f.KvPessimisticLock(f.ctx, request)
		require.NoError(t, err)
		f.advanceTime(time.Minute)

		response, err := f.KvPessimisticLock(f.ctx, f.buildLockRequest(key, mode))
		require.NoError(t, err)
		require.Nil(t, response.RegionError)
		var violation error
		if len(response.Errors) > 0 {
			require.Equal(t, request.StartVersion, response.Errors[0].GetLocked().GetLockVersion())
			violation = fmt.Errorf("committed transaction %d still locks its primary key", request.StartVersion)
		}
		knownbug.Expect(t, "A delayed fair lock request blocks a row", violation)
	})
}
