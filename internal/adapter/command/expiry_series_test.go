package command

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/format/topology"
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

// announceHandOver commits the part of a hand-over after a write stall that other adapters observe.
func (f *fixture) announceHandOver() {
	_, err := topology.NewCatalog(f.store.DB, nil).Update(f.ctx, func(change *topology.Change) error {
		change.UpdateAdapter(f.config.Regions.StoreID(), func(adapter *topology.Adapter) { adapter.HandOverRecovery += 5 * time.Second })
		return nil
	})
	require.NoError(f.t, err)
	f.advanceTime(time.Second)
}

var repeatedFaults = map[string]func(*fixture){"timestamp gaps": (*fixture).runTimestampGap, "hand-overs": (*fixture).announceHandOver}

func TestRepeatedFaultsDelaySerialChecksOnlyOnce(t *testing.T) {
	for name, runFault := range repeatedFaults {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				defer f.repeatFault(runFault)()
				startTimestamps := make([]uint64, 20)
				for index := range startTimestamps {
					startTimestamps[index] = f.prewriteKeys("value", fmt.Append(nil, index))
				}
				time.Sleep(5 * time.Second)
				startTime := time.Now()
				for index, startTS := range startTimestamps {
					require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(fmt.Append(nil, index), startTS).Action)
				}
				require.Less(t, time.Since(startTime), maxTimestampRecovery)
			})
		})
	}
}

func TestLiveTransactionSurvivesRepeatedFaultsAfterAnEarlierRollback(t *testing.T) {
	for name, runFault := range repeatedFaults {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				defer f.repeatFault(runFault)()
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

// controlRegistrar gives direct access to the service that ownership.Manager registers.
type controlRegistrar struct{ topology.ControlServer }

func (r *controlRegistrar) RegisterService(_ *grpc.ServiceDesc, service any) {
	r.ControlServer = service.(topology.ControlServer)
}

func TestLiveTransactionSurvivesHandOverDuringASeriesOfChecks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		liveKey, earlierKey, source, successor := []byte("a"), []byte("z"), f.config.Regions, f.startSecondAdapter()
		liveTS, earlierTS := f.prewriteKeys("value", liveKey), f.prewriteKeys("value", earlierKey)
		_, err := f.SplitRegion(f.ctx, &kvrpcpb.SplitRegionRequest{Context: f.context, SplitKeys: [][]byte{[]byte("m")}})
		require.NoError(t, err)
		f.Close()
		refuseDial := func(string) (*grpc.ClientConn, error) { return nil, errors.ErrUnsupported }
		f.Service, err = NewService(Config{Regions: successor, GetTimestamp: f.config.GetTimestamp, Dial: refuseDial})
		require.NoError(t, err)
		t.Cleanup(f.Close)
		var control controlRegistrar
		source.RegisterService(&control)
		handOverKey := func(key []byte, recovery time.Duration) {
			source.SetRecoverySource(func() time.Duration { return recovery })
			id := source.Topology().FindRegion(topology.EncodeKey(key)).ID
			_, err := control.Execute(f.ctx, &topology.Operation{Transfer: &topology.TransferOperation{Destinations: map[uint64]uint64{id: successor.StoreID()}}})
			require.NoError(t, err)
			view, err := successor.RefreshTopology(f.ctx, source.Topology().Sequence())
			require.NoError(t, err)
			f.context = &kvrpcpb.Context{RegionId: id, RegionEpoch: view.GetRegion(id).Epoch(), Peer: view.GetRegion(id).Leader()}
		}
		f.advanceTime(8 * time.Second)

		handOverKey(earlierKey, 2*time.Second)
		f.requireLateCommit(earlierKey, earlierTS, time.Second)
		handOverKey(liveKey, 16*time.Second)
		f.requireLateCommit(liveKey, liveTS, 10*time.Second)
	})
}

// startPeerStall starts an adapter that announces a write stall. Timestamps advance until stop is called.
func (f *fixture) startPeerStall() (stop func()) {
	f.startSecondAdapter().SetStallSource(func() bool { return true })
	return f.repeatFault(func(f *fixture) { f.advanceTime(gracePollInterval) })
}

func TestLiveTransactionSurvivesLastingPeerStall(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		defer f.startPeerStall()()
		time.Sleep(time.Minute)
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		time.Sleep(4 * time.Second)
		f.requireLateCommit(key, startTS, 18*time.Second)
	})
}

func TestPeerStallDelaysNoRollbackOfOldOrMissingLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		oldTS := f.prewriteKeys("value", key)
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
		require.Less(t, time.Since(startTime), gracePollInterval)
	})
}
