package migrate

import (
	"bytes"
	"cmp"
	"context"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// minPageRowCount is the smallest batch size that client-go's scanner honours.
	minPageRowCount  = 2
	maxPageRowCount  = 2048
	pageGrowthFactor = 8
)

// row is a key and its value. In a write to the target, isDeleted removes the key.
type row struct {
	key, value []byte
	isDeleted  bool
	// checksum, if set, replaces value, which has not left the server.
	checksum *tipb.ChecksumResponse
}

func (r *row) getSize() int {
	if r.checksum != nil {
		return int(r.checksum.TotalBytes)
	}
	return len(r.key) + len(r.value)
}

func sumRowBytes(rows []row) (byteCount int) {
	for index := range rows {
		byteCount += rows[index].getSize()
	}
	return byteCount
}

// pageReader reads one cluster at one timestamp, in pages of about BatchBytes.
// The protocol limits a read only by its number of rows.
type pageReader struct {
	cluster   *cluster
	timestamp uint64
	rowLimit  int
	isKeyOnly bool
}

func (c *cluster) newPageReader(timestamp uint64) pageReader {
	return pageReader{cluster: c, timestamp: timestamp, rowLimit: max(minPageRowCount, int(c.pageRowCount.Load()))}
}

// readPage repeats the idempotent read, which uses p.rowLimit, until it succeeds
// without the lock of a committed transaction, and applies the rate limit.
func (p *pageReader) readPage(ctx context.Context, read func(*txnsnapshot.KVSnapshot) ([]row, error)) (rows []row, err error) {
	err = p.cluster.retry(ctx, "read rows", func() (err error) {
		for {
			limiter, recorder := p.cluster.newReplyLimiter(ctx, p.rowLimit), newLockRecorder()
			snapshot := p.cluster.store.GetSnapshot(p.timestamp)
			snapshot.SetNotFillCache(true)
			snapshot.SetKeyOnly(p.isKeyOnly)
			snapshot.SetRPCInterceptor(interceptor.NewRPCInterceptor("page", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
				return translateEmptyValues(p.cluster.lockGrace.InterceptRequests(recorder.interceptRequests(limiter.interceptRequests(next))))
			}))
			if rows, err = read(snapshot); err == nil {
				locks := recorder.listCommittedLocks()
				if len(locks) == 0 {
					return nil
				}
				if err := p.cluster.resolveLocks(ctx, locks); err != nil {
					return err
				}
				// rows may hold the values of other locks, or of those that a flashback has since rolled back.
				continue
			}
			// The reply may also have been too large for the server.
			if p.rowLimit = minPageRowCount; !limiter.isExceeded() {
				return err
			}
		}
	})
	if err != nil || p.isKeyOnly {
		return rows, cmp.Or(context.Cause(ctx), err)
	}
	byteCount := 1 + sumRowBytes(rows)
	p.rowLimit = max(minPageRowCount, min(len(rows)*BatchBytes/byteCount, p.rowLimit*pageGrowthFactor, maxPageRowCount))
	if len(rows) > 0 {
		p.cluster.pageRowCount.Store(int32(p.rowLimit))
	}
	return rows, p.cluster.limitRate(ctx, byteCount)
}

// limitRate waits until the rate limit allows the byteCount bytes that were read.
func (c *cluster) limitRate(ctx context.Context, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= BatchBytes {
		err = c.readLimiter.WaitN(ctx, min(byteCount, BatchBytes))
	}
	return cmp.Or(context.Cause(ctx), err)
}

// getRows returns one row for each key of a prefix of keys.
func (p *pageReader) getRows(ctx context.Context, keys [][]byte) ([]row, error) {
	return p.readPage(ctx, func(snapshot *txnsnapshot.KVSnapshot) (rows []row, _ error) {
		pageKeys := keys[:min(len(keys), p.rowLimit)]
		entries, err := snapshot.BatchGet(ctx, pageKeys)
		for _, key := range pageKeys {
			entry, exists := entries[string(key)]
			rows = append(rows, row{key: key, value: decodeValue(entry.Value), isDeleted: !exists})
		}
		return rows, err
	})
}

// rowScanner returns the rows of a span in key order. The zero value has no rows.
type rowScanner struct {
	pageReader
	// rest is the part of the span that follows rows, if hasRest is set.
	rest    mvcc.Span
	hasRest bool
	rows    []row
	// usesChecksums returns long rows without their values.
	usesChecksums bool
}

func (c *cluster) newScanner(span mvcc.Span, timestamp uint64) *rowScanner {
	return &rowScanner{pageReader: c.newPageReader(timestamp), rest: span, hasRest: true}
}

// peekRow returns the next row without consuming it, or nil at the end.
func (s *rowScanner) peekRow(ctx context.Context) (*row, error) {
	for len(s.rows) == 0 && s.hasRest {
		isFull := false
		rows, err := s.readPage(ctx, func(snapshot *txnsnapshot.KVSnapshot) ([]row, error) {
			rows, err := s.scanPage(snapshot)
			isFull = len(rows) == s.rowLimit
			return rows, err
		})
		if err != nil {
			return nil, err
		}
		if isFull {
			s.rest.Start = kv.NextKey(rows[len(rows)-1].key)
		}
		if s.usesChecksums {
			if rows, err = s.completeChecksumPage(ctx, rows); err != nil {
				return nil, err
			}
		}
		s.rows, s.hasRest = rows, isFull && !s.rest.IsEmpty()
	}
	if len(s.rows) == 0 {
		return nil, nil
	}
	return &s.rows[0], nil
}

// bufferRows reads pages until s.rows has minBytes or all remaining rows.
func (s *rowScanner) bufferRows(ctx context.Context, minBytes int) (err error) {
	for err == nil && s.hasRest && sumRowBytes(s.rows) < minBytes {
		buffered := s.rows
		s.rows = nil
		_, err = s.peekRow(ctx)
		s.rows = append(buffered, s.rows...)
	}
	return err
}

func (s *rowScanner) scanPage(snapshot *txnsnapshot.KVSnapshot) (rows []row, _ error) {
	snapshot.SetScanBatchSize(s.rowLimit)
	iterator, err := snapshot.Iter(s.rest.Start, s.rest.End)
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		if rows = append(rows, row{key: iterator.Key(), value: decodeValue(iterator.Value())}); len(rows) == s.rowLimit {
			return rows, nil
		}
	}
	return rows, err
}

// joinRows calls visit for each key of either scanner, in key order. The side
// that lacks the key is nil.
func joinRows(ctx context.Context, source, target *rowScanner, visit func(sourceRow, targetRow *row) error) error {
	for {
		sourceRow, err := source.peekRow(ctx)
		if err != nil {
			return err
		}
		targetRow, err := target.peekRow(ctx)
		if err != nil || sourceRow == nil && targetRow == nil {
			return err
		}
		if sourceRow != nil && targetRow != nil {
			if order := bytes.Compare(sourceRow.key, targetRow.key); order < 0 {
				targetRow = nil
			} else if order > 0 {
				sourceRow = nil
			}
		}
		if sourceRow != nil {
			source.rows = source.rows[1:]
		}
		if targetRow != nil {
			target.rows = target.rows[1:]
		}
		if err := visit(sourceRow, targetRow); err != nil {
			return err
		}
	}
}

func areRowsEqual(sourceRow, targetRow *row) bool {
	switch {
	case sourceRow == nil || targetRow == nil:
		return false
	case sourceRow.checksum == nil && targetRow.checksum == nil:
		return bytes.Equal(sourceRow.value, targetRow.value)
	}
	return sourceRow.getSize() == targetRow.getSize() && sourceRow.getChecksum() == targetRow.getChecksum()
}
