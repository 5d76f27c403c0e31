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
	// FoundationDB divides each shard by itself and adds the shard boundaries, so its
	// points are evenly spaced only if they are much closer together than the shards.
	const pointsPerPart = 16
	points, err := findUserSplitKeys(ctx, db, largest, bounds.GetSpan(Transactional), max(largestBytes/int64(partCount*pointsPerPart), 1))
	if len(points) == 0 {
		return nil, err
	}
	keys := make([][]byte, partCount-1)
	for index := range keys {
		keys[index] = points[max((index+1)*(len(points)+1)/partCount-1, 0)]
	}
	return slices.CompactFunc(keys, bytes.Equal), nil
}

// findUserSplitKeys returns ordered user keys strictly inside span that divide table,
// which is one of its DataRanges, into parts of about partBytes. A key whose data
// exceeds partBytes is repeated.
func findUserSplitKeys(ctx context.Context, db kv.DB, table kv.Range, span Span, partBytes int64) (keys [][]byte, err error) {
	points, err := db.GetSplitPoints(ctx, table, partBytes)
	if err != nil {
		return nil, fmt.Errorf("get split points: %w", err)
	}
	for _, point := range points {
		if key := parseSplitPoint(point); span.Contains(key) && !bytes.Equal(key, span.Start) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys, nil
}

// parseSplitPoint returns a user key whose data is next to point. A point need not be
// a stored key: FoundationDB's shard boundaries are the shortest prefixes that separate two keys.
func parseSplitPoint(point []byte) []byte {
	key, _, err := parseDataKey(point)
	if err == nil {
		return key
	}
	// The encoding follows each group of 8 bytes with a marker.
	for group := range slices.Chunk(point[1:], 9) {
		key = append(key, group[:min(len(group), 8)]...)
	}
	return key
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
