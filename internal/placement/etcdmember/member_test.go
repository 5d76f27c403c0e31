package etcdmember

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const testTimeout = time.Minute

var memberNames = []string{"a", "b", "c"}

type testNode struct {
	*Member
	peerServer   *http.Server
	clientServer *grpc.Server
	cancel       context.CancelFunc
	result       chan error
}

// testCluster gives each start of a member a new peer address.
type testCluster struct {
	t         *testing.T
	db        kv.DB
	directory string
	nodes     [3]*testNode
	keyCount  int
	// snapshotEntryCount is Config.SnapshotEntryCount.
	snapshotEntryCount uint64
	// blocksPromotions keeps joining members learners.
	blocksPromotions atomic.Bool
	// snapshotDelay is the time.Duration that the transfer of a database takes.
	snapshotDelay atomic.Int64
	// acceptsUnverifiedReplica is Config.AcceptsUnverifiedReplica.
	acceptsUnverifiedReplica bool
	securities               [3]transport.Security
	beforeOpen               func(Config)
	// isolatedName is the member whose peer port and Raft connections fail.
	isolatedName atomic.Value
	isolatedID   atomic.Value
	// connections holds each net.Conn that a peer port has accepted.
	connections sync.Map
}

// isolateMember cuts a member off from its peers, but not from the store.
func (c *testCluster) isolateMember(index int) (reconnect func()) {
	c.isolatedName.Store(memberNames[index])
	if node := c.nodes[index]; node != nil {
		c.isolatedID.Store(node.server.Load().etcd.MemberID().String())
	}
	for connection := range c.connections.Range {
		_ = connection.(net.Conn).Close()
	}
	return func() {
		c.isolatedName.Store("none")
		c.isolatedID.Store("none")
	}
}

func (c *testCluster) newPeerHandler(member *Member) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if c.isolatedName.Load() == member.config.Name || c.isolatedID.Load() == request.Header.Get("X-Server-From") {
			panic(http.ErrAbortHandler)
		}
		if request.URL.Path == admissionPath && c.blocksPromotions.Load() {
			body, _ := io.ReadAll(request.Body)
			if bytes.Contains(body, []byte("promote_id")) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		if request.URL.Path == rafthttp.RaftSnapshotPrefix {
			time.Sleep(time.Duration(c.snapshotDelay.Load()))
		}
		member.ServeHTTP(writer, request)
	}
}

func newCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, db: memkv.New(), directory: t.TempDir(), snapshotEntryCount: 20}
	t.Cleanup(func() { c.kill(0, 1, 2) })
	return c
}

func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := newCluster(t)
	c.start(0, 1, 2)
	c.checkKeys()
	return c
}

func (c *testCluster) newConfig(index int) Config {
	return Config{
		DB: c.db, ClusterID: 1, Name: memberNames[index], MemberNames: memberNames, Security: c.securities[index],
		DataDirectory: filepath.Join(c.directory, memberNames[index]), SnapshotEntryCount: c.snapshotEntryCount,
		AcceptsUnverifiedReplica: c.acceptsUnverifiedReplica,
		Logger:                   slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("member", memberNames[index]),
	}
}

func (c *testCluster) start(indexes ...int) {
	for _, index := range indexes {
		config := c.newConfig(index)
		listener, err := config.Security.Listen("127.0.0.1:0")
		require.NoError(c.t, err)
		config.PeerURL = config.Security.URLScheme() + "://" + listener.Addr().String()
		clientListener, err := config.Security.Listen("127.0.0.1:0")
		require.NoError(c.t, err)
		config.ClientURL = config.Security.URLScheme() + "://" + clientListener.Addr().String()
		if c.beforeOpen != nil {
			c.beforeOpen(config)
		}
		node := &testNode{result: make(chan error, 1)}
		node.Member, err = Open(context.Background(), config)
		require.NoError(c.t, err)
		node.peerServer = &http.Server{Handler: c.newPeerHandler(node.Member), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)}
		node.peerServer.ConnState = func(connection net.Conn, _ http.ConnState) { c.connections.Store(connection, nil) }
		go func() { _ = node.peerServer.Serve(listener) }()
		node.clientServer = grpc.NewServer(grpc.UnknownServiceHandler(node.ForwardStream))
		go func() { _ = node.clientServer.Serve(clientListener) }()
		ctx, cancel := context.WithCancel(context.Background())
		node.cancel = cancel
		go func() { node.result <- node.Run(ctx) }()
		c.nodes[index] = node
	}
}

func (c *testCluster) shutDown(index int, stop func(*Member) error) {
	if node := c.nodes[index]; node != nil {
		c.nodes[index] = nil
		node.cancel()
		require.NoError(c.t, <-node.result)
		require.NoError(c.t, stop(node.Member))
		require.NoError(c.t, node.peerServer.Close())
		node.clientServer.Stop()
	}
}

func (c *testCluster) kill(indexes ...int) {
	for _, index := range indexes {
		c.shutDown(index, (*Member).Abort)
	}
}

func (c *testCluster) stop(indexes ...int) {
	for _, index := range indexes {
		c.shutDown(index, func(member *Member) error { return member.Close(testTimeout) })
	}
}

// copyDisk copies a member's data directory and returns a function that restores it.
func (c *testCluster) copyDisk(index int) (restore func()) {
	backup, directory := c.t.TempDir(), c.newConfig(index).DataDirectory
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(directory)))
	return func() {
		c.eraseDisk(index)
		require.NoError(c.t, os.CopyFS(directory, os.DirFS(backup)))
	}
}

func (c *testCluster) eraseDisk(index int) {
	require.NoError(c.t, os.RemoveAll(c.newConfig(index).DataDirectory))
}

// retry repeats an operation through a member until it succeeds.
func (c *testCluster) retry(index int, operation clientv3.Op) (response clientv3.OpResponse) {
	require.Eventually(c.t, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		client, err := c.nodes[index].GetClient(ctx)
		if err == nil {
			response, err = client.Do(ctx, operation)
		}
		return err == nil
	}, testTimeout, time.Millisecond)
	return response
}

func (c *testCluster) writeKeys(index, count int) {
	for range count {
		c.retry(index, clientv3.OpPut(fmt.Sprint("key", c.keyCount), "value"))
		c.keyCount++
	}
}

// checkKeys requires every acknowledged key in the first answer of each member that is up.
func (c *testCluster) checkKeys() {
	for index, node := range c.nodes {
		if node != nil {
			response := c.retry(index, clientv3.OpGet("key", clientv3.WithPrefix()))
			require.EqualValues(c.t, c.keyCount, response.Get().Count, "member %d", index)
		}
	}
}

func TestMemberRejoinsRunningCluster(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 3)
	restore := c.copyDisk(1)
	for _, damage := range []func(){func() {}, restore, func() { c.eraseDisk(1) }} {
		c.writeKeys(1, 15)
		c.kill(1)
		damage()
		c.start(1)
		// A read from the member's own copy shows that it caught up before it answered.
		local := c.retry(1, clientv3.OpGet("key", clientv3.WithPrefix(), clientv3.WithSerializable()))
		require.EqualValues(t, c.keyCount, local.Get().Count)
		require.Equal(t, 3, countVoters(c.nodes[1].server.Load().etcd.Cluster().Members()))
	}
}

// Members 0 and 1 acknowledge writes that member 2 lacks. With its old disk,
// plain Raft would let member 1 elect a leader with member 2 and lose them.
func TestOldDiskDoesNotFormQuorumWithLaggingMember(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 3)
	restore := c.copyDisk(1)
	c.kill(2)
	c.writeKeys(0, 30)
	c.kill(0, 1)
	restore()
	c.start(1, 2)
	require.Never(t, func() bool { return c.nodes[1].IsServing() || c.nodes[2].IsServing() }, 3*time.Second, 10*time.Millisecond)
	c.start(0)
	c.checkKeys()
}

func TestSurvivorReseedsAfterTwoCrashes(t *testing.T) {
	c := startCluster(t)
	c.kill(2)
	c.writeKeys(0, 5)
	c.kill(1)
	c.eraseDisk(1)
	c.start(1, 2)
	c.checkKeys()
}

func TestMajorityRestartsAfterCleanStop(t *testing.T) {
	c := startCluster(t)
	c.stop(0)
	c.writeKeys(1, 5)
	c.stop(1, 2)
	c.start(1, 2)
	c.checkKeys()
}

func TestKeysSurviveCrashesOfAllMembersWithOneBadDisk(t *testing.T) {
	c := startCluster(t)
	random := rand.New(rand.NewPCG(1, 2))
	restore := c.copyDisk(0)
	for round := range 4 {
		c.writeKeys(random.IntN(3), 1+random.IntN(25))
		c.kill(random.Perm(3)...)
		if round == 3 {
			restore()
		} else {
			c.eraseDisk(round)
		}
		// Crash again in the middle of the recovery.
		c.start(random.Perm(3)...)
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		c.kill(random.Perm(3)...)
		c.start(random.Perm(3)...)
		c.checkKeys()
	}
}

// A follower logs an entry before it learns that the entry was committed.
func TestSeedKeepsEntriesAboveItsCommitIndex(t *testing.T) {
	c := startCluster(t)
	c.kill(0, 1, 2)
	followerDisk, err := openDisk(c.newConfig(1).DataDirectory, 1, memberNames[1], zap.NewNop())
	require.NoError(t, err)
	log, err := followerDisk.openLog()
	require.NoError(t, err)
	put := &etcdserverpb.InternalRaftRequest{
		Header: &etcdserverpb.RequestHeader{ID: 1}, Put: &etcdserverpb.PutRequest{Key: []byte("key0")},
	}
	entry := raftpb.Entry{Term: log.hardState.Term, Index: log.position.Index + 1, Data: pbutil.MustMarshal(put)}
	require.NoError(t, errors.Join(log.Save(log.hardState, []raftpb.Entry{entry}), log.Close(), followerDisk.lock.Close()))
	c.keyCount++
	c.eraseDisk(0)
	c.eraseDisk(2)
	c.start(1, 0, 2)
	c.checkKeys()
}

func TestLearnerCanSeed(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 3)
	c.blocksPromotions.Store(true)
	c.kill(1)
	c.start(1)
	require.Eventually(t, func() bool {
		learner := c.nodes[1].server.Load()
		return learner != nil && learner.isCaughtUp()
	}, testTimeout, time.Millisecond)
	require.False(t, c.nodes[1].IsServing())
	c.kill(0, 1, 2)
	c.eraseDisk(0)
	c.eraseDisk(2)
	c.start(1, 0, 2)
	// The seed alone must not acknowledge writes.
	require.Never(t, c.nodes[1].IsServing, 2*time.Second, time.Millisecond)
	c.blocksPromotions.Store(false)
	c.checkKeys()
}

func TestOpenRefusesMismatchedConfiguration(t *testing.T) {
	c := startCluster(t)
	_, err := Open(context.Background(), c.newConfig(0))
	require.ErrorContains(t, err, "in use")
	c.kill(0)
	for message, modify := range map[string]func(*Config){
		"belongs to cluster 1":          func(config *Config) { config.ClusterID = 2 },
		`belongs to member "a"`:         func(config *Config) { config.Name = "b" },
		"but the store records [a b c]": func(config *Config) { config.MemberNames = []string{"a"} },
	} {
		config := c.newConfig(0)
		modify(&config)
		_, err := Open(context.Background(), config)
		require.ErrorContains(t, err, message)
	}
	logs, err := filepath.Glob(filepath.Join(c.newConfig(0).DataDirectory, "etcd-*/member/wal/*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(logs[0], []byte("\x08\x00\x00\x00\x00\x00\x00\x00corrupt!"), 0o600))
	_, err = Open(context.Background(), c.newConfig(0))
	require.ErrorContains(t, err, "is unreadable")
}

func TestStartWaitsUntilCertificateAndKeyMatch(t *testing.T) {
	t.Parallel()
	authority := transporttest.NewAuthority(t)
	files, renewed := authority.Issue(t, "kvbridge"), authority.Issue(t, "kvbridge")
	config := (&testCluster{t: t, db: memkv.New(), directory: t.TempDir()}).newConfig(0)
	config.MemberNames, config.Security = memberNames[:1], files
	config.PeerURL, config.ClientURL = "https://127.0.0.1:1", "https://127.0.0.1:1"
	member, err := Open(t.Context(), config)
	require.NoError(t, err)

	require.NoError(t, os.Rename(renewed.CertPath, files.CertPath))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- member.Run(ctx) }()
	require.Never(t, func() bool { return len(result) > 0 }, 500*time.Millisecond, time.Millisecond, "Run has returned")
	require.NoError(t, os.Rename(renewed.KeyPath, files.KeyPath))
	require.Eventually(t, member.IsServing, testTimeout, time.Millisecond)

	cancel()
	require.NoError(t, <-result)
	require.NoError(t, member.Abort())
}
