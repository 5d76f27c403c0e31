package mvcc

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// check verifies how the part's rows are packed, and then its keys.
func (p checkPart) check(ctx context.Context, snapshots *commitlog.SnapshotSource, options *CheckOptions) (total CheckReport, err error) {
	store := &checkReader{ctx: ctx, source: snapshots, pageBytes: options.PageBytes}
	segmentStore := *store
	ranges := PackableRanges(p.keyspace, p.span)
	if p.keyspace == Transactional && len(p.span.Start) == 0 {
		// The archive is not in the order of the keys, so one part has all its segments.
		ranges = append(ranges, kv.PrefixRange([]byte{archiveTable}))
	}
	for _, keys := range ranges {
		report, err := p.checkSegments(&segmentStore, keys)
		if total.add(report); err != nil {
			return total, err
		}
	}
	report, err := p.checkReadableKeys(store, options)
	total.add(report)
	return total, err
}

// checkSegments verifies each segment that starts in rest at one store version.
func (p checkPart) checkSegments(store *checkReader, rest kv.Range) (CheckReport, error) {
	c := checker{checkPart: p, store: store, maxProblemCount: maxReportedProblems}
	store.snapshot = nil
	for failedCount := 0; !rest.IsEmpty(); {
		err := store.renewSnapshot()
		if err == nil {
			err = c.readStagedPrefixes()
		}
		for err == nil && !rest.IsEmpty() {
			var problems []packed.Problem
			if rest, problems, err = packed.CheckFirstSegment(store.snapshot.ReadStored, rest, func(prefix []byte) bool { return c.pending[string(prefix)] }); err == nil {
				failedCount = 0
			}
			for _, problem := range problems {
				c.addProblem(parseSplitPoint(problem.Begin), "segment: %s", problem.Description)
			}
		}
		if failedCount++; err != nil && (!kv.IsRetryable(err) || failedCount == maxFailedPassCount) {
			return c.report, err
		}
	}
	return c.report, nil
}

// checkReadableKeys skips, with a problem, the keys of each segment that cannot be read.
func (p checkPart) checkReadableKeys(store *checkReader, options *CheckOptions) (total CheckReport, err error) {
	for {
		report, err := p.checkInPasses(store, options)
		total.add(report)
		damage, isDamaged := errors.AsType[*packed.DamageError](err)
		if !isDamaged {
			return total, err
		}
		skipped := p.span.Intersect(coverStoreKeys(damage.Keys))
		if before := (checkPart{p.keyspace, Span{p.span.Start, skipped.Start}}); len(skipped.Start) > 0 && !before.span.IsEmpty() {
			report, err := before.checkReadableKeys(store, options)
			if total.add(report); err != nil {
				return total, err
			}
		}
		c := checker{checkPart: p, maxProblemCount: 1}
		c.addProblem(skipped.Start, "keys up to %x were not checked: %v", skipped.End, damage)
		if total.add(c.report); len(skipped.End) == 0 {
			return total, nil
		} else if p.span.Start = skipped.End; p.span.IsEmpty() {
			return total, nil
		}
	}
}
