package sst

import (
	"bytes"
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// TiKV estimates a region's size and finds its split keys from the range indexes of
// its files. One file without the property makes both fail.
const (
	rangeIndexProperty = "tikv.range_index"
	// A point follows whichever of these distances is reached first.
	rangeIndexDistanceBytes, rangeIndexDistanceKeys = 4 << 20, 40 << 10
)

// rangeIndexBuilder samples the cumulative bytes and keys of a file, including at its first and last key.
type rangeIndexBuilder struct {
	encoded, lastKey          []byte
	byteCount, keyCount       uint64
	pointBytes, pointKeyCount uint64
}

func (b *rangeIndexBuilder) addEntry(dataKey []byte, valueBytes int) {
	b.lastKey = append(b.lastKey[:0], dataKey...)
	b.byteCount += uint64(len(dataKey) + valueBytes)
	b.keyCount++
	if b.keyCount == 1 || b.byteCount-b.pointBytes >= rangeIndexDistanceBytes || b.keyCount-b.pointKeyCount >= rangeIndexDistanceKeys {
		b.addPoint()
	}
}

func (b *rangeIndexBuilder) addPoint() {
	b.encoded = append(binary.BigEndian.AppendUint64(b.encoded, uint64(len(b.lastKey))), b.lastKey...)
	b.encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b.encoded, b.byteCount), b.keyCount)
	b.pointBytes, b.pointKeyCount = b.byteCount, b.keyCount
}

func (b *rangeIndexBuilder) finishIndex() []byte {
	if b.keyCount > b.pointKeyCount {
		b.addPoint()
	}
	return b.encoded
}

// timestampRange is the least and the greatest of some timestamps. The least is
// stored inverted, so that the zero value is TiKV's empty range.
type timestampRange struct {
	invertedOldest, newest uint64
}

func (r *timestampRange) include(ts uint64) {
	r.invertedOldest, r.newest = max(r.invertedOldest, ^ts), max(r.newest, ts)
}

// versionStatistics are the properties of a write file. TiKV schedules garbage collection by
// the counts, and its incremental scans skip a file by the range of its commit timestamps.
type versionStatistics struct {
	all, superseded, deletes                      timestampRange
	rowCount, versionCount, putCount, deleteCount uint64
	rowVersionCount, maxRowVersionCount           uint64
	lastRowKey                                    []byte
}

func (s *versionStatistics) addRecord(rowKey []byte, record *mvcc.Record) {
	s.all.include(record.CommitTS)
	s.versionCount++
	if bytes.Equal(rowKey, s.lastRowKey) {
		s.superseded.include(record.CommitTS)
	} else {
		s.lastRowKey, s.rowVersionCount = append(s.lastRowKey[:0], rowKey...), 0
		s.rowCount++
	}
	s.rowVersionCount++
	s.maxRowVersionCount = max(s.maxRowVersionCount, s.rowVersionCount)
	switch record.Type {
	case mvcc.RecordPut:
		s.putCount++
	case mvcc.RecordDelete:
		s.deleteCount++
		s.deletes.include(record.CommitTS)
	}
}

func (s *versionStatistics) buildProperties() map[string][]byte {
	properties := map[string][]byte{}
	for name, number := range map[string]uint64{
		"tikv.min_ts":                  ^s.all.invertedOldest,
		"tikv.max_ts":                  s.all.newest,
		"tikv.oldest_stale_version_ts": ^s.superseded.invertedOldest,
		"tikv.newest_stale_version_ts": s.superseded.newest,
		"tikv.oldest_delete_ts":        ^s.deletes.invertedOldest,
		"tikv.newest_delete_ts":        s.deletes.newest,
		"tikv.num_rows":                s.rowCount,
		"tikv.num_versions":            s.versionCount,
		"tikv.num_puts":                s.putCount,
		"tikv.num_deletes":             s.deleteCount,
		"tikv.max_row_versions":        s.maxRowVersionCount,
	} {
		properties[name] = binary.BigEndian.AppendUint64(nil, number)
	}
	return properties
}
