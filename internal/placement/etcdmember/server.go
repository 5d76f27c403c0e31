package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
)

const (
	// MaxRequestBytes is the size limit of an etcd request.
	MaxRequestBytes = 4 << 20

	tickMilliseconds = 50
	// soleMemberTickMilliseconds speeds up a start that waits for no peer.
	soleMemberTickMilliseconds = 10
	electionTickCount          = 14
	maxTransactionOperations   = 128
	quotaBytes                 = 8 << 30
	pipeBufferBytes            = 256 << 10
)

// server is one run of etcd under one member ID.
type server struct {
	etcd        *etcdserver.EtcdServer
	directory   string
	generation  uint64
	peerHandler http.Handler
	// grpcServer is etcd's own, reached through an in-memory connection.
	grpcServer *grpc.Server
	connection *grpc.ClientConn
	client     *clientv3.Client
	// caughtUp is closed once the replica is the manifest's.
	caughtUp chan struct{}
	// scrubber is set before caughtUp is closed.
	scrubber   *scrubber
	corruption *corruptionFlag
	// authorities is the CA file as of this run's start, and authoritiesChangeTime
	// is when the supervisor first saw another.
	authorities           []byte
	authoritiesChangeTime time.Time
}

// newServerConfig returns the settings for a replica in directory. A directory
// without a log starts a cluster of this member alone.
func (m *Member) newServerConfig(directory string, generation uint64) (config.ServerConfig, error) {
	clientURLs, clientErr := types.NewURLs([]string{m.config.ClientURL})
	peerURLs, peerErr := types.NewURLs([]string{m.config.PeerURL})
	security := m.keyPair.getSecurity()
	tick := uint(tickMilliseconds)
	if len(m.config.MemberNames) == 1 {
		tick = soleMemberTickMilliseconds
	}
	return config.ServerConfig{
		Name:                m.config.Name,
		DataDir:             directory,
		ClientURLs:          clientURLs,
		PeerURLs:            peerURLs,
		PeerTLSInfo:         transport.TLSInfo{TrustedCAFile: security.CAPath, CertFile: security.CertPath, KeyFile: security.KeyPath},
		NewCluster:          true,
		InitialPeerURLsMap:  types.URLsMap{m.config.Name: peerURLs},
		InitialClusterToken: fmt.Sprintf("kvbridge-%d-%d", m.config.ClusterID, generation),
		MaxLearners:         len(m.config.MemberNames),

		TickMs:        tick,
		ElectionTicks: electionTickCount,
		PreVote:       true,

		SnapshotCount:           m.snapshotEntryCount,
		SnapshotCatchUpEntries:  m.snapshotEntryCount / 2,
		MaxSnapFiles:            5,
		MaxWALFiles:             5,
		AutoCompactionMode:      v3compactor.ModePeriodic,
		AutoCompactionRetention: time.Hour,
		QuotaBackendBytes:       quotaBytes,
		MaxTxnOps:               maxTransactionOperations,
		MaxRequestBytes:         MaxRequestBytes,
		MaxConcurrentStreams:    math.MaxUint32,

		Logger:                      m.etcdLogger,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: requestTimeout,
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(m.config.Name, m.etcdLogger),
	}, errors.Join(clientErr, peerErr)
}

// newEtcdServer converts the panics with which etcd rejects a replica to errCorrupt.
func newEtcdServer(serverConfig config.ServerConfig, corruption *corruptionFlag) (etcd *etcdserver.EtcdServer, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w or its disk is full (%v); free space, or empty the data directory to copy it from the other members", errCorrupt, cause)
		}
	}()
	if etcd, err = etcdserver.NewServer(serverConfig); err != nil {
		return nil, err
	}
	return etcd, injectChecksumBackend(etcd, corruption)
}

// startServer starts etcd on directory. A seed drops all other members.
func (m *Member) startServer(directory string, generation uint64) (*server, error) {
	serverConfig, err := m.newServerConfig(directory, generation)
	if err != nil {
		return nil, err
	}
	serverConfig.ForceNewCluster = directory == m.disk.getReplicaDirectory() && !m.canResume
	listener := bufconn.Listen(pipeBufferBytes)
	connection, err := grpc.NewClient("passthrough:///etcd",
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithUnaryInterceptor(invokeEtcd),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		return nil, err
	}
	authorities, corruption := m.readAuthorities(), newCorruptionFlag()
	etcd, err := newEtcdServer(serverConfig, corruption)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start etcd in %s: %w", directory, err), connection.Close())
	}
	etcd.Start()
	grpcServer := v3rpc.Server(etcd, nil, corruption.interceptUnary,
		grpc.ChainUnaryInterceptor(validateRequest), grpc.ChainStreamInterceptor(corruption.interceptStream), grpc.WaitForHandlers(true))
	started := &server{
		etcd:        etcd,
		directory:   directory,
		generation:  generation,
		peerHandler: etcdhttp.NewPeerHandler(m.etcdLogger, etcd),
		grpcServer:  grpcServer,
		connection:  connection,
		client:      m.newClient(connection),
		caughtUp:    make(chan struct{}),
		corruption:  corruption,
		authorities: authorities,
	}
	go func() { _ = started.grpcServer.Serve(listener) }() // It fails only by being stopped.
	return started, nil
}

// newClient returns a client of etcd's KV and Watch services. Unlike etcd's direct
// in-process client, it goes through grpcServer, whose Stop waits for its calls.
func (m *Member) newClient(connection *grpc.ClientConn) *clientv3.Client {
	client := clientv3.NewCtxClient(context.Background(), clientv3.WithZapLogger(m.etcdLogger))
	client.KV = clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), client)
	client.Watcher = clientv3.NewWatchFromWatchClient(etcdserverpb.NewWatchClient(connection), client)
	return client
}

// stop ends the run. isGraceful first moves etcd's leadership to another member.
func (s *server) stop(isGraceful bool) {
	if isGraceful {
		ctx, cancel := context.WithTimeout(context.Background(), membershipTimeout)
		s.transferLeadership(ctx)
		cancel()
	}
	_ = s.client.Close() // It returns its own context's cancellation.
	s.grpcServer.Stop()
	_ = s.connection.Close()
	s.etcd.HardStop()
}

// runAttached keeps etcd's database open while operation runs, or fails if etcd has stopped.
func (s *server) runAttached(operation func() error) error {
	result := make(chan error, 1)
	s.etcd.GoAttach(func() { result <- operation() })
	select {
	case err := <-result:
		return err
	case <-s.etcd.StopNotify():
		return s.newStoppedError()
	}
}

func (s *server) newStoppedError() error {
	return fmt.Errorf("etcd member %s has stopped by itself", s.etcd.MemberID())
}

// syncDatabase makes all applied entries durable in the database.
func (s *server) syncDatabase() error {
	return s.runAttached(func() error {
		s.etcd.KV().Commit()
		return nil
	})
}

// transferLeadership is best effort: without it the others hold an election.
func (s *server) transferLeadership(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = s.etcd.TryTransferLeadershipOnShutdown()
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (s *server) isCaughtUp() bool {
	select {
	case <-s.caughtUp:
		return true
	default:
		return false
	}
}

// checkQuorum returns nil once the replica has applied all that was committed
// before the call.
func (s *server) checkQuorum(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.etcd.LinearizableReadNotify(ctx)
}
