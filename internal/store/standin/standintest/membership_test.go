package standintest_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

func (f *fixture) replaceLog(index int, address string) {
	f.getRoles()
	f.crash(f.Logs[index])
	_, err := f.db.ReplaceLogMember(f.ctx, f.Logs[index].Address, address)
	require.NoError(f.t, err)
	f.Logs[index] = f.NewLog(address)
	f.Logs[index].Start()
	f.getRoles()
}

func (f *fixture) restartLeader() {
	leader, _, _ := f.getRoles()
	f.crash(leader)
	leader.Start()
}

func TestOldLogDiskRejoinsAfterBothPeersWereReplaced(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	f.waitForTruncation()
	disk := f.Logs[0].CopyDisk()
	f.replaceLog(1, "first")
	f.replaceLog(2, "second")
	f.crash(f.Logs[0])
	f.Logs[0].Disk = disk
	// A recovery request from a peer would also carry the current members.
	for _, peer := range f.Logs[1:] {
		f.Network.SetLinkFault(peer.Address, f.Logs[0].Address, blockedLink)
	}
	f.Logs[0].Start()
	endpoint := wire.NewEndpoint(f.Network.NewDialer("client"), f.Logs[0].Address)
	defer endpoint.Close()
	f.waitUntil("the log node has the current members", func() bool {
		var response protocol.DiscoverResponse
		err := protocol.CallJSON(f.ctx, endpoint, protocol.KindDiscover, protocol.DiscoverRequest{}, &response)
		return err == nil && response.Members[2].Address == "second"
	})
	for _, peer := range f.Logs[1:] {
		f.Network.SetLinkFault(peer.Address, f.Logs[0].Address, standintest.LinkFault{})
	}
	f.getRoles()
	f.crash(f.Logs[1])
	f.waitForCommits()
	f.verifyReplicas()
}

func TestLogNodeIgnoresPeerOfAnotherCluster(t *testing.T) {
	f := newFixture(t, newFastOptions())
	require.NoError(t, f.compareStore())
	status := f.getStatus()
	endpoint := wire.NewEndpoint(f.Network.NewDialer("client"), status.Leader)
	defer endpoint.Close()
	foreign := protocol.RecoveryState{ClusterID: status.ClusterID + 1}
	for index := range foreign.Members {
		foreign.Members[index] = protocol.Member{Address: "foreign", Generation: 1}
	}
	var state protocol.RecoveryState
	require.NoError(t, protocol.CallJSON(f.ctx, endpoint, protocol.KindRecover, foreign, &state))
	require.Equal(t, protocol.Members{{Address: "log0"}, {Address: "log1"}, {Address: "log2"}}, state.Members)

	const foreignTerm = 1_000_000
	raftID := uint64(state.MemberIndex) + 1
	heartbeat, err := (&raftpb.Message{Type: raftpb.MsgHeartbeat, To: raftID, From: raftID%protocol.MemberCount + 1, Term: foreignTerm, Vote: foreign.ClusterID}).Marshal()
	require.NoError(t, err)
	_, err = endpoint.Call(f.ctx, protocol.KindRaft, heartbeat)
	require.Error(t, err, "the connection is closed")
	require.Less(t, f.getStatus().Term, uint64(foreignTerm))
}

func TestClientsIgnoreAnotherClusterAtReplacedAddress(t *testing.T) {
	f := newFixture(t, newFastOptions())
	foreign := newSubtestFixture(t, newFastOptions())
	require.NoError(t, f.compareStore())
	for foreign.getStatus().Term <= f.getStatus().Term+1 {
		foreign.restartLeader()
	}
	require.NoError(t, foreign.compareStore())
	clusterID, foreignLeader := f.getStatus().ClusterID, foreign.getStatus().Leader
	config := client.Config{LogAddresses: []string{"replaced", "log1", "log2"}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if address == "replaced" {
			return foreign.Network.NewDialer("client")(ctx, foreignLeader)
		}
		return f.Network.NewDialer("client")(ctx, address)
	}}
	db, err := client.Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	for range 2 {
		status, err := db.GetStatus(f.ctx)
		require.NoError(t, err)
		require.Equal(t, clusterID, status.ClusterID)
		f.restartLeader()
	}
}

func TestClientStartsWithOneForeignAndOneStoppedSeed(t *testing.T) {
	f := newFixture(t, newFastOptions())
	foreign := newSubtestFixture(t, newFastOptions())
	require.NoError(t, f.compareStore())
	require.NoError(t, foreign.compareStore())
	// Both fixtures name their members alike, so the stopped one needs another address.
	f.replaceLog(1, "stopped")
	f.crash(f.Logs[1])
	foreignLeader := foreign.getStatus().Leader
	db, err := client.Open(client.Config{LogAddresses: []string{"replaced", "stopped", "log2"}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if address == "replaced" {
			return foreign.Network.NewDialer("client")(ctx, foreignLeader)
		}
		return f.Network.NewDialer("client")(ctx, address)
	}})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	status, err := db.GetStatus(f.ctx)
	require.NoError(t, err)
	require.Equal(t, f.getStatus().ClusterID, status.ClusterID)
}
