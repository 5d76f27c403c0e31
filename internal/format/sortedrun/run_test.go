package sortedrun

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func makeRows(rowCount, keyBytes, maxValueBytes int) (rows []kv.Pair) {
	source := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		row := kv.Pair{Key: make([]byte, keyBytes), Value: make([]byte, rand.New(source).IntN(maxValueBytes+1))}
		_, _ = source.Read(row.Key)
		_, _ = source.Read(row.Value)
		copy(row.Key, fmt.Sprintf("h%06d", index))
		rows = append(rows, row)
	}
	return rows
}

func writeRun(t require.TestingT, rows []kv.Pair, options Options) (written Written, stored []kv.Pair) {
	writer := NewWriter([]byte("run"), options)
	var mutations []kv.Mutation
	for _, row := range rows {
		require.NoError(t, writer.Add(row.Key, row.Value))
		mutations = append(mutations, writer.TakeMutations()...)
	}
	written, rest := writer.Finish()
	for _, mutation := range append(mutations, rest...) {
		require.LessOrEqual(t, len(mutation.Value), options.Limits.ValueBytes)
		stored = append(stored, kv.Pair{Key: mutation.Key, Value: mutation.Value})
	}
	return written, stored
}

// readRows finds each row's block through the index and the filters.
func readRows(run *Run, stored []kv.Pair) (rows []kv.Pair, err error) {
	seekValue := func(valueIndex int) []kv.Pair {
		index, _ := slices.BinarySearchFunc(stored, run.MakeValueKey(valueIndex), func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
		return stored[index:]
	}
	index, err := run.DecodeIndex(seekValue(run.BlockValueCount))
	if err != nil {
		return nil, err
	}
	for blockIndex := range index.GetBlockCount() {
		info := index.GetInfo(blockIndex)
		decoded, err := run.DecodeBlock(info.Extent, seekValue(info.Extent.Start))
		if err != nil {
			return nil, err
		}
		for rowIndex := range decoded.GetRowCount() {
			if key := decoded.GetKey(rowIndex); run.Contains(key) && index.FindBlock(key) == blockIndex && info.MayContain(HashKey(key)) {
				rows = append(rows, kv.Pair{Key: key, Value: decoded.GetValue(rowIndex)})
			}
		}
	}
	return rows, nil
}

func TestRunHoldsItsRowsWithinTheValueLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := makeRows(rapid.IntRange(1, 60).Draw(t, "rowCount"), rapid.SampledFrom([]int{7, 30, 9000}).Draw(t, "keyBytes"), rapid.IntRange(0, 400).Draw(t, "maxValueBytes"))
		written, stored := writeRun(t, expected, Options{BlockBytes: rapid.IntRange(0, 500).Draw(t, "blockBytes"), HasFilters: rapid.Bool().Draw(t, "hasFilters"),
			Limits: kv.Limits{ValueBytes: rapid.SampledFrom([]int{200, 100_000}).Draw(t, "valueBytes")}})
		reader := binaryreader.Reader{Rest: written.Run.AppendEncoded(nil)}
		run := ReadRun(&reader, written.Run.Prefix)
		require.Equal(t, written.Run, run)
		require.False(t, reader.IsInvalid)
		require.NoError(t, run.Check(stored))
		actual, err := readRows(&run, stored)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestRunWithoutRowsWritesNothing(t *testing.T) {
	written, stored := writeRun(t, nil, Options{Limits: kv.DefaultLimits()})
	require.Zero(t, written.Run.RowCount)
	require.Empty(t, stored)
}

func TestDamagedMissingOrMisplacedValueIsAnError(t *testing.T) {
	written, stored := writeRun(t, makeRows(30, 20, 200), Options{HasFilters: true, Limits: kv.Limits{ValueBytes: 200}})
	for index, pair := range stored {
		for _, replacement := range [][]kv.Pair{
			nil, {{Key: pair.Key}}, {{Key: pair.Key, Value: pair.Value[1:]}}, {{Key: pair.Key, Value: stored[(index+1)%len(stored)].Value}},
		} {
			damaged := slices.Replace(slices.Clone(stored), index, index+1, replacement...)
			_, err := readRows(&written.Run, damaged)
			require.ErrorIs(t, err, block.ErrCorrupt, "value %d", index)
			require.ErrorIs(t, written.Run.Check(damaged), block.ErrCorrupt, "value %d", index)
		}
	}
}

// A faulty writer produces these, with valid checksums.
func TestCheckFindsIndexThatContradictsTheRows(t *testing.T) {
	for expected, damage := range map[string]func(run *Run, lastKey []byte, info *BlockInfo){
		"wrong filter":         func(_ *Run, _ []byte, info *BlockInfo) { clear(info.Filter) },
		"not describe block 0": func(_ *Run, lastKey []byte, _ *BlockInfo) { lastKey[len(lastKey)-1]++ },
		"does not describe":    func(_ *Run, _ []byte, info *BlockInfo) { info.RowCount++ },
		"does not match":       func(_ *Run, _ []byte, info *BlockInfo) { info.Extent.End++ },
		"wrong first key":      func(run *Run, _ []byte, _ *BlockInfo) { run.FirstKey = kv.KeyAfter(run.FirstKey) },
		"expected 3,":          func(run *Run, _ []byte, _ *BlockInfo) { run.RowCount++ },
	} {
		written, stored := writeRun(t, makeRows(2, 8, 100), Options{BlockBytes: 1, HasFilters: true, Limits: kv.DefaultLimits()})
		run, index, info := &written.Run, &Index{}, written.Index.GetInfo(0)
		damage(run, written.Index.GetLastKey(0), &info)
		index.entries.Append(written.Index.GetLastKey(0), info.encode())
		index.entries.Append(run.LastKey, written.Index.GetInfo(1).encode())
		stored[2].Value = run.encodeIndex(index)
		require.ErrorContains(t, run.Check(stored), expected)
	}
}

func TestFiltersRejectAbsentKeys(t *testing.T) {
	for _, maxValueBytes := range []int{0, 1000} {
		rows := makeRows(20_000, 8, maxValueBytes)
		written, _ := writeRun(t, rows, Options{HasFilters: true, Limits: kv.DefaultLimits()})
		matchCount := 0
		for _, row := range rows[:len(rows)-1] {
			if key := kv.KeyAfter(row.Key); written.Index.GetInfo(written.Index.FindBlock(key)).MayContain(HashKey(key)) {
				matchCount++
			}
		}
		require.Less(t, matchCount, len(rows)/500, "maxValueBytes %d", maxValueBytes)
	}
}

// FuzzDecodeIndex gives the index's entries a valid checksum.
func FuzzDecodeIndex(f *testing.F) {
	written, stored := writeRun(f, makeRows(2, 8, 100), Options{BlockBytes: 1, HasFilters: true, Limits: kv.DefaultLimits()})
	f.Add(written.Run.AppendEncoded(nil), written.Index.entries.GetValue(0), written.Index.entries.GetValue(1))
	f.Fuzz(func(t *testing.T, encodedRun, firstEntry, secondEntry []byte) {
		reader := binaryreader.Reader{Rest: encodedRun}
		run, index := ReadRun(&reader, written.Run.Prefix), &Index{}
		if reader.IsInvalid {
			return
		}
		index.entries.Append(written.Index.GetLastKey(0), firstEntry)
		index.entries.Append(written.Index.GetLastKey(1), secondEntry)
		values := append(stored[:2:2], kv.Pair{Key: stored[2].Key, Value: run.encodeIndex(index)})
		rows, err := readRows(&run, values)
		require.True(t, err == nil || errors.Is(err, block.ErrCorrupt))
		require.True(t, run.Check(values) != nil || len(rows) == 2)
	})
}
