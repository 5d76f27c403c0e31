package migrate

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	txnclient.Configure(transport.Security{}, zapcore.FatalLevel)
	// Each test runs two clusters in this process. With one test for each of 32 cores, the race
	// detector delays requests beyond their timeouts. An explicit -parallel overrides this value.
	if err := flag.Set("test.parallel", fmt.Sprint(min(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// testSide is a cluster with a client of its own.
type testSide struct {
	*testcluster.Cluster
	t         *testing.T
	client    *txnkv.Client
	addresses []string
}

func startSide(t *testing.T) *testSide {
	started := testcluster.Start(t, testcluster.Options{AdapterCount: 2})
	client := started.NewClient()
	// Placement lists an adapter shortly after it is ready. To a comparison, a later entry is a new process.
	require.Eventually(t, func() bool {
		stores, err := client.GetPDClient().GetAllStores(t.Context())
		return err == nil && len(stores) == 2
	}, testTimeout, pollInterval)
	return &testSide{Cluster: started, t: t, client: client, addresses: started.PlacementAddresses()}
}

func openMigration(source, target *testSide, options ...func(*Config)) *Migration {
	config := NewConfig()
	config.SourceAddresses, config.TargetAddresses = source.addresses, target.addresses
	for _, option := range options {
		option(&config)
	}
	m, err := Open(source.t.Context(), config)
	require.NoError(source.t, err)
	source.t.Cleanup(m.Close)
	return m
}

func formatKey(index int) string {
	return fmt.Sprintf("key%05d", index)
}

// writeValues commits one transaction, in which an empty value deletes its key.
func (s *testSide) writeValues(values map[string]string) {
	transaction, err := s.client.Begin()
	require.NoError(s.t, err)
	for key, value := range values {
		if value == "" {
			require.NoError(s.t, transaction.Delete([]byte(key)))
		} else {
			require.NoError(s.t, transaction.Set([]byte(key), []byte(value)))
		}
	}
	require.NoError(s.t, transaction.Commit(s.t.Context()))
}

// loadRows writes rowCount rows into four regions.
func (s *testSide) loadRows(rowCount, valueBytes int) {
	values := map[string]string{}
	for index := range rowCount {
		if values[formatKey(index)] = fmt.Sprint(index, strings.Repeat("v", valueBytes)); index > 0 && index%(rowCount/4) == 0 {
			s.splitAt(formatKey(index))
		}
	}
	s.writeValues(values)
}

func (s *testSide) splitAt(key string) {
	_, err := s.client.SplitRegions(s.t.Context(), [][]byte{[]byte(key)}, true, nil)
	require.NoError(s.t, err)
}

func (s *testSide) getTimestamp() uint64 {
	timestamp, err := s.client.GetTimestamp(s.t.Context())
	require.NoError(s.t, err)
	return timestamp
}

// readAt shares no code with Compare.
func (s *testSide) readAt(timestamp uint64) map[string]string {
	values := map[string]string{}
	iterator, err := s.client.GetSnapshot(timestamp).Iter(nil, nil)
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		values[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(s.t, err)
	return values
}

func (s *testSide) readAll() map[string]string {
	return s.readAt(s.getTimestamp())
}

func (s *testSide) sendRequest(key string, command tikvrpc.CmdType, request any) any {
	return testcluster.SendRequest(s.t.Context(), s.t, s.client, []byte(key), command, request)
}

func (s *testSide) prewriteKey(key, primary string, startTS uint64) {
	reply := s.sendRequest(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("prewritten")}}, PrimaryLock: []byte(primary), StartVersion: startTS, LockTtl: 1000,
	})
	require.Empty(s.t, reply.(*kvrpcpb.PrewriteResponse).Errors)
}

// prewriteLiveKey leaves the lock of a transaction that readers can push past their snapshots.
func (s *testSide) prewriteLiveKey(key string) (startTS uint64) {
	startTS = s.getTimestamp()
	reply := s.sendRequest(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("prewritten")}}, PrimaryLock: []byte(key),
		StartVersion: startTS, MinCommitTs: startTS + 1, LockTtl: uint64(testTimeout.Milliseconds()),
	})
	require.Empty(s.t, reply.(*kvrpcpb.PrewriteResponse).Errors)
	return startTS
}

func requireCopy(t *testing.T, m *Migration, isRepair bool) CopyResult {
	t.Helper()
	result, err := m.Copy(t.Context(), isRepair)
	require.NoError(t, err)
	return result
}

func requireCopyError(t *testing.T, m *Migration, isRepair bool, expected error) error {
	t.Helper()
	_, err := m.Copy(t.Context(), isRepair)
	require.ErrorIs(t, err, expected)
	return err
}

func requireComparison(t *testing.T, m *Migration, options CompareOptions) Comparison {
	t.Helper()
	result, err := m.Compare(t.Context(), options)
	require.NoError(t, err)
	return result
}

func waitForState(t *testing.T, m *Migration, isExpected func(state) bool) (current state) {
	t.Helper()
	require.Eventually(t, func() bool {
		var err error
		current, err = m.target.readState(t.Context())
		return err == nil && isExpected(current)
	}, testTimeout, pollInterval)
	return current
}

// startTask runs task until it returns or cancel is called. wait returns its result.
func startTask(t *testing.T, task func(context.Context) error) (cancel func(), wait func() error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	wait = sync.OnceValue(func() error { return task(ctx) })
	go wait() //nolint:errcheck // The caller reads the result.
	t.Cleanup(func() {
		cancel()
		_ = wait()
	})
	return cancel, wait
}

// startFollow returns once Follow is the writer.
func startFollow(t *testing.T, m *Migration) (cancel func(), wait func() error) {
	previous := waitForState(t, m, func(state) bool { return true })
	cancel, wait = startTask(t, m.Follow)
	waitForState(t, m, func(current state) bool { return current.WriterID != previous.WriterID && current.HeartbeatTS != 0 })
	return cancel, wait
}

func setLockGracePeriod(period time.Duration) func(*Config) {
	return func(config *Config) { config.LockGracePeriod = period }
}

func (s *testSide) commitKey(key string, startTS uint64) {
	reply := s.sendRequest(key, tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: startTS, CommitVersion: s.getTimestamp()})
	require.Nil(s.t, reply.(*kvrpcpb.CommitResponse).Error)
}

func (s *testSide) rollBackKey(key string, startTS uint64) {
	reply := s.sendRequest(key, tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(key)}, StartVersion: startTS})
	require.Nil(s.t, reply.(*kvrpcpb.BatchRollbackResponse).Error)
}

type observedClient struct {
	tikv.Client
	observe func(*tikvrpc.Request)
}

func (c observedClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	// WithRPCInterceptor modifies the chain in ctx, which concurrent requests share.
	chain := interceptor.NewRPCInterceptorChain()
	if outer := interceptor.GetRPCInterceptorFromCtx(ctx); outer != nil {
		chain.Link(outer)
	}
	chain.Link(interceptor.NewRPCInterceptor("observer", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			c.observe(request)
			return next(address, request)
		}
	}))
	return c.Client.SendRequest(interceptor.WithRPCInterceptor(context.Background(), chain), address, request, timeout)
}

// observeRequests calls observe after all interceptors, just before client-go sends a request to c.
func observeRequests(c *cluster, observe func(*tikvrpc.Request)) {
	c.store.SetTiKVClient(observedClient{c.store.GetTiKVClient(), observe})
}

// destroyRow replaces client-go's UnsafeDestroyRange, whose goroutines race on one request.
func (s *testSide) destroyRow(index int) {
	stores, err := s.client.GetPDClient().GetAllStores(s.t.Context())
	require.NoError(s.t, err)
	for _, store := range stores {
		request := &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: []byte(formatKey(index)), EndKey: []byte(formatKey(index + 1))}
		reply, err := s.client.GetTiKVClient().SendRequest(s.t.Context(), store.Address, tikvrpc.NewRequest(tikvrpc.CmdUnsafeDestroyRange, request), testTimeout)
		require.NoError(s.t, err)
		require.Empty(s.t, reply.Resp.(*kvrpcpb.UnsafeDestroyRangeResponse).Error)
	}
}
