package txn

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// ScanOptions describes a scan of [Start, End) in either direction. An empty End
// is the end of the region.
type ScanOptions struct {
	Start, End []byte
	Reverse    bool
	KeyOnly    bool
	// ExpectedRowCount sizes the first store read. 0 means many.
	ExpectedRowCount int
	// reusesRows is set by a Scanner, which keeps no row.
	reusesRows bool
	// loadsAttachedKeys is mvcc.ScanOptions.LoadsAttachedKeys.
	loadsAttachedKeys bool
	// hasNoLowerBound is set if Start is the region's start because the request has none.
	hasNoLowerBound bool
}

// Scanner returns the visible rows of a range.
type Scanner struct {
	reader  *Reader
	options ScanOptions
	rows    mvcc.Iterator
	// visitedCount counts the rows read so far, including the invisible ones.
	visitedCount int
}

// Scan starts a scan. A bound outside the region is an error.
func (r *Reader) Scan(options ScanOptions) (*Scanner, error) {
	if bytes.Compare(options.Start, r.Region.Start) < 0 || r.Region.IsPastEnd(options.End) {
		return nil, r.Region.newInvalidRangeError(options)
	}
	if r.context.GetIsolationLevel() == kvrpcpb.IsolationLevel_RCCheckTS {
		// Only this level reports a rollback record, which is all that a long key can have.
		return &Scanner{reader: r, options: options, rows: scanWholeKeys(r.snapshot, options, r.ts)}, nil
	}
	options.reusesRows = true
	return &Scanner{reader: r, options: options, rows: scanRows(r.snapshot, options, r.ts)}, nil
}

// AnnounceScans names the bounds of the next calls of Scan, which must agree in Reverse and KeyOnly. It keeps spans.
func (r *Reader) AnnounceScans(spans []mvcc.Span) {
	r.snapshot.AnnounceScans(slices.DeleteFunc(spans, mvcc.Span.IsEmpty))
}

// emptyIterator has no rows.
type emptyIterator struct{}

func (emptyIterator) Next() (*mvcc.Row, error) { return nil, nil }

func isEmptyRange(start, end []byte) bool {
	return len(end) > 0 && bytes.Compare(start, end) >= 0
}

func scanRows(snapshot mvcc.Snapshot, options ScanOptions, ts uint64) mvcc.Iterator {
	if isEmptyRange(options.Start, options.End) {
		return emptyIterator{}
	}
	return snapshot.Scan(mvcc.ScanOptions{
		Start: options.Start, End: options.End, Reverse: options.Reverse, Timestamp: ts,
		ExpectedRowCount: options.ExpectedRowCount, KeyOnly: options.KeyOnly, ReusesRows: options.reusesRows,
		LoadsAttachedKeys: options.loadsAttachedKeys,
	})
}

// Next returns the next row, or false at the end. After an error that reports a
// lock, the scan can continue behind that key.
func (s *Scanner) Next() (Pair, bool, error) {
	for {
		row, err := s.rows.Next()
		if row == nil || err != nil {
			return Pair{}, false, err
		}
		s.visitedCount++
		if pair, found, err := s.readRow(row); found || err != nil {
			return pair, found, err
		}
	}
}

func (s *Scanner) readRow(row *mvcc.Row) (Pair, bool, error) {
	r := s.reader
	if r.noteNewerData(row.Lock, row.Newest); r.isBlockedBy(row.Key, row.Lock) {
		return r.readLock(row.Key, row.Lock, row.Version, s.options.KeyOnly)
	}
	if row.Newest != nil && row.Newest.CommitTS > r.ts && r.context.GetIsolationLevel() == kvrpcpb.IsolationLevel_RCCheckTS {
		if err := s.checkNewerRecords(row); err != nil {
			return Pair{}, false, err
		}
	}
	return r.readVersion(row.Key, row.Version, s.options.KeyOnly)
}

// checkNewerRecords reports the first record above the read's timestamp in scan
// order. TiKV's reverse scan walks a key's records from the oldest, and stops
// looking after reverseSeekBound of them.
func (s *Scanner) checkNewerRecords(row *mvcc.Row) error {
	const reverseSeekBound = 16
	r, newer, olderCount := s.reader, row.Newest, 0
	if s.options.Reverse {
		err := visitRecords(r.snapshot, row.Key, 0, func(record *mvcc.Record) bool {
			if record.CommitTS > r.ts {
				newer = record
			} else {
				olderCount++
			}
			return olderCount < reverseSeekBound
		})
		if err != nil || olderCount == reverseSeekBound {
			return err
		}
	}
	return r.newNewerRecordError(row.Key, newer)
}

// Scan returns the rows and blocking locks of a range, up to the request's limit.
// It never stops early, because clients take a short result as the region's end.
func Scan(r *Reader, request *kvrpcpb.ScanRequest) ([]*kvrpcpb.KvPair, error) {
	limit, step := int(request.Limit), max(1, int(request.SampleStep))
	options := ScanOptions{Start: request.StartKey, End: request.EndKey, KeyOnly: request.KeyOnly, ExpectedRowCount: limit}
	if request.Reverse {
		options.Reverse, options.Start, options.End = true, request.EndKey, request.StartKey
		if len(options.Start) == 0 {
			options.Start, options.hasNoLowerBound = r.Region.Start, true
		}
	}
	scanner, err := r.Scan(options)
	if err != nil || limit == 0 {
		return nil, err
	}
	// A reverse scan from the empty key starts below every key, not at infinity.
	if err := r.Region.checkSeek(request.StartKey); err != nil || (request.Reverse && len(request.StartKey) == 0) {
		return nil, err
	}
	pairs := r.newPairList(limit)
	for rowCount := 0; len(pairs.pairs) < limit; {
		pair, found, err := scanner.Next()
		if _, keyError, _ := SplitError(err); keyError.GetLocked() != nil {
			if err := pairs.addKeyError(keyError); err != nil {
				return nil, err
			}
			continue
		} else if !found {
			return pairs.pairs, err
		}
		if rowCount%step == 0 {
			if pair.CommitTS = 0; scanner.isSparse(len(pairs.pairs)) {
				pair = pair.clone()
			}
			if err := pairs.add(pair); err != nil {
				return nil, err
			}
		}
		rowCount++
	}
	return pairs.pairs, nil
}

// isSparse reports whether a reply of pairCount pairs is much smaller than the
// pages that it would keep in memory.
func (s *Scanner) isSparse(pairCount int) bool {
	const minVisitedCount = 256
	return s.visitedCount > minVisitedCount && (s.options.KeyOnly || s.visitedCount > 2*pairCount)
}

// HasRecords reports whether any key in [start, end) has a record.
func HasRecords(snapshot mvcc.Snapshot, start, end []byte) (bool, error) {
	rows := scanRows(snapshot, ScanOptions{Start: start, End: end, KeyOnly: true, ExpectedRowCount: 1}, mvcc.MaxTimestamp)
	for {
		row, err := rows.Next()
		if row == nil || row.Newest != nil {
			return row != nil, err
		}
	}
}
