package mvcc

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// shardedTable answers size queries as FoundationDB does, for a table of rows of rowBytes each.
type shardedTable struct {
	kv.DB
	storeKeys     [][]byte
	shardRowCount int
}

const rowBytes = 1000

func (s shardedTable) EstimateSize(_ context.Context, keys kv.Range) (byteCount int64, _ error) {
	for _, key := range s.storeKeys {
		if keys.Contains(key) {
			byteCount += rowBytes
		}
	}
	return byteCount, nil
}

// GetSplitPoints returns each shard's boundary, which is the shortest prefix of its
// first key that exceeds the previous key, and the points within each shard.
func (s shardedTable) GetSplitPoints(_ context.Context, _ kv.Range, partBytes int64) (points [][]byte, _ error) {
	partRowCount := int(max(partBytes/rowBytes, 1))
	for index := 1; index < len(s.storeKeys); index++ {
		key := s.storeKeys[index]
		if offset := index % s.shardRowCount; offset == 0 {
			for bytes.Compare(key[:len(key)-1], s.storeKeys[index-1]) > 0 {
				key = key[:len(key)-1]
			}
		} else if offset%partRowCount != 0 {
			continue
		}
		points = append(points, key)
	}
	return points, nil
}

func TestSplitKeysAreEvenAtAnyShardSize(t *testing.T) {
	const rowCount = 1200
	for name, makeStoreKey := range map[string]func([]byte) []byte{
		"heads":   func(key []byte) []byte { return makePlainKey(headTables[Transactional], key) },
		"history": func(key []byte) []byte { return makeHistoryKey(key, 1) },
	} {
		var userKeys, storeKeys [][]byte
		for index := range rowCount {
			userKeys = append(userKeys, fmt.Appendf(nil, "table-row-%05d-suffix", index))
			storeKeys = append(storeKeys, makeStoreKey(userKeys[index]))
		}
		for _, shardRowCount := range []int{3, 50, 170, 500, rowCount} {
			for _, partCount := range []int{2, 5} {
				description := fmt.Sprintf("%s, shards of %d rows, %d parts", name, shardRowCount, partCount)
				keys, err := FindSplitKeys(t.Context(), shardedTable{DB: memkv.New(), storeKeys: storeKeys, shardRowCount: shardRowCount}, Bounds{}, partCount)
				require.NoError(t, err)
				require.Len(t, keys, partCount-1, description)
				for index, key := range keys {
					rank, _ := slices.BinarySearchFunc(userKeys, key, bytes.Compare)
					require.InDelta(t, (index+1)*rowCount/partCount, rank, float64(rowCount/partCount/5), description)
				}
			}
		}
	}
}

func FuzzParseSplitPoint(f *testing.F) {
	f.Add([]byte("table-row-00001"), 12)
	f.Fuzz(func(t *testing.T, key []byte, length int) {
		storeKey := makeHistoryKey(key, 1)
		parsed := parseSplitPoint(storeKey[:min(max(length, 1), len(storeKey))])
		require.True(t, bytes.HasPrefix(key, bytes.TrimRight(parsed, "\x00")), "%q is no prefix of %q", parsed, key)
		require.NotPanics(t, func() { parseSplitPoint(append([]byte{historyTable}, key...)) })
	})
}

// countRowsBeforeRawSplit halves a region of 1,000 raw rows, and returns the row count of the left part.
func countRowsBeforeRawSplit(t *testing.T, keyspace Keyspace, makeKey func(index int) []byte) int {
	var rawKeys [][]byte
	table := shardedTable{DB: memkv.New(), shardRowCount: 170}
	for index := range 1000 {
		rawKeys, table.storeKeys = append(rawKeys, makeKey(index)), append(table.storeKeys, HeadKey(keyspace, makeKey(index)))
	}
	byteCount, err := EstimateSize(t.Context(), table, Bounds{})
	require.NoError(t, err)
	require.EqualValues(t, len(rawKeys)*rowBytes, byteCount)
	keys, err := FindSplitKeys(t.Context(), table, Bounds{}, 2)
	require.NoError(t, err)
	require.Len(t, keys, 1)
	rowCount, _ := slices.BinarySearchFunc(rawKeys, codec.EncodeBytes(nil, keys[0]), bytes.Compare)
	return rowCount
}

func TestRawDataIsCountedAndDivided(t *testing.T) {
	for keyspace := Raw; keyspace < KeyspaceCount; keyspace++ {
		for _, makeKey := range []func(int) []byte{
			func(index int) []byte { return fmt.Appendf(nil, "k%04d", index) },
			func(index int) []byte { return fmt.Appendf(nil, "row-%04d-suffix", index) },
			func(index int) []byte { return codec.EncodeBytes(nil, fmt.Appendf(nil, "table-row-%04d", index)) },
		} {
			require.InDelta(t, 500, countRowsBeforeRawSplit(t, keyspace, makeKey), 50, "%q", makeKey(0))
		}
	}
}

// Any bound between these keys fails client-go's transactions; see checkAutomaticRawSplit in test/reference.
func TestRawKeysWithALongCommonPrefixStayInOneRegion(t *testing.T) {
	_, _, err := codec.DecodeBytes([]byte("table-row-"), nil)
	require.ErrorContains(t, err, "invalid marker byte")
	require.Zero(t, countRowsBeforeRawSplit(t, Raw, func(index int) []byte { return fmt.Appendf(nil, "table-row-%04d", index) }))
}

func FuzzComputeRawSplitKey(f *testing.F) {
	f.Add([]byte("table-row-00001"), []byte("suffix"))
	f.Add([]byte("12345678"), []byte{})
	f.Fuzz(func(t *testing.T, key, suffix []byte) {
		require.Equal(t, string(key), string(ComputeRawSplitKey(append(codec.EncodeBytes(nil, key), suffix...))))
		require.LessOrEqual(t, len(ComputeRawSplitKey(key)), len(key)+8)
	})
}
