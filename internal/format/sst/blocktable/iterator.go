package blocktable

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// Iterator returns a table's entries in ascending order, and holds one data block.
// An error is permanent. Every entry before it came from a block with a valid checksum.
type Iterator struct {
	reader  *Reader
	index   indexCursor
	block   blockCursor
	buffers blockBuffers
	// previousSeparator is valid unless the block is the first of the file.
	previousSeparator []byte
	// entryCount is the count of entries up to the current one, if isCounting.
	entryCount uint64
	isCounting bool
	err        error
}

// NewIterator returns an iterator that is positioned before the first entry.
func (r *Reader) NewIterator() *Iterator {
	return &Iterator{reader: r, index: r.index.newCursor(), block: blockCursor{trailerBytes: keyTrailerBytes}, isCounting: true}
}

// Next moves to the next entry. It returns false at the end and after an error.
func (i *Iterator) Next() bool {
	hasEntry := i.err == nil && (i.block.hasNext() || i.advanceIndex() && i.loadBlock())
	return hasEntry && i.checkBlockError(i.readEntry())
}

// Seek moves to the first entry at or above key. It returns false if there is none, and after an error.
func (i *Iterator) Seek(key []byte) bool {
	i.reader.index.seekRestart(&i.index, key)
	i.block.reset(nil)
	i.isCounting = false
	for i.err == nil && i.advanceIndex() {
		if bytes.Compare(i.index.getUserKey(), key) >= 0 {
			i.entryCount, i.isCounting = 0, i.index.handle.offset == 0
			i.loadBlock()
			break
		}
	}
	for i.Next() {
		if bytes.Compare(i.Key(), key) >= 0 {
			return true
		}
	}
	return false
}

// Key returns the entry's key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte {
	return i.block.getUserKey()
}

// Value returns the entry's value, which is valid until the iterator moves.
func (i *Iterator) Value() []byte {
	return i.block.value
}

// IsDeletion reports whether the entry is a RocksDB tombstone.
func (i *Iterator) IsDeletion() bool {
	return i.getKeyTrailer() == deletionTrailer
}

// Err returns the error that ended the iteration, or nil.
func (i *Iterator) Err() error {
	return i.err
}

func (i *Iterator) getKeyTrailer() uint64 {
	return binary.LittleEndian.Uint64(i.block.key[len(i.block.key)-keyTrailerBytes:])
}

func (i *Iterator) advanceIndex() bool {
	if !i.index.hasNext() {
		if i.isCounting && i.entryCount != i.reader.entryCount {
			i.err = fmt.Errorf("%w: %d entries, but property %s is %d", ErrCorrupt, i.entryCount, entryCountProperty, i.reader.entryCount)
		}
		return false
	}
	if i.index.hasEntry {
		i.previousSeparator = append(i.previousSeparator[:0], i.index.getUserKey()...)
	}
	return i.checkBlockError(i.index.advance())
}

func (i *Iterator) loadBlock() bool {
	entries, err := i.reader.readBlock(i.index.handle, &i.buffers)
	if err == nil && len(entries) == 0 {
		err = fmt.Errorf("%w: no entries", ErrCorrupt)
	}
	i.block.reset(entries)
	return i.checkBlockError(err)
}

// readEntry also compares the key with the index, because a checksum does not cover a block's offset.
func (i *Iterator) readEntry() error {
	hasLowerBound := !i.block.hasEntry && i.index.handle.offset > 0
	if err := i.block.readEntry(); err != nil {
		return err
	}
	if key := i.Key(); bytes.Compare(key, i.index.getUserKey()) > 0 || hasLowerBound && bytes.Compare(key, i.previousSeparator) <= 0 {
		return fmt.Errorf("%w: a key is outside the block's range in the index", ErrCorrupt)
	}
	if trailer := i.getKeyTrailer(); trailer != valueTrailer && trailer != deletionTrailer {
		return fmt.Errorf("%w: entry of type %d with sequence number %d, expected a value or a deletion of an external file", ErrUnsupported, byte(trailer), trailer>>8)
	}
	i.entryCount++
	return nil
}

func (i *Iterator) checkBlockError(err error) (isValid bool) {
	if err != nil {
		i.err = fmt.Errorf("data block at offset %d: %w", i.index.handle.offset, err)
	}
	return err == nil
}
