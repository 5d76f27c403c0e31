package sst_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
)

func generateRecord(random *rand.Rand, commitTS uint64) mvcc.Record {
	record := mvcc.Record{Type: mvcc.RecordType(random.IntN(4)), StartTS: commitTS - random.Uint64N(3), CommitTS: commitTS}
	switch record.Type {
	case mvcc.RecordRollback:
		record.StartTS, record.IsProtected = commitTS, random.IntN(2) == 0
		return record
	case mvcc.RecordLock:
		record.LastChange = []mvcc.LastChange{{}, {VersionCount: 1}, {CommitTS: commitTS - 5, VersionCount: 300}}[random.IntN(3)]
	case mvcc.RecordPut:
		length := []int{0, 1, sst.MaxShortValueBytes, sst.MaxShortValueBytes + 1, random.IntN(2000)}[random.IntN(5)]
		record.Value = ssttest.NewValue(bytes.Repeat([]byte{byte(random.Uint32())}, length))
	}
	record.HasOverlappedRollback, record.TxnSource = random.IntN(4) == 0, random.Uint64()>>random.IntN(128)
	return record
}

// generateHistories returns up to five records for each of some keys that are prefixes of each other.
func generateHistories(random *rand.Rand) (versions []ssttest.Version) {
	keys := map[string]bool{}
	for range 1 + random.IntN(100) {
		key := make([]byte, random.IntN(19))
		for index := range key {
			key[index] = "\x00\x00\x00\xff"[random.IntN(4)]
		}
		keys[string(key)] = true
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		commitTS := max(100, random.Uint64()>>random.IntN(64))
		for age := range 1 + random.Uint64N(5) {
			versions = append(versions, ssttest.Version{Key: []byte(key), Record: generateRecord(random, commitTS-10*age)})
		}
	}
	return versions
}

// requireSeeks seeks to each key and just above it, in descending order, and takes one more step.
func requireSeeks(t *testing.T, files ssttest.Files, versions []ssttest.Version) {
	iterator, err := files.OpenVersions()
	require.NoError(t, err)
	for _, version := range slices.Backward(versions) {
		for _, key := range [][]byte{append(bytes.Clone(version.Key), 0), version.Key} {
			position, _ := slices.BinarySearchFunc(versions, key, func(version ssttest.Version, key []byte) int { return bytes.Compare(version.Key, key) })
			expected := versions[position:min(position+2, len(versions))]
			actual := []ssttest.Version{}
			for hasRecord := iterator.Seek(key); hasRecord && len(actual) < 2; hasRecord = iterator.Next() {
				actual = append(actual, ssttest.CopyVersion(iterator))
			}
			require.NoError(t, iterator.Err())
			require.Equal(t, expected, actual)
		}
	}
}

func TestRandomHistoriesRoundTrip(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			versions := generateHistories(random)
			files := ssttest.WriteVersions(t, versions, blocktable.WriterOptions{Compression: ssttest.Compressions[seed%4], BlockBytes: 1 << random.IntN(16)})
			require.EqualValues(t, len(files.Write), files.WriteSummary.FileBytes)
			require.EqualValues(t, len(files.Default), files.DefaultSummary.FileBytes)
			require.EqualValues(t, len(versions), files.WriteSummary.Checksum.RowCount+files.DefaultSummary.Checksum.RowCount)
			files.RequireVersions(t, versions)
			requireSeeks(t, files, versions)
		})
	}
}

func newLongPut(key string, startTS, commitTS uint64) ssttest.Version {
	value := bytes.Repeat(fmt.Appendf(nil, "%s%d", key, startTS), sst.MaxShortValueBytes)
	return ssttest.Version{Key: []byte(key), Record: mvcc.Record{StartTS: startTS, CommitTS: commitTS, Value: mvcc.NewValue(value)}}
}

func TestJoinRequiresTheValueOfTheSameKeyAndTransaction(t *testing.T) {
	versions := []ssttest.Version{newLongPut("a", 10, 11), newLongPut("c", 10, 11)}
	files := ssttest.WriteVersions(t, versions, blocktable.WriterOptions{})
	for name, test := range map[string]struct {
		values     []ssttest.Version
		validCount int
	}{
		"no default file":     {nil, 0},
		"another key":         {[]ssttest.Version{newLongPut("b", 10, 11), versions[1]}, 0},
		"older transaction":   {[]ssttest.Version{versions[0], newLongPut("c", 9, 11)}, 1},
		"newer transaction":   {[]ssttest.Version{versions[0], newLongPut("c", 11, 11)}, 1},
		"unreferenced values": {[]ssttest.Version{newLongPut("a", 20, 21), versions[0], newLongPut("b", 10, 11), versions[1], newLongPut("d", 10, 11)}, 2},
	} {
		files.Default = ssttest.WriteVersions(t, test.values, blocktable.WriterOptions{}).Default
		actual, err := files.ReadVersions()
		require.Equal(t, versions[:test.validCount], append([]ssttest.Version{}, actual...), name)
		if test.validCount == len(versions) {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, sst.ErrValueMissing, name)
		}
	}
}

// writeEntries returns a table of keys and values. The value "tombstone" stands for a deletion.
func writeEntries(t testing.TB, keysAndValues ...string) []byte {
	var output bytes.Buffer
	writer, err := blocktable.NewWriter(&output, blocktable.WriterOptions{})
	require.NoError(t, err)
	for pair := range slices.Chunk(keysAndValues, 2) {
		if pair[1] == "tombstone" {
			require.NoError(t, writer.Delete([]byte(pair[0])))
		} else {
			require.NoError(t, writer.Put([]byte(pair[0]), []byte(pair[1])))
		}
	}
	_, err = writer.Finish(nil)
	require.NoError(t, err)
	return output.Bytes()
}

// encodeSecretKey returns the data key of "secret" at a timestamp.
func encodeSecretKey(ts byte) string {
	return "zsecret\x00\x00\xfd\xff\xff\xff\xff\xff\xff\xff" + string([]byte{^ts})
}

func TestInvalidRecordsAreRefused(t *testing.T) {
	key := encodeSecretKey(9)
	for _, test := range []struct {
		records, values []string
		expected        error
	}{
		{[]string{"", "D\x01"}, nil, blocktable.ErrCorrupt},
		{[]string{key[1:], "D\x01"}, nil, blocktable.ErrCorrupt},
		{[]string{key + "x", "D\x01"}, nil, blocktable.ErrCorrupt},
		{[]string{"zsecret\x00\x01\xfd" + key[10:], "D\x01"}, nil, blocktable.ErrCorrupt},
		{[]string{key, ""}, nil, blocktable.ErrCorrupt},
		{[]string{key, "X\x01"}, nil, blocktable.ErrCorrupt},
		{[]string{key, "P\x01v"}, nil, blocktable.ErrCorrupt},
		{[]string{key, "P\x01v\x07secret"}, nil, blocktable.ErrCorrupt},
		{[]string{key, "D\x01RF\x00"}, nil, blocktable.ErrCorrupt},
		{[]string{key, "D\x0a"}, nil, blocktable.ErrCorrupt},
		{[]string{key, "R\x08"}, nil, blocktable.ErrCorrupt},
		{[]string{key, "tombstone"}, nil, blocktable.ErrUnsupported},
		{[]string{key, "P\x01"}, []string{encodeSecretKey(1), "tombstone"}, sst.ErrValueMissing},
		{[]string{key, "P\x01", encodeSecretKey(8), "P\x02"}, []string{encodeSecretKey(2), "x", encodeSecretKey(1), "y"}, blocktable.ErrUnsupported},
	} {
		iterator, err := ssttest.Files{Write: writeEntries(t, test.records...), Default: writeEntries(t, test.values...)}.OpenVersions()
		require.NoError(t, err)
		for iterator.Next() {
		}
		require.ErrorIs(t, iterator.Err(), test.expected, "%q", test.records)
		require.NotContains(t, iterator.Err().Error(), "secret")
		require.False(t, iterator.Seek(nil) || iterator.Next())
	}
}

func TestUnknownFieldEndsARecord(t *testing.T) {
	ssttest.Files{Write: writeEntries(t, encodeSecretKey(9), "P\x01v\x01xZS\x05")}.RequireVersions(t, []ssttest.Version{
		{Key: []byte("secret"), Record: mvcc.Record{StartTS: 1, CommitTS: 9, Value: mvcc.NewValue([]byte("x"))}},
	})
}

func TestWriterFinishesNoFileAfterAnInvalidRecord(t *testing.T) {
	omitted := (&mvcc.Lock{Value: mvcc.NewValue([]byte("value"))}).OmitValue().Value
	for expected, version := range map[string]ssttest.Version{
		"write file: SST keys are not in strictly ascending order":   newLongPut("b", 5, 20),
		"default file: SST keys are not in strictly ascending order": newLongPut("b", 15, 16),
		"start_ts 21 and commit_ts 20":                               newLongPut("c", 21, 20),
		"not loaded":                                                 {Key: []byte("c"), Record: mvcc.Record{Value: omitted}},
	} {
		var output bytes.Buffer
		writer, err := sst.NewVersionWriter(&output, &output, blocktable.WriterOptions{})
		require.NoError(t, err)
		first, last := newLongPut("b", 10, 20), newLongPut("d", 10, 20)
		require.NoError(t, writer.AddRecord(first.Key, &first.Record))
		require.ErrorContains(t, writer.AddRecord(version.Key, &version.Record), expected)
		require.ErrorContains(t, writer.AddRecord(last.Key, &last.Record), expected)
		_, _, err = writer.Finish()
		require.ErrorContains(t, err, expected)
		require.Zero(t, output.Len())
	}
}

func TestRawIteratorSeeksAndRefusesForeignKeys(t *testing.T) {
	table, err := ssttest.OpenTable(writeEntries(t, "a", "", "z", "empty key", "zb", "tombstone", "zd", "value"))
	require.NoError(t, err)
	iterator := sst.NewRawIterator(table)
	for key, expected := range map[string]string{"": "=empty key false", "b": "b= true", "c": "d=value false"} {
		require.True(t, iterator.Seek([]byte(key)))
		require.Equal(t, expected, fmt.Sprintf("%s=%s %t", iterator.Key(), iterator.Value(), iterator.IsDeletion()))
	}
	require.False(t, iterator.Seek([]byte("e")))
	require.NoError(t, iterator.Err())

	iterator = sst.NewRawIterator(table)
	require.False(t, iterator.Next())
	require.False(t, iterator.Next() || iterator.Seek(nil))
	require.ErrorIs(t, iterator.Err(), blocktable.ErrCorrupt)
}

func TestAllocationsDoNotGrowWithTheRecordCount(t *testing.T) {
	versions := ssttest.GenerateVersions("row/", 20_000)
	options := blocktable.WriterOptions{Compression: blocktable.CompressionLZ4}
	files := ssttest.WriteVersions(t, versions, options)
	require.Less(t, testing.AllocsPerRun(1, func() { writeVersions(t, versions, options, io.Discard) }), 500.0)
	require.Less(t, testing.AllocsPerRun(1, func() { require.Equal(t, len(versions), countVersions(t, files)) }), 500.0)
}

// FuzzRecord requires that every record that the iterator accepts is written and read again unchanged.
func FuzzRecord(f *testing.F) {
	key := encodeSecretKey(9)
	for _, record := range []string{"P\x01", "P\x01v\x01xRF\x00\x00\x00\x00\x00\x00\x00\x0bS\x01", "L\x01l\x00\x00\x00\x00\x00\x00\x00\x01\x02", "R\x09v\x01p", "D\x09"} {
		f.Add(key, record, encodeSecretKey(1))
	}
	f.Fuzz(func(t *testing.T, dataKey, record, valueKey string) {
		if max(len(dataKey), len(valueKey)) > blocktable.MaxKeyBytes {
			t.Skip("no table holds the key")
		}
		versions, err := ssttest.Files{Write: writeEntries(t, dataKey, record), Default: writeEntries(t, valueKey, "value")}.ReadVersions()
		if err != nil {
			require.Empty(t, versions)
			return
		}
		require.Len(t, versions, 1)
		ssttest.WriteVersions(t, versions, blocktable.WriterOptions{}).RequireVersions(t, versions)
	})
}
