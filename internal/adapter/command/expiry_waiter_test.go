package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// A live transaction has prewritten its primary key, and waits in the status check of a crashed one
// that blocks its second key. The failover defers that check and a reader's until the same instant.
func TestTransactionThatWaitsForDeferredRollbackDoesNotExpire(t *testing.T) {
	var violation error
	runWithFixture(t, func(t *testing.T, f *fixture) {
		primaryKey, blockedKey := []byte("primary"), []byte("blocked")
		crashedTS := f.prewriteKeys("crashed", blockedKey)
		f.endOtherAdapter(true)
		f.advanceTime(6 * time.Second)
		liveTS := f.prewriteKeys("live", primaryKey)
		readerStatus := make(chan *kvrpcpb.CheckTxnStatusResponse, 1)
		go func() {
			f.advanceTime(4 * time.Second)
			readerStatus <- f.checkPrewriteStatus(primaryKey, liveTS)
		}()
		status, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: f.context, PrimaryKey: blockedKey, LockTs: crashedTS, CallerStartTs: liveTS, CurrentTs: f.allocateTS()})
		require.NoError(t, err)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, status.Action)

		// The client resolves the lock, prewrites the key and gets a commit timestamp.
		time.Sleep(2 * gracePollInterval)
		committed, err := f.KvCommit(f.ctx, &kvrpcpb.CommitRequest{
			Context: f.context, StartVersion: liveTS, CommitVersion: f.allocateTS(), Keys: [][]byte{primaryKey}})
		require.NoError(t, err)
		require.Nil(t, committed.RegionError)
		if action := (<-readerStatus).Action; committed.Error != nil {
			violation = fmt.Errorf("the live transaction's commit fails after the reader's %v", action)
		}
	})
	knownbug.Expect(t, "A failover can roll back a live transaction that waits for an expired lock", violation)
}
