package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dgryski/go-farm"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
)

const (
	// comparisonRetention is how long a killed Compare delays garbage collection.
	comparisonRetention = 10 * time.Minute
	// maxPrintedRangeCount bounds the differing ranges in Comparison.String.
	maxPrintedRangeCount = 20
)

// CompareOptions selects what Compare reads.
type CompareOptions struct {
	Span mvcc.Span
	// UsesLastSyncPoint compares at the stored sync point even if Follow is not
	// running, which ignores all later writes to either cluster.
	UsesLastSyncPoint bool
}

// Digest summarizes the rows of one cluster in a range.
type Digest struct {
	KeyCount, ByteCount int64
	// Checksum is the sum of the rows' hashes, so it does not depend on region boundaries.
	Checksum uint64
}

func (d *Digest) addDigest(other Digest) {
	*d = Digest{d.KeyCount + other.KeyCount, d.ByteCount + other.ByteCount, d.Checksum + other.Checksum}
}

func (d *Digest) addRow(added *row) {
	if added != nil {
		d.addDigest(Digest{1, int64(added.getSize()), farm.Hash64WithSeed(added.key, added.getChecksum())})
	}
}

// RangeComparison is the result for one range.
type RangeComparison struct {
	Span            mvcc.Span
	Source, Target  Digest
	DifferenceCount int64
	// FirstKey is the first key that differs, in the way that FirstDifference says.
	FirstKey        admin.Key
	FirstDifference string
}

// Comparison is the result of Compare.
type Comparison struct {
	Timestamps      SyncPoint
	Source, Target  Digest
	DifferenceCount int64
	// DifferingRanges is in key order.
	DifferingRanges []RangeComparison
}

// String lists the differing ranges, and ends with a line of key=value pairs.
func (c Comparison) String() string {
	var text strings.Builder
	for _, r := range c.DifferingRanges[:min(len(c.DifferingRanges), maxPrintedRangeCount)] {
		fmt.Fprintf(&text, "Range [%s, %s) differs in %d keys: the source has %d with checksum %016x, the target %d with checksum %016x.\n  The first %s: %s\n",
			admin.Key(r.Span.Start), admin.Key(r.Span.End), r.DifferenceCount,
			r.Source.KeyCount, r.Source.Checksum, r.Target.KeyCount, r.Target.Checksum, r.FirstDifference, r.FirstKey.Describe())
	}
	fmt.Fprintf(&text, "differing_keys=%d differing_ranges=%d source_keys=%d target_keys=%d source_checksum=%016x target_checksum=%016x %v",
		c.DifferenceCount, len(c.DifferingRanges), c.Source.KeyCount, c.Target.KeyCount, c.Source.Checksum, c.Target.Checksum, c.Timestamps)
	return text.String()
}

// Compare reads one snapshot of each cluster and compares every key and value.
// While Follow runs, the snapshots are its next sync point. Otherwise they are the
// present content of both clusters. Long values are compared by checksums that the servers compute.
func (m *Migration) Compare(ctx context.Context, options CompareOptions) (Comparison, error) {
	point, err := m.selectSnapshots(ctx, options.UsesLastSyncPoint)
	if err != nil {
		return Comparison{}, err
	}
	return m.compareAndRecord(ctx, options.Span, point)
}

// compareAndRecord compares span at point, which it protects from garbage collection, and stores the result.
func (m *Migration) compareAndRecord(ctx context.Context, span mvcc.Span, point SyncPoint) (Comparison, error) {
	processes, err := m.verifyAdapters(ctx)
	if err != nil {
		return Comparison{}, err
	}
	var result Comparison
	if err := m.retainSnapshots(ctx, point, func() (err error) {
		result, err = m.compareSnapshots(ctx, span, point)
		return err
	}); err != nil {
		return Comparison{}, err
	}
	if err := m.recordDeferredResult(ctx, span, point, result.DifferenceCount == 0); err != nil {
		return result, err
	}
	return result, m.recordComparison(ctx, span, result, processes)
}

// retainSnapshots protects point from garbage collection while read runs.
func (m *Migration) retainSnapshots(ctx context.Context, point SyncPoint, read func() error) error {
	serviceID := "kvbridge-compare-" + rand.Text()
	setSafePoints := func(ctx context.Context) error {
		return errors.Join(m.source.setSafePoint(ctx, serviceID, point.SourceTS, comparisonRetention),
			m.target.setSafePoint(ctx, serviceID, point.TargetTS, comparisonRetention))
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), placementTimeout)
		defer cancel()
		_, _ = m.source.removeSafePoint(ctx, serviceID), m.target.removeSafePoint(ctx, serviceID) // They also expire.
	}()
	if err := setSafePoints(ctx); err != nil {
		return err
	}
	// The last call of setSafePoints reports a lapse.
	defer startPeriodicTask(ctx, maxRenewalInterval, func(ctx context.Context) { _ = setSafePoints(ctx) })()
	if err := read(); err != nil {
		return err
	}
	return setSafePoints(ctx)
}

func (m *Migration) selectSnapshots(ctx context.Context, usesLastSyncPoint bool) (point SyncPoint, err error) {
	if usesLastSyncPoint {
		stored, _, err := m.readStates(ctx)
		if err == nil && (stored.SourceID != m.source.id || !stored.hasSyncPoint()) {
			err = ErrNotCopied
		}
		return stored.SyncPoint, err
	}
	if point.SourceTS, err = m.source.getTimestamp(ctx); err != nil {
		return point, err
	}
	current, err := m.waitForSyncPoint(ctx, point.SourceTS)
	if !errors.Is(err, ErrNotFollowing) && !errors.Is(err, ErrOtherData) {
		return current.SyncPoint, err
	}
	m.printProgress("compare: follow is not running, so the present content of both clusters is compared")
	point.TargetTS, err = m.target.getTimestamp(ctx)
	return point, err
}

func (m *Migration) compareSnapshots(ctx context.Context, span mvcc.Span, point SyncPoint) (Comparison, error) {
	ranges, err := m.source.listRanges(ctx, span)
	if err != nil {
		return Comparison{}, err
	}
	meter := newProgressMeter(ranges)
	defer m.startProgressReports(ctx, "compare", meter, point.SourceTS)()
	results := make([]RangeComparison, len(ranges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(m.config.Concurrency)
	for index, part := range ranges {
		group.Go(func() (err error) {
			results[index], err = m.compareRange(ctx, part, point, &meter.ranges[index])
			meter.ranges[index].isDone.Store(true)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Comparison{}, err
	}
	total := Comparison{Timestamps: point}
	for _, result := range results {
		total.Source.addDigest(result.Source)
		total.Target.addDigest(result.Target)
		if total.DifferenceCount += result.DifferenceCount; result.DifferenceCount > 0 {
			total.DifferingRanges = append(total.DifferingRanges, result)
		}
	}
	return total, nil
}

func (m *Migration) compareRange(ctx context.Context, span mvcc.Span, point SyncPoint, progress *rangeProgress) (RangeComparison, error) {
	result := RangeComparison{Span: span}
	err := joinRows(ctx, m.source.newChecksumScanner(span, point.SourceTS), m.target.newChecksumScanner(span, point.TargetTS), func(sourceRow, targetRow *row) error {
		progress.addRow(sourceRow)
		result.Source.addRow(sourceRow)
		result.Target.addRow(targetRow)
		if areRowsEqual(sourceRow, targetRow) {
			return nil
		}
		if result.DifferenceCount++; result.DifferenceCount == 1 {
			result.FirstKey, result.FirstDifference = cmp.Or(sourceRow, targetRow).key, describeDifference(sourceRow, targetRow)
		}
		return nil
	})
	return result, err
}

func describeDifference(sourceRow, targetRow *row) string {
	switch {
	case targetRow == nil:
		return "is missing on the target"
	case sourceRow == nil:
		return "exists only on the target"
	}
	return "has another value on the target"
}
