package sst

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

// ErrValueMissing means that the default file is absent, or lacks the value of a Put.
var ErrValueMissing = errors.New("the default file lacks the value of a Put")

// VersionIterator returns the records of a write file, by ascending key and descending
// commit timestamp, joined with their values from a default file. It reads each file
// once, and skips the values that no record refers to. An error is permanent.
type VersionIterator struct {
	// values is nil without a default file.
	records, values *blocktable.Iterator
	// hasValue means that values is at the last long value since Seek.
	hasValue       bool
	key, searchKey []byte
	record         mvcc.Record
	err            error
}

// NewVersionIterator returns an iterator that is positioned before the first record. defaultFile may be nil.
func NewVersionIterator(writeFile, defaultFile *blocktable.Reader) *VersionIterator {
	iterator := &VersionIterator{records: writeFile.NewIterator()}
	if defaultFile != nil {
		iterator.values = defaultFile.NewIterator()
	}
	return iterator
}

// Next moves to the next record. It returns false at the end and after an error.
func (i *VersionIterator) Next() bool {
	return i.err == nil && i.finishMove(i.records.Next())
}

// Seek moves to the newest record of the first key at or above key. It returns false if there is none, and after an error.
func (i *VersionIterator) Seek(key []byte) bool {
	i.searchKey, i.hasValue = appendRowKey(i.searchKey[:0], key), false
	return i.err == nil && i.finishMove(i.records.Seek(i.searchKey))
}

// Key returns the record's key, which is valid until the iterator moves.
func (i *VersionIterator) Key() []byte {
	return i.key
}

// Record returns the record, with the value of a Put in memory. Both are valid until the iterator moves.
func (i *VersionIterator) Record() *mvcc.Record {
	return &i.record
}

// Err returns the error that ended the iteration, or nil.
func (i *VersionIterator) Err() error {
	return i.err
}

func (i *VersionIterator) finishMove(hasEntry bool) bool {
	hasLongValue, err := false, i.records.Err()
	if hasEntry {
		hasLongValue, err = i.decodeEntry()
	}
	if err != nil {
		i.err = fmt.Errorf("write file: %w", err)
	} else if hasLongValue {
		i.err = i.loadLongValue()
	}
	return hasEntry && i.err == nil
}

func (i *VersionIterator) decodeEntry() (hasLongValue bool, err error) {
	if i.records.IsDeletion() {
		return false, fmt.Errorf("%w: RocksDB tombstone", blocktable.ErrUnsupported)
	}
	var commitTS uint64
	if i.key, commitTS, err = decodeDataKey(i.key, i.records.Key()); err != nil {
		return false, err
	}
	return decodeRecord(&i.record, i.records.Value(), commitTS)
}

func (i *VersionIterator) loadLongValue() error {
	i.searchKey = appendTimestamp(append(i.searchKey[:0], getRowKey(i.records.Key())...), i.record.StartTS)
	if i.hasValue {
		// Seeking backwards would let a file cost one block for each record. Backup and Write produce no such file.
		if bytes.Compare(i.values.Key(), i.searchKey) >= 0 {
			return fmt.Errorf("%w: the start timestamps of a key's long values do not descend at commit_ts %d", blocktable.ErrUnsupported, i.record.CommitTS)
		}
		for i.hasValue && bytes.Compare(i.values.Key(), i.searchKey) < 0 {
			i.hasValue = i.values.Next()
		}
	} else if i.values != nil {
		i.hasValue = i.values.Seek(i.searchKey)
	}
	if i.values != nil && i.values.Err() != nil {
		return fmt.Errorf("default file: %w", i.values.Err())
	} else if !i.hasValue || !bytes.Equal(i.values.Key(), i.searchKey) || i.values.IsDeletion() {
		return fmt.Errorf("%w with start_ts %d and commit_ts %d", ErrValueMissing, i.record.StartTS, i.record.CommitTS)
	}
	i.record.Value = mvcc.NewValue(i.values.Value())
	return nil
}
