// Package formats opens data directories that earlier releases wrote. A release
// that changes a stored format adds an archive and keeps the older ones.
package formats

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/config"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/txnkv"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/log"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/storage"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const timeout = 3 * time.Minute

func TestMain(m *testing.M) {
	launchertest.ReserveCores()
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(m.Run())
}

func TestArchivedDataDirectoriesOpen(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			directory := t.TempDir()
			output, err := exec.Command("tar", "-xzf", archive, "-C", directory).CombinedOutput()
			require.NoError(t, err, "%s", output)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			expected := readManifest(t, directory)
			c := openCluster(ctx, t, directory, expected)
			verifyStoredData(ctx, t, c.DB, expected)
			if expected.Format >= mvcc.FormatVersion3 {
				requireRuns(ctx, t, c.DB)
			}
			s := connectAfterFailover(ctx, t, c)
			s.verifyPlacement(expected)
			s.verifyVersions(expected)
			s.verifyLocks(expected)
			s.verifyRawKeys(expected)

			// New versions of the archived keys, in the newest format, must survive a crash beside the old ones.
			require.NoError(t, upgrade.RaiseFormat(ctx, c.DB, func(address string) (*grpc.ClientConn, error) { return transport.Security{}.DialGRPC(address) }))
			view, err := topology.NewCatalog(c.DB, nil).Refresh(ctx)
			require.NoError(t, err)
			require.EqualValues(t, topology.SupportedFormat, view.ClusterFormat())
			for region := range view.ScanRegions(nil, nil) {
				require.False(t, topology.IsLongBound(region.StartKey))
			}
			replaceAdapters(c)
			s = connectAfterFailover(ctx, t, c)
			s.writeVersions(&expected, "flushed/")
			requireTables(ctx, t, c.DB, "w")
			replaceAdapters(c)
			s = connectAfterFailover(ctx, t, c)
			s.verifyVersions(expected)
			s.verifyRawKeys(expected)
			s.verifyLongRollbacks(expected)
			expected.Locks = nil
			verifyStoredData(ctx, t, c.DB, expected)
		})
	}
}

// replaceAdapters kills all adapters and starts one at a new address, which is ready at once.
func replaceAdapters(c *testcluster.Cluster) {
	for index := range c.AddAdapter() {
		c.KillAdapter(index)
	}
}

// requireTables requires a key in each of the tables, which are named by their first byte.
func requireTables(ctx context.Context, t *testing.T, db kv.DB, tables string) {
	for _, table := range []byte(tables) {
		var pairs []kv.Pair
		_, err := kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) (err error) {
			pairs, err = transaction.GetRange(ctx, kv.PrefixRange([]byte{table}), 1)
			return err
		})
		require.NoError(t, err)
		require.NotEmpty(t, pairs, "table %q", table)
	}
}

// requireRuns requires segments in each kind of table, and indexed runs of heads in front of others.
func requireRuns(ctx context.Context, t *testing.T, db kv.DB) {
	version, err := db.GetReadVersion(ctx, kv.PriorityDefault)
	require.NoError(t, err)
	for _, table := range []byte("1ahv") {
		pairs, err := kv.ReadRange(ctx, db, version, segment.MakeQuery(kv.PrefixRange([]byte{table})))
		require.NoError(t, err)
		manifests, err := segment.DecodeManifests(pairs)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(manifests, func(m *segment.Manifest) bool {
			return table != 'h' || len(m.Runs) > 1 && m.Runs[0].ValueCount > m.Runs[0].BlockValueCount
		}), "table %q", table)
	}
}

// openStore starts the store's nodes under their recorded addresses, which its
// dialer maps to free ports.
func openStore(ctx context.Context, t *testing.T, directory string, expected manifest) kv.DB {
	listeners := map[string]net.Listener{}
	for _, address := range append(expected.Addresses[launcher.RoleLog], expected.Addresses[launcher.RoleStorage]...) {
		listener, err := transport.Security{}.Listen("127.0.0.1:0")
		require.NoError(t, err)
		listeners[address] = listener
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return transport.Security{}.Dial(ctx, listeners[address].Addr().String())
	}
	openEnvironment := func(role string, index int, address string) process.Environment {
		opened, err := datadir.Open(filepath.Join(directory, fmt.Sprintf("%s-%d", role, index+1)), role, files.FormatVersion)
		require.NoError(t, err)
		require.False(t, opened.Created)
		t.Cleanup(func() { _ = opened.Close() })
		return process.Environment{DataDirectory: opened.Path, Listener: listeners[address], Dial: dial, Address: address}
	}
	peers := expected.Addresses[launcher.RoleLog]
	for index, address := range peers {
		node, err := log.Start(log.Config{Environment: openEnvironment(launcher.RoleLog, index, address), Peers: peers})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, node.Close()) })
	}
	for index, address := range expected.Addresses[launcher.RoleStorage] {
		node, err := storage.Start(storage.Config{
			Environment: openEnvironment(launcher.RoleStorage, index, address), LogAddresses: peers, CacheBytes: 16 << 20,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, node.Close()) })
	}
	store, err := client.Open(client.Config{LogAddresses: peers, Dial: dial})
	require.NoError(t, err)
	db, err := connect.AttachForNode(ctx, store, connect.DefaultKeyPrefix, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func openCluster(ctx context.Context, t *testing.T, directory string, expected manifest) *testcluster.Cluster {
	names := []string{"placement-1", "placement-2", "placement-3"}
	db := openStore(ctx, t, directory, expected)
	view, err := topology.NewCatalog(db, nil).Refresh(ctx)
	require.NoError(t, err)
	require.Equal(t, max(expected.Format, 1), view.ClusterFormat())
	if expected.Format >= 2 {
		// Log headers, log records, archived versions and queued garbage markers.
		requireTables(ctx, t, db, "gwaq")
	}
	if expected.Format >= mvcc.FormatVersion4 {
		requireTables(ctx, t, db, "z") // Sentinels.
	}
	require.NoError(t, upgrade.AdoptStore(ctx, db, transport.Security{}))
	return testcluster.Start(t, testcluster.Options{
		DB: db,
		Placement: placementtest.Options{MemberCount: len(names), Configure: func(index int, config *placement.Config) {
			config.Name, config.MemberNames, config.DataDirectory = names[index], names, filepath.Join(directory, names[index])
		}},
	})
}

func verifyStoredData(ctx context.Context, t *testing.T, db kv.DB, expected manifest) {
	view, err := topology.Check(ctx, db)
	require.NoError(t, err)
	require.Empty(t, view.Problems)
	data, err := mvcc.Check(ctx, db)
	require.NoError(t, err)
	require.Empty(t, data.Problems)
	require.Equal(t, len(expected.Locks), data.LockCount)
	require.Positive(t, data.ChunkCount)
	require.Greater(t, data.RecordCount, data.KeyCount)
}

// session holds the unchanged clients of one cluster.
type session struct {
	t    *testing.T
	ctx  context.Context
	txn  *txnkv.Client
	raw  *rawkv.Client
	etcd *clientv3.Client
}

// connectAfterFailover spares the client its dial timeouts on the addresses of dead adapters.
func connectAfterFailover(ctx context.Context, t *testing.T, c *testcluster.Cluster) *session {
	c.FindOwner(nil)
	c.FindOwner([]byte(splitKey))
	c.FindOwner([]byte("z"))
	return connectClient(ctx, t, c.PlacementAddresses())
}

func connectClient(ctx context.Context, t *testing.T, addresses []string) *session {
	s := &session{t: t, ctx: ctx}
	var err error
	s.txn, err = txnkv.NewClient(addresses)
	require.NoError(t, err)
	s.raw, err = rawkv.NewClient(ctx, addresses, config.Security{})
	require.NoError(t, err)
	s.etcd, err = clientv3.New(clientv3.Config{Endpoints: addresses, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = s.txn.Close(), s.raw.Close(), s.etcd.Close() })
	return s
}

func (s *session) getTimestamp() uint64 {
	timestamp, err := s.txn.GetTimestamp(s.ctx)
	require.NoError(s.t, err)
	return timestamp
}

func (s *session) verifyPlacement(expected manifest) {
	pd := s.txn.GetPDClient()
	require.Equal(s.t, expected.ClusterID, pd.GetClusterID(s.ctx))
	require.Greater(s.t, s.getTimestamp(), expected.LastTS)
	safePoint, err := pd.UpdateGCSafePoint(s.ctx, 0)
	require.NoError(s.t, err)
	require.Equal(s.t, expected.SafePoint, safePoint)
	minimum, err := pd.UpdateServiceGCSafePoint(s.ctx, "other", 1, expected.LastTS)
	require.NoError(s.t, err)
	require.Equal(s.t, expected.SafePoint, minimum)
	located, err := pd.GetRegion(s.ctx, []byte(splitKey))
	require.NoError(s.t, err)
	require.Equal(s.t, splitKey, string(located.Meta.StartKey))
	for _, entry := range expected.EtcdKeys {
		response, err := s.etcd.Get(s.ctx, entry.Key)
		require.NoError(s.t, err)
		require.Len(s.t, response.Kvs, 1, entry.Key)
		require.Equal(s.t, entry.makeValue(), response.Kvs[0].Value)
		require.EqualValues(s.t, entry.Timestamp, response.Kvs[0].ModRevision)
	}
}

func (s *session) requireValue(expected entry, timestamp uint64) {
	actual, err := s.txn.GetSnapshot(timestamp).Get(s.ctx, []byte(expected.Key))
	if expected.Length == 0 {
		require.ErrorIs(s.t, err, tikverr.ErrNotExist, expected.Key)
	} else {
		require.NoError(s.t, err, expected.Key)
		require.Equal(s.t, expected.makeValue(), actual.Value, expected.Key)
	}
}

func (s *session) verifyVersions(expected manifest) {
	for _, version := range expected.Versions {
		s.requireValue(version, version.Timestamp)
	}
	for _, rollback := range expected.Rollbacks {
		require.NotEmpty(s.t, s.prewrite(rollback), "a rolled-back transaction locked %s", rollback.Key)
	}
}

// verifyLocks finishes each transaction, which shows that its lock still has its value.
func (s *session) verifyLocks(expected manifest) {
	for _, lock := range expected.Locks {
		require.Equal(s.t, lock.Timestamp, s.getLock(lock.Key).GetStartTs(), lock.Key)
		if strings.Contains(lock.Key, pessimisticName) {
			require.Equal(s.t, kvrpcpb.Op_PessimisticLock, s.getLock(lock.Key).Type)
			require.Empty(s.t, s.prewrite(lock))
		}
		s.commit(lock)
		s.requireValue(lock, s.getTimestamp())
	}
}

func (s *session) verifyRawKeys(expected manifest) {
	for _, entry := range expected.RawKeys {
		actual, err := s.raw.Get(s.ctx, []byte(entry.Key))
		require.NoError(s.t, err)
		require.Equal(s.t, entry.makeValue(), actual, entry.Key)
	}
}

func (s *session) verifyLongRollbacks(expected manifest) {
	for _, rollback := range expected.LongRollbacks {
		records := s.getMvccInfo(rollback.Key).GetWrites()
		require.Len(s.t, records, 1, "key of %d bytes", len(rollback.Key))
		require.Equal(s.t, kvrpcpb.Op_Rollback, records[0].Type)
		require.Equal(s.t, rollback.Timestamp, records[0].StartTs)
	}
}
