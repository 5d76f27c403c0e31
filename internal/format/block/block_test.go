package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func encodeRows(t require.TestingT, maxStoredBytes int, rows []kv.Pair) []Encoded {
	blockCount := 0
	writer := NewWriter(maxStoredBytes, func(int) []byte {
		blockCount++
		return fmt.Appendf(nil, "block-%d", blockCount)
	})
	for _, row := range rows {
		require.NoError(t, writer.Add(row.Key, row.Value))
	}
	writer.Flush()
	return writer.TakeBlocks()
}

func listSortedRows(rows map[string][]byte) (sorted []kv.Pair) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		sorted = append(sorted, kv.Pair{Key: []byte(key), Value: rows[key]})
	}
	return sorted
}

var (
	keyGenerator   = rapid.StringOfN(rapid.RuneFrom([]rune{0, 1, 'a', 'b'}), 1, 5, -1)
	valueGenerator = rapid.Custom(func(t *rapid.T) []byte {
		return bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 0, 80).Draw(t, "pattern"), rapid.SampledFrom([]int{1, 1, 1, 30}).Draw(t, "repeatCount"))
	})
)

func formatRows(rows []kv.Pair) string { return fmt.Sprintf("%x", rows) }

func TestBlocksHoldTheirRowsWithinTheBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := listSortedRows(rapid.MapOf(keyGenerator, valueGenerator).Draw(t, "rows"))
		maxStoredBytes := rapid.IntRange(1, 600).Draw(t, "maxStoredBytes")
		var actual []kv.Pair
		for _, encoded := range encodeRows(t, maxStoredBytes, expected) {
			rows, err := Decode(encoded.Stored.Key, encoded.Stored.Value)
			require.NoError(t, err)
			require.NoError(t, rows.CheckOrder())
			require.Equal(t, encoded.Rows, rows)
			if rows.GetRowCount() > 1 {
				require.LessOrEqual(t, len(encoded.Stored.Value), maxStoredBytes)
				require.LessOrEqual(t, rows.GetRowBytes(), maxCompressionRatio*maxStoredBytes)
			}
			for index := range rows.GetRowCount() {
				key := rows.GetKey(index)
				value, isFound := rows.Find(key)
				require.True(t, isFound)
				require.Equal(t, index+1, rows.Seek(kv.KeyAfter(key)))
				actual = append(actual, kv.Pair{Key: key, Value: value})
			}
		}
		require.Equal(t, formatRows(expected), formatRows(actual))
	})
}

// makeTableRows returns rows whose values have randomBytes random bytes and a common rest.
func makeTableRows(rowCount, valueBytes, randomBytes int) (rows []kv.Pair) {
	random := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		value := bytes.Repeat([]byte{'v'}, valueBytes)
		_, _ = random.Read(value[:randomBytes])
		rows = append(rows, kv.Pair{Key: binary.BigEndian.AppendUint64([]byte("ht\x80\x00\x00\x00\x00\x00\x00\x07_r"), uint64(index)), Value: value})
	}
	return rows
}

func TestBlocksFillTheirPages(t *testing.T) {
	for _, shape := range [][2]int{{20, 8}, {200, 80}, {200, 200}} {
		blocks, storedBytes := encodeRows(t, DefaultStoredBytes, makeTableRows(10_000, shape[0], shape[1])), 0
		for _, encoded := range blocks {
			storedBytes += len(encoded.Stored.Value)
		}
		require.Greater(t, storedBytes/len(blocks), DefaultStoredBytes*90/100, "shape %v", shape)
	}
}

func TestWriterRefusesInvalidRows(t *testing.T) {
	writer := NewWriter(DefaultStoredBytes, func(int) []byte { return nil })
	require.Error(t, writer.Add(nil, []byte("value")))
	require.NoError(t, writer.Add([]byte("b"), make([]byte, MaxDecodedBytes-rowOverheadBytes-1)))
	require.Error(t, writer.Add([]byte("b"), nil))
	require.Error(t, writer.Add([]byte("a"), nil))
	require.Error(t, writer.Add([]byte("c"), make([]byte, MaxDecodedBytes)))
	writer.Flush()
	blocks := writer.TakeBlocks()
	require.Len(t, blocks, 1)
	_, err := Decode(nil, blocks[0].Stored.Value)
	require.NoError(t, err)
}

func TestDamagedOrMisplacedBlockIsAnError(t *testing.T) {
	stored := encodeRows(t, DefaultStoredBytes, makeTableRows(10, 20, 8))[0].Stored
	for index := range stored.Value {
		damaged := bytes.Clone(stored.Value)
		damaged[index] ^= 1 << (index % 8)
		for _, value := range [][]byte{damaged, stored.Value[:index]} {
			_, err := Decode(stored.Key, value)
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
	_, err := Decode([]byte("block-2"), stored.Value)
	require.ErrorIs(t, err, ErrCorrupt)
}

func sealPayload(payload []byte) []byte {
	stored := append([]byte{formatMinLZ, 0, 0, 0, 0}, payload...)
	binary.BigEndian.PutUint32(stored[1:], computeChecksum(nil, stored))
	return stored
}

func TestDecodedSizeIsBounded(t *testing.T) {
	plain := append(binary.AppendUvarint([]byte{1, 1}, MaxDecodedBytes), make([]byte, 1+MaxDecodedBytes)...)
	payload, err := minlz.Encode(nil, plain, minlz.LevelFastest)
	require.NoError(t, err)
	_, err = Decode(nil, sealPayload(payload))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestFindAllocatesNothing(t *testing.T) {
	rows := encodeRows(t, DefaultStoredBytes, makeTableRows(200, 20, 8))[0].Rows
	require.Zero(t, testing.AllocsPerRun(10, func() { rows.Find(rows.GetKey(77)) }))
}

func TestMergerEqualsSortedMap(t *testing.T) {
	var merger Merger
	rapid.Check(t, func(t *rapid.T) {
		keys := kv.Range{Begin: []byte(keyGenerator.Draw(t, "begin")[1:]), End: []byte(keyGenerator.Draw(t, "end"))}
		isReverse, merged := rapid.Bool().Draw(t, "isReverse"), map[string][]byte{}
		merger.Reset(keys, isReverse)
		for _, tier := range rapid.SliceOfN(rapid.MapOf(keyGenerator, rapid.SliceOfN(rapid.Byte(), 0, 4)), 0, 6).Draw(t, "tiers") {
			var blocks []*Block
			for _, encoded := range encodeRows(t, 30, listSortedRows(tier)) {
				blocks = append(blocks, encoded.Rows)
			}
			if isReverse {
				slices.Reverse(blocks)
			}
			merger.AddTier(blocks)
			for key, value := range tier {
				if _, isOverridden := merged[key]; !isOverridden && keys.Contains([]byte(key)) {
					merged[key] = value
				}
			}
		}
		var actual []kv.Pair
		for row, hasRow := merger.Next(); hasRow; row, hasRow = merger.Next() {
			actual = append(actual, row)
		}
		if isReverse {
			slices.Reverse(actual)
		}
		require.Equal(t, formatRows(listSortedRows(merged)), formatRows(actual))
	})
}

// FuzzDecode gives the input a valid checksum, both as compressed and as decompressed data.
func FuzzDecode(f *testing.F) {
	encoded := encodeRows(f, DefaultStoredBytes, makeTableRows(5, 20, 8))[0]
	f.Add(encoded.Rows.data)
	f.Add(encoded.Stored.Value[headerBytes:])
	f.Fuzz(func(t *testing.T, input []byte) {
		compressed, err := minlz.Encode(nil, input, minlz.LevelFastest)
		require.NoError(t, err)
		for _, payload := range [][]byte{input, compressed} {
			rows, err := Decode(nil, sealPayload(payload))
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				continue
			}
			require.LessOrEqual(t, rows.GetRowBytes(), MaxDecodedBytes)
			isOrdered := rows.CheckOrder() == nil
			for index := range rows.GetRowCount() {
				value, _ := rows.Find(rows.GetKey(index))
				require.True(t, !isOrdered || bytes.Equal(value, rows.GetValue(index)))
			}
		}
	})
}

func BenchmarkBlocks(b *testing.B) {
	for _, shape := range [][2]int{{20, 4}, {200, 80}, {1000, 400}} {
		rows := makeTableRows(2000, shape[0], shape[1])
		encoded := encodeRows(b, DefaultStoredBytes, rows)[0]
		b.Run(fmt.Sprintf("Encode/%d", shape[0]), func(b *testing.B) {
			b.SetBytes(int64(len(rows) * (len(rows[0].Key) + shape[0])))
			for b.Loop() {
				encodeRows(b, DefaultStoredBytes, rows)
			}
		})
		b.Run(fmt.Sprintf("Decode/%d", shape[0]), func(b *testing.B) {
			for b.Loop() {
				_, _ = Decode(encoded.Stored.Key, encoded.Stored.Value)
			}
			b.ReportMetric(float64(encoded.Rows.GetRowCount()), "rows")
		})
	}
}
