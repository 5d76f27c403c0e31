package mvcc

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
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
	keys, err := findUserSplitKeys(ctx, db, largest, bounds.GetSpan(Transactional), max(largestBytes/int64(partCount), 1))
	return keys[:min(len(keys), partCount-1)], err
}

// findUserSplitKeys returns ascending user keys strictly inside span that divide
// table, which is one of its DataRanges, into parts of about partBytes.
func findUserSplitKeys(ctx context.Context, db kv.DB, table kv.Range, span Span, partBytes int64) (keys [][]byte, err error) {
	points, err := db.GetSplitPoints(ctx, table, partBytes)
	if err != nil {
		return nil, fmt.Errorf("get split points: %w", err)
	}
	for _, point := range points {
		// A split point need not be a stored key, so it may not decode.
		if key, _, err := parseDataKey(point); err == nil && span.Contains(key) && !bytes.Equal(key, span.Start) {
			keys = append(keys, key)
		}
	}
	return slices.CompactFunc(keys, bytes.Equal), nil
}

// parseDataKey splits a key of any of the DataRanges into its user key and suffix.
func parseDataKey(storeKey []byte) (key, suffix []byte, err error) {
	if storeKey[0] == lockTable || slices.Contains(headTables[:], storeKey[0]) {
		return UserKey(storeKey), nil, nil
	}
	return parseEncodedKey(storeKey)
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
