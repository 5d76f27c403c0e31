package migrate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/pd/client/opt"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// addTiKVStore adds a store to those of c, whose status port serves the returned counts.
func addTiKVStore(t *testing.T, c *cluster) (destroyCount, ingestCount *atomic.Int64) {
	destroyCount, ingestCount = new(atomic.Int64), new(atomic.Int64)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `# TYPE tikv_gcworker_gc_task_duration_vec histogram
tikv_gcworker_gc_task_duration_vec_count{task="gc"} %d
tikv_gcworker_gc_task_duration_vec_count{task="unsafe_destroy_range"} %d
# TYPE tikv_import_ingest_duration histogram
tikv_import_ingest_duration_count{type="ingest"} %d
`, requestCount.Add(1), destroyCount.Load(), ingestCount.Load())
	}))
	t.Cleanup(server.Close)
	addStoreWithStatusServer(c, math.MaxUint64, server)
	return destroyCount, ingestCount
}

func addStoreWithStatusServer(c *cluster, storeID uint64, server *httptest.Server) {
	getStores := c.getStores
	c.getStores = func(ctx context.Context, options ...opt.GetStoreOption) ([]*metapb.Store, error) {
		stores, err := getStores(ctx, options...)
		return append(stores, &metapb.Store{Id: storeID, GitHash: "hash", StatusAddress: server.Listener.Addr().String()}), err
	}
}

// runAfterComparison calls change once, after a comparison has read all keys and before the final counts are read.
func runAfterComparison(t *testing.T, m *Migration, change func()) {
	getStores, changeOnce := m.source.getStores, sync.OnceFunc(change)
	m.source.getStores = func(ctx context.Context, options ...opt.GetStoreOption) ([]*metapb.Store, error) {
		current, err := m.target.readState(t.Context())
		require.NoError(t, err)
		if len(current.Compared.Spans) > 0 {
			changeOnce()
		}
		return getStores(ctx, options...)
	}
}

func TestCutOverFailsIfTiKVCountsAChangeDuringItsComparison(t *testing.T) {
	t.Parallel()
	for _, changesTarget := range []bool{false, true} {
		m, _, _ := startFollowedCopy(t)
		_, count := addTiKVStore(t, m.source)
		if changesTarget {
			count, _ = addTiKVStore(t, m.target)
		}
		runAfterComparison(t, m, func() { count.Add(1) })
		requireCutOverError(t, m, false, errChangedDuringComparison)
		requireCutOverError(t, m, false, nil)
	}
}

func TestCutOverFailsIfTiKVDestroysARangeDuringItsComparison(t *testing.T) {
	m, source, _ := openMigrationFromTiKV(t)
	source.loadRows(8, 8)
	requireCopy(t, m, false)
	startFollow(t, m)
	runAfterComparison(t, m, func() { source.destroyRow(1) })
	requireCutOverError(t, m, false, errChangedDuringComparison)
	requireCutOverError(t, m, false, ErrClustersDiffer)
}

// Without its record, a range deletion is like a KvDeleteRange on TiKV.
func TestCutOverFindsAnUncountedChangeDuringItsComparison(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.writeValues(map[string]string{formatKey(100): "value"})
	m := openMigration(source, target)
	requireCopy(t, m, false)
	cancelFollow, waitForFollow := startFollow(t, m)
	addTiKVStore(t, m.source)
	appliedIndex := addAppliedIndex(m.source)
	runAfterComparison(t, m, func() {
		appliedIndex.Add(1)
		cancelFollow()
		_ = waitForFollow()
		source.deleteRangeUnreported()
		require.NoError(t, topology.DeleteRangeChanges(t.Context(), source.DB, math.MaxUint64))
		startFollow(t, m)
	})
	requireCutOverError(t, m, false, errChangedDuringComparison)
	require.NotEqual(t, source.readAll(), target.readAll())
}

// appliedIndexClient adds TiKV's applied index to the coprocessor's replies.
type appliedIndexClient struct {
	tikv.Client
	appliedIndex atomic.Uint64
	// onRead, unless nil, precedes each read of appliedIndex.
	onRead func()
}

func (c *appliedIndexClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	reply, err := c.Client.SendRequest(ctx, address, request, timeout)
	if err == nil && request.Type == tikvrpc.CmdCop {
		if c.onRead != nil {
			c.onRead()
		}
		reply.Resp.(*coprocessor.Response).CacheLastVersion = c.appliedIndex.Load()
	}
	return reply, err
}

func addAppliedIndex(c *cluster) *atomic.Uint64 {
	client := &appliedIndexClient{Client: c.store.GetTiKVClient()}
	c.store.SetTiKVClient(client)
	return &client.appliedIndex
}

func TestCutOverPassesIfOnlyTheAppliedIndexChanges(t *testing.T) {
	t.Parallel()
	m, _, _ := startFollowedCopy(t)
	addTiKVStore(t, m.source)
	appliedIndex := addAppliedIndex(m.source)
	runAfterComparison(t, m, func() { appliedIndex.Add(1) })
	requireCutOverError(t, m, false, nil)
}

// A write between the compared snapshot and the first applied indexes would be in neither.
func TestCutOverComparesASnapshotThatFollowsTheAppliedIndexes(t *testing.T) {
	t.Parallel()
	m, _, _ := startFollowedCopy(t)
	addTiKVStore(t, m.source)
	var firstReadTS atomic.Uint64
	m.source.store.SetTiKVClient(&appliedIndexClient{Client: m.source.store.GetTiKVClient(), onRead: func() {
		timestamp, err := m.source.getTimestamp(t.Context())
		assert.NoError(t, err)
		firstReadTS.CompareAndSwap(0, timestamp)
	}})
	for _, name := range []string{"first cut-over", "repeated cut-over"} {
		firstReadTS.Store(0)
		requireCutOverError(t, m, false, nil)
		current, err := m.target.readState(t.Context())
		require.NoError(t, err)
		require.NotZero(t, firstReadTS.Load(), name)
		require.Greater(t, current.Compared.OldestSourceTS, firstReadTS.Load(), name)
	}
}

func TestCutOverNeedsOneStatusPortOfTiKV(t *testing.T) {
	t.Parallel()
	m, _, _ := startFollowedCopy(t)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	addStoreWithStatusServer(m.source, math.MaxUint64-1, server)
	requireCutOverError(t, m, false, errNoStatusPort)
}

func TestCutOverFindsUncountedChangesOfARunningTiKV(t *testing.T) {
	// TiKV's change feed omits the transactions of a lossy schema change.
	const lossyDDLSource = 1 << 8
	for name, change := range map[string]func(*testSide){
		"KvDeleteRange": (*testSide).deleteRangeUnreported,
		"filtered write": func(source *testSide) {
			transaction, err := source.client.Begin()
			require.NoError(source.t, err)
			transaction.SetTxnSource(lossyDDLSource)
			require.NoError(source.t, errors.Join(transaction.Set([]byte(formatKey(100)), []byte("new")), transaction.Commit(source.t.Context())))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, source, _ := openMigrationFromTiKV(t)
			source.writeValues(map[string]string{formatKey(100): "value"})
			requireCopy(t, m, false)
			startFollow(t, m)
			runAfterComparison(t, m, func() { change(source) })
			requireCutOverError(t, m, false, errChangedDuringComparison)
			requireCutOverError(t, m, false, ErrClustersDiffer)
		})
	}
}

func TestCutOverWithTiKVNeedsNoEarlierComparison(t *testing.T) {
	t.Parallel()
	m, _, _ := startFollowedCopy(t)
	addTiKVStore(t, m.source)
	requireCutOverError(t, m, true, nil)
}

func TestStoreCountersAcrossRestartsAndFailedReads(t *testing.T) {
	for index, test := range []struct {
		before, after storeCounter
		expected      error
	}{
		{storeCounter{1, 5, true}, storeCounter{2, 0, true}, nil},
		{storeCounter{1, 5, true}, storeCounter{2, 1, true}, errChangedDuringComparison},
		{storeCounter{1, 0, false}, storeCounter{1, 5, true}, nil},
		{storeCounter{1, 0, false}, storeCounter{2, 1, true}, errChangedDuringComparison},
		{storeCounter{1, 5, true}, storeCounter{1, 0, false}, nil},
	} {
		require.ErrorIs(t, storeCounters{{}: test.before}.checkUnchanged(storeCounters{{}: test.after}), test.expected, "case %d", index)
	}
}
