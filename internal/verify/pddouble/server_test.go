package pddouble

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	pd "github.com/tikv/pd/client"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

func TestStateSurvivesRestart(t *testing.T) {
	config, ctx := Config{DataDirectory: t.TempDir(), Address: transporttest.ReserveAddress(t)}, t.Context()
	var lastID, clusterID uint64
	var lastPhysical int64
	for run := range 2 {
		server, err := Start(ctx, config)
		require.NoError(t, err)
		client, err := pd.NewClientWithContext(ctx, []string{config.Address}, pd.SecurityOption{})
		require.NoError(t, err)
		etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{config.Address}, Logger: zap.NewNop()})
		require.NoError(t, err)

		bootstrap, err := server.Bootstrap(ctx, &pdpb.BootstrapRequest{Store: &metapb.Store{Id: 1}, Region: &metapb.Region{Id: 2}})
		require.NoError(t, err)
		require.Equal(t, run == 1, bootstrap.Header.Error != nil)
		put, err := etcd.Put(ctx, "key", "value", clientv3.WithPrevKV())
		require.NoError(t, err)
		require.Equal(t, run == 1, put.PrevKv != nil)
		if run == 0 {
			clusterID = client.GetClusterID(ctx)
			_, err = client.UpdateServiceGCSafePoint(ctx, "copy", 600, 10)
			require.NoError(t, err)
		}
		require.Equal(t, clusterID, client.GetClusterID(ctx))
		minimum, err := client.UpdateServiceGCSafePoint(ctx, gcWorkerService, math.MaxInt64, 20)
		require.NoError(t, err)
		require.EqualValues(t, 10, minimum)
		if run == 1 {
			minimum, err = client.UpdateServiceGCSafePoint(ctx, "copy", 0, 0)
			require.NoError(t, err)
			require.EqualValues(t, 20, minimum)
		}
		allocation, err := server.AllocID(ctx, nil)
		require.NoError(t, err)
		require.Greater(t, allocation.Id, lastID)
		physical, _, err := client.GetTS(ctx)
		require.NoError(t, err)
		require.Greater(t, physical, lastPhysical)
		lastID, lastPhysical = allocation.Id, physical

		client.Close()
		require.NoError(t, etcd.Close())
		require.NoError(t, server.Close())
	}
}

// buildHeartbeat returns a region with peers on stores 1 to 3 and its leader on store 1.
func buildHeartbeat(id uint64, start, end string, version uint64) *pdpb.RegionHeartbeatRequest {
	meta := &metapb.Region{Id: id, StartKey: []byte(start), EndKey: []byte(end), RegionEpoch: &metapb.RegionEpoch{Version: version}}
	for storeID := uint64(1); storeID <= ReplicaCount; storeID++ {
		meta.Peers = append(meta.Peers, &metapb.Peer{Id: 10*id + storeID, StoreId: storeID})
	}
	return &pdpb.RegionHeartbeatRequest{Region: meta, Leader: meta.Peers[0]}
}

func TestRegionTableFollowsSplitsAndMerges(t *testing.T) {
	table := newRegionTable()
	table.update(buildHeartbeat(1, "", "", 1))
	right := table.update(buildHeartbeat(1, "m", "", 2))
	require.Nil(t, table.findRegion([]byte("a")))
	require.Nil(t, table.findPrevious(right))
	left := table.update(buildHeartbeat(2, "", "m", 2))
	require.Same(t, left, table.findPrevious(right))
	require.Equal(t, []*region{left}, table.scanRegions([]byte("a"), []byte("m"), 0))
	require.Nil(t, table.update(buildHeartbeat(1, "", "", 1)))

	merged := table.update(buildHeartbeat(2, "", "", 4))
	require.Nil(t, table.update(buildHeartbeat(1, "m", "", 3)))
	require.Equal(t, []*region{merged}, table.scanRegions(nil, nil, 0))
	require.Len(t, table.byID, 1)
}

// newOfflineServer returns a server with three live stores that share one command queue.
func newOfflineServer() (*Server, chan *pdpb.RegionHeartbeatResponse) {
	s, commands := &Server{stores: map[uint64]*storeStatus{}, regions: newRegionTable()}, make(chan *pdpb.RegionHeartbeatResponse, 100)
	for id := uint64(1); id <= ReplicaCount; id++ {
		s.stores[id] = &storeStatus{heartbeatTime: time.Now(), heartbeatCount: 2, commands: commands}
	}
	return s, commands
}

func TestReplicasAreAddedThroughLearners(t *testing.T) {
	s, commands := newOfflineServer()
	report := func(confVersion uint64, third *metapb.Peer, pending ...*metapb.Peer) {
		heartbeat := buildHeartbeat(1, "", "", 1)
		heartbeat.Region.RegionEpoch.ConfVer, heartbeat.PendingPeers, heartbeat.Region.Peers[2] = confVersion, pending, third
		if third == nil {
			heartbeat.Region.Peers = heartbeat.Region.Peers[:2]
		}
		s.sendCommand(s.regions.update(heartbeat))
	}
	report(1, nil)
	learner := (<-commands).ChangePeer
	require.Equal(t, eraftpb.ConfChangeType_AddLearnerNode, learner.ChangeType)
	require.Equal(t, metapb.PeerRole_Learner, learner.Peer.Role)
	report(2, learner.Peer, learner.Peer)
	require.Empty(t, commands)
	report(2, learner.Peer)
	require.Error(t, s.checkCluster())
	voter := (<-commands).ChangePeer
	require.Equal(t, &pdpb.ChangePeer{Peer: &metapb.Peer{Id: learner.Peer.Id, StoreId: 3}}, voter)
	report(3, voter.Peer)
	require.NoError(t, s.checkCluster())
}

func TestBalancerSpreadsLeaders(t *testing.T) {
	s, commands := newOfflineServer()
	for id := range uint64(9) {
		s.regions.update(buildHeartbeat(id+1, fmt.Sprint(id), fmt.Sprint(id+1), 1))
	}
	for range 20 {
		s.balanceLeaders(s.regions.scanRegions(nil, nil, 0))
	}
	moveCounts := map[uint64]int{}
	for len(commands) > 0 {
		moveCounts[(<-commands).TransferLeader.Peer.StoreId]++
	}
	require.Equal(t, map[uint64]int{2: 3, 3: 3}, moveCounts)
}
