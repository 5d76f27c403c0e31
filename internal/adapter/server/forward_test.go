package server_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	pdhttp "github.com/tikv/pd/client/http"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const peerCount = 3

// freezableListener accepts connections that discard their input once isFrozen is set.
type freezableListener struct {
	net.Listener
	isFrozen atomic.Bool
}

type freezableConnection struct {
	net.Conn
	listener *freezableListener
}

func (l *freezableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return freezableConnection{connection, l}, err
}

func (c freezableConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.listener.isFrozen.Load() {
			return count, err
		}
	}
}

// peerFixture is a cluster whose only region has a peer on each adapter.
type peerFixture struct {
	*testcluster.Cluster
	t               *testing.T
	client          *txnkv.Client
	placement       pdhttp.Client
	stores          [peerCount]*faultkv.DB
	listeners       [peerCount]*freezableListener
	owner, follower int
}

// startPeerFixture uses a lease that outlasts a stall of the test process, so that the owner stays.
func startPeerFixture(t *testing.T) *peerFixture {
	return startPeerFixtureWithLease(t, 20*time.Second)
}

func startPeerFixtureWithLease(t *testing.T, leaseDuration time.Duration) *peerFixture {
	t.Parallel()
	f := &peerFixture{t: t}
	f.Cluster = testcluster.Start(t, testcluster.Options{ConfigureAdapter: func(index int, config *adapter.Config) {
		f.stores[index], f.listeners[index] = faultkv.Wrap(config.DB), &freezableListener{Listener: config.Listener}
		config.DB, config.Listener, config.LeaseDuration = f.stores[index], f.listeners[index], leaseDuration
	}})
	for index := range peerCount {
		require.Eventually(t, func() bool {
			return len(f.Adapter(index).Regions().Topology().FindRegion(nil).Peers) == peerCount
		}, time.Minute, 10*time.Millisecond)
	}
	f.client, f.placement = f.NewClient(), pdhttp.NewClient("test", f.PlacementAddresses())
	t.Cleanup(f.placement.Close)
	require.NoError(t, f.placement.SetSchedulerDelay(t.Context(), "all", 3600))
	f.owner = f.FindOwner(nil)
	f.follower = (f.owner + 1) % peerCount
	return f
}

// dialPeer returns a client of an adapter, and the context that addresses its peer.
func (f *peerFixture) dialPeer(index int) (tikvpb.TikvClient, *kvrpcpb.Context) {
	node := f.Adapter(index)
	connection, err := transport.Security{}.DialGRPC(node.Address())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, connection.Close()) })
	record := node.Regions().Topology().FindRegion(nil)
	peer, _ := record.FindPeer(node.Regions().StoreID())
	return tikvpb.NewTikvClient(connection), &kvrpcpb.Context{RegionId: record.ID, RegionEpoch: record.Epoch(), Peer: peer.Meta()}
}

func (f *peerFixture) getTimestamp() uint64 {
	ts, err := f.client.GetTimestamp(f.t.Context())
	require.NoError(f.t, err)
	return ts
}

var rowKey, rowValue = []byte("key"), []byte("value")

func (f *peerFixture) sendRequest(command tikvrpc.CmdType, request any) any {
	return testcluster.SendRequest(f.t.Context(), f.t, f.client, rowKey, command, request)
}

func (f *peerFixture) prewriteRow(isOnePhase bool) *kvrpcpb.PrewriteResponse {
	response := f.sendRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: rowKey, Value: rowValue}}, PrimaryLock: rowKey,
		StartVersion: f.getTimestamp(), LockTtl: 60_000, TryOnePc: isOnePhase, UseAsyncCommit: !isOnePhase,
	}).(*kvrpcpb.PrewriteResponse)
	require.Empty(f.t, response.Errors)
	return response
}

func TestStaleReadFromTheFutureHidesNoCommit(t *testing.T) {
	f := startPeerFixture(t)
	future := f.getTimestamp() + oracle.ComposeTS(50_000, 0)
	for _, index := range []int{f.follower, f.owner} {
		client, peer := f.dialPeer(index)
		peer.StaleRead = true
		response, err := client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: peer, Key: rowKey, Version: future})
		require.NoError(t, err)
		require.Equal(t, peer.Peer.Id, response.RegionError.GetDataIsNotReady().GetPeerId())
	}
	require.Less(t, f.prewriteRow(true).OnePcCommitTs, future)
	client, peer := f.dialPeer(f.follower)
	peer.StaleRead = true
	ts := f.getTimestamp()
	f.waitForSafeTS(ts)
	response, err := client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: peer, Key: rowKey, Version: ts})
	require.NoError(t, err)
	require.Equal(t, rowValue, response.Value)
}

func TestFollowerReportsFlashback(t *testing.T) {
	f := startPeerFixture(t)
	owner, leader := f.dialPeer(f.owner)
	_, err := owner.KvPrepareFlashbackToVersion(t.Context(), &kvrpcpb.PrepareFlashbackToVersionRequest{
		Context: leader, EndKey: []byte("z"), Version: 1, StartTs: f.getTimestamp()})
	require.NoError(t, err)
	client, peer := f.dialPeer(f.follower)
	response, err := client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: peer, Key: rowKey, Version: f.getTimestamp()})
	require.NoError(t, err)
	require.NotNil(t, response.RegionError.GetFlashbackInProgress(), response)
}

func TestForwardedReadFollowsFailover(t *testing.T) {
	f := startPeerFixtureWithLease(t, 0)
	f.prewriteRow(true)
	// One of the followers becomes the owner, and the other forwards again.
	readFromFollowers := func() {
		responses := make(chan *kvrpcpb.GetResponse, peerCount)
		for offset := 1; offset < peerCount; offset++ {
			client, peer := f.dialPeer((f.owner + offset) % peerCount)
			peer.ReplicaRead = true
			request := &kvrpcpb.GetRequest{Context: peer, Key: rowKey, Version: f.getTimestamp()}
			go func() {
				response, _ := client.KvGet(t.Context(), request)
				responses <- response
			}()
		}
		for range peerCount - 1 {
			response := <-responses
			require.Equal(t, rowValue, response.GetValue(), "response: %v", response)
		}
	}
	readFromFollowers()
	f.listeners[f.owner].isFrozen.Store(true)
	f.stores[f.owner].CutOff()
	readFromFollowers()
}

func TestForwardedHostReachesOnlyRegisteredAdapters(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	proxy, _ := f.dialPeer(f.follower)
	_, leader := f.dialPeer(f.owner)
	request := &kvrpcpb.GetRequest{Context: leader, Key: rowKey, Version: f.getTimestamp()}
	forwardTo := func(address string) context.Context {
		return metadata.AppendToOutgoingContext(t.Context(), "tikv-forwarded-host", address)
	}
	response, err := proxy.KvGet(forwardTo(f.Adapter(f.owner).Address()), request)
	require.NoError(t, err)
	require.Equal(t, rowValue, response.Value, "response: %v", response)

	stream, err := proxy.BatchCommands(forwardTo(f.Adapter(f.owner).Address()))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&batchMessage{RequestIds: []uint64{1},
		Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: request}}}}))
	require.NoError(t, stream.CloseSend())
	reply, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, rowValue, reply.Responses[0].GetGet().Value)
	_, err = stream.Recv()
	require.ErrorIs(t, err, io.EOF)

	unregistered, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, unregistered.Close()) }()
	_, err = proxy.KvGet(forwardTo(unregistered.Addr().String()), request)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
}

func TestResponsesCarryExecutionDetails(t *testing.T) {
	f := startPeerFixture(t)
	written := f.prewriteRow(true).ExecDetailsV2
	require.Positive(t, written.GetTimeDetailV2().GetTotalRpcWallTimeNs())
	require.Equal(t, written.TimeDetailV2.TotalRpcWallTimeNs, written.GetTimeDetail().GetTotalRpcWallTimeNs())
	require.True(t, written.ScanDetailV2 != nil && written.WriteDetail != nil)
	for keyCount, request := range map[uint64]any{
		1: &kvrpcpb.GetRequest{Key: rowKey, Version: f.getTimestamp()},
		2: &kvrpcpb.BatchGetRequest{Keys: [][]byte{rowKey, []byte("missing")}, Version: f.getTimestamp()},
	} {
		command := map[uint64]tikvrpc.CmdType{1: tikvrpc.CmdGet, 2: tikvrpc.CmdBatchGet}[keyCount]
		details := (&tikvrpc.Response{Resp: f.sendRequest(command, request)}).GetExecDetailsV2()
		const encodedKeyBytes = 9
		expected := &kvrpcpb.ScanDetailV2{ProcessedVersions: 1, TotalVersions: keyCount, ProcessedVersionsSize: uint64(encodedKeyBytes + len(rowValue))}
		require.Equal(t, expected, details.GetScanDetailV2())
		require.Positive(t, details.TimeDetailV2.ProcessWallTimeNs)
		require.Greater(t, details.GetTimeDetail().GetTotalRpcWallTimeNs(), details.TimeDetailV2.ProcessWallTimeNs)
	}
}

func TestForwardedStreamFailsOnlyAtItsFirstMessage(t *testing.T) {
	f := startFixture(t)
	unregistered, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, unregistered.Close()) }()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "tikv-forwarded-host", unregistered.Addr().String())
	idle, err := f.client.BatchCommands(ctx)
	require.NoError(t, err)
	used, err := f.client.BatchCommands(ctx)
	require.NoError(t, err)
	require.NoError(t, used.Send(&batchMessage{}))
	_, err = used.Recv()
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.NoError(t, idle.CloseSend())
	_, err = idle.Recv()
	require.ErrorIs(t, err, io.EOF)
}
