package server_test

import (
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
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
	require.EqualValues(t, 2, f.getTotalVersions(t, snapshotTS))
	f.prewriteRow(true)
	require.EqualValues(t, 2, f.getTotalVersions(t, snapshotTS))
}

func TestTotalVersionsCountsRollbackRecords(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	f.commitLockRecord(t)
	// A one-phase commit can have the next timestamp.
	f.getTimestamp()
	absentKey := append(slices.Clip(rowKey), 'x')
	writeRollbackRecords := func(recordCount int, key []byte) {
		for range recordCount {
			response := f.sendRequest(tikvrpc.CmdCleanup, &kvrpcpb.CleanupRequest{Key: key, StartVersion: f.getTimestamp()})
			require.Nil(t, response.(*kvrpcpb.CleanupResponse).Error)
		}
	}
	writeRollbackRecords(2, rowKey)
	writeRollbackRecords(4, absentKey)
	require.EqualValues(t, 4, f.getTotalVersions(t, f.getTimestamp()))
	response := f.sendRequest(tikvrpc.CmdBatchGet, &kvrpcpb.BatchGetRequest{Keys: [][]byte{rowKey, absentKey, rowKey}, Version: f.getTimestamp()})
	require.EqualValues(t, 4+5+4, response.(*kvrpcpb.BatchGetResponse).ExecDetailsV2.ScanDetailV2.TotalVersions)

	writeRollbackRecords(110, rowKey)
	require.EqualValues(t, 1+100, f.getTotalVersions(t, f.getTimestamp()), "the steps of one key are bounded")
}
