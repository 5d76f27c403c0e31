// Package ssttest generates records, and writes and reads their SST files in memory.
package ssttest

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

const (
	// BaseTS is a timestamp of 2020. All generated timestamps are in [BaseTS, BaseTS+100).
	BaseTS = 1_600_000_000_000 << 18
	// GoldenPrefix and GoldenKeyCount give the records of the files in ../testdata.
	GoldenPrefix, GoldenKeyCount = "golden/", 600
)

// Compressions lists every compression type.
var Compressions = []blocktable.Compression{
	blocktable.CompressionNone, blocktable.CompressionSnappy, blocktable.CompressionLZ4, blocktable.CompressionZstd,
}

// Version is a record of a key.
type Version struct {
	Key    []byte
	Record mvcc.Record
}

// GetValue returns the value of a Put.
func (v Version) GetValue() []byte {
	value, _ := v.Record.Value.Bytes()
	return value
}

// NewValue returns a copy of data in the form that ReadVersions returns, so that versions can be compared.
func NewValue(data []byte) mvcc.Value {
	return mvcc.NewValue(append([]byte(nil), data...))
}

// GenerateVersions returns one Put or Delete for each of keyCount ascending keys, from four transactions.
// Keys have every padding of the memcomparable form, and values lie on both sides of MaxShortValueBytes.
func GenerateVersions(prefix string, keyCount int) []Version {
	random := rand.New(rand.NewPCG(1, 2))
	versions := make([]Version, keyCount)
	for index := range versions {
		transaction := uint64(index % 4)
		record := mvcc.Record{StartTS: BaseTS + 10*transaction, CommitTS: BaseTS + 10*transaction + 5, TxnSource: transaction / 3 * 200}
		record.HasOverlappedRollback = index%50 == 7
		lengths := []int{0, 1, sst.MaxShortValueBytes, sst.MaxShortValueBytes + 1, 100, 200, 400, 600}
		length := lengths[random.IntN(len(lengths))]
		if index%5000 == 100 {
			length = 70_000
		}
		if index%11 == 3 {
			record.Type = mvcc.RecordDelete
		} else {
			record.Value = NewValue(bytes.Repeat(fmt.Appendf(nil, "row %d;", index), length)[:length])
		}
		versions[index] = Version{Key: append(fmt.Appendf(nil, "%s%07d", prefix, index), "\x00\xff\x00\x00\xff\xff\x01\x00"[:index%9]...), Record: record}
	}
	return versions
}

// ConvertToImport returns versions as ImportSST's Write stores them, with a second, older record for the first 100 keys.
func ConvertToImport(versions []Version) (imported []Version) {
	for index, version := range versions {
		record := mvcc.Record{Type: version.Record.Type, StartTS: version.Record.CommitTS, CommitTS: version.Record.CommitTS, Value: version.Record.Value}
		imported = append(imported, Version{Key: version.Key, Record: record})
		if index < 100 {
			record.StartTS, record.CommitTS = version.Record.StartTS, version.Record.StartTS
			imported = append(imported, Version{Key: version.Key, Record: record})
		}
	}
	return imported
}

// Files are the contents and the summaries of a write and a default file.
type Files struct {
	Write, Default               []byte
	WriteSummary, DefaultSummary sst.FileSummary
}

// WriteVersions returns the files of versions.
func WriteVersions(t require.TestingT, versions []Version, options blocktable.WriterOptions) (files Files) {
	var writeOutput, defaultOutput bytes.Buffer
	writer, err := sst.NewVersionWriter(&writeOutput, &defaultOutput, options)
	require.NoError(t, err)
	for _, version := range versions {
		require.NoError(t, writer.AddRecord(version.Key, &version.Record))
	}
	files.WriteSummary, files.DefaultSummary, err = writer.Finish()
	require.NoError(t, err)
	files.Write, files.Default = writeOutput.Bytes(), defaultOutput.Bytes()
	return files
}

// OpenTable opens a file in memory.
func OpenTable(file []byte) (*blocktable.Reader, error) {
	return blocktable.Open(bytes.NewReader(file), int64(len(file)), blocktable.ReaderOptions{})
}

// OpenVersions returns an iterator over the files. Default may be empty.
func (f Files) OpenVersions() (*sst.VersionIterator, error) {
	writeTable, err := OpenTable(f.Write)
	var defaultTable *blocktable.Reader
	if err == nil && len(f.Default) > 0 {
		defaultTable, err = OpenTable(f.Default)
	}
	if err != nil {
		return nil, err
	}
	return sst.NewVersionIterator(writeTable, defaultTable), nil
}

// CopyVersion returns a copy of the iterator's record.
func CopyVersion(iterator *sst.VersionIterator) Version {
	version := Version{Key: append([]byte{}, iterator.Key()...), Record: *iterator.Record()}
	version.Record.Value = NewValue(version.GetValue())
	return version
}

// ReadVersions returns the records of the files, up to the first error.
func (f Files) ReadVersions() (versions []Version, err error) {
	iterator, err := f.OpenVersions()
	if err != nil {
		return nil, err
	}
	for iterator.Next() {
		versions = append(versions, CopyVersion(iterator))
	}
	return versions, iterator.Err()
}

// RequireVersions asserts that the files hold exactly the expected records.
func (f Files) RequireVersions(t require.TestingT, expected []Version) {
	actual, err := f.ReadVersions()
	require.NoError(t, err)
	require.Equal(t, len(expected), len(actual), "record count")
	for index := range expected {
		require.Equal(t, expected[index], actual[index], "record %d", index)
	}
}

// WriteRawRows returns the raw file of versions, in which a Delete is a tombstone.
func WriteRawRows(t require.TestingT, versions []Version, options blocktable.WriterOptions) ([]byte, sst.FileSummary) {
	var output bytes.Buffer
	writer, err := sst.NewRawWriter(&output, options)
	require.NoError(t, err)
	for _, version := range versions {
		if version.Record.Type == mvcc.RecordDelete {
			require.NoError(t, writer.Delete(version.Key))
		} else {
			require.NoError(t, writer.Put(version.Key, version.GetValue()))
		}
	}
	summary, err := writer.Finish()
	require.NoError(t, err)
	return output.Bytes(), summary
}

// RequireRawRows asserts that a raw file holds exactly the expected keys, values and tombstones.
func RequireRawRows(t require.TestingT, file []byte, expected []Version) {
	table, err := OpenTable(file)
	require.NoError(t, err)
	iterator := sst.NewRawIterator(table)
	for index, version := range expected {
		require.True(t, iterator.Next(), "row %d: %v", index, iterator.Err())
		require.Equal(t, version.Key, iterator.Key())
		require.Equal(t, string(version.GetValue()), string(iterator.Value()))
		require.Equal(t, version.Record.Type == mvcc.RecordDelete, iterator.IsDeletion())
	}
	require.False(t, iterator.Next())
	require.NoError(t, iterator.Err())
}

// SelectPuts returns the versions that are Puts.
func SelectPuts(versions []Version) (puts []Version) {
	for _, version := range versions {
		if version.Record.Type == mvcc.RecordPut {
			puts = append(puts, version)
		}
	}
	return puts
}

// RequireEqualProperties asserts that two files with the same entries agree in the properties that TiKV reads.
func RequireEqualProperties(t require.TestingT, expectedFile, actualFile []byte) {
	expected, err := OpenTable(expectedFile)
	require.NoError(t, err)
	actual, err := OpenTable(actualFile)
	require.NoError(t, err)
	require.NotEmpty(t, expected.GetProperty("tikv.range_index"))
	for _, name := range []string{
		"rocksdb.comparator", "rocksdb.num.entries", "rocksdb.deleted.keys", "rocksdb.raw.key.size", "rocksdb.raw.value.size",
		"rocksdb.column.family.id", "rocksdb.external_sst_file.version", "rocksdb.external_sst_file.global_seqno",
		"tikv.range_index", "tikv.min_ts", "tikv.max_ts", "tikv.num_rows", "tikv.num_versions", "tikv.num_puts", "tikv.num_deletes",
		"tikv.max_row_versions", "tikv.oldest_stale_version_ts", "tikv.newest_stale_version_ts", "tikv.oldest_delete_ts", "tikv.newest_delete_ts",
	} {
		require.Equal(t, expected.GetProperty(name), actual.GetProperty(name), name)
	}
}
