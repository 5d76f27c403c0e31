package command

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// sendSplit makes f.context address the last part of a successful split.
func (f *fixture) sendSplit(key []byte, isRaw bool) *kvrpcpb.SplitRegionResponse {
	response, err := f.SplitRegion(f.ctx, &kvrpcpb.SplitRegionRequest{Context: f.context, SplitKeys: [][]byte{key}, IsRawKv: isRaw})
	require.NoError(f.t, err)
	if right := response.Right; right != nil {
		f.context = &kvrpcpb.Context{RegionId: right.Id, RegionEpoch: right.RegionEpoch, Peer: f.context.Peer}
	}
	return response
}

func TestRawSplitKeepsMemcomparableKeyAndEncodesOthers(t *testing.T) {
	f := newFixture(t)
	bound := txn.EncodeKey([]byte("a"))
	require.Equal(t, bound, f.sendSplit(append(bytes.Clone(bound), "suffix"...), true).Right.StartKey)
	require.Equal(t, txn.EncodeKey([]byte("b")), f.sendSplit([]byte("b"), true).Right.StartKey)
}

func TestSplitKeyThatCouldSeparateAKeyFromItsStoredFormIsRefused(t *testing.T) {
	for _, isRaw := range []bool{false, true} {
		f := newFixture(t)
		for _, keyBytes := range []int{7808, 9000, 44_000} {
			regionError := f.sendSplit(bytes.Repeat([]byte("k"), keyBytes), isRaw).RegionError
			require.NotNil(t, regionError.GetRaftEntryTooLarge())
			require.Contains(t, regionError.Message, "split key 0 exceeds 7807 bytes")
		}
		require.Nil(t, f.sendSplit(bytes.Repeat([]byte("k"), 7807), isRaw).RegionError)
	}
}

func TestSplitBeforeTheDigestsOfLongRawKeysKeepsTheirRows(t *testing.T) {
	f, splitKey := newFixture(t), bytes.Repeat([]byte("k"), 7800)
	bound := txn.EncodeKey(splitKey)
	// keys[index] lies in the region of regionKeys[index].
	keys, regionKeys := [][]byte{slices.Concat(bound[:8700], make([]byte, 5000)), slices.Concat(bound, make([]byte, 5000))}, [][]byte{{0}, splitKey}
	for _, key := range keys {
		put, err := f.RawPut(f.ctx, &kvrpcpb.RawPutRequest{Context: f.context, Key: key, Value: []byte("v"), ForCas: true})
		require.NoError(t, err)
		require.Equal(t, &kvrpcpb.RawPutResponse{}, put)
	}
	f.splitAt(splitKey)
	for index, key := range keys {
		region := f.buildContext(regionKeys[index])
		swap, err := f.RawCompareAndSwap(f.ctx, &kvrpcpb.RawCASRequest{Context: region, Key: key, PreviousValue: []byte("v"), Value: []byte("w")})
		require.NoError(t, err)
		require.True(t, swap.Succeed)
		scan, err := f.RawScan(f.ctx, &kvrpcpb.RawScanRequest{Context: region, StartKey: key, Limit: 2})
		require.NoError(t, err)
		require.Equal(t, []*kvrpcpb.KvPair{{Key: key, Value: []byte("w")}}, scan.Kvs)
	}
}

func TestLongKeyAtTheLongestRegionBoundIsStored(t *testing.T) {
	f, splitKey := newFixture(t), bytes.Repeat([]byte("k"), 7807)
	f.splitAt(splitKey)
	region, tail := f.buildContext(splitKey), make([]byte, 2000)
	rawKey := append(txn.EncodeKey(splitKey), tail...)
	put, err := f.RawPut(f.ctx, &kvrpcpb.RawPutRequest{Context: region, Key: rawKey, Value: []byte("v"), ForCas: true})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.RawPutResponse{}, put)
	get, err := f.RawGet(f.ctx, &kvrpcpb.RawGetRequest{Context: region, Key: rawKey})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.RawGetResponse{Value: []byte("v")}, get)

	key := slices.Concat(splitKey, tail)
	rollback, err := f.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{Context: region, Keys: [][]byte{key}, StartVersion: f.allocateTS()})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.BatchRollbackResponse{}, rollback)
	history, err := f.MvccGetByKey(f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: region, Key: key})
	require.NoError(t, err)
	require.Len(t, history.Info.GetWrites(), 1)
}

func TestFairWaiterGetsEpochNotMatchAfterSplit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("z")
		holderTS := f.prewriteKeys("0", key)
		responses := f.startLockRequest(f.buildLockRequest(key, fairMode))
		f.sendSplit([]byte("m"), false)
		f.commitKeys(holderTS, key)
		require.NotNil(t, (<-responses).RegionError.GetEpochNotMatch())
		locks, err := f.KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{Context: f.context, MaxVersion: f.allocateTS()})
		require.NoError(t, err)
		require.Equal(t, &kvrpcpb.ScanLockResponse{}, locks)
	})
}
