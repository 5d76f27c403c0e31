package mvcc

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// tableSize is the estimated size of one of a region's DataRanges.
type tableSize struct {
	keyspace  Keyspace
	keys      kv.Range
	byteCount int64
}

// regionSize is the estimated size of a region's data.
type regionSize struct {
	totalBytes int64
	tables     []tableSize
	packedRows packedRows
}

// EstimateSize returns the approximate bytes of the region's transactional and raw data.
func EstimateSize(ctx context.Context, db kv.DB, bounds Bounds) (int64, error) {
	size, err := estimateRegion(ctx, db, bounds)
	return size.totalBytes, err
}

// FindSplitKeys returns at most partCount-1 ascending keys strictly inside the region
// that divide its data into about equal parts, and none if one key has nearly all data.
func FindSplitKeys(ctx context.Context, db kv.DB, bounds Bounds, partCount int) ([][]byte, error) {
	size, err := estimateRegion(ctx, db, bounds)
	if err != nil || partCount < 2 {
		return nil, err
	}
	// FoundationDB divides each shard by itself and adds the shard boundaries, so its
	// points are evenly spaced only if they are much closer together than the shards.
	const pointsPerPart = 16
	points, err := size.sampleSplitKeys(ctx, db, max(size.totalBytes/int64(partCount*pointsPerPart), 1))
	span := bounds.GetSpan(Transactional)
	first := sort.Search(len(points), func(index int) bool { return bytes.Compare(points[index], span.Start) > 0 })
	insideCount := sort.Search(len(points)-first, func(index int) bool { return !span.Contains(points[first+index]) })
	if insideCount == 0 {
		return nil, err
	}
	keys := make([][]byte, partCount-1)
	for index := range keys {
		keys[index] = points[min(max((index+1)*(len(points)+1)/partCount-1, first), first+insideCount-1)]
	}
	return slices.CompactFunc(keys, bytes.Equal), nil
}

// sampleSplitKeys returns, in order, one split key for about every spacingBytes.
func (s *regionSize) sampleSplitKeys(ctx context.Context, db kv.DB, spacingBytes int64) ([][]byte, error) {
	// A split key may be off by this many points in order to fall between two segments.
	const maxSegmentPointCount = 3
	keys, err := s.packedRows.sampleKeys(spacingBytes, maxSegmentPointCount*spacingBytes)
	if err != nil {
		return nil, err
	}
	for _, table := range s.tables {
		if table.byteCount < spacingBytes {
			continue
		}
		points, err := db.GetSplitPoints(ctx, table.keys, spacingBytes)
		if err != nil {
			return nil, fmt.Errorf("get split points: %w", err)
		}
		for _, point := range points {
			keys = append(keys, makeSplitKey(table.keyspace, point))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys, nil
}

// makeSplitKey returns a split key next to the store key point, which it can alias.
func makeSplitKey(keyspace Keyspace, point []byte) []byte {
	key := parseSplitPoint(point)
	if keyspace != Transactional {
		key = ComputeRawSplitKey(key)
	}
	return TruncateSplitKey(key)
}

// ComputeRawSplitKey returns a split key whose memcomparable form is just below rawKey.
// The ninth byte of that form is a marker, so raw keys that share their first 8 bytes
// get the same split key unless they begin with memcomparable forms themselves.
func ComputeRawSplitKey(rawKey []byte) (key []byte) {
	const groupBytes, fullGroupMarker = 8, 0xff
	for ; len(rawKey) > groupBytes && rawKey[groupBytes] == fullGroupMarker; rawKey = rawKey[groupBytes+1:] {
		key = append(key, rawKey[:groupBytes]...)
	}
	var group [groupBytes + 1]byte
	copy(group[:], rawKey)
	if length := groupBytes - (fullGroupMarker - int(group[groupBytes])); length >= len(bytes.TrimRight(group[:groupBytes], "\x00")) {
		return append(key, group[:length]...)
	}
	if value := binary.BigEndian.Uint64(group[:]); value > 0 {
		return binary.BigEndian.AppendUint64(key, value-1)
	}
	return key
}

// findUserSplitKeys returns ordered user keys strictly inside span that divide table,
// which is one of its DataRanges or holds its runs, into parts of about partBytes. A key whose data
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
	if point[0] == segment.RunTable {
		begin, _, err := segment.ParseKey(point)
		if err != nil || !segment.IsPackable(begin) {
			return nil
		}
		point = begin
	}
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

func estimateRegion(ctx context.Context, db kv.DB, bounds Bounds) (size regionSize, err error) {
	if size.packedRows, err = readPackedRows(ctx, db, bounds); err != nil {
		return size, err
	}
	size.totalBytes = countDecodedBytes(size.packedRows.manifests...)
	for keyspace := range KeyspaceCount {
		for _, keys := range DataRanges(keyspace, bounds.GetSpan(keyspace)) {
			byteCount, err := db.EstimateSize(ctx, keys)
			if err != nil {
				return regionSize{}, fmt.Errorf("estimate size: %w", err)
			}
			size.totalBytes, size.tables = size.totalBytes+byteCount, append(size.tables, tableSize{keyspace, keys, byteCount})
		}
	}
	return size, nil
}
