package placement_test

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	pingcaplog "github.com/pingcap/log"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	pd "github.com/tikv/pd/client"
	pdhttp "github.com/tikv/pd/client/http"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	testTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) {
	pingcaplog.ReplaceGlobals(zap.NewNop(), &pingcaplog.ZapProperties{Level: zap.NewAtomicLevel()})
	slog.SetLogLoggerLevel(slog.LevelWarn)
	os.Exit(m.Run())
}

// harness is a placement cluster with the unchanged clients of PD and etcd.
type harness struct {
	*placementtest.Cluster
	t        *testing.T
	ctx      context.Context
	db       kv.DB
	security transport.Security
	pd       pd.Client
	http     pdhttp.Client
}

func startHarness(t *testing.T, options placementtest.Options) *harness {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 2*testTimeout)
	t.Cleanup(cancel)
	h := &harness{t: t, ctx: ctx, db: memkv.New(), security: options.Security}
	h.Cluster = placementtest.Start(t, h.db, options)
	h.pd = h.newPDClient()
	tlsConfig, err := h.security.ClientTLS()
	require.NoError(t, err)
	h.http = pdhttp.NewClientWithServiceDiscovery("test", h.pd.GetServiceDiscovery(), pdhttp.WithTLSConfig(tlsConfig))
	t.Cleanup(h.http.Close)
	return h
}

func (h *harness) newPDClient() pd.Client {
	security := pd.SecurityOption{CAPath: h.security.CAPath, CertPath: h.security.CertPath, KeyPath: h.security.KeyPath}
	client, err := pd.NewClientWithContext(h.ctx, h.Addresses(), security)
	require.NoError(h.t, err)
	h.t.Cleanup(client.Close)
	return client
}

func (h *harness) newEtcdClient() *clientv3.Client {
	tlsConfig, err := h.security.ClientTLS()
	require.NoError(h.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: h.Addresses(), TLS: tlsConfig, Logger: zap.NewNop()})
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (h *harness) dialMember(index int) *grpc.ClientConn {
	connection, err := h.security.DialGRPC(h.Addresses()[index])
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func getTimestamp(ctx context.Context, client pd.Client) (uint64, error) {
	physical, logical, err := client.GetTS(ctx)
	return oracle.ComposeTS(physical, logical), err
}

// retry repeats call until it succeeds, as client-go does during a failover.
func retry[T any](h *harness, call func() (T, error)) T {
	h.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		value, err := call()
		if err == nil || time.Now().After(deadline) {
			require.NoError(h.t, err)
			return value
		}
	}
}

func (h *harness) waitForTimestamp() uint64 {
	h.t.Helper()
	return retry(h, func() (uint64, error) { return getTimestamp(h.ctx, h.pd) })
}

// failOver kills the leader and returns its index once h.pd has found the next.
func (h *harness) failOver() int {
	h.t.Helper()
	leaderIndex := h.WaitForLeader()
	h.Kill(leaderIndex)
	h.waitForTimestamp()
	return leaderIndex
}

// startAdapters starts three region owners and pauses scheduling, so that
// regions change only as a test asks. It returns the store IDs.
func (h *harness) startAdapters() (storeIDs []uint64) {
	for range 3 {
		listener, err := h.security.Listen("127.0.0.1:0")
		require.NoError(h.t, err)
		manager, err := ownership.Start(h.ctx, ownership.Config{
			DB: h.db, Engine: engine.DefaultConfig(), Address: listener.Addr().String(), LeaseDuration: testTimeout, Labels: map[string]string{"zone": "a"},
			GetTimestamp: func(ctx context.Context) (uint64, error) { return getTimestamp(ctx, h.pd) },
		})
		require.NoError(h.t, err)
		server := grpc.NewServer(transport.NewServerLimits().GetGRPCOptions()...)
		manager.RegisterService(server)
		go func() { _ = server.Serve(listener) }()
		h.t.Cleanup(func() {
			server.Stop()
			manager.Close()
		})
		storeIDs = append(storeIDs, manager.StoreID())
	}
	require.Eventually(h.t, func() bool {
		found, err := h.pd.GetRegion(h.ctx, nil)
		return err == nil && found != nil && len(found.Meta.Peers) == len(storeIDs)
	}, testTimeout, pollInterval)
	require.NoError(h.t, h.http.SetSchedulerDelay(h.ctx, "all", 3600))
	return storeIDs
}
