package plantest

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/coprocessor"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/rowv2"
)

// TableID is the table of NewTable and of GetTableRange.
const TableID = 7

// Snapshot is a scan.Snapshot and an unlimited scan.Limiter over pairs in key order.
type Snapshot struct {
	Pairs []scan.Pair
	// FailingKey, if set, makes a read of that key return Failure.
	FailingKey []byte
	Failure    error
	// PrefetchCount counts the calls of Prefetch.
	PrefetchCount int
	// ExcerptBytes, if positive, gives each row an excerpt of up to that length. ExcerptCount counts those returned.
	ExcerptBytes, ExcerptCount int
	usesExcerpt                mvcc.ExcerptFilter
}

// NewTable returns a table of rows of format 2, with the handles 1, 2 and so on.
func NewTable(columns []plan.Column, rows ...[]string) *Snapshot {
	snapshot := &Snapshot{}
	for rowIndex, texts := range rows {
		values := make([]sqltype.Value, len(columns))
		for index, text := range texts {
			values[index] = ParseValue(columns[index].Type, text)
		}
		key := codec.EncodeRowKey(TableID, int64(rowIndex+1))
		snapshot.Pairs = append(snapshot.Pairs, scan.Pair{Key: key, Value: plan.EncodeRowV2(columns, values)})
	}
	return snapshot
}

// GetTableRange returns the range of all rows and index entries of the table.
func GetTableRange() []*coprocessor.KeyRange {
	return []*coprocessor.KeyRange{{Start: codec.EncodeIndexPrefix(TableID, 0), End: codec.EncodeIndexPrefix(TableID+1, 0)}}
}

// NewSource returns a source for the whole table.
func (s *Snapshot) NewSource() *scan.Source {
	return &scan.Source{Snapshot: s, Limiter: s, Ranges: GetTableRange()}
}

// CheckInterrupt implements scan.Limiter.
func (s *Snapshot) CheckInterrupt() error { return nil }

// ReserveMemory implements scan.Limiter.
func (s *Snapshot) ReserveMemory(int) error { return nil }

// Prefetch implements scan.Snapshot.
func (s *Snapshot) Prefetch([][]byte) error {
	s.PrefetchCount++
	return nil
}

// AnnounceScans implements scan.Snapshot.
func (s *Snapshot) AnnounceScans([]*coprocessor.KeyRange) {}

// UseExcerpts implements scan.Snapshot.
func (s *Snapshot) UseExcerpts(isUsable mvcc.ExcerptFilter) { s.usesExcerpt = isUsable }

// Get implements scan.Snapshot.
func (s *Snapshot) Get(key []byte) (scan.Pair, bool, error) {
	return s.newIterator(scan.Options{Start: key, End: append(slices.Clip(key), 0)}).Next()
}

// Scan implements scan.Snapshot.
func (s *Snapshot) Scan(options scan.Options) (scan.Iterator, error) {
	return s.newIterator(options), nil
}

func (s *Snapshot) newIterator(options scan.Options) *iterator {
	find := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(s.Pairs, key, func(pair scan.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
		return index
	}
	start := find(options.Start)
	return &iterator{snapshot: s, pairs: s.Pairs[start:max(start, find(options.End))], isReverse: options.Reverse}
}

type iterator struct {
	snapshot  *Snapshot
	pairs     []scan.Pair
	isReverse bool
}

func (i *iterator) Next() (pair scan.Pair, isFound bool, err error) {
	switch last := len(i.pairs) - 1; {
	case last < 0:
		return pair, false, nil
	case i.isReverse:
		pair, i.pairs = i.pairs[last], i.pairs[:last]
	default:
		pair, i.pairs = i.pairs[0], i.pairs[1:]
	}
	if bytes.Equal(pair.Key, i.snapshot.FailingKey) {
		return scan.Pair{}, false, i.snapshot.Failure
	}
	if s := i.snapshot; s.ExcerptBytes > 0 && s.usesExcerpt != nil {
		if excerpt := rowv2.MakeExcerpt(pair.Value, s.ExcerptBytes); excerpt != nil && s.usesExcerpt(pair.Key, excerpt) {
			pair.Value, pair.OmittedBytes = excerpt.GetRow(), len(pair.Value)-len(excerpt.GetRow())
			s.ExcerptCount++
		}
	}
	return pair, true, nil
}
