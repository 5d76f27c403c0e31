package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// checkReader reads one snapshot until renewSnapshot.
type checkReader struct {
	ctx       context.Context
	source    *commitlog.SnapshotSource
	snapshot  *commitlog.Snapshot
	pageBytes int
}

func (r *checkReader) renewSnapshot() (err error) {
	r.snapshot, err = r.source.GetSnapshot(r.ctx, r.snapshot)
	if r.snapshot == nil && err == nil {
		// Another reader of the source has failed to renew it.
		return kv.ErrTooOld
	}
	return err
}

// ReadStore implements StoreReader.
func (r *checkReader) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	queries = slices.Clone(queries)
	for index := range queries {
		queries[index].ByteLimit = min(queries[index].ByteLimit, cmp.Or(r.pageBytes, math.MaxInt))
	}
	return r.snapshot.ReadStore(queries)
}

// renewingReader continues on a later snapshot when one expires.
type renewingReader struct{ *checkReader }

// ReadStore implements StoreReader.
func (r renewingReader) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	results, err := r.checkReader.ReadStore(queries)
	for attempt := 0; kv.IsRetryable(err) && attempt < maxFailedPassCount; attempt++ {
		if err = r.renewSnapshot(); err == nil {
			results, err = r.checkReader.ReadStore(queries)
		}
	}
	return results, err
}

// checkFirstKey checks the first key of c.span, whose pairs are too many for one version, and
// removes it from c.span. A write between two versions can look like damage, but not the same
// damage in a later read, so only the problems that each of several reads finds are reported.
func (c *checker) checkFirstKey() (hasMore bool, err error) {
	const maxReadCount = 3
	finder, part := *c, c.checkPart
	for _, keys := range DataRanges(c.keyspace, c.span) {
		cursor := tableCursor{unread: keys}
		if err := finder.fill(&cursor); err != nil {
			return false, err
		}
		if cursor.isParsed && (!hasMore || bytes.Compare(cursor.key, part.span.End) < 0) {
			part.span.End, hasMore = kv.KeyAfter(cursor.key), true
		}
	}
	var report CheckReport
	foundCounts := map[string]int{}
	for index := 0; index < maxReadCount && (index == 0 || report.ProblemCount > 0); index++ {
		pass := checker{checkPart: part, store: c.store, getSafePoint: c.getSafePoint, maxProblemCount: math.MaxInt}
		if err := pass.run(); err != nil {
			return false, err
		}
		report = pass.report
		report.Problems = slices.DeleteFunc(report.Problems, func(problem Problem) bool { return foundCounts[problem.Description] < index })
		for _, problem := range report.Problems {
			foundCounts[problem.Description] = index + 1
		}
		report.ProblemCount = len(report.Problems)
	}
	c.report, c.span.Start = report, part.span.End
	return hasMore && !c.span.IsEmpty(), nil
}
