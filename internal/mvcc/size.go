package mvcc

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/kv"
)

// EstimateSize returns the approximate bytes of the region's transactional data.
func EstimateSize(ctx context.Context, db kv.DB, bounds Bounds) (int64, error) {
	total, _, _, err := estimateTables(ctx, db, bounds)
	return total, err
}

// FindSplitKeys returns at most partCount-1 ascending keys strictly inside the
// region that divide its largest table into about equal parts.
func FindSplitKeys(ctx context.Context, db kv.DB, bounds Bounds, partCount int) ([][]byte, error) {
	_, largest, largestBytes, err := estimateTables(ctx, db, bounds)
	if err != nil || largestBytes == 0 || partCount < 2 {
		return nil, err
	}
	points, err := db.GetSplitPoints(ctx, largest, max(largestBytes/int64(partCount), 1))
	if err != nil {
		return nil, fmt.Errorf("get split points: %w", err)
	}
	var keys [][]byte
	span := bounds.GetSpan(Transactional)
	for _, point := range points {
		key := UserKey(point)
		if table := point[0]; table != lockTable && table != headTables[Transactional] {
			// A split point need not be a stored key, so it may not decode.
			if key, _, err = parseEncodedKey(point); err != nil {
				continue
			}
		}
		if span.Contains(key) && !bytes.Equal(key, span.Start) {
			keys = append(keys, key)
		}
	}
	keys = slices.CompactFunc(keys, bytes.Equal)
	return keys[:min(len(keys), partCount-1)], nil
}

func estimateTables(ctx context.Context, db kv.DB, bounds Bounds) (total int64, largest kv.Range, largestBytes int64, err error) {
	for _, keys := range DataRanges(Transactional, bounds.GetSpan(Transactional)) {
		size, err := db.EstimateSize(ctx, keys)
		if err != nil {
			return 0, kv.Range{}, 0, fmt.Errorf("estimate size: %w", err)
		}
		if total += size; size > largestBytes {
			largest, largestBytes = keys, size
		}
	}
	return total, largest, largestBytes, nil
}
