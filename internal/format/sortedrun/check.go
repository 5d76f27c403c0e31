package sortedrun

import (
	"bytes"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Check returns block.ErrCorrupt unless pairs are exactly the run's values, and the run,
// its index and its filters describe the rows. Reads verify only checksums and positions.
func (r *Run) Check(pairs []kv.Pair) error {
	newError := func(format string, arguments ...any) error {
		return fmt.Errorf("%w: run %x %s", block.ErrCorrupt, r.Prefix, fmt.Sprintf(format, arguments...))
	}
	if len(pairs) != r.ValueCount {
		return newError("has %d values, expected %d", len(pairs), r.ValueCount)
	}
	index, err := r.DecodeIndex(pairs[r.BlockValueCount:])
	if err != nil {
		return err
	}
	var lastKey []byte
	var rowCount, decodedBytes, storedBytes int64
	for blockIndex := range index.GetBlockCount() {
		info := index.GetInfo(blockIndex)
		rows, err := r.DecodeBlock(info.Extent, pairs[info.Extent.Start:])
		if err == nil {
			err = rows.CheckOrder()
		}
		switch {
		case err != nil:
			return err
		case bytes.Compare(lastKey, rows.GetKey(0)) >= 0 || blockIndex == 0 && !bytes.Equal(rows.GetKey(0), r.FirstKey):
			return newError("has the wrong first key in block %d", blockIndex)
		case !bytes.Equal(rows.GetLastKey(), index.GetLastKey(blockIndex)) || rows.GetRowCount() != info.RowCount || rows.GetRowBytes() != info.DecodedBytes:
			return newError("has an index that does not describe block %d", blockIndex)
		case len(info.Filter) > 0 && !bytes.Equal(info.Filter, buildFilter(rows)):
			return newError("has the wrong filter for block %d", blockIndex)
		}
		lastKey, rowCount, decodedBytes = rows.GetLastKey(), rowCount+int64(info.RowCount), decodedBytes+int64(info.DecodedBytes)
	}
	for _, pair := range pairs {
		storedBytes += int64(len(pair.Value))
	}
	if rowCount != r.RowCount || decodedBytes != r.DecodedBytes || storedBytes != r.StoredBytes {
		return newError("has %d rows, %d decoded and %d stored bytes, expected %d, %d and %d", rowCount, decodedBytes, storedBytes, r.RowCount, r.DecodedBytes, r.StoredBytes)
	}
	return nil
}
