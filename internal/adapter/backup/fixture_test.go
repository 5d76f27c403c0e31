package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/pd/client/clients/router"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
	adapterCount = 3
)

// fixture is a cluster without automatic scheduling, which may use directory.
type fixture struct {
	*testcluster.Cluster
	t         testing.TB
	ctx       context.Context
	client    *backuptest.Client
	directory string
	storage   *brpb.StorageBackend
	faults    [adapterCount]*faultkv.DB
}

// startFixture takes further entries of the allow-list.
func startFixture(t testing.TB, maxFileBytes uint64, entries ...string) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, directory: t.TempDir()}
	f.storage = backuptest.NewLocalBackend(f.directory)
	allowList, err := externalstorage.ParseAllowList(append(entries, f.directory))
	require.NoError(t, err)
	f.Cluster = testcluster.Start(t, testcluster.Options{ConfigureAdapter: func(index int, config *adapter.Config) {
		f.faults[index] = faultkv.Wrap(config.DB)
		config.DB, config.ExternalStorage, config.MaxBackupFileBytes = f.faults[index], allowList, maxFileBytes
	}})
	f.client, err = backuptest.Connect(ctx, f.PlacementAddresses(), adapterCount)
	require.NoError(t, err)
	t.Cleanup(f.client.Close)
	require.Eventually(t, func() bool { return len(f.getRegion("").Meta.Peers) == adapterCount }, testTimeout, pollInterval)
	require.True(t, f.post("schedulers/all", `{"delay": 86400}`))
	return f
}

func (f *fixture) post(path, format string, arguments ...any) (isAccepted bool) {
	response, err := transport.Security{}.NewHTTPClient(testTimeout).Post(
		f.client.PD.GetLeaderURL()+"/pd/api/v1/"+path, "application/json", strings.NewReader(fmt.Sprintf(format, arguments...)))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (f *fixture) getRegion(key string) *router.Region {
	region, err := f.client.PD.GetRegion(f.ctx, topology.EncodeKey([]byte(key)))
	require.NoError(f.t, err)
	return region
}

func (f *fixture) getOwner(key string) *grpc.ClientConn {
	return f.client.Connections[f.getRegion(key).Leader.StoreId]
}

// moveRegion returns once the region of key has another owner.
func (f *fixture) moveRegion(key string) {
	region := f.getRegion(key)
	target := region.Meta.Peers[0].StoreId
	if target == region.Leader.StoreId {
		target = region.Meta.Peers[1].StoreId
	}
	require.Eventually(f.t, func() bool {
		f.post("operators", `{"name": "transfer-leader", "region_id": %d, "to_store_id": %d}`, region.Meta.Id, target)
		return f.getRegion(key).Leader.StoreId == target
	}, testTimeout, pollInterval)
}

func (f *fixture) splitRegions(keys ...string) {
	for _, key := range keys {
		_, err := f.client.SplitRegions(f.ctx, [][]byte{[]byte(key)}, false, nil)
		require.NoError(f.t, err)
	}
}

func (f *fixture) getTimestamp() uint64 {
	timestamp, err := f.client.GetTimestamp(f.ctx)
	require.NoError(f.t, err)
	return timestamp
}

func makeKey(prefix string, index int) []byte {
	return fmt.Appendf(nil, "%s%06d", prefix, index)
}

// writeRows commits every step-th of rowCount rows under prefix, with incompressible values whose lengths cycle. A length of 0 deletes.
func (f *fixture) writeRows(prefix string, rowCount, step int, valueLengths ...int) {
	transaction, err := f.client.Begin()
	require.NoError(f.t, err)
	random := rand.NewChaCha8([32]byte{byte(step)})
	for index := 0; index < rowCount; index += step {
		value := make([]byte, valueLengths[index/step%len(valueLengths)])
		if _, _ = random.Read(value); len(value) == 0 {
			require.NoError(f.t, transaction.Delete(makeKey(prefix, index)))
		} else {
			require.NoError(f.t, transaction.Set(makeKey(prefix, index), value))
		}
	}
	require.NoError(f.t, transaction.Commit(f.ctx))
	// The scan resolves the locks of secondary keys.
	f.computeChecksum(prefix, prefix, f.getTimestamp())
}

func getPrefixSpan(prefix string) mvcc.Span {
	return mvcc.Span{Start: []byte(prefix), End: kv.PrefixEnd([]byte(prefix))}
}

// computeChecksum returns that of the rows under prefix, as if they were under originalPrefix.
func (f *fixture) computeChecksum(prefix, originalPrefix string, ts uint64) sst.Checksum {
	sum, err := f.client.ComputeChecksum(getPrefixSpan(prefix), ts, []byte(originalPrefix), []byte(prefix))
	require.NoError(f.t, err)
	return sum
}

// newRequest returns a full backup of the rows under prefix, at a new timestamp.
func (f *fixture) newRequest(prefix string) brpb.BackupRequest {
	span := getPrefixSpan(prefix)
	return brpb.BackupRequest{StartKey: span.Start, EndKey: span.End, EndVersion: f.getTimestamp(), StorageBackend: f.storage}
}

// backUp returns the restore of request's backup under newPrefix.
func (f *fixture) backUp(request brpb.BackupRequest, newPrefix string) *backuptest.Restore {
	f.t.Helper()
	backup, err := f.client.BackUp(f.ctx, request)
	require.NoError(f.t, err)
	return &backuptest.Restore{Backup: backup, Storage: request.StorageBackend, Cipher: request.CipherInfo,
		OldPrefix: request.StartKey, NewPrefix: []byte(newPrefix), IsRaw: request.IsRawKv}
}

// requireRestore restores a full backup, and compares the rows with its checksum.
func (f *fixture) requireRestore(restore *backuptest.Restore) {
	f.t.Helper()
	require.NoError(f.t, f.client.Restore(f.ctx, restore))
	require.Equal(f.t, restore.Backup.GetChecksum(), f.computeChecksum(string(restore.NewPrefix), string(restore.OldPrefix), f.getTimestamp()))
}

func (f *fixture) checkStore() {
	f.t.Helper()
	report, err := mvcc.Check(f.ctx, f.DB)
	require.NoError(f.t, err)
	require.Empty(f.t, report.Problems)
}
