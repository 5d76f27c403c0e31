package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrNotCovered means that a backup cannot yield the state at a timestamp.
var ErrNotCovered = errors.New("the backup does not cover --timestamp")

// Interval is an inclusive range of timestamps.
type Interval struct {
	FirstTS uint64 `json:"first_ts"`
	LastTS  uint64 `json:"last_ts"`
}

func (i Interval) contains(timestamp uint64) bool {
	return i.FirstTS <= timestamp && timestamp <= i.LastTS
}

// String returns both bounds as FormatTimestamp does.
func (i Interval) String() string {
	return FormatTimestamp(i.FirstTS) + " to " + FormatTimestamp(i.LastTS)
}

// FormatTimestamp returns the time of timestamp in UTC, and its number.
func FormatTimestamp(timestamp uint64) string {
	return fmt.Sprintf("%s (TSO %d)", oracle.GetTimeFromTS(timestamp).UTC().Format("2006-01-02T15:04:05.000Z"), timestamp)
}

// ParseTimestamp takes a TSO, or a time of RFC 3339 whose T may be a space. The result is not 0.
func ParseTimestamp(text string) (uint64, error) {
	// A smaller number is more likely a Unix time or a FoundationDB version.
	minTime, maxTime := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC)
	timestamp, err := strconv.ParseUint(text, 10, 64)
	parsed := oracle.GetTimeFromTS(timestamp)
	if err != nil {
		parsed, err = time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1))
		timestamp = oracle.GoTimeToTS(parsed)
	}
	if err != nil || parsed.Before(minTime) || parsed.After(maxTime) {
		return 0, fmt.Errorf("--timestamp is %q, expected a TSO, or a time with its zone such as 2027-01-09T22:10:49Z", text)
	}
	return timestamp, nil
}

// restorePoint states that the store at Version has the exact state of each timestamp of the interval, which may be empty.
//
// LastTS is the cluster's safe timestamp, so every commit up to it is applied and no lock can add one.
// FirstTS is the GC safe point, or the start of a later change that no flashback undoes: a range deletion,
// an ingest, or an earlier flashback's rollback of prewrites. A recorded one is also at least the cluster's creation time.
type restorePoint struct {
	Version int64 `json:"version"`
	Interval
}

// readRestorePoint returns the store's current point. minFirstTS is the FirstTS of an earlier one, or 0.
// Both bounds only rise, so LastTS is read before the version and FirstTS after it.
func readRestorePoint(ctx context.Context, db kv.DB, minFirstTS uint64) (point restorePoint, err error) {
	if point.LastTS, err = topology.ReadClusterSafeTS(ctx, db); err != nil {
		return point, err
	}
	version, err := db.GetReadVersion(ctx, kv.PriorityImmediate)
	if err != nil {
		return point, err
	}
	changes, err := topology.ReadRangeChanges(ctx, db, minFirstTS)
	if err != nil {
		return point, err
	}
	// The safe point is read last, because the records below it are deleted.
	safePoint, err := topology.ReadSafePoint(ctx, db)
	point.Version, point.FirstTS = int64(version), max(minFirstTS, safePoint)
	for _, change := range changes {
		if change.FlashbackCommitTS == 0 {
			point.FirstTS = max(point.FirstTS, change.StartTS)
		}
	}
	return point, err
}

// readSourcePoint is readRestorePoint without the timestamps that precede the cluster's identity.
// A restored cluster inherits the GC safe point, but lacks the commits that its predecessor made after the restored state.
func readSourcePoint(ctx context.Context, db kv.DB, minFirstTS uint64) (restorePoint, error) {
	point, err := readRestorePoint(ctx, db, minFirstTS)
	if err != nil {
		return point, err
	}
	creationTime, err := coordinator.ReadCreationTime(ctx, db)
	if creationTime.UnixMilli() > 0 {
		point.FirstTS = max(point.FirstTS, oracle.GoTimeToTS(creationTime))
	}
	return point, err
}

// readPoints returns the restorable points of the cluster under keyPrefix in the order of their versions,
// without the timestamps that precede the backup. damage is the error of the newest record that cannot be decoded, or nil.
func (b Backup) readPoints(ctx context.Context, keyPrefix string) (points []restorePoint, damage, _ error) {
	description, err := b.describe(ctx)
	if err != nil {
		return nil, nil, err
	} else if !description.Restorable {
		return nil, nil, errNotRestorable
	}
	logs, err := b.listFiles(ctx)
	if err != nil {
		return nil, nil, err
	}
	logs = slices.DeleteFunc(logs, func(file backupFile) bool { return file.kind != kindLog })
	records, damages := make([]fileRecord, len(logs)), make([]error, len(logs))
	err = visitConcurrently(ctx, "reading timestamps", len(logs), func(ctx context.Context, index int) error {
		// Verify reports such a record if the restore needs its file.
		if err := b.readRecord(ctx, logs[index].name, &records[index]); errors.Is(err, ErrDamagedBackup) {
			damages[index] = err
		} else if !errors.Is(err, ErrNoChecksum) {
			return err
		}
		return nil
	})
	nextVersion, firstTS := description.MinRestorablePoint.Version, uint64(0)
	for index, record := range records {
		damage = cmp.Or(damages[index], damage)
		for _, point := range record.Points {
			if string(record.KeyPrefix) != keyPrefix || point.Version < nextVersion || point.Version > description.MaxRestorablePoint.Version {
				continue
			}
			if firstTS == 0 {
				firstTS = point.LastTS
			}
			if nextVersion, point.FirstTS = point.Version+1, max(point.FirstTS, firstTS, 1); point.FirstTS <= point.LastTS {
				points = append(points, point)
			}
		}
	}
	return points, damage, err
}

// ListIntervals returns the timestamps to which the cluster under keyPrefix can be restored, in order.
func (b Backup) ListIntervals(ctx context.Context, keyPrefix string) ([]Interval, error) {
	points, damage, err := b.readPoints(ctx, keyPrefix)
	if len(points) == 0 {
		return nil, cmp.Or(err, damage)
	}
	return mergeIntervals(points), err
}

func mergeIntervals(points []restorePoint) (intervals []Interval) {
	for _, point := range points {
		if last := len(intervals) - 1; last >= 0 && point.FirstTS <= intervals[last].LastTS+1 {
			intervals[last].LastTS = max(intervals[last].LastTS, point.LastTS)
		} else {
			intervals = append(intervals, point.Interval)
		}
	}
	return intervals
}

// findVersion returns the first version that has the state at timestamp.
func (b Backup) findVersion(ctx context.Context, keyPrefix string, timestamp uint64) (int64, error) {
	points, damage, err := b.readPoints(ctx, keyPrefix)
	if err != nil {
		return 0, err
	} else if len(points) == 0 {
		return 0, cmp.Or(damage, fmt.Errorf("%w: it has no timestamps yet for the prefix %q, which only `kvbridge backup follow` records", ErrNotCovered, keyPrefix))
	}
	if index := slices.IndexFunc(points, func(point restorePoint) bool { return point.contains(timestamp) }); index >= 0 {
		return points[index].Version, nil
	}
	intervals := mergeIntervals(points)
	whole := Interval{intervals[0].FirstTS, intervals[len(intervals)-1].LastTS}
	if damage != nil {
		return 0, fmt.Errorf("%w %s: its intact records lie within %v, and %w", ErrNotCovered, FormatTimestamp(timestamp), whole, damage)
	} else if next := slices.IndexFunc(intervals, func(interval Interval) bool { return interval.FirstTS > timestamp }); next > 0 {
		return 0, fmt.Errorf("%w %s: it covers %v, but a range deletion, an ingest, a flashback, a restore or garbage collection has left a gap between %s and %s",
			ErrNotCovered, FormatTimestamp(timestamp), whole, FormatTimestamp(intervals[next-1].LastTS), FormatTimestamp(intervals[next].FirstTS))
	}
	return 0, fmt.Errorf("%w %s: it covers %v", ErrNotCovered, FormatTimestamp(timestamp), whole)
}
