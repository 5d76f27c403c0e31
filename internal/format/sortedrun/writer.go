package sortedrun

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxKeyBytes leaves room for a filter in an entry of the index. It exceeds the store's limit.
const maxKeyBytes = block.MaxDecodedBytes / 4

// Options configures a Writer.
type Options struct {
	// BlockBytes bounds a stored block of several rows. 0 selects block.DefaultStoredBytes.
	BlockBytes int
	// HasFilters gives each block a Bloom filter. A run that no point read passes through needs none.
	HasFilters bool
	// KeepsBlocks selects Written.Blocks.
	KeepsBlocks bool
	// RowBytes, unless 0, estimates the size of all keys and values.
	RowBytes int
	Limits   kv.Limits
}

// Written is a finished run with what a cache needs of it.
type Written struct {
	Run    Run
	Index  *Index
	Blocks []*block.Block
}

// Writer builds one run.
type Writer struct {
	options   Options
	blocks    *block.Writer
	written   Written
	mutations []kv.Mutation
	// nextValueIndex follows the values of the blocks that have got their keys.
	nextValueIndex int
}

// NewWriter returns the writer of a run under prefix.
func NewWriter(prefix []byte, options Options) *Writer {
	w := &Writer{options: options, written: Written{Run: Run{Prefix: prefix}, Index: &Index{}}}
	valueBytes := options.Limits.ValueBytes
	w.blocks = block.NewWriter(min(cmp.Or(options.BlockBytes, block.DefaultStoredBytes), valueBytes), func(storedBytes int) []byte {
		key := w.written.Run.MakeValueKey(w.nextValueIndex)
		w.nextValueIndex += (storedBytes + valueBytes - 1) / valueBytes
		return key
	})
	w.blocks.Grow(options.RowBytes)
	return w
}

// Add copies a row. Its key must exceed all earlier ones.
func (w *Writer) Add(key, value []byte) error {
	if len(key) > maxKeyBytes {
		return fmt.Errorf("key of %d bytes exceeds the limit of a run, %d", len(key), maxKeyBytes)
	} else if err := w.blocks.Add(key, value); err != nil {
		return err
	}
	run := &w.written.Run
	if run.RowCount++; run.RowCount == 1 {
		run.FirstKey = bytes.Clone(key)
	}
	run.DecodedBytes += int64(len(key) + len(value))
	w.collectBlocks()
	return nil
}

// GetDecodedBytes returns the size of the keys and values added so far. It is 0 only for a writer without rows.
func (w *Writer) GetDecodedBytes() int64 { return w.written.Run.DecodedBytes }

// TakeMutations returns the writes of the blocks that were finished since the last call.
func (w *Writer) TakeMutations() []kv.Mutation {
	mutations := w.mutations
	w.mutations = nil
	return mutations
}

// appendValues adds data as the run's next values.
func (w *Writer) appendValues(data []byte) Extent {
	run := &w.written.Run
	start := run.ValueCount
	for value := range slices.Chunk(data, w.options.Limits.ValueBytes) {
		w.mutations = append(w.mutations, kv.Mutation{Key: run.MakeValueKey(run.ValueCount), Value: value})
		run.ValueCount++
	}
	run.StoredBytes += int64(len(data))
	return Extent{start, run.ValueCount}
}

func (w *Writer) collectBlocks() {
	for _, encoded := range w.blocks.TakeBlocks() {
		rows := encoded.Rows
		info := BlockInfo{Extent: w.appendValues(encoded.Stored.Value), RowCount: rows.GetRowCount(), DecodedBytes: rows.GetRowBytes()}
		if w.options.HasFilters {
			info.Filter = buildFilter(rows)
		}
		if w.options.KeepsBlocks {
			w.written.Blocks = append(w.written.Blocks, rows)
		}
		w.written.Index.entries.Append(rows.GetLastKey(), info.encode())
	}
}

// Finish returns the run and its remaining writes, which may be committed in any number of steps.
// Without rows there is no run: Run.RowCount is 0, and there are no writes.
func (w *Writer) Finish() (Written, []kv.Mutation) {
	w.blocks.Flush()
	w.collectBlocks()
	run, index := &w.written.Run, w.written.Index
	if run.BlockValueCount = run.ValueCount; run.RowCount > 0 {
		run.LastKey = bytes.Clone(index.entries.GetLastKey())
	}
	if index.GetBlockCount() > 1 {
		w.appendValues(run.encodeIndex(index))
	}
	return w.written, w.TakeMutations()
}
