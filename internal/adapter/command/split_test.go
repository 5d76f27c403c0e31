package command

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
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

func TestSplitDoesNotSeparateLongRawKeyFromItsRow(t *testing.T) {
	f := newFixture(t)
	splitKey := bytes.Repeat([]byte("k"), 9000)
	key := append(txn.EncodeKey(splitKey), 'x')
	put, err := f.RawPut(f.ctx, &kvrpcpb.RawPutRequest{Context: f.context, Key: key, Value: []byte("v"), ForCas: true})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.RawPutResponse{}, put)
	require.Contains(t, f.sendSplit(splitKey, false).RegionError.GetMessage(), "longer raw key")
	require.Nil(t, f.sendSplit(splitKey[:7000], false).RegionError)
	get, err := f.RawGet(f.ctx, &kvrpcpb.RawGetRequest{Context: f.context, Key: key})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.RawGetResponse{Value: []byte("v")}, get)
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

// The region holds only one key, so the key's stored form lies outside it.
func TestLongKeyAtRegionBoundIsStored(t *testing.T) {
	f, key := newFixture(t), bytes.Repeat([]byte("k"), 9000)
	f.splitAt(key)
	f.splitAt(append(bytes.Clone(key), 0))
	region := f.buildContext(key)
	var putViolation, rollbackViolation error
	put, err := f.RawPut(f.ctx, &kvrpcpb.RawPutRequest{Context: region, Key: txn.EncodeKey(key), Value: []byte("v"), ForCas: true})
	require.NoError(t, err)
	require.Nil(t, put.RegionError)
	if put.Error != "" {
		putViolation = errors.New(put.Error)
	}
	knownbug.Expect(t, "Raw keys above 8,800 bytes", putViolation)

	rollback, err := f.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{Context: region, Keys: [][]byte{key}, StartVersion: f.allocateTS()})
	require.NoError(t, err)
	require.Nil(t, rollback.RegionError)
	require.Nil(t, rollback.Error)
	history, err := f.MvccGetByKey(f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: region, Key: key})
	require.NoError(t, err)
	require.NotNil(t, history.Info)
	if len(history.Info.Writes) == 0 {
		rollbackViolation = errors.New("MvccGetByKey lists no Rollback record")
	}
	knownbug.Expect(t, "Raw keys above 8,800 bytes", rollbackViolation)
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
