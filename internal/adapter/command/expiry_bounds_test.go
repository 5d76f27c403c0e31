package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/expiry"
)

// maxRollbackDelay is the longest that one outage may delay the checks of a crashed client's locks.
const maxRollbackDelay = 20 * time.Second

func TestLiveTransactionSurvivesPeerStallOfHalfAMinute(t *testing.T) {
	runInFormat3(t, func(_ *testing.T, f *fixture) {
		defer f.startPeerStall()()
		time.Sleep(time.Minute)
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		time.Sleep(26 * time.Second)
		f.requireLateCommit(key, startTS, 4*time.Second)
	})
}

// A write that waits for lock witnesses fails after 5 s, and its client retries.
func TestLiveTransactionSurvivesPeerWritesThatFailForHalfAMinute(t *testing.T) {
	runInFormat3(t, func(t *testing.T, f *fixture) {
		peer, key := f.startPeer(), []byte("key")
		startTS := f.prewriteKeys("value", key)
		go func() {
			for range 7 {
				peer.expiry.BeginRequest(unrelatedID)
				time.Sleep(5 * time.Second)
				peer.expiry.EndRequest(unrelatedID, getOutcome(engine.ErrUnavailable))
				time.Sleep(500 * time.Millisecond)
			}
		}()
		time.Sleep(4 * time.Second)
		f.requireLateCommit(key, startTS, 36*time.Second)
		time.Sleep(time.Minute)
		require.Greater(t, f.expiry.GetWatermark(), f.allocateTS())
	})
}

func TestCrashedTransactionExpiresDuringEndlessPeerStall(t *testing.T) {
	runInFormat3(t, func(t *testing.T, f *fixture) {
		defer f.startPeerStall()()
		time.Sleep(5 * time.Minute)
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		time.Sleep(3*time.Second + 2*clockStep)
		startTime := time.Now()
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTS).Action)
		require.InDelta(t, expiry.MaxStallLag, time.Since(startTime), float64(time.Second))
	})
}

// Placement answers for 0.4 s in every 5 s. The serial checks wait for one outage and its recovery period.
func TestRepeatedLongTimestampGapsDelayRollbacksOnce(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		defer f.repeatFault((*fixture).runLongTimestampGap)()
		time.Sleep(time.Minute)
		keys, startTimestamps := f.abandonTransactions("key", 20, 1)
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		for index, key := range keys {
			require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTimestamps[index]).Action)
		}
		require.Less(t, time.Since(startTime), maxRollbackDelay+5*time.Second)
	})
}

func TestTimestampGapsDelaySerialChecksOfMissingLocksOnlyOnce(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		defer f.repeatFault((*fixture).runLongTimestampGap)()
		startTimestamps := make([]uint64, 20)
		for index := range startTimestamps {
			startTimestamps[index] = f.allocateTS()
		}
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		for index, startTS := range startTimestamps {
			_, err := f.KvCheckSecondaryLocks(f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
				Context: f.context, Keys: [][]byte{fmt.Append(nil, index)}, StartVersion: startTS})
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime), maxRollbackDelay)
	})
}
