package sst

import (
	"hash/crc64"
	"io"

	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

// The column families of files.
const DefaultFamily, WriteFamily = "default", "write"

// ComputeMaxBlockBytes returns a limit on blocks with which a file can hold a value of maxValueBytes.
func ComputeMaxBlockBytes(maxValueBytes int) int {
	return max(blocktable.DefaultMaxBlockBytes, maxValueBytes+1<<20)
}

var checksumTable = crc64.MakeTable(crc64.ECMA)

// Checksum is the digest of a set of rows that TiKV reports for a backup file and for a key range.
type Checksum struct {
	CRC64XOR, RowCount, RowBytes uint64
}

// AddRow includes one row.
func (c *Checksum) AddRow(key, value []byte) {
	c.CRC64XOR ^= crc64.Update(crc64.Checksum(key, checksumTable), checksumTable, value)
	c.RowCount++
	c.RowBytes += uint64(len(key) + len(value))
}

// FileSummary describes a finished file.
type FileSummary struct {
	// FileBytes is 0 if the file has no entries. Nothing was written to it then.
	FileBytes uint64
	// Checksum covers the rows whose values the file holds.
	Checksum Checksum
}

// familyWriter writes the file of one column family.
type familyWriter struct {
	table      *blocktable.Writer
	rangeIndex rangeIndexBuilder
	checksum   Checksum
}

func newFamilyWriter(output io.Writer, options blocktable.WriterOptions) (*familyWriter, error) {
	table, err := blocktable.NewWriter(output, options)
	if err != nil {
		return nil, err
	}
	return &familyWriter{table: table}, nil
}

func (w *familyWriter) putEntry(dataKey, value []byte) error {
	w.rangeIndex.addEntry(dataKey, len(value))
	return w.table.Put(dataKey, value)
}

// finishFile adds the range index to properties.
func (w *familyWriter) finishFile(properties map[string][]byte) (FileSummary, error) {
	properties[rangeIndexProperty] = w.rangeIndex.finishIndex()
	fileBytes, err := w.table.Finish(properties)
	if err != nil {
		return FileSummary{}, err
	}
	return FileSummary{FileBytes: fileBytes, Checksum: w.checksum}, nil
}
