package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// fdbrestore writes each stored key unchanged under the new prefix.
func TestStoreKeysOfALongKeyFitUnderEveryKeyPrefix(t *testing.T) {
	const longestPrefixBytes = 32
	for prefixBytes := range longestPrefixBytes + 1 {
		batch := Batch{Format: &Format{Limits: kv.DefaultLimits().WithKeyPrefix(prefixBytes), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}}
		key := batch.Format.ShortenKey(make([]byte, 20_000))
		require.Equal(t, 8823, len(key))
		batch.addChunks(Raw, key, []byte("value"))
		mutations := append(batch.chunks, batch.makeStagingRecord(make([]byte, stagingHeaderBytes), makeChunkPrefix(Raw, key, ChunkID{1, 1})))
		require.NoError(t, kv.DefaultLimits().WithKeyPrefix(longestPrefixBytes).ValidateCommit(&kv.Commit{Mutations: mutations}))
	}
}

func TestStagingRecordOfAKeyOfFormat2FitsUnderALongerKeyPrefix(t *testing.T) {
	batch := Batch{Format: &Format{Limits: kv.DefaultLimits().WithKeyPrefix(5)}}
	chunkPrefix := makeChunkPrefix(Raw, make([]byte, 8855), ChunkID{1, 2})
	record := batch.makeStagingRecord(make([]byte, stagingHeaderBytes), chunkPrefix)
	require.LessOrEqual(t, len(record.Key), batch.Format.Limits.KeyBytes)
	require.Equal(t, chunkPrefix, getStagedChunkPrefix(kv.Pair{Key: record.Key, Value: record.Value}))
}
