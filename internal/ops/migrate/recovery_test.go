package migrate

import (
	"context"
	"net"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	pd "github.com/tikv/pd/client"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
)

// interruptFollow leaves the state of a follow that was killed before its first round.
func interruptFollow(t *testing.T, m *Migration) {
	_, _, err := m.takeOver(t.Context(), modeFollow)
	require.NoError(t, err)
}

func TestCollectionOfUncheckedTargetChangesCancelsAComparison(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(8, 8)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	requireComparison(t, m, CompareOptions{})
	interruptFollow(t, m)
	target.destroyRow(1)
	safePoint := requireCopy(t, m, false).SyncPoint.TargetTS
	_, err := target.client.GC(t.Context(), safePoint)
	require.NoError(t, err)
	require.NoError(t, topology.DeleteRangeChanges(t.Context(), target.DB, safePoint))
	startFollow(t, m)
	requireCutOverError(t, m, true, ErrNotCompared)
}

func TestOfflineReturnKeepsRowsThatPrecedeTheLastCopy(t *testing.T) {
	t.Parallel()
	for _, hasEarlyRow := range []bool{false, true} {
		source, target := startSide(t), startSide(t)
		source.loadRows(8, 8)
		forward, backward := openMigration(source, target), openMigration(target, source)
		requireCopy(t, forward, false)
		interruptFollow(t, forward)
		if hasEarlyRow {
			target.writeValues(map[string]string{"early": "value"})
		}
		requireCopy(t, forward, false)
		requireCopy(t, forward, false)
		target.writeValues(map[string]string{"late": "value"})
		if hasEarlyRow {
			_ = requireCopyError(t, backward, false, ErrClustersDiffer)
		} else {
			_ = requireCopyError(t, backward, true, ErrOtherData)
		}
		requireCopy(t, backward, hasEarlyRow)
		require.Equal(t, target.readAll(), source.readAll())
	}
}

func TestFlashbackRollsBackNoCopiedLock(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	version, startTS := source.getTimestamp(), source.getTimestamp()
	for index := range 50 {
		source.prewriteKey(formatKey(index), formatKey(0), startTS)
	}
	source.commitKey(formatKey(0), startTS)
	m := openMigration(source, target)
	require.EqualValues(t, 50, requireCopy(t, m, false).KeyCount)
	startTS = source.getTimestamp()
	source.sendRequest("a", tikvrpc.CmdPrepareFlashbackToVersion,
		&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: []byte("a"), EndKey: []byte("z"), StartTs: startTS, Version: version})
	source.sendRequest("a", tikvrpc.CmdFlashbackToVersion,
		&kvrpcpb.FlashbackToVersionRequest{StartKey: []byte("a"), EndKey: []byte("z"), StartTs: startTS, CommitTs: source.getTimestamp(), Version: version})
	require.Empty(t, source.readAll())
	requireCopy(t, m, false)
	require.Empty(t, target.readAll())
}

func TestReleaseClusterFreesTheCopyOfAnAbsentCluster(t *testing.T) {
	t.Parallel()
	original, restored, target := startSide(t), startSide(t), startSide(t)
	previous, m := openMigration(original, target), openMigration(restored, target)
	requireCopy(t, previous, false)
	require.NoError(t, m.Release(t.Context()))
	require.ErrorContains(t, requireCopyError(t, m, false, ErrOtherData), "release --cluster-id")
	require.Error(t, m.ReleaseCluster(t.Context(), m.source.id))
	require.NoError(t, m.ReleaseCluster(t.Context(), previous.source.id))
	now := target.getTimestamp()
	minimum, err := target.client.GetPDClient().UpdateServiceGCSafePoint(t.Context(), "gc_worker", 1<<63-1, now)
	require.NoError(t, err)
	require.Equal(t, now, minimum)
	requireCopy(t, m, false)
}

func TestAdapterWithoutAChangeFeedFailsTheFeed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	oldAdapter := grpc.NewServer()
	go oldAdapter.Serve(listener) //nolint:errcheck // It returns at Stop.
	defer oldAdapter.Stop()
	side := startSide(t)
	f := &feed{cluster: &cluster{flagName: "to-pd"}}
	subscriber := cdcclient.NewSubscriber(cdcclient.Config{
		Placement: redirectedStores{side.client.GetPDClient(), listener.Addr().String()}, SelectFeature: f.selectFeature})
	require.ErrorContains(t, f.describeFailure(subscriber.Run(t.Context())), listener.Addr().String()+" of --to-pd has no change feed")
}

// redirectedStores gives every store the same address.
type redirectedStores struct {
	pd.Client
	address string
}

func (r redirectedStores) GetStore(_ context.Context, id uint64) (*metapb.Store, error) {
	return &metapb.Store{Id: id, Address: r.address}, nil
}

func TestAbortedFlashbackLeavesNoPendingRecord(t *testing.T) {
	t.Parallel()
	side := startSide(t)
	side.splitAt("m")
	startTS := side.getTimestamp()
	var records []topology.RangeChange
	for index, key := range []string{"a", "x"} {
		records = append(records, topology.RangeChange{
			StartTS: startTS + uint64(index), EndTS: 2 * startTS, FlashbackCommitTS: startTS, StartKey: []byte(key), EndKey: []byte(key + "z"),
		})
		require.NoError(t, topology.WriteRangeChange(t.Context(), side.DB, records[index]))
	}
	side.sendRequest("a", tikvrpc.CmdFlashbackToVersion, &kvrpcpb.FlashbackToVersionRequest{EndKey: []byte("m"), Version: mvcc.MaxTimestamp, CommitTs: 1})
	pending, err := topology.ReadRangeChanges(t.Context(), side.DB, side.getTimestamp())
	require.NoError(t, err)
	require.Equal(t, records[1:], pending)
	all, err := topology.ReadRangeChanges(t.Context(), side.DB, startTS)
	require.NoError(t, err)
	require.Len(t, all, 2)
}
