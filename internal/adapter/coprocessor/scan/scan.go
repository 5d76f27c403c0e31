// Package scan reads a request's key ranges from a snapshot.
package scan

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/coprocessor"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Pair is the version of a key that the request's timestamp selects.
type Pair struct {
	Key, Value []byte
	CommitTS   uint64
	// OmittedBytes is the length of the row beyond Value, which is then the row of an excerpt.
	OmittedBytes int
}

// Options describes a scan of [Start, End).
type Options struct {
	Start, End []byte
	Reverse    bool
	// KeyOnly allows empty values.
	KeyOnly bool
	// ExpectedRowCount sizes the first read; 0 means many.
	ExpectedRowCount int
}

// Snapshot is one region at one timestamp. A key whose lock blocks the read
// gives an error. The bytes of a Pair are read-only and stay valid.
type Snapshot interface {
	// Prefetch prepares Get for keys in few round trips.
	Prefetch(keys [][]byte) error
	Get(key []byte) (pair Pair, isFound bool, err error)
	Scan(options Options) (Iterator, error)
	// AnnounceScans names the ranges of the next calls of Scan, in order, so that they can share round trips.
	AnnounceScans(ranges []*coprocessor.KeyRange)
	// UseExcerpts lets later reads return the excerpts that isUsable accepts in place of their rows.
	// Its calls can come from another goroutine, but never two at once.
	UseExcerpts(isUsable mvcc.ExcerptFilter)
}

// Iterator returns the pairs of a scan.
type Iterator interface {
	Next() (pair Pair, isFound bool, err error)
}

// Limiter bounds the time and the memory of one request. Its errors are AbortErrors.
type Limiter interface {
	// CheckInterrupt is polled during long work. It can block to share the CPU.
	CheckInterrupt() error
	// ReserveMemory accounts for bytes that stay allocated until the request ends.
	ReserveMemory(byteCount int) error
}

// AbortError is an error of the snapshot or of the Limiter. It fails the request,
// whereas an evaluation error is part of a successful reply.
type AbortError struct{ Cause error }

// Error implements the error interface.
func (e *AbortError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause.
func (e *AbortError) Unwrap() error { return e.Cause }

// IsAbort reports whether err wraps an AbortError.
func IsAbort(err error) bool {
	_, isAbort := errors.AsType[*AbortError](err)
	return isAbort
}

// Source is the input of one request.
type Source struct {
	Snapshot Snapshot
	Limiter  Limiter
	// Ranges are in ascending order.
	Ranges []*coprocessor.KeyRange
	// RowCount and ByteCount total the pairs that scanners have returned. As in
	// TiKV, a key counts with the size of its memcomparable encoding.
	RowCount, ByteCount uint64
}

// ValidateTableRanges refuses empty ranges and bounds outside the tables' key space.
func (s *Source) ValidateTableRanges() error {
	for _, keys := range s.Ranges {
		hasTablePrefixes := codec.HasTablePrefix(keys.Start) && codec.HasTablePrefix(keys.End)
		if hasTablePrefixes && bytes.Compare(keys.Start, keys.End) < 0 {
			continue
		}
		if err := s.Limiter.ReserveMemory(sqltype.ErrorBytesPerQuotedByte * (len(keys.Start) + len(keys.End))); err != nil {
			return err
		}
		if hasTablePrefixes {
			return fmt.Errorf("invalid data type: invalid range,range.start should be smaller than range.end, but got [%s,%s)",
				sqltype.ListBytes(keys.Start), sqltype.ListBytes(keys.End))
		}
		bound := keys.Start
		if codec.HasTablePrefix(bound) {
			bound = keys.End
		}
		return fmt.Errorf("invalid data type: record key or index key expected, but got %s", sqltype.ListBytes(bound))
	}
	return nil
}

const (
	// prefetchKeyCount is the largest count of point ranges that share a store read.
	prefetchKeyCount = 256
	// stepsPerInterruptCheck counts rows and ranges.
	stepsPerInterruptCheck = 256
)

// Scanner iterates over all ranges of a Source.
type Scanner struct {
	source *Source
	// options holds the settings of every range's scan.
	options Options
	// allowsPoints reads a range that spans one key prefix as that key alone.
	allowsPoints bool
	// pending are the ranges not yet started, in scan order.
	pending         []*coprocessor.KeyRange
	prefetchedCount int
	iterator        Iterator
	stepCount       int
	pair            Pair
	rangeRowCounts  []int64
	// startBound and endBound enclose, in scan order, the keys since TakeScannedRange.
	startBound, endBound []byte
	lastKey              []byte
}

// NewScanner returns a scanner with the direction and hints of options.
func (s *Source) NewScanner(options Options, allowsPoints bool) *Scanner {
	scanner := &Scanner{source: s, options: options, allowsPoints: allowsPoints, pending: s.Ranges}
	if len(s.Ranges) == 0 {
		return scanner
	}
	scanner.startBound, scanner.endBound = s.Ranges[0].Start, s.Ranges[len(s.Ranges)-1].End
	if last := s.Ranges[len(s.Ranges)-1]; allowsPoints && isPoint(last) {
		scanner.endBound = append(slices.Clip(last.Start), 0)
	}
	if options.Reverse {
		scanner.startBound, scanner.endBound = scanner.endBound, scanner.startBound
		scanner.pending = slices.Clone(s.Ranges)
		slices.Reverse(scanner.pending)
	}
	if scanned := scanner.pending; len(scanned) > 1 {
		if allowsPoints {
			scanned = slices.DeleteFunc(slices.Clone(scanned), isPoint)
		}
		s.Snapshot.AnnounceScans(scanned)
	}
	return scanner
}

// SetExpectedRowCount sizes the first read of each range.
func (s *Scanner) SetExpectedRowCount(rowCount int) { s.options.ExpectedRowCount = rowCount }

// Next returns the next pair, or nil after the last. The next call overwrites it.
func (s *Scanner) Next() (*Pair, error) {
	for {
		if s.stepCount++; s.stepCount%stepsPerInterruptCheck == 0 {
			if err := s.source.Limiter.CheckInterrupt(); err != nil {
				return nil, err
			}
		}
		var isFound bool
		var err error
		switch {
		case s.iterator != nil:
			if s.pair, isFound, err = s.iterator.Next(); !isFound {
				s.iterator = nil
			}
		case len(s.pending) > 0:
			isFound, err = s.startNextRange()
		default:
			s.lastKey = nil
			return nil, nil
		}
		if err != nil {
			return nil, &AbortError{Cause: err}
		}
		if isFound {
			if s.options.KeyOnly && s.iterator != nil {
				s.pair.Value = nil
			}
			s.lastKey = s.pair.Key
			s.rangeRowCounts[len(s.rangeRowCounts)-1]++
			s.source.RowCount++
			s.source.ByteCount += uint64((len(s.pair.Key)/8+1)*9 + len(s.pair.Value) + s.pair.OmittedBytes)
			return &s.pair, nil
		}
	}
}

// startNextRange opens an iterator, or reads a point range into s.pair.
func (s *Scanner) startNextRange() (isFound bool, err error) {
	keys := s.pending[0]
	s.rangeRowCounts = append(s.rangeRowCounts, 0)
	if !s.allowsPoints || !isPoint(keys) {
		s.options.Start, s.options.End = keys.Start, keys.End
		s.iterator, err = s.source.Snapshot.Scan(s.options)
	} else if err = s.prefetchPoints(); err == nil {
		s.prefetchedCount--
		s.pair, isFound, err = s.source.Snapshot.Get(keys.Start)
	}
	s.pending = s.pending[1:]
	return isFound, err
}

func (s *Scanner) prefetchPoints() error {
	if s.prefetchedCount > 0 {
		return nil
	}
	limit := prefetchKeyCount
	if s.options.ExpectedRowCount > 0 {
		limit = min(limit, max(s.options.ExpectedRowCount, len(s.rangeRowCounts)))
	}
	var points [][]byte
	for _, keys := range s.pending[:min(len(s.pending), 4*prefetchKeyCount)] {
		if len(points) < limit && isPoint(keys) {
			points = append(points, keys.Start)
		}
	}
	s.prefetchedCount = len(points)
	return s.source.Snapshot.Prefetch(points)
}

// isPoint reports whether End is Start plus one, as big-endian numbers of equal length.
func isPoint(keys *coprocessor.KeyRange) bool {
	if len(keys.Start) != len(keys.End) {
		return false
	}
	for index := len(keys.Start) - 1; index >= 0 && keys.End[index] == keys.Start[index]+1; index-- {
		if keys.End[index] != 0 {
			return bytes.Equal(keys.Start[:index], keys.End[:index])
		}
	}
	return false
}

// TakeRangeRowCounts returns the row count of each range read since the previous call.
func (s *Scanner) TakeRangeRowCounts() []int64 {
	counts := s.rangeRowCounts
	s.rangeRowCounts = []int64{0}
	return counts
}

// TakeScannedRange returns the keys covered since the previous call.
func (s *Scanner) TakeScannedRange() *coprocessor.KeyRange {
	start, position := s.startBound, s.endBound
	if s.lastKey != nil {
		position = s.lastKey
		if !s.options.Reverse {
			position = append(slices.Clip(position), 0)
		}
	}
	s.startBound = position
	if s.options.Reverse {
		return &coprocessor.KeyRange{Start: position, End: start}
	}
	return &coprocessor.KeyRange{Start: start, End: position}
}

// VisitPairs calls visit for each remaining pair.
func (s *Scanner) VisitPairs(visit func(pair *Pair) error) error {
	for {
		pair, err := s.Next()
		if pair == nil {
			return err
		}
		if err := visit(pair); err != nil {
			return err
		}
	}
}
