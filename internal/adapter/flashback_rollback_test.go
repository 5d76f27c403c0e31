package adapter_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestFlashbackRecordsItsRollbackOfAPrewriteAsARangeChange(t *testing.T) {
	var store kv.DB
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1, ConfigureAdapter: func(_ int, config *adapter.Config) { store = config.DB }})
	client, ctx := cluster.NewClient(), t.Context()
	getTimestamp := func() uint64 {
		ts, err := client.GetTimestamp(ctx)
		require.NoError(t, err)
		return ts
	}
	version := getTimestamp()
	for key, op := range map[string]kvrpcpb.Op{"a": kvrpcpb.Op_Lock, "b": kvrpcpb.Op_Put} {
		prewrite := &kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Op: op, Key: []byte(key)}}, PrimaryLock: []byte("z"), StartVersion: getTimestamp()}
		require.Empty(t, testcluster.SendRequest(ctx, t, client, []byte(key), tikvrpc.CmdPrewrite, prewrite).(*kvrpcpb.PrewriteResponse).Errors)
	}
	startTS := getTimestamp()
	for _, bounds := range [][2]string{{"a", "b"}, {"b", "c"}} {
		prepare := &kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: []byte(bounds[0]), EndKey: []byte(bounds[1]), StartTs: startTS, Version: version}
		response := testcluster.SendRequest(ctx, t, client, prepare.StartKey, tikvrpc.CmdPrepareFlashbackToVersion, prepare)
		require.Empty(t, response.(*kvrpcpb.PrepareFlashbackToVersionResponse).Error)
	}
	changes, err := topology.ReadRangeChanges(ctx, store, 0)
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.True(t, changes[0].HasBounds([]byte("b"), []byte("c")))
	require.Zero(t, changes[0].FlashbackCommitTS, "restores and the change feed treat it as a deletion")
	require.Greater(t, changes[0].StartTS, startTS)
}
