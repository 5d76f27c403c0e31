package command

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// A commit publishes its record before it removes its lock from the lock table. This test stores that state.
func TestReadThroughCommittedLockAcceptsItsOwnRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		f.putKeys("older", key)
		startTS := f.prewriteKeys("locked", []byte("primary"), key)
		record := &mvcc.Record{Type: mvcc.RecordPut, StartTS: startTS, CommitTS: f.allocateTS(), Value: mvcc.NewValue([]byte("locked"))}
		region, regionError := f.config.Regions.OpenRegion(f.ctx, f.context.RegionId)
		require.Nil(t, regionError)
		require.NoError(t, region.Range.Write(f.ctx, engine.WriteOptions{Keys: [][]byte{key}}, func(writer mvcc.Writer) error {
			writer.PutRecord(key, record)
			return nil
		}))

		routing := *f.context
		routing.CommittedLocks = []uint64{startTS}
		expected := []*kvrpcpb.KvPair{{Key: key, Value: []byte("locked")}}
		for _, ts := range []uint64{f.allocateTS(), mvcc.MaxTimestamp} {
			get, err := f.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: &routing, Key: key, Version: ts})
			require.NoError(t, err)
			require.Equal(t, expected, []*kvrpcpb.KvPair{{Key: key, Value: get.Value, Error: get.Error}})
			batch, err := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: &routing, Keys: [][]byte{key}, Version: ts})
			require.NoError(t, err)
			require.Equal(t, expected, batch.Pairs)
			scan, err := f.KvScan(f.ctx, &kvrpcpb.ScanRequest{Context: &routing, Version: ts, Limit: 1})
			require.NoError(t, err)
			require.Equal(t, expected, scan.Pairs)
			// The coprocessor reads through ReadSnapshot.
			require.NoError(t, f.ReadSnapshot(f.ctx, &routing, ts, key, func(reader *txn.Reader) error {
				pairs, err := txn.Scan(reader, &kvrpcpb.ScanRequest{StartKey: []byte("l"), Reverse: true, Limit: 1})
				require.Equal(t, expected, pairs)
				return err
			}))
		}
	})
}

func TestGetThroughCommittedLockIgnoresCommitsBetweenLockAndVersion(t *testing.T) {
	for name, test := range map[string]struct{ usesMaxTimestamp, hasLaterTransaction bool }{
		"own commit":                        {false, false},
		"later commit":                      {false, true},
		"own commit at maximum timestamp":   {true, false},
		"later commit at maximum timestamp": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				keys := buildKeys(1)
				f.putKeys("older", keys...)
				startTS := f.prewriteKeys("locked", []byte("primary"), keys[0])
				commitTS, readTS := f.allocateTS(), f.allocateTS()
				if test.usesMaxTimestamp {
					readTS = mvcc.MaxTimestamp
				}
				routing := *f.context
				routing.CommittedLocks = []uint64{startTS}
				var pair txn.Pair
				require.NoError(t, f.readAt(f.ctx, "get", &routing, readTS, newKeyLookup(keys...), keys, func(reader *txn.Reader) error {
					// BufferBatchGet loads the key's lock without its versions.
					_, err := txn.BufferBatchGet(reader, &kvrpcpb.BufferBatchGetRequest{Keys: keys, Version: readTS})
					require.NoError(t, err)
					commit, err := f.KvCommit(f.ctx, &kvrpcpb.CommitRequest{Context: f.context, StartVersion: startTS, CommitVersion: commitTS, Keys: keys})
					require.NoError(t, err)
					require.Equal(t, &kvrpcpb.CommitResponse{CommitVersion: commitTS}, commit)
					if test.hasLaterTransaction {
						f.putKeys("later", keys...)
					}
					pair, _, err = reader.Get(keys[0])
					return err
				}))
				require.Equal(t, "locked", string(pair.Value))
			})
		})
	}
}
