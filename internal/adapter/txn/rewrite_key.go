package txn

import (
	"math"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// These functions move the records of a long key from a form of format 2 to that of format 3.

// ReadWholeKey returns the key whose records are under storedKey, or nil if there are none.
func ReadWholeKey(reader mvcc.KeyReader, storedKey []byte) ([]byte, error) {
	newest, err := reader.SeekRecord(storedKey, 0, mvcc.MaxTimestamp)
	if newest == nil || err != nil {
		return nil, err
	}
	key, _, err := mvcc.DetachKey(reader, storedKey, newest)
	return key, err
}

// RewriteRawRow writes the row of key again, which removes its other forms.
func RewriteRawRow(writer mvcc.Writer, key []byte) error {
	version, err := getRawVersion(writer, key)
	if version == nil || err != nil {
		return err
	}
	value, err := writer.LoadValue(key, version.Value)
	if err != nil {
		return err
	}
	write := RawWrite{Keys: [][]byte{key}, Values: [][]byte{value}, MaxEntryBytes: math.MaxInt}
	return write.Apply(writer, &Region{})
}

// MoveOldestRecord moves one rollback record of key from storedKey to newKey. A record that newKey has already stays.
func MoveOldestRecord(writer mvcc.Writer, key, storedKey, newKey []byte) error {
	oldest, err := findOldestRecord(writer, storedKey)
	if oldest == nil || err != nil {
		return err
	}
	existing, err := writer.SeekRecord(newKey, oldest.CommitTS, oldest.CommitTS)
	if err == nil {
		_, oldest, err = mvcc.DetachKey(writer, storedKey, oldest)
	}
	if err != nil {
		return err
	}
	if existing == nil {
		writer.PutRecord(newKey, mvcc.AttachKey(key, oldest))
	}
	writer.DeleteRecord(storedKey, oldest.CommitTS)
	return nil
}
