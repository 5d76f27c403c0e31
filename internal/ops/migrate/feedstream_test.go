package migrate

import (
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// registerOldAdapter adds a store without regions, whose change feed has no RangeDeletionsHeader and ends after one event.
func (s *testSide) registerOldAdapter() (storeID uint64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(&cdcpb.ChangeDataEvent{}) }))
	go server.Serve(listener) //nolint:errcheck // It returns at Stop.
	s.t.Cleanup(server.Stop)
	_, err = topology.NewCatalog(s.DB, nil).Update(s.t.Context(), func(change *topology.Change) error {
		storeID = change.Register(topology.Adapter{Address: listener.Addr().String(), LeaseDuration: time.Second, IsDraining: true}).StoreID
		change.ReleaseFence(storeID)
		return nil
	})
	require.NoError(s.t, err)
	require.Eventually(s.t, func() bool {
		store, err := s.client.GetPDClient().GetStore(s.t.Context(), storeID)
		return err == nil && store != nil
	}, testTimeout, pollInterval)
	return storeID
}

func TestFollowRecordsAnOldAdapterInEitherFeed(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		sides, ctx := []*testSide{startSide(t), startSide(t)}, t.Context()
		m := openMigration(sides[0], sides[1])
		requireCopy(t, m, false)
		w, initial, err := m.takeOver(ctx, modeFollow)
		require.NoError(t, err)
		t.Cleanup(w.watchTarget(ctx, initial))
		sourceFeed := startFeed(ctx, w.source, initial.SyncPoint.SourceTS, newChangeSet(w.config.ChangedKeyBytes))
		t.Cleanup(sourceFeed.stop)
		completeRound := func() state {
			require.NoError(t, w.completeRound(ctx, sourceFeed, sides[0].getTimestamp(), false))
			return waitForState(t, m, func(state) bool { return true })
		}
		require.Zero(t, completeRound().OldAdapterTS)

		oldFeed, storeID := []*feed{sourceFeed, w.targetFeed}[index], sides[index].registerOldAdapter()
		oldFeed.mutex.Lock()
		oldFeed.startStream(storeID)
		oldFeed.mutex.Unlock()
		require.Eventually(t, oldFeed.hasOldAdapter.Load, testTimeout, pollInterval)
		current := completeRound()
		require.Equal(t, current.SyncPoint.SourceTS, current.OldAdapterTS, "side %d", index)
	}
}
