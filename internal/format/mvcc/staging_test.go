package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestStagingRecordFitsUnderALongerKeyPrefix(t *testing.T) {
	for _, growthBytes := range []int{0, 2} {
		batch := Batch{Format: &Format{Limits: kv.DefaultLimits().WithKeyPrefix(3 + growthBytes)}}
		batch.Format.Limits.PrefixGrowthBytes = growthBytes
		key := batch.Format.ShortenKey(make([]byte, 20_000))
		require.Equal(t, 8855, len(key))
		chunkPrefix := makeChunkPrefix(Raw, key, ChunkID{1, 2})
		record := batch.makeStagingRecord(make([]byte, stagingHeaderBytes), chunkPrefix)
		require.LessOrEqual(t, len(record.Key), batch.Format.Limits.KeyBytes)
		require.Equal(t, chunkPrefix, getStagedChunkPrefix(kv.Pair{Key: record.Key, Value: record.Value}))
	}
}

func TestChunksOfALongKeyFitUnderTheLongestKeyPrefix(t *testing.T) {
	batch := Batch{Format: &Format{Limits: kv.DefaultLimits().WithKeyPrefix(32), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}}
	batch.Format.Limits.PrefixGrowthBytes = 32 - len("kb/")
	batch.addChunks(Raw, batch.Format.ShortenKey(make([]byte, 20_000)), []byte("value"))
	require.NoError(t, batch.Format.Limits.ValidateCommit(&kv.Commit{Mutations: batch.chunks}))
}

// fdbrestore writes each stored key unchanged under the new prefix.
func TestStoredChunksOfALongKeyCanBeRestoredUnderAnyKeyPrefix(t *testing.T) {
	batch := Batch{Format: &Format{Limits: kv.DefaultLimits().WithKeyPrefix(len("kb/")), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}}
	batch.addChunks(Raw, batch.Format.ShortenKey(make([]byte, 20_000)), []byte("value"))
	validateRestore := func(prefixBytes int) error {
		return kv.DefaultLimits().WithKeyPrefix(prefixBytes).ValidateCommit(&kv.Commit{Mutations: batch.chunks})
	}
	require.NoError(t, validateRestore(len("kb/")+13))
	knownbug.Expect(t, "fdbrestore fails on long keys under a longer prefix", validateRestore(32))
}
