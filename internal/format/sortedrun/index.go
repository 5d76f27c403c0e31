package sortedrun

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// An index maps the last key of each block to its BlockInfo. It is stored as blocks,
// each preceded by its length, in a byte string that is divided into values.

// indexBlockBytes bounds a stored block of an index.
const indexBlockBytes = 32 << 10

// BlockInfo is the index's entry for one block. It is stored as four varints and the filter.
type BlockInfo struct {
	Extent                 Extent
	RowCount, DecodedBytes int
	// Filter is empty if the block has none.
	Filter []byte
}

func (b BlockInfo) encode() []byte {
	buffer := make([]byte, 0, 12+len(b.Filter))
	for _, field := range [...]int{b.Extent.Start, b.Extent.End - b.Extent.Start, b.RowCount, b.DecodedBytes} {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return append(buffer, b.Filter...)
}

// Index lists the blocks of a run in key order.
type Index struct {
	entries block.Block
}

// GetBlockCount returns the number of blocks, which is at least one.
func (x *Index) GetBlockCount() int { return x.entries.GetRowCount() }

// GetLastKey returns the last key of the block at blockIndex.
func (x *Index) GetLastKey(blockIndex int) []byte { return x.entries.GetKey(blockIndex) }

// GetInfo returns the entry of the block at blockIndex.
func (x *Index) GetInfo(blockIndex int) (info BlockInfo) {
	reader := binaryreader.Reader{Rest: x.entries.GetValue(blockIndex)}
	info.Extent.Start = int(uint32(reader.ReadUvarint()))
	info.Extent.End = info.Extent.Start + int(uint32(reader.ReadUvarint()))
	info.RowCount, info.DecodedBytes = int(uint32(reader.ReadUvarint())), int(uint32(reader.ReadUvarint()))
	info.Filter = reader.Rest
	return info
}

// FindBlock returns the index of the only block that can hold key, or the block count if key follows the run.
func (x *Index) FindBlock(key []byte) int { return x.entries.Seek(key) }

// GetMemoryBytes returns the memory that the index occupies.
func (x *Index) GetMemoryBytes() int { return x.entries.GetMemoryBytes() }

// makeIndexBlockKey returns the key that the checksum of a block of the index covers.
func (r *Run) makeIndexBlockKey(blockIndex int) []byte {
	return r.MakeValueKey(r.BlockValueCount + blockIndex)
}

func (r *Run) encodeIndex(index *Index) (encoded []byte) {
	blockCount := 0
	writer := block.NewWriter(indexBlockBytes, func(int) []byte {
		blockCount++
		return r.makeIndexBlockKey(blockCount - 1)
	})
	for entryIndex := range index.GetBlockCount() {
		_ = writer.Add(index.entries.GetKey(entryIndex), index.entries.GetValue(entryIndex)) // The keys ascend, and Writer.Add has bounded them.
	}
	writer.Flush()
	for _, finished := range writer.TakeBlocks() {
		encoded = binaryreader.AppendPrefixed(encoded, finished.Stored.Value)
	}
	return encoded
}

// DecodeIndex returns the run's index from the values of GetIndexExtent.
func (r *Run) DecodeIndex(pairs []kv.Pair) (*Index, error) {
	index := &Index{}
	if r.BlockValueCount == r.ValueCount {
		index.entries.Append(r.LastKey, BlockInfo{Extent: Extent{0, r.ValueCount}, RowCount: int(r.RowCount), DecodedBytes: int(r.DecodedBytes)}.encode())
		return index, nil
	}
	encoded, err := r.joinValues(r.GetIndexExtent(), pairs)
	if err != nil {
		return nil, err
	}
	for reader, blockIndex := (binaryreader.Reader{Rest: encoded}), 0; blockIndex == 0 || len(reader.Rest) > 0; blockIndex++ {
		entries, err := block.Decode(r.makeIndexBlockKey(blockIndex), reader.ReadPrefixed())
		if err != nil {
			return nil, err
		} else if blockIndex == 0 && len(reader.Rest) == 0 {
			index.entries = *entries
			break
		}
		for rowIndex := range entries.GetRowCount() {
			index.entries.Append(entries.GetKey(rowIndex), entries.GetValue(rowIndex))
		}
	}
	if !index.matchesRun(r) {
		return nil, fmt.Errorf("%w: index %x does not match its run", block.ErrCorrupt, r.makeIndexBlockKey(0))
	}
	return index, nil
}

// matchesRun reports whether the blocks end with the run's last key, and occupy exactly its values.
func (x *Index) matchesRun(run *Run) bool {
	valueIndex := 0
	for blockIndex := range x.GetBlockCount() {
		extent := x.GetInfo(blockIndex).Extent
		if extent.Start != valueIndex || extent.End == valueIndex {
			return false
		}
		valueIndex = extent.End
	}
	return valueIndex == run.BlockValueCount && bytes.Equal(x.entries.GetLastKey(), run.LastKey)
}
