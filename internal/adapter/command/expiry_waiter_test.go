package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// A live transaction has prewritten its primary key, and waits in the status check of a crashed one
// that blocks its second key. The failover defers that check and a reader's.
func TestTransactionThatWaitsForDeferredRollbackDoesNotExpire(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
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
		time.Sleep(2 * deferralPollInterval)
		committed, err := f.KvCommit(f.ctx, &kvrpcpb.CommitRequest{
			Context: f.context, StartVersion: liveTS, CommitVersion: f.allocateTS(), Keys: [][]byte{primaryKey}})
		require.NoError(t, err)
		require.Nil(t, committed.RegionError)
		require.Nil(t, committed.Error)
		require.NotZero(t, (<-readerStatus).CommitVersion)
	})
}

// The same for an async commit, whose reader finds the second lock missing.
func TestAsyncCommitThatWaitsForDeferredRollbackDoesNotExpire(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		f.endOtherAdapter(true)
		time.Sleep(3 * time.Second)
		crashedTS := f.allocateTS()
		time.Sleep(2 * time.Second)
		live := f.prewritePartially(f.allocateTS(), 3*time.Second, missingKeyIndexes["secondary"])
		blockedKey := live.missingPrewrite.Mutations[0].Key
		f.requirePrewrite(f.buildPrewrite(crashedTS, nil, blockedKey))
		isRolledBack := make(chan bool, 1)
		time.AfterFunc(4*time.Second, func() { isRolledBack <- live.checkMissingLock() })
		time.Sleep(time.Second + 3*clockStep)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(blockedKey, crashedTS).Action)
		time.Sleep(2 * deferralPollInterval)
		f.requirePrewrite(live.missingPrewrite)
		require.False(t, <-isRolledBack)
	})
}

func TestLockWithVeryShortTTLExpiresDuringRecovery(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		f.endOtherAdapter(true)
		time.Sleep(5 * time.Second)
		prewrite := f.buildPrewrite(f.allocateTS(), nil, []byte("key"))
		prewrite.LockTtl = 20
		f.requirePrewrite(prewrite)
		time.Sleep(2 * clockStep)
		startTime := time.Now()
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(prewrite.PrimaryLock, prewrite.StartVersion).Action)
		require.Zero(t, time.Since(startTime))
	})
}
