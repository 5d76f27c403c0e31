package blocktable

import (
	"bytes"
	"fmt"
	"sort"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// tableIndex is the verified index block. It has a separator and a handle for each data
// block. A block's keys are above the previous separator, and at or below its own.
type tableIndex struct {
	entries []byte
	// hasUserKeys means that separators have no trailer, as in format version 3 and later.
	hasUserKeys bool
	// omitsValueLengths means that a handle directly follows its separator, as in format version 4 and later.
	omitsValueLengths bool
	restartOffsets    []uint32
}

// verifyEntries fills restartOffsets, and requires that the data blocks are
// contiguous from the start of the file. A scan thus reads no byte twice.
func (t *tableIndex) verifyEntries(fileBytes uint64) error {
	var expectedOffset uint64
	for cursor := t.newCursor(); cursor.hasNext(); {
		entryOffset := len(t.entries) - len(cursor.input.Rest)
		if err := cursor.advance(); err != nil {
			return err
		}
		if cursor.handle.offset != expectedOffset || cursor.handle.length > fileBytes || cursor.handle.getEnd() > fileBytes {
			return fmt.Errorf("%w: data block of %d bytes at offset %d, expected offset %d in a file of %d bytes",
				ErrCorrupt, cursor.handle.length, cursor.handle.offset, expectedOffset, fileBytes)
		}
		expectedOffset = cursor.handle.getEnd()
		if cursor.isRestart {
			t.restartOffsets = append(t.restartOffsets, uint32(entryOffset))
		}
	}
	return nil
}

func (t *tableIndex) newCursor() indexCursor {
	cursor := indexCursor{blockCursor: blockCursor{omitsValues: t.omitsValueLengths}}
	if !t.hasUserKeys {
		cursor.trailerBytes = keyTrailerBytes
	}
	cursor.reset(t.entries)
	return cursor
}

// seekRestart puts cursor before the last restart point whose separator is below key, or before the first entry.
func (t *tableIndex) seekRestart(cursor *indexCursor, key []byte) {
	position := sort.Search(len(t.restartOffsets), func(position int) bool {
		cursor.reset(t.entries[t.restartOffsets[position]:])
		return cursor.advance() != nil || bytes.Compare(cursor.getUserKey(), key) >= 0
	})
	if position == 0 {
		cursor.reset(t.entries)
	} else {
		cursor.reset(t.entries[t.restartOffsets[position-1]:])
	}
}

type indexCursor struct {
	blockCursor
	handle blockHandle
}

func (c *indexCursor) advance() error {
	if err := c.readEntry(); err != nil {
		return err
	}
	input := &c.input
	if !c.omitsValues {
		input = &binaryreader.Reader{Rest: c.value}
	} else if !c.isRestart {
		// Every index entry that TiKV writes is a restart point.
		return fmt.Errorf("%w: delta-encoded block handle", ErrUnsupported)
	}
	c.handle = readBlockHandle(input)
	if input.IsInvalid {
		return fmt.Errorf("%w: invalid block handle", ErrCorrupt)
	}
	return nil
}
