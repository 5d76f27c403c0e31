package command

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func TestReadThroughCommittedLockHidesNoNewerVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		f.putKeys("older", key)
		startTS := f.prewriteKeys("locked", key)
		readAllWays := func(ts uint64) []*kvrpcpb.KvPair {
			routing := *f.context
			routing.CommittedLocks = []uint64{startTS}
			get, err := f.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: &routing, Key: key, Version: ts})
			require.NoError(t, err)
			batch, err := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: &routing, Keys: [][]byte{key}, Version: ts})
			require.NoError(t, err)
			scan, err := f.KvScan(f.ctx, &kvrpcpb.ScanRequest{Context: &routing, Version: ts, Limit: 1})
			require.NoError(t, err)
			return []*kvrpcpb.KvPair{{Value: get.Value, Error: get.Error}, batch.Pairs[0], scan.Pairs[0]}
		}
		// An ingest writes its rows without regard to locks.
		earlierTS, ingestTS := f.allocateTS(), f.allocateTS()
		region, regionError := f.config.Regions.OpenRegion(f.ctx, f.context.RegionId)
		require.Nil(t, regionError)
		require.NoError(t, region.Range.Write(f.ctx, engine.WriteOptions{Keys: [][]byte{key}}, func(writer mvcc.Writer) error {
			writer.PutRecord(key, &mvcc.Record{Type: mvcc.RecordPut, StartTS: ingestTS, CommitTS: ingestTS, Value: mvcc.NewValue([]byte("ingested"))})
			return nil
		}))

		for _, pair := range readAllWays(earlierTS) {
			require.Equal(t, "locked", string(pair.Value))
		}
		for _, pair := range readAllWays(f.allocateTS()) {
			require.Equal(t, startTS, pair.Error.GetLocked().GetLockVersion())
		}
	})
}

func TestSecondFlushKeepsTTLOfPrimaryLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, startTS := []byte("key"), f.allocateTS()
		flush := func(generation, ttl uint64) (lockTTL uint64) {
			response, err := f.KvFlush(f.ctx, &kvrpcpb.FlushRequest{
				Context: f.context, Mutations: []*kvrpcpb.Mutation{{Key: key, Value: key}}, PrimaryKey: key, StartTs: startTS, Generation: generation, LockTtl: ttl})
			require.NoError(t, err)
			require.Equal(t, &kvrpcpb.FlushResponse{}, response)
			return f.getKey(key, f.allocateTS(), false).Error.Locked.LockTtl
		}
		require.EqualValues(t, 20_000, flush(1, 20_000))
		_, err := f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{Context: f.context, PrimaryLock: key, StartVersion: startTS, AdviseLockTtl: 40_000})
		require.NoError(t, err)
		require.EqualValues(t, 40_000, flush(2, 20_000))
		require.EqualValues(t, 50_000, flush(3, 50_000))
	})
}
