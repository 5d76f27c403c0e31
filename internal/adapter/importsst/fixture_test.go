package importsst_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/ops/importclient"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
	adapterCount = 3
	maxFileBytes = 24 << 20
)

type metas = []*import_sstpb.SSTMeta

// fixture is a cluster without automatic scheduling. The i-th element of each array belongs to the i-th adapter.
type fixture struct {
	*testcluster.Cluster
	t           testing.TB
	client      *txnkv.Client
	faults      [adapterCount]*faultkv.DB
	connections [adapterCount]*grpc.ClientConn
	storeIDs    [adapterCount]uint64
	catalog     *topology.Catalog
}

// startFixture creates the store if db is nil.
func startFixture(t testing.TB, db kv.DB) *fixture {
	f := &fixture{t: t}
	f.Cluster = testcluster.Start(t, testcluster.Options{DB: db, ConfigureAdapter: func(index int, config *adapter.Config) {
		f.faults[index] = faultkv.Wrap(config.DB)
		config.Engine.Packing.SegmentBytes = 1 << 20
		config.DB, config.MaxImportFileBytes = f.faults[index], maxFileBytes
	}})
	f.client, f.catalog = f.NewClient(), topology.NewCatalog(f.DB, nil)
	for index := range adapterCount {
		f.connections[index], f.storeIDs[index] = f.dialAdapter(index), f.Adapter(index).Regions().StoreID()
	}
	require.Eventually(t, func() bool { return len(f.getRegion("").Peers) == adapterCount }, testTimeout, pollInterval)
	require.NoError(t, f.post("schedulers/all", `{"delay": 86400}`))
	return f
}

func (f *fixture) dialAdapter(index int) *grpc.ClientConn {
	connection, err := transport.Security{}.DialGRPC(f.Adapter(index).Address())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) post(path, format string, arguments ...any) error {
	response, err := transport.Security{}.NewHTTPClient(testTimeout).Post(
		"http://"+f.PlacementAddresses()[0]+"/pd/api/v1/"+path, "application/json", strings.NewReader(fmt.Sprintf(format, arguments...)))
	if err != nil {
		return err
	}
	if closeErr := response.Body.Close(); closeErr != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: %s", path, response.Status)
	}
	return nil
}

func (f *fixture) getRegion(key string) *topology.Region {
	view, err := f.catalog.Refresh(context.Background())
	require.NoError(f.t, err)
	for region := range view.ScanRegions(topology.EncodeKey([]byte(key)), nil) {
		return region
	}
	return nil
}

func (f *fixture) getOwnerIndex(region *topology.Region) (index int) {
	for f.storeIDs[index] != region.OwnerStoreID {
		index++
	}
	return index
}

func (f *fixture) moveRegion(key string, index int) error {
	return f.post("operators", `{"name": "transfer-leader", "region_id": %d, "to_store_id": %d}`, f.getRegion(key).ID, f.storeIDs[index])
}

func (f *fixture) splitRegion(key string) error {
	return f.post("operators", `{"name": "split-region", "region_id": %d, "policy": "usekey", "keys": ["%x"]}`, f.getRegion(key).ID, topology.EncodeKey([]byte(key)))
}

func (f *fixture) getTimestamp() uint64 {
	timestamp, err := f.client.GetTimestamp(context.Background())
	require.NoError(f.t, err)
	return timestamp
}

func (f *fixture) advanceTime(duration time.Duration) {
	require.NoError(f.t, f.post("admin/reset-ts", `{"tso": "%d"}`, f.getTimestamp()+oracle.ComposeTS(duration.Milliseconds(), 0)))
}

// makePairs returns keys under prefix with incompressible values of valueBytes that start with tag.
func makePairs(prefix string, count, valueBytes int, tag string) (pairs []*import_sstpb.Pair) {
	random := rand.NewChaCha8([32]byte{})
	for index := range count {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value) // It never fails.
		copy(value, tag)
		pairs = append(pairs, &import_sstpb.Pair{Key: fmt.Appendf(nil, "%s%06d", prefix, index), Value: value})
	}
	return pairs
}

// openFile starts a file on the adapters with the given indexes, or on all.
func (f *fixture) openFile(meta *import_sstpb.SSTMeta, indexes ...int) *importclient.Writer {
	peers := f.connections[:]
	if len(indexes) > 0 {
		peers = nil
	}
	for _, index := range indexes {
		peers = append(peers, f.connections[index])
	}
	return importclient.OpenWriter(f.t.Context(), peers, meta, false)
}

func (f *fixture) newMeta(key string) *import_sstpb.SSTMeta {
	return importclient.NewMeta(f.getRegion(key).Meta())
}

func (f *fixture) closeFile(writer *importclient.Writer) metas {
	f.t.Helper()
	written, err := writer.Close()
	require.NoError(f.t, err)
	return written
}

func (f *fixture) writeFile(pairs []*import_sstpb.Pair, indexes ...int) metas {
	return f.closeFile(f.openFile(f.newMeta(string(pairs[0].Key)), indexes...).SendPairs(f.getTimestamp(), pairs...))
}

// ingest sends files to the present owner of key, and returns the error's text or "".
func (f *fixture) ingest(key string, files metas) string {
	region := f.getRegion(key)
	response, err := import_sstpb.NewImportSSTClient(f.connections[f.getOwnerIndex(region)]).MultiIngest(f.t.Context(), &import_sstpb.MultiIngestRequest{
		Context: &kvrpcpb.Context{RegionId: region.ID, RegionEpoch: region.Epoch(), Peer: region.Leader()}, Ssts: files})
	if err != nil {
		return err.Error()
	}
	return response.String()
}

// readRows returns the rows under prefix, in one request for each region if they are fewer than batchSize.
func (f *fixture) readRows(prefix string, batchSize int) (pairs []*import_sstpb.Pair, _ error) {
	snapshot := f.client.GetSnapshot(f.getTimestamp())
	snapshot.SetScanBatchSize(batchSize)
	iterator, err := snapshot.Iter([]byte(prefix), kv.PrefixEnd([]byte(prefix)))
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		pairs = append(pairs, &import_sstpb.Pair{Key: iterator.Key(), Value: iterator.Value()})
	}
	return pairs, err
}

func (f *fixture) requireRows(prefix string, expected []*import_sstpb.Pair) {
	f.t.Helper()
	actual, err := f.readRows(prefix, 1024)
	require.NoError(f.t, err)
	require.Len(f.t, actual, len(expected))
	require.Equal(f.t, expected, actual)
}

func (f *fixture) listFiles() (files []*upload.File) {
	require.NoError(f.t, upload.ScanFiles(context.Background(), f.DB, func(page []*upload.File) error {
		files = append(files, page...)
		return nil
	}))
	return files
}

func (f *fixture) waitForFileCount(count int) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return len(f.listFiles()) == count }, testTimeout, pollInterval)
}

func (f *fixture) checkStore() {
	f.t.Helper()
	uploads, err := upload.Check(f.t.Context(), f.DB)
	require.NoError(f.t, err)
	require.Empty(f.t, uploads.Problems)
	data, err := mvcc.Check(f.t.Context(), f.DB)
	require.NoError(f.t, err)
	require.Empty(f.t, data.Problems)
}

func startAsync[Result any](operation func() Result) (wait func() Result) {
	result := make(chan Result, 1)
	go func() { result <- operation() }()
	return sync.OnceValue(func() Result { return <-result })
}
