package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestOverloadControlCountsLockHoldersButNotWaiters(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The counting starts at the next tick, and lasts for 100 ms without a further delay.
		f.admission.RecordExecutionDelay(time.Second)
		for _, delay := f.admission.GetBacklog(); delay == 0; _, delay = f.admission.GetBacklog() {
			time.Sleep(time.Millisecond)
		}
		key := []byte("hot")
		holder, waiter := f.buildLockRequest(key, fairMode), f.buildLockRequest(key, fairMode)
		<-f.startLockRequest(holder)
		granted := f.startLockRequest(waiter)
		require.Equal(t, 1, f.admission.GetLockHolderCount())

		_, err := f.KvPrewrite(f.ctx, f.buildOnePhaseCommit(holder, []byte("value")))
		require.NoError(t, err)
		require.Empty(t, (<-granted).Errors)
		require.Equal(t, 1, f.admission.GetLockHolderCount(), "the waiter has replaced the holder")

		startTS := f.prewriteKeys("value", buildKeys(3)...)
		require.Equal(t, 2, f.admission.GetLockHolderCount())
		f.commitKeys(startTS, buildKeys(3)...)
		_, err = f.KVPessimisticRollback(f.ctx, &kvrpcpb.PessimisticRollbackRequest{
			Context: f.context, StartVersion: waiter.StartVersion, ForUpdateTs: f.allocateTS(), Keys: [][]byte{key}})
		require.NoError(t, err)
		require.Zero(t, f.admission.GetLockHolderCount())
	})
}
