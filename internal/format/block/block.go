// Package block stores sorted rows as compressed values of about one page of the store.
//
// A stored block is a format byte, a CRC-32C of the block's store key and of all its other bytes,
// and a MinLZ block. That decompresses to the row count, the key length and value length of each
// row, all as varints, and then each row's key and value. Keys are whole, because the compressor
// removes their common prefixes. An empty value is a tombstone.
package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"
)

const (
	// MaxDecodedBytes bounds the decompressed size of any block.
	MaxDecodedBytes = 256 << 10

	formatMinLZ = 1
	headerBytes = 1 + crc32.Size
	// structBytes estimates the memory of a Block without its slices' contents.
	structBytes = 64
)

// ErrCorrupt means that stored data violates the storage format.
var ErrCorrupt = errors.New("stored data is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Block holds rows in ascending key order. Its keys and values must not be modified. The zero Block has no rows.
type Block struct {
	data []byte
	// offsets has the start of each row's key and value in data, and then the end of the last value.
	offsets []uint32
}

// Append adds a copy of a row to a block that is not yet shared. key must exceed all keys of the block.
func (b *Block) Append(key, value []byte) {
	if len(b.offsets) == 0 {
		b.offsets = append(b.offsets, 0)
	}
	b.data = append(append(b.data, key...), value...)
	b.offsets = append(b.offsets, uint32(len(b.data)-len(value)), uint32(len(b.data)))
}

// GetRowCount returns the number of rows, tombstones included.
func (b *Block) GetRowCount() int { return len(b.offsets) / 2 }

// GetKey returns the key of the row at index.
func (b *Block) GetKey(index int) []byte { return b.getField(2 * index) }

// GetValue returns the value of the row at index.
func (b *Block) GetValue(index int) []byte { return b.getField(2*index + 1) }

// GetLastKey returns the greatest key. The block must have a row.
func (b *Block) GetLastKey() []byte { return b.GetKey(b.GetRowCount() - 1) }

func (b *Block) getField(index int) []byte {
	end := b.offsets[index+1]
	return b.data[b.offsets[index]:end:end]
}

// GetRowBytes returns the total length of the keys and values.
func (b *Block) GetRowBytes() int {
	if len(b.offsets) == 0 {
		return 0
	}
	return len(b.data) - int(b.offsets[0])
}

// GetMemoryBytes returns the memory that the block occupies.
func (b *Block) GetMemoryBytes() int { return structBytes + cap(b.data) + 4*cap(b.offsets) }

// Seek returns the index of the first row whose key is at least key, or the row count if there is none.
func (b *Block) Seek(key []byte) int {
	low, high := 0, b.GetRowCount()
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(b.GetKey(middle), key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Find returns the value of key. A tombstone is found, with an empty value.
func (b *Block) Find(key []byte) (value []byte, isFound bool) {
	if index := b.Seek(key); index < b.GetRowCount() && bytes.Equal(b.GetKey(index), key) {
		return b.GetValue(index), true
	}
	return nil, false
}

// CheckOrder returns ErrCorrupt unless the keys ascend strictly. Decode relies on the checksum instead.
func (b *Block) CheckOrder() error {
	for index := 1; index < b.GetRowCount(); index++ {
		if bytes.Compare(b.GetKey(index-1), b.GetKey(index)) >= 0 {
			return fmt.Errorf("%w: key %x of a block is out of order", ErrCorrupt, b.GetKey(index))
		}
	}
	return nil
}

func computeChecksum(storeKey, stored []byte) uint32 {
	checksum := crc32.Checksum(storeKey, castagnoliTable)
	return crc32.Update(crc32.Update(checksum, castagnoliTable, stored[:1]), castagnoliTable, stored[headerBytes:])
}

// Decode returns the block that was read under storeKey. It has at least one row, and does not alias stored.
func Decode(storeKey, stored []byte) (*Block, error) {
	b := &Block{}
	if err := b.Decode(storeKey, stored); err != nil {
		return nil, err
	}
	return b, nil
}

// Decode is the function Decode in the memory of b, whose earlier rows become invalid even if it fails.
func (b *Block) Decode(storeKey, stored []byte) error {
	if len(stored) <= headerBytes || binary.BigEndian.Uint32(stored[1:]) != computeChecksum(storeKey, stored) {
		return fmt.Errorf("%w: block %x fails its checksum", ErrCorrupt, storeKey)
	}
	if length, err := minlz.DecodedLen(stored[headerBytes:]); err == nil && length <= MaxDecodedBytes && stored[0] == formatMinLZ {
		if data, err := minlz.Decode(b.data[:cap(b.data)], stored[headerBytes:]); err == nil {
			if b.data, b.offsets = data, readOffsets(b.offsets, data); b.offsets != nil {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: block %x is malformed", ErrCorrupt, storeKey)
}

// readOffsets returns nil unless the lengths at the start of data describe its rest. It can reuse buffer.
// It avoids binaryreader.Reader, whose pointer store for each length took a third of a decode's time.
func readOffsets(buffer []uint32, data []byte) []uint32 {
	rowCount, position := binary.Uvarint(data)
	if rowCount == 0 || rowCount > uint64(len(data)-position)/2 {
		return nil
	}
	offsets, rowBytes := slices.Grow(buffer[:0], int(2*rowCount+1))[:2*rowCount+1], uint64(0)
	offsets[0] = 0
	for index := 1; index < len(offsets); index++ {
		length, varintBytes := binary.Uvarint(data[position:])
		if varintBytes <= 0 || length > MaxDecodedBytes {
			return nil
		}
		position, rowBytes = position+varintBytes, rowBytes+length
		offsets[index] = uint32(rowBytes)
	}
	if rowBytes != uint64(len(data)-position) {
		return nil
	}
	for index := range offsets {
		offsets[index] += uint32(position)
	}
	return offsets
}
