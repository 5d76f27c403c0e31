package etcdmember

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

// A serializable read stands for one that passed its quorum check before the stop.
func TestClientDoesNotReadAStoppedServer(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 1)
	client, err := c.nodes[0].GetClient(t.Context())
	require.NoError(t, err)
	c.stop(0)
	_, err = client.Get(t.Context(), "key0", clientv3.WithSerializable())
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
}

func TestForwardedWatchEndsWithARetryableError(t *testing.T) {
	c := startCluster(t)
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(c.nodes[0].ForwardStream))
	go func() { _ = proxy.Serve(listener) }()
	defer proxy.Stop()
	connection, err := transport.Security{}.DialGRPC(listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	watch, err := etcdserverpb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	require.NoError(t, watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte("key")},
	}}))
	_, err = watch.Recv()
	require.NoError(t, err)

	// server.stop can close the connection before its reader has seen the server's end.
	require.NoError(t, c.nodes[0].server.Load().connection.Close())
	_, err = watch.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
	require.NotErrorIs(t, err, errNotServing, "a client would repeat a write after this error")
}

func TestSlowCopyFinishesWhileAMemberIsStopped(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, snapshotKeyCount)
	c.stop(2, 1, 0)
	c.snapshotDelay.Store(int64(quorumTimeout + 3*time.Second))
	c.start(0, 1)
	c.checkKeys()
}

func TestRotationWaitsForAJoiningMember(t *testing.T) {
	t.Parallel()
	c, security := newCluster(t), transporttest.NewAuthority(t).Issue(t, "kvbridge")
	c.securities = [3]transport.Security{security, security, security}
	c.start(0, 1, 2)
	c.checkKeys()
	shouldReload := func() bool {
		member := c.nodes[0]
		members, err := member.loadMemberList(t.Context())
		require.NoError(t, err)
		return member.shouldReloadAuthorities(t.Context(), &server{etcd: member.server.Load().etcd, authorities: []byte("previous")}, members)
	}
	require.Eventually(t, shouldReload, testTimeout, time.Millisecond)
	c.blocksPromotions.Store(true)
	c.stop(2)
	c.start(2)
	require.Eventually(t, func() bool { return c.nodes[2].server.Load() != nil }, testTimeout, time.Millisecond)
	c.writeKeys(0, 1)
	require.False(t, shouldReload())
}
