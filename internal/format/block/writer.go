package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/minio/minlz"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// DefaultStoredBytes lets a block and its key fit a page of 4 KiB. See journal/packed-rows.md.
	DefaultStoredBytes = 3900
	// maxCompressionRatio bounds the cost of decoding a block for one row.
	maxCompressionRatio = 8
	// A writer aims at targetFillPercent of the stored bound, and adds rows to a block below minFillPercent.
	targetFillPercent = 97
	minFillPercent    = 75
	// lengthBytes estimates the two varints of a row.
	lengthBytes = 3
	// rowOverheadBytes bounds what a block of one row adds to the row's key and value.
	rowOverheadBytes = 16
)

// Encoded is a finished block.
type Encoded struct {
	// Stored is the block's store key and value.
	Stored kv.Pair
	Rows   *Block
}

// Writer divides rows into blocks.
type Writer struct {
	maxStoredBytes int
	makeKey        func(storedBytes int) []byte
	// targetBytes is the decoded size that is expected to fill a block, by the last compression ratio.
	targetBytes int
	pending     Block
	lastKey     []byte
	// plain and compressed are the last attempt at a block.
	plain, compressed []byte
	finished          []Encoded
}

// NewWriter returns a writer of blocks of at most maxStoredBytes. Only a block of one row can be larger.
// makeKey is called once for each block, in order, and returns the key that its checksum covers.
func NewWriter(maxStoredBytes int, makeKey func(storedBytes int) []byte) *Writer {
	w := &Writer{maxStoredBytes: maxStoredBytes, makeKey: makeKey}
	w.targetBytes = w.getMaxTargetBytes()
	return w
}

func (w *Writer) getMaxTargetBytes() int {
	return min(maxCompressionRatio*w.maxStoredBytes, MaxDecodedBytes/2)
}

// Grow saves allocations if about rowBytes of keys and values follow.
func (w *Writer) Grow(rowBytes int) {
	w.pending.data = slices.Grow(w.pending.data, min(rowBytes, 2*w.getMaxTargetBytes()))
}

// Add copies a row. Its key must not be empty, and must exceed all earlier ones.
func (w *Writer) Add(key, value []byte) error {
	if bytes.Compare(key, w.lastKey) <= 0 {
		return fmt.Errorf("key %x does not follow key %x in a block", key, w.lastKey)
	} else if rowBytes := len(key) + len(value); rowBytes > MaxDecodedBytes-rowOverheadBytes {
		return fmt.Errorf("row of %d bytes exceeds the limit of a block, %d", rowBytes, MaxDecodedBytes-rowOverheadBytes)
	}
	w.lastKey = append(w.lastKey[:0], key...)
	w.pending.Append(key, value)
	for w.pending.GetRowCount() > 0 && w.measureRows(w.pending.GetRowCount()) > w.targetBytes {
		w.cutBlock(true)
	}
	return nil
}

// Flush puts all added rows into blocks.
func (w *Writer) Flush() {
	for w.pending.GetRowCount() > 0 {
		w.cutBlock(false)
	}
}

// TakeBlocks returns the blocks that were finished since the last call.
func (w *Writer) TakeBlocks() []Encoded {
	finished := w.finished
	w.finished = nil
	return finished
}

// measureRows estimates the decoded size of the first rowCount pending rows.
func (w *Writer) measureRows(rowCount int) int {
	return int(w.pending.offsets[2*rowCount]) + lengthBytes*rowCount
}

// countRowsWithin returns how many pending rows fit decodedBytes, but at least one.
func (w *Writer) countRowsWithin(decodedBytes int) int {
	return max(1, sort.Search(w.pending.GetRowCount(), func(index int) bool { return w.measureRows(index+1) > decodedBytes }))
}

// cutBlock finishes one block. With canWait, it may instead raise targetBytes above the size of the pending rows.
func (w *Writer) cutBlock(canWait bool) {
	rowCount, pendingCount := w.countRowsWithin(w.targetBytes), w.pending.GetRowCount()
	w.compressRows(rowCount)
	if canWait && len(w.compressed) < w.maxStoredBytes*minFillPercent/100 && w.targetBytes >= w.measureRows(pendingCount) {
		return
	}
	for len(w.compressed) > w.maxStoredBytes && rowCount > 1 {
		rowCount = min(rowCount-1, w.countRowsWithin(w.targetBytes))
		w.compressRows(rowCount)
	}
	data := bytes.Clone(w.plain)
	rows := &Block{data: data, offsets: readOffsets(nil, data)}
	stored := kv.Pair{Key: w.makeKey(len(w.compressed)), Value: bytes.Clone(w.compressed)}
	binary.BigEndian.PutUint32(stored.Value[1:], computeChecksum(stored.Key, stored.Value))
	w.finished = append(w.finished, Encoded{Stored: stored, Rows: rows})

	removedBytes := w.pending.offsets[2*rowCount]
	w.pending.data, w.pending.offsets = slices.Delete(w.pending.data, 0, int(removedBytes)), slices.Delete(w.pending.offsets, 0, 2*rowCount)
	for index := range w.pending.offsets {
		w.pending.offsets[index] -= removedBytes
	}
}

// compressRows sets plain and compressed to the first rowCount pending rows, and updates targetBytes.
func (w *Writer) compressRows(rowCount int) {
	offsets := w.pending.offsets[:2*rowCount+1]
	w.plain = binary.AppendUvarint(w.plain[:0], uint64(rowCount))
	for index, end := range offsets[1:] {
		w.plain = binary.AppendUvarint(w.plain, uint64(end-offsets[index]))
	}
	w.plain = append(w.plain, w.pending.data[:offsets[2*rowCount]]...)
	// The only error is for an input above minlz.MaxBlockSize, which exceeds MaxDecodedBytes.
	w.compressed, _ = minlz.AppendEncoded(append(w.compressed[:0], formatMinLZ, 0, 0, 0, 0), w.plain, minlz.LevelFastest)
	w.targetBytes = min(w.measureRows(rowCount)*w.maxStoredBytes/len(w.compressed)*targetFillPercent/100, w.getMaxTargetBytes())
}
