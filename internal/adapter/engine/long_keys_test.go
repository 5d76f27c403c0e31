package engine

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// restoredStore has the limits of a copy under another key prefix.
type restoredStore struct {
	kv.DB
	originalPrefixBytes, prefixBytes int
}

func (s restoredStore) Limits() kv.Limits {
	limits := s.DB.Limits().WithKeyPrefix(s.prefixBytes)
	limits.PrefixGrowthBytes = s.prefixBytes - s.originalPrefixBytes
	return limits
}

func (s restoredStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if err := s.Limits().ValidateCommit(commit); err != nil {
		return 0, err
	}
	return s.DB.Commit(ctx, commit)
}

func startOwnerOfFormat(t *testing.T, store kv.DB, version uint64) *owner {
	config := newTestConfig()
	if config.CacheBytes = 1 << 20; version < mvcc.LoggedFormatVersion {
		config.LogBytes = 0
	}
	o := startOwner(t, store, config)
	format := *o.engine.format.Load()
	format.Version = version
	o.engine.format.Store(&format)
	return o
}

func (o *owner) requireRawRows(keys [][]byte, expected map[string]string) {
	options := ReadOptions{Keyspace: mvcc.Raw, Timestamp: mvcc.RawTimestamp, Atomic: true}
	require.NoError(o.t, o.Read(o.t.Context(), options, func(snapshot mvcc.Snapshot) error {
		reader := txn.NewReader(snapshot, txn.Region{}, nil, mvcc.RawTimestamp)
		for _, key := range keys {
			pair, _, err := txn.RawGet(&reader, key)
			require.NoError(o.t, err)
			require.True(o.t, bytes.Equal([]byte(expected[string(key)]), pair.Value), "RawGet of a key of %d bytes", len(key))
		}
		batch, err := txn.RawBatchGet(&reader, keys)
		require.NoError(o.t, err)
		scanned, err := txn.RawScan(&reader, []*kvrpcpb.KeyRange{{}}, txn.ScanOptions{ExpectedRowCount: 100})
		for _, pairs := range [][]*kvrpcpb.KvPair{batch, scanned} {
			require.True(o.t, slices.EqualFunc(slices.Sorted(maps.Keys(expected)), pairs, func(key string, pair *kvrpcpb.KvPair) bool {
				return key == string(pair.Key) && expected[key] == string(pair.Value)
			}), "%d pairs differ from the %d expected ones", len(pairs), len(expected))
		}
		return err
	}))
}

// Each phase is a restore under a random prefix, whose original prefix is recorded or not.
func TestLongRawKeysSurviveAnySequenceOfReleasesAndPrefixes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, expected := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
			var keys [][]byte
			for length := 8820 + random.IntN(8); length < 8865; length += 1 + random.IntN(12) {
				keys = append(keys, bytes.Repeat([]byte("k"), length))
			}
			keys = append(keys, bytes.Repeat([]byte("k"), 12_000))
			store := restoredStore{DB: memkv.New()}
			for _, version := range []uint64{1, 1, 2, 2, 2} {
				if store.prefixBytes = random.IntN(33); random.IntN(2) == 0 {
					store.originalPrefixBytes = store.prefixBytes
				}
				o := startOwnerOfFormat(t, store, version)
				o.requireRawRows(keys, expected)
				for range len(keys) {
					o.writeRandomRawRow(random, keys[random.IntN(len(keys))], expected)
				}
				o.requireRawRows(keys, expected)
				require.Equal(t, len(expected), o.checkStore().KeyCount)
				o.stop()
				o.revoke()
			}
		})
	}
}

// writeRandomRawRow compares the row of key with expected, and then puts or deletes it in both.
func (o *owner) writeRandomRawRow(random *rand.Rand, key []byte, expected map[string]string) {
	write := txn.RawWrite{Keys: [][]byte{key}, MaxEntryBytes: 1 << 20}
	if valueBytes := []int{0, 1, 1, 20_000}[random.IntN(4)]; valueBytes > 0 {
		write.Values = [][]byte{fmt.Append(make([]byte, valueBytes), random.Uint64())}
	}
	previous, exists := expected[string(key)]
	err := o.Write(o.t.Context(), WriteOptions{Keyspace: mvcc.Raw, Keys: write.Keys}, func(writer mvcc.Writer) error {
		response, err := txn.RawCompare(writer, &txn.Region{}, &kvrpcpb.RawCASRequest{Key: key, PreviousValue: []byte(previous), PreviousNotExist: !exists})
		require.NoError(o.t, err)
		require.True(o.t, response.Succeed, "RawCompare of a key of %d bytes", len(key))
		return write.Apply(writer, &txn.Region{})
	})
	format := o.engine.format.Load()
	// Format 1 has no digests. It accepts such a key only if it has a row and its chunk keys fit.
	exceedsFormat := format.Version < mvcc.LoggedFormatVersion && len(format.ShortenKey(key)) < len(key)
	switch {
	case write.Values == nil:
		require.NoError(o.t, err)
		delete(expected, string(key))
	case exceedsFormat && (!exists || err != nil && len(write.Values[0]) > format.InlineValueBytes):
		require.ErrorIs(o.t, err, mvcc.ErrKeyTooLarge)
	default:
		require.NoError(o.t, err)
		expected[string(key)] = string(write.Values[0])
	}
}

// c28cc45 does not find a row of 4bdd5e7 under a longer prefix, and writes a second one.
func TestLongRawKeyThatWasStoredTwiceHasOneRow(t *testing.T) {
	// The digest sorts after the first whole key and before the second.
	for _, filler := range []byte{0, 0xff} {
		o := startOwnerOfFormat(t, restoredStore{memkv.New(), len("copy/"), len("copy/")}, mvcc.LoggedFormatVersion)
		key := bytes.Repeat([]byte{filler}, 8850)
		options := WriteOptions{Keyspace: mvcc.Raw, Keys: [][]byte{key}}
		current := o.engine.format.Load()
		original := *current
		original.Limits.PrefixGrowthBytes = len("copy/") - len("kb/")
		for index, format := range []*mvcc.Format{&original, current} {
			o.engine.format.Store(format)
			require.NoError(t, o.Write(t.Context(), options, func(writer mvcc.Writer) error {
				writer.PutRecord(format.ShortenKey(key), mvcc.AttachKey(key, makePut(mvcc.RawTimestamp, fmt.Sprint("value ", index))))
				return nil
			}))
		}
		o.requireRawRows(options.Keys, map[string]string{string(key): "value 1"})
		deletion := txn.RawWrite{Keys: options.Keys, MaxEntryBytes: 1 << 20}
		require.NoError(t, o.Write(t.Context(), options, func(writer mvcc.Writer) error { return deletion.Apply(writer, &txn.Region{}) }))
		require.Zero(t, o.checkStore().KeyCount)
	}
}

func TestRollbackOfALongKeyIsRemovedUnderAnotherPrefix(t *testing.T) {
	for name, remove := range map[string]func(*owner) error{
		"garbage collection": func(o *owner) error { return o.CollectGarbage(t.Context(), 1<<40) },
		"range deletion": func(o *owner) error {
			var keys [][]byte
			require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: mvcc.MaxTimestamp}, func(snapshot mvcc.Snapshot) (err error) {
				keys, err = txn.ListKeys(snapshot, mvcc.Span{}, nil, 1)
				return err
			}))
			return o.Write(t.Context(), WriteOptions{Keys: keys, HasStoredKeys: true}, func(writer mvcc.Writer) error {
				return txn.DeleteOldestRecords(writer, keys)
			})
		},
	} {
		o := startOwner(t, memkv.New(), newTestConfig())
		require.NoError(t, o.write(string(make([]byte, 20_000)), func(writer mvcc.Writer, key []byte) {
			writer.PutRecord(key, mvcc.AttachKey(key, &mvcc.Record{Type: mvcc.RecordRollback, StartTS: 7, CommitTS: 7}))
		}))
		o.store = restoredStore{o.store, len("copy/"), len("copy/")}
		o = o.failOver()
		require.Equal(t, 1, o.checkStore().KeyCount, name)
		require.NoError(t, remove(o), name)
		require.Zero(t, o.checkStore().KeyCount, name)
	}
}
