package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// DefaultCheckConcurrency is the default of CheckOptions.Concurrency.
	DefaultCheckConcurrency = 16
	// maxReportedProblems bounds CheckReport.Problems.
	maxReportedProblems = 100
	maxFailedPassCount  = 16
)

// CheckOptions configures CheckSpan.
type CheckOptions struct {
	// Span selects the keys, in every key space.
	Span Span
	// Concurrency is the count of parts that are read at once; 0 selects the default.
	Concurrency int
	// PageBytes, unless it is 0, lowers the byte limit of a range read.
	PageBytes int
	// GetSafePoint, if set, replaces the read of the stored GC safe point, from whose generation on no archived version may be missing.
	GetSafePoint func() (uint64, error)
	// OnProgress, if set, is called after each part, by one goroutine at a time.
	OnProgress func(finishedPartCount, partCount int, total CheckReport)
}

// CheckReport is the result of Check.
type CheckReport struct {
	KeyCount, LockCount, RecordCount, ChunkCount int
	// StagedChunkCount counts the chunks of large commands that are not complete.
	StagedChunkCount, IntentCount int
	ProblemCount                  int
	// Problems describes some of the problems, in key order.
	Problems []Problem
}

// Problem is an inconsistency in the stored data of one key.
type Problem struct {
	Keyspace    Keyspace
	Key         []byte
	Description string
}

// checkPart is the unit of parallel work.
type checkPart struct {
	keyspace Keyspace
	span     Span
}

// Check verifies the segments, and the locks, heads, histories and chunks of all keys, in bounded
// memory for each segment and key, with the commit logs applied. It can run beside a live cluster.
func Check(ctx context.Context, db kv.DB) (CheckReport, error) {
	return CheckSpan(ctx, db, CheckOptions{})
}

// CheckSpan is Check with options. The reports of adjacent spans add up to that of their union.
func CheckSpan(ctx context.Context, db kv.DB, options CheckOptions) (total CheckReport, err error) {
	concurrency := cmp.Or(options.Concurrency, DefaultCheckConcurrency)
	var parts []checkPart
	for keyspace := range KeyspaceCount {
		keys, err := findPartKeys(ctx, db, keyspace, options.Span, concurrency)
		if err != nil {
			return total, err
		}
		start := options.Span.Start
		for _, end := range append(keys, options.Span.End) {
			parts, start = append(parts, checkPart{keyspace, Span{start, end}}), end
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	var mutex sync.Mutex
	finishedCount, snapshots := 0, &commitlog.SnapshotSource{DB: db}
	for _, part := range parts {
		group.Go(func() error {
			report, err := part.check(ctx, snapshots, &options)
			mutex.Lock()
			defer mutex.Unlock()
			total.add(report)
			if finishedCount++; options.OnProgress != nil && err == nil {
				options.OnProgress(finishedCount, len(parts), total)
			}
			return err
		})
	}
	err = group.Wait()
	slices.SortStableFunc(total.Problems, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(a.Keyspace, b.Keyspace), bytes.Compare(a.Key, b.Key))
	})
	return total, err
}

// findPartKeys divides every table of span, because the tables' bytes lie at
// different keys: the chunks of documents among few, and the heads among all.
func findPartKeys(ctx context.Context, db kv.DB, keyspace Keyspace, span Span, concurrency int) (keys [][]byte, err error) {
	const partsPerWorker, minPartBytes, maxPartBytes = 8, 4 << 20, 1 << 30
	tables := DataRanges(keyspace, span)
	for _, keys := range PackableRanges(keyspace, span) {
		tables = append(tables, segment.GetTableRange(segment.RunTable, keys))
	}
	for _, table := range tables {
		size, err := db.EstimateSize(ctx, table)
		if err != nil {
			return nil, err
		}
		partBytes := min(max(size/int64(partsPerWorker*concurrency), minPartBytes), maxPartBytes)
		tableKeys, err := findUserSplitKeys(ctx, db, table, span, partBytes)
		if err != nil {
			return nil, err
		}
		keys = append(keys, tableKeys...)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), nil
}

// checkInPasses reads the part in passes, each of which has its own store version. After an error, p is what remains.
func (p *checkPart) checkInPasses(store *checkReader, options *CheckOptions) (total CheckReport, err error) {
	// The first pass can start on a version that is about to expire.
	const maxSingleVersionPassCount = 2
	for failedCount := 0; ; {
		pass := checker{store: store, checkPart: *p, getSafePoint: options.GetSafePoint, maxProblemCount: maxReportedProblems}
		if err = store.renewSnapshot(); err == nil && failedCount < maxSingleVersionPassCount {
			err = pass.run()
		} else if err == nil {
			pass.store = renewingReader{store}
			var hasMore bool
			if hasMore, err = pass.checkFirstKey(); hasMore {
				total.add(pass.report)
				*p, failedCount = pass.checkPart, 0
				continue
			}
		}
		if total.add(pass.report); err == nil {
			return total, nil
		}
		if failedCount++; !bytes.Equal(pass.span.Start, p.span.Start) {
			*p, failedCount = pass.checkPart, 0
		}
		if !kv.IsRetryable(err) || failedCount == maxFailedPassCount {
			return total, err
		}
	}
}

func (r *CheckReport) add(other CheckReport) {
	r.KeyCount += other.KeyCount
	r.LockCount += other.LockCount
	r.RecordCount += other.RecordCount
	r.ChunkCount += other.ChunkCount
	r.StagedChunkCount += other.StagedChunkCount
	r.IntentCount += other.IntentCount
	r.ProblemCount += other.ProblemCount
	r.Problems = append(r.Problems, other.Problems[:min(len(other.Problems), maxReportedProblems-len(r.Problems))]...)
}
