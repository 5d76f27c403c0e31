package command

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestReadIsDroppedAfterItsMaxExecutionDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults, keys := faultkv.Wrap(memkv.New()), buildKeys(2000)
		f := newFixtureWithOwnership(t, ownership.Config{DB: faults, LeaseDuration: time.Hour})
		time.AfterFunc(2*time.Second, faults.HoldRead(faultkv.MatchReadKey(keys[0]), faultkv.AfterStore).Release)
		f.context.MaxExecutionDurationMs = 1000
		response, err := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: f.context, Keys: keys, Version: f.allocateTS()})
		require.NoError(t, err)
		require.Equal(t, "deadline is exceeded", response.RegionError.GetServerIsBusy().GetReason())
	})
}

func TestCommandWhoseKeysExceedTheEntryLimitReadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixture(t), buildKeys(40_000)
		f.config.MaxEntryBytes = 256 << 10
		f.putKeys("value", keys[1])
		synctest.Wait()
		initialCount := f.store.readCount.Load()
		response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, keys...))
		require.NoError(t, err)
		require.NotNil(t, response.RegionError.GetRaftEntryTooLarge())
		rawResponse, err := f.RawBatchDelete(f.ctx, &kvrpcpb.RawBatchDeleteRequest{Context: f.context, Keys: keys})
		require.NoError(t, err)
		require.NotNil(t, rawResponse.RegionError.GetRaftEntryTooLarge())
		require.Equal(t, initialCount, f.store.readCount.Load())
	})
}

func TestRangesOfRawBatchScanShareStoreReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		put, scan := &kvrpcpb.RawBatchPutRequest{Context: f.context}, &kvrpcpb.RawBatchScanRequest{Context: f.context, EachLimit: 10}
		for _, key := range buildKeys(1000) {
			put.Pairs = append(put.Pairs, &kvrpcpb.KvPair{Key: key, Value: key})
			scan.Ranges = append(scan.Ranges, &kvrpcpb.KeyRange{StartKey: key, EndKey: kv.KeyAfter(key)})
		}
		_, err := f.RawBatchPut(f.ctx, put)
		require.NoError(t, err)
		initialCount := f.store.readCount.Load()
		response, err := f.RawBatchScan(f.ctx, scan)
		require.NoError(t, err)
		require.Len(t, response.Kvs, len(put.Pairs))
		require.Less(t, int(f.store.readCount.Load()-initialCount), 50)
	})
}
