package adapter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

// One segment of the archive spans two regions. The owner of the left one has not seen the right one's flashback mark.
func TestCollectionOfANeighborKeepsTheVersionsOfARunningFlashback(t *testing.T) {
	const rowCount = 40
	var stores [2]*faultkv.DB
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1, ConfigureAdapter: func(index int, config *adapter.Config) {
		config.MaintenanceInterval, config.LeaseDuration = time.Hour, time.Minute
		stores[index] = faultkv.Wrap(config.DB)
		config.DB = stores[index]
	}})
	client, ctx := cluster.NewClient(), t.Context()
	getTimestamp := func() uint64 {
		ts, err := client.GetTimestamp(ctx)
		require.NoError(t, err)
		return ts
	}
	keys := make([][]byte, rowCount)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "row%02d", index)
	}
	commitRows := func(startTS uint64, value string) {
		prewrite := &kvrpcpb.PrewriteRequest{PrimaryLock: keys[0], StartVersion: startTS}
		for _, key := range keys {
			prewrite.Mutations = append(prewrite.Mutations, &kvrpcpb.Mutation{Key: key, Value: []byte(value)})
		}
		require.Empty(t, testcluster.SendRequest(ctx, t, client, keys[0], tikvrpc.CmdPrewrite, prewrite).(*kvrpcpb.PrewriteResponse).Errors)
		commit := &kvrpcpb.CommitRequest{Keys: keys, StartVersion: startTS, CommitVersion: startTS + 1}
		require.Nil(t, testcluster.SendRequest(ctx, t, client, keys[0], tikvrpc.CmdCommit, commit).(*kvrpcpb.CommitResponse).Error)
	}
	version := oracle.GoTimeToTS(time.Now().Add(-10 * time.Minute))
	commitRows(version-10, "old")
	commitRows(version+10, "new")
	rightKey, endKey := keys[rowCount/2], []byte("s")
	_, err := client.SplitRegions(ctx, [][]byte{rightKey}, false, nil)
	require.NoError(t, err)
	moveRegion(t, cluster, rightKey, cluster.AddAdapter())
	moveRegion(t, cluster, keys[0], 0)

	refresh := stores[0].HoldRead(faultkv.MatchReadKey([]byte("Rc")), faultkv.AfterStore)
	<-refresh.Reached()
	prepare := &kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: rightKey, EndKey: endKey, StartTs: getTimestamp(), Version: version}
	require.Empty(t, testcluster.SendRequest(ctx, t, client, rightKey, tikvrpc.CmdPrepareFlashbackToVersion, prepare).(*kvrpcpb.PrepareFlashbackToVersionResponse).Error)
	_, err = client.GetPDClient().UpdateGCSafePoint(ctx, prepare.StartTs)
	require.NoError(t, err)
	// On a slow machine the early release can hide a bug, but it never fails a correct adapter.
	time.AfterFunc(200*time.Millisecond, refresh.Release)
	require.NoError(t, cluster.Adapter(0).CollectGarbage(ctx))

	// The flashback must read a store version that follows the collection.
	stores[1].FailRead(func(queries []kv.Query) bool { return queries[0].Begin[0] == segment.ArchiveTable }, kv.ErrTooOld)
	flashback := &kvrpcpb.FlashbackToVersionRequest{StartKey: rightKey, EndKey: endKey, StartTs: prepare.StartTs, CommitTs: getTimestamp(), Version: version}
	require.Empty(t, testcluster.SendRequest(ctx, t, client, rightKey, tikvrpc.CmdFlashbackToVersion, flashback).(*kvrpcpb.FlashbackToVersionResponse).Error)
	rows, err := client.GetSnapshot(getTimestamp()).BatchGet(ctx, keys[rowCount/2:])
	require.NoError(t, err)
	require.Len(t, rows, rowCount/2, "restored rows")
	for key, row := range rows {
		require.Equal(t, "old", string(row.Value), key)
	}

	before, err := mvcc.Check(ctx, cluster.DB)
	require.NoError(t, err)
	require.NoError(t, cluster.Adapter(0).CollectGarbage(ctx))
	after, err := mvcc.Check(ctx, cluster.DB)
	require.NoError(t, err)
	require.Less(t, after.RecordCount, before.RecordCount, "collection resumes after the flashback")
}

func TestFlashbackBelowTheSafePointIsRefused(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1})
	client, ctx := cluster.NewClient(), t.Context()
	safePoint, err := client.GetTimestamp(ctx)
	require.NoError(t, err)
	_, err = client.GetPDClient().UpdateGCSafePoint(ctx, safePoint)
	require.NoError(t, err)
	key := []byte("row")
	prepareFlashback := func(version uint64) string {
		request := &kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: key, EndKey: []byte("s"), StartTs: safePoint + 1, Version: version}
		return testcluster.SendRequest(ctx, t, client, key, tikvrpc.CmdPrepareFlashbackToVersion, request).(*kvrpcpb.PrepareFlashbackToVersionResponse).Error
	}
	require.Contains(t, prepareFlashback(safePoint-1), "below the safe point")
	owner, _ := cluster.Adapter(0).Regions().GetOwnerByKey(key)
	require.False(t, owner.Region.IsInFlashback)

	require.Empty(t, prepareFlashback(safePoint))
	_, err = client.GetPDClient().UpdateGCSafePoint(ctx, safePoint+1)
	require.NoError(t, err)
	require.Empty(t, prepareFlashback(safePoint), "the mark keeps the versions of a repeated request")
}

func moveRegion(t *testing.T, cluster *testcluster.Cluster, key []byte, adapterIndex int) {
	placement, err := trace.Connect(t.Context(), cluster.PlacementAddresses(), transport.Security{})
	require.NoError(t, err)
	defer placement.Close()
	regions := cluster.Adapter(adapterIndex).Regions()
	require.Eventually(t, func() bool {
		owner, isFound := regions.GetOwnerByKey(key)
		if isFound && !owner.IsLocal {
			_ = placement.TransferLeader(t.Context(), owner.Region.ID, regions.StoreID()) // It fails while the region gains its peers.
		}
		return owner.IsLocal
	}, time.Minute, 5*time.Millisecond)
}

func TestFlashbackTestCatchesBugs(t *testing.T) {
	mutation.Suite{Test: "TestCollectionOfANeighborKeepsTheVersionsOfARunningFlashback", Expected: "restored rows"}.Run(t, []mutation.Bug{
		{
			Name: "collection uses a stale topology", File: "maintenance.go",
			Original: "c.node.regions.ReadCurrentTopology(ctx)", Replacement: "c.node.regions.RefreshTopology(ctx, 0)",
		},
	})
}
