package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func (f *fixture) getKey(key []byte, ts uint64, isStale bool) *kvrpcpb.GetResponse {
	request := *f.context
	request.StaleRead = isStale
	response, err := f.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: &request, Key: key, Version: ts})
	require.NoError(f.t, err)
	return response
}

// freezePlacement stops the adapter's timestamps and lets duration pass.
func (f *fixture) freezePlacement(duration time.Duration) {
	time.Sleep(timestampProbeInterval)
	f.isPlacementFrozen.Store(true)
	f.advanceTime(duration)
}

func TestStaleReadsAgreeAroundDelayedOnePhaseCommit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		f.putKeys("old", key)
		prewrite := f.buildPrewrite(f.allocateTS(), []byte("new"), key)
		prewrite.TryOnePc, prewrite.MinCommitTs = true, f.allocateTS()
		ts := f.allocateTS()
		require.Equal(t, "old", string(f.getKey(key, ts, true).Value))
		response, err := f.KvPrewrite(f.ctx, prewrite)
		require.NoError(t, err)
		require.NotZero(t, response.OnePcCommitTs)
		require.Equal(t, "old", string(f.getKey(key, ts, true).Value))
	})
}

func TestFutureTimestampIsRefusedWhilePlacementIsFrozen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		f.putKeys("value", key)
		for _, outage := range []time.Duration{0, 10 * time.Minute} {
			f.freezePlacement(outage)
			response := f.getKey(key, addDuration(f.allocateTS(), 365*24*time.Hour), false)
			require.Contains(t, response.RegionError.GetMessage(), "invalid max_ts update")
		}
		startTime := time.Now()
		require.Equal(t, "value", string(f.getKey(key, f.allocateTS(), false).Value))
		require.Zero(t, time.Since(startTime), "a read must not wait for a placement that is known to be silent")
	})
}

func (f *fixture) checkPrewriteStatus(key []byte, startTS uint64) *kvrpcpb.CheckTxnStatusResponse {
	response, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
		Context: f.context, PrimaryKey: key, LockTs: startTS, CurrentTs: f.allocateTS()})
	require.NoError(f.t, err)
	return response
}

func TestLiveTransactionSurvivesTimestampOutage(t *testing.T) {
	for _, outage := range []time.Duration{4 * time.Second, time.Minute} {
		// The status check arrives before or after the adapter has found the new leader.
		for _, checkDelay := range []time.Duration{0, timestampTimeout + timestampProbeInterval} {
			runWithClock(t, func(t *testing.T, f *fixture) {
				key := []byte("key")
				startTS := f.prewriteKeys("value", key)
				f.freezePlacement(outage)
				f.isPlacementFrozen.Store(false)
				time.AfterFunc(3*time.Second, func() { f.commitKeys(startTS, key) })
				time.Sleep(checkDelay)
				require.NotZero(t, f.checkPrewriteStatus(key, startTS).CommitVersion)
			})
		}
	}
}

func TestAdapterCutOffFromPlacementStillExpiresLocks(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		first, second := f.prewriteKeys("value", keys[0]), f.prewriteKeys("value", keys[1])
		f.freezePlacement(time.Minute)
		startTime := time.Now()
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(keys[0], first).Action)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(keys[1], second).Action)
		require.LessOrEqual(t, time.Since(startTime), maxRollbackDelay)
	})
}
