package sst

import (
	"cmp"
	"fmt"
	"io"

	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

// RawWriter streams the rows of the raw API, in API version 1, into one file.
// Keys must ascend. An error is permanent.
type RawWriter struct {
	family  *familyWriter
	dataKey []byte
}

// NewRawWriter returns a writer of one file.
func NewRawWriter(output io.Writer, options blocktable.WriterOptions) (*RawWriter, error) {
	family, err := newFamilyWriter(output, options)
	if err != nil {
		return nil, err
	}
	return &RawWriter{family: family, dataKey: []byte{dataPrefix}}, nil
}

// Put adds a row.
func (w *RawWriter) Put(key, value []byte) error {
	w.dataKey = append(w.dataKey[:1], key...)
	w.family.checksum.AddRow(key, value)
	return w.family.putEntry(w.dataKey, value)
}

// Delete adds a tombstone, which removes the row when the file is ingested. The checksum omits it.
func (w *RawWriter) Delete(key []byte) error {
	w.dataKey = append(w.dataKey[:1], key...)
	return w.family.table.Delete(w.dataKey)
}

// GetIndexBytes returns the length of the file's index so far.
func (w *RawWriter) GetIndexBytes() int {
	return w.family.table.GetIndexBytes()
}

// Finish completes the file.
func (w *RawWriter) Finish() (FileSummary, error) {
	return w.family.finishFile(map[string][]byte{})
}

// RawIterator returns the rows and tombstones of a raw file in ascending order. An error is permanent.
type RawIterator struct {
	entries *blocktable.Iterator
	err     error
}

// NewRawIterator returns an iterator that is positioned before the first row.
func NewRawIterator(file *blocktable.Reader) *RawIterator {
	return &RawIterator{entries: file.NewIterator()}
}

// Next moves to the next row. It returns false at the end and after an error.
func (i *RawIterator) Next() bool {
	return i.err == nil && i.entries.Next() && i.checkPrefix()
}

// Seek moves to the first row at or above key. It returns false if there is none, and after an error.
func (i *RawIterator) Seek(key []byte) bool {
	return i.err == nil && i.entries.Seek(append([]byte{dataPrefix}, key...)) && i.checkPrefix()
}

// Key returns the row's key, which is valid until the iterator moves.
func (i *RawIterator) Key() []byte {
	return i.entries.Key()[1:]
}

// Value returns the row's value, which is valid until the iterator moves.
func (i *RawIterator) Value() []byte {
	return i.entries.Value()
}

// IsDeletion reports whether the row is a tombstone.
func (i *RawIterator) IsDeletion() bool {
	return i.entries.IsDeletion()
}

// Err returns the error that ended the iteration, or nil.
func (i *RawIterator) Err() error {
	return cmp.Or(i.err, i.entries.Err())
}

func (i *RawIterator) checkPrefix() (isValid bool) {
	i.err = checkRawKey(i.entries.Key())
	return i.err == nil
}

func checkRawKey(dataKey []byte) error {
	if len(dataKey) == 0 || dataKey[0] != dataPrefix {
		return fmt.Errorf("%w: key of %d bytes does not start with %q", blocktable.ErrCorrupt, len(dataKey), dataPrefix)
	}
	return nil
}
