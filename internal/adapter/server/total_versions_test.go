package server_test

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func (f *peerFixture) commitLockRecord(t *testing.T) {
	locked := f.sendRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Lock, Key: rowKey}}, PrimaryLock: rowKey, StartVersion: f.getTimestamp(), TryOnePc: true,
	}).(*kvrpcpb.PrewriteResponse)
	require.Positive(t, locked.OnePcCommitTs)
}

func (f *peerFixture) getTotalVersions(t *testing.T, ts uint64) uint64 {
	response := f.sendRequest(tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: rowKey, Version: ts}).(*kvrpcpb.GetResponse)
	require.EqualValues(t, rowValue, response.Value)
	return response.ExecDetailsV2.ScanDetailV2.TotalVersions
}

// compareTotalVersions in test/reference compares this history with TiKV.
func TestTotalVersionsCountsLockRecords(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	for lockCount, expected := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 2, 2} {
		require.Equal(t, expected, f.getTotalVersions(t, f.getTimestamp()), "%d Lock records", lockCount)
		f.commitLockRecord(t)
	}
}

func TestTotalVersionsCountsLockRecordsOfAnOldSnapshot(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	f.commitLockRecord(t)
	snapshotTS := f.getTimestamp()
	f.commitLockRecord(t)
	f.expectOmittedRecords(t, snapshotTS, 2)
}

func TestTotalVersionsCountsRollbackRecords(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	f.commitLockRecord(t)
	// A one-phase commit can have the next timestamp.
	f.getTimestamp()
	for range 2 {
		response := f.sendRequest(tikvrpc.CmdCleanup, &kvrpcpb.CleanupRequest{Key: rowKey, StartVersion: f.getTimestamp()})
		require.Nil(t, response.(*kvrpcpb.CleanupResponse).Error)
	}
	f.expectOmittedRecords(t, f.getTimestamp(), 4)
}

func (f *peerFixture) expectOmittedRecords(t *testing.T, ts, tikvCount uint64) {
	var violation error
	if count := f.getTotalVersions(t, ts); count != tikvCount {
		violation = fmt.Errorf("total_versions is %d, expected %d", count, tikvCount)
	}
	knownbug.Expect(t, "total_versions omits older records", violation)
}
