package command

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/expiry"
)

// repeatFault calls runFault until stop is called, or for five minutes.
func (f *fixture) repeatFault(runFault func(*fixture)) (stop func()) {
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Minute)
	var faults sync.WaitGroup
	faults.Go(func() {
		for ctx.Err() == nil {
			runFault(f)
		}
	})
	return func() {
		cancel()
		faults.Wait()
	}
}

func (f *fixture) runTimestampGap() {
	f.isPlacementFrozen.Store(true)
	f.advanceTime(time.Second)
	f.isPlacementFrozen.Store(false)
	f.advanceTime(3 * time.Second)
}

// unrelatedID belongs to no transaction with locks.
var unrelatedID = expiry.GetOwnerID(1)

// runStallOfOtherAdapter needs the result of startPeer.
func runStallOfOtherAdapter(peer *Service) {
	peer.expiry.BeginRequest(unrelatedID)
	time.Sleep(4 * time.Second)
	peer.expiry.EndRequest(unrelatedID, expiry.Answered)
	time.Sleep(500 * time.Millisecond)
}

// startPeer starts a second adapter, which owns no region.
func (f *fixture) startPeer() *Service {
	peer := f.startService(f.startSecondAdapter())
	time.Sleep(time.Second)
	return peer
}

var repeatedFaults = map[string]func(*fixture) (stop func()){
	"timestamp gaps": func(f *fixture) func() { return f.repeatFault((*fixture).runTimestampGap) },
	"stalls of another adapter": func(f *fixture) func() {
		peer := f.startPeer()
		return f.repeatFault(func(*fixture) { runStallOfOtherAdapter(peer) })
	},
}

func TestRepeatedFaultsDelaySerialChecksOnlyOnce(t *testing.T) {
	for name, startFaults := range repeatedFaults {
		t.Run(name, func(t *testing.T) {
			runInBothFormats(t, func(t *testing.T, f *fixture) {
				defer startFaults(f)()
				startTimestamps := make([]uint64, 20)
				for index := range startTimestamps {
					startTimestamps[index] = f.prewriteKeys("value", fmt.Append(nil, index))
				}
				time.Sleep(5 * time.Second)
				startTime := time.Now()
				for index, startTS := range startTimestamps {
					require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(fmt.Append(nil, index), startTS).Action)
				}
				require.Less(t, time.Since(startTime), maxRollbackDelay)
			})
		})
	}
}

func TestLiveTransactionSurvivesRepeatedFaultsAfterAnEarlierRollback(t *testing.T) {
	for name, startFaults := range repeatedFaults {
		t.Run(name, func(t *testing.T) {
			selectFormats(name)(t, func(t *testing.T, f *fixture) {
				defer startFaults(f)()
				key := []byte("key")
				startTS := f.prewriteKeys("value", key)
				time.Sleep(5 * time.Second)
				require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTS).Action)
				startTS = f.prewriteKeys("value", key)
				time.Sleep(8 * time.Second)
				f.requireLateCommit(key, startTS, 2*time.Second)
			})
		})
	}
}

func TestLiveTransactionSurvivesRegionTransferAfterAnEarlierRollback(t *testing.T) {
	runInFormat3(t, func(t *testing.T, f *fixture) {
		liveKey, earlierKey, successor := []byte("a"), []byte("z"), f.startSecondAdapter()
		earlierTS := f.prewriteKeys("value", earlierKey)
		time.Sleep(4 * time.Second)
		liveTS := f.prewriteKeys("value", liveKey)
		f.stallCommits(8 * time.Second)
		f.putKeys("value", []byte("other"))
		f.shutDownAndTransferRegion(successor)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(earlierKey, earlierTS).Action)
		f.requireLateCommit(liveKey, liveTS, 10*time.Second)
	})
}

// startPeerStall starts an adapter with a write that lasts until stop is called.
func (f *fixture) startPeerStall() (stop func()) {
	peer := f.startPeer()
	peer.expiry.BeginRequest(unrelatedID)
	return func() { peer.expiry.EndRequest(unrelatedID, expiry.Answered) }
}

func TestLiveTransactionSurvivesLastingPeerStall(t *testing.T) {
	runInFormat3(t, func(_ *testing.T, f *fixture) {
		defer f.startPeerStall()()
		time.Sleep(time.Minute)
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		time.Sleep(4 * time.Second)
		f.requireLateCommit(key, startTS, 18*time.Second)
	})
}

func TestPeerStallDelaysNoRollbackOfOldOrMissingLock(t *testing.T) {
	runInBothFormats(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		oldTS := f.prewriteKeys("value", key)
		time.Sleep(3 * time.Second)
		defer f.startPeerStall()()
		recentTS := f.allocateTS()
		time.Sleep(4 * time.Second)

		startTime := time.Now()
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, oldTS).Action)
		status, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: f.context, PrimaryKey: key, LockTs: recentTS, CurrentTs: f.allocateTS(), RollbackIfNotExist: true})
		require.NoError(t, err)
		require.Equal(t, kvrpcpb.Action_LockNotExistRollback, status.Action)
		secondaries, err := f.KvCheckSecondaryLocks(f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
			Context: f.context, Keys: [][]byte{[]byte("secondary")}, StartVersion: recentTS})
		require.NoError(t, err)
		require.Equal(t, &kvrpcpb.CheckSecondaryLocksResponse{}, secondaries)
		require.Less(t, time.Since(startTime), deferralPollInterval)
	})
}
