package etcdmember

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/store/kv"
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

func (c *testCluster) dialProxy(index int) *grpc.ClientConn {
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(c.t, err)
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(c.nodes[index].ForwardStream))
	go func() { _ = proxy.Serve(listener) }()
	c.t.Cleanup(proxy.Stop)
	connection, err := transport.Security{}.DialGRPC(listener.Addr().String())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestForwardedWatchEndsWithARetryableError(t *testing.T) {
	c := startCluster(t)
	watch, err := etcdserverpb.NewWatchClient(c.dialProxy(0)).Watch(t.Context())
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

func TestAuthoritiesAreReloadedWhileAMemberHasCrashed(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	files, renewed := transporttest.NewAuthority(t).Issue(t, "kvbridge"), transporttest.NewAuthority(t).Issue(t, "kvbridge")
	c.securities = [3]transport.Security{files, files, files}
	c.start(0, 1, 2)
	c.writeKeys(0, 30)
	c.checkKeys()
	c.kill(2)
	require.NoError(t, errors.Join(
		os.Rename(renewed.CertPath, files.CertPath), os.Rename(renewed.KeyPath, files.KeyPath), os.Rename(renewed.CAPath, files.CAPath)))
	for _, node := range c.nodes[:2] {
		require.Eventually(t, func() bool {
			current := node.servingServer.Load()
			return current != nil && slices.Equal(current.authorities, node.readAuthorities())
		}, testTimeout, 10*time.Millisecond)
	}
	c.writeKeys(1, 5)
	c.start(2)
	c.checkKeys()
}

func TestMemberJoinsAtTheAddressOfADeadOne(t *testing.T) {
	c := startCluster(t)
	c.stop(2)
	c.writeKeys(0, 1)
	c.beforeOpen = func(config Config) {
		dead := membership.Member{
			ID: 1, Attributes: membership.Attributes{Name: "dead"},
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{config.PeerURL}, IsLearner: true},
		}
		etcd := c.nodes[0].server.Load().etcd
		require.Eventually(t, func() bool {
			_, _ = etcd.AddMember(t.Context(), dead) // The next line checks the result.
			return etcd.Cluster().Member(dead.ID) != nil
		}, testTimeout, time.Millisecond)
	}
	c.start(2)
	c.checkKeys()
}

func TestClosePublishesThePositionAfterASlowStop(t *testing.T) {
	const storeTimeout = 2 * time.Second
	c := startCluster(t)
	etcd := c.nodes[0].server.Load().etcd
	etcd.GoAttach(func() {
		<-etcd.StoppingNotify()
		time.Sleep(storeTimeout)
	})
	c.shutDown(0, func(member *Member) error { return member.Close(storeTimeout) })
	members, err := memberListCell.Load(t.Context(), c.db)
	require.NoError(t, err)
	require.False(t, members.Entries["a"].IsRunning)
	require.NotZero(t, members.Entries["a"].Position)
}

// stalledDB starts no transaction, and fails the test if one waits for testTimeout.
type stalledDB struct {
	kv.DB
	t *testing.T
}

func (db stalledDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(testTimeout):
		db.t.Error("the transaction has no timeout")
		return db.DB.GetReadVersion(ctx, priority)
	}
}

func TestCloseReturnsWhileTheStoreStalls(t *testing.T) {
	c := startCluster(t)
	c.shutDown(0, func(member *Member) error {
		member.config.DB = stalledDB{c.db, t}
		return member.Close(100 * time.Millisecond)
	})
	c.start(0)
	c.checkKeys()
}
