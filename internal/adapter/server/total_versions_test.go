package server_test

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// checkEngineStatistics in test/reference has TiKV's count for this history.
func TestTotalVersionsCountsLockRecords(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	locked := f.sendRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Lock, Key: rowKey}}, PrimaryLock: rowKey, StartVersion: f.getTimestamp(), TryOnePc: true,
	}).(*kvrpcpb.PrewriteResponse)
	require.Positive(t, locked.OnePcCommitTs)
	response := f.sendRequest(tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: rowKey, Version: f.getTimestamp()}).(*kvrpcpb.GetResponse)
	require.EqualValues(t, rowValue, response.Value)
	var violation error
	if count := response.ExecDetailsV2.ScanDetailV2.TotalVersions; count != 2 {
		violation = fmt.Errorf("total_versions is %d, expected 2", count)
	}
	knownbug.Expect(t, "total_versions omits Lock records", violation)
}
