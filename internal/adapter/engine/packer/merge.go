package packer

import (
	"bytes"
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The oldest run of a segment and the tails that were appended to it are its base. They are
// disjoint, so together they cost a read as much as one run. The newer runs are its deltas.
const (
	// maxBaseRunCount bounds the runs of a base. A further tail starts a new segment.
	maxBaseRunCount = 16
	// maxDeltaCount is the count of deltas at which a merge is no longer postponed.
	maxDeltaCount = 16
	// All runs are merged when the deltas reach this share of the base. It varies between
	// segments, so that those of one import are not all merged in the same sweep.
	minBaseShare, maxBaseShare = 0.3, 0.7
)

// addRows writes rows, which it modifies, to the segment m with these keys, or to an empty gap if m is nil.
func (c *Change) addRows(m *segment.Manifest, keys kv.Range, rows []kv.Pair, maxMergeBytes int64) error {
	if m == nil {
		return c.writeSegments(keys, rows)
	}
	tailIndex := seekRow(rows, m.GetRowKeys().End)
	rows = rows[:tailIndex+len(slices.DeleteFunc(rows[tailIndex:], isTombstone))]
	if !c.isTail(rows[tailIndex:]) {
		tailIndex = len(rows)
	}
	runCount, successor := c.countMergedRuns(m, rows[:tailIndex], maxMergeBytes), *m
	if tailIndex < len(rows) && runCount < len(m.Runs) {
		if err := c.appendTail(&successor, rows[tailIndex:]); err != nil {
			return err
		}
		rows = rows[:tailIndex]
	}
	merged, err := c.mergeRows(m, runCount, rows)
	for errors.Is(err, block.ErrCorrupt) {
		// Otherwise one damaged block would stop all checkpoints, and so all writes.
		slog.Error("a merge leaves out a run, because its input is damaged", "error", err)
		runCount = min(runCount-1, len(m.Runs)-c.countBaseRuns(m))
		merged, err = c.mergeRows(m, runCount, rows)
	}
	switch {
	case err != nil:
		return err
	case runCount == len(m.Runs):
		c.replaceManifest(m, nil)
		return c.writeSegments(keys, merged)
	case len(merged) > 0:
		run, err := c.writeRun(keys.Begin, merged, false)
		if err != nil {
			return err
		}
		successor.Runs = slices.Concat([]sortedrun.Run{run}, successor.Runs[runCount:])
	}
	c.replaceManifest(m, &successor)
	return nil
}

func (c *Change) isTail(rows []kv.Pair) bool {
	return len(rows) > 0 && countBytes(rows) >= c.config.TailBytes
}

// appendTail adds rows, which follow all rows of m, to its base or as a new segment. So the
// end of a growing table is written once, and not merged again and again.
func (c *Change) appendTail(m *segment.Manifest, rows []kv.Pair) error {
	baseCount := c.countBaseRuns(m)
	if baseCount == maxBaseRunCount || sumRuns(m.Runs).DecodedBytes+int64(countBytes(rows)) > int64(c.config.SegmentBytes) {
		rowEnd := m.GetRowKeys().End
		keys := kv.Range{Begin: segment.MakeSeparator(rowEnd[:len(rowEnd)-1], rows[0].Key), End: m.Keys.End}
		m.Keys.End = keys.Begin
		return c.writeSegments(keys, rows)
	}
	run, err := c.writeRun(m.Keys.Begin, rows, true)
	m.Runs = slices.Insert(slices.Clone(m.Runs), len(m.Runs)-baseCount, run)
	return err
}

func (c *Change) countBaseRuns(m *segment.Manifest) int {
	count := 1
	for ; count < min(len(m.Runs), maxBaseRunCount); count++ {
		older, newer := &m.Runs[len(m.Runs)-count], &m.Runs[len(m.Runs)-count-1]
		if newer.DecodedBytes < int64(c.config.TailBytes) || bytes.Compare(newer.FirstKey, older.LastKey) <= 0 {
			break
		}
	}
	return count
}

// sumRuns returns a run with the total sizes of runs.
func sumRuns(runs []sortedrun.Run) (sum sortedrun.Run) {
	for _, run := range runs {
		sum.RowCount, sum.DecodedBytes, sum.StoredBytes = sum.RowCount+run.RowCount, sum.DecodedBytes+run.DecodedBytes, sum.StoredBytes+run.StoredBytes
	}
	return sum
}

// countMergedRuns returns how many of the newest runs of m are merged with rows: up to the oldest delta,
// or the base, that is small beside all that is newer. The sizes of the runs therefore grow geometrically.
// Row counts are compared too, because a tombstone is small and frees a whole row.
func (c *Change) countMergedRuns(m *segment.Manifest, rows []kv.Pair, maxMergeBytes int64) (runCount int) {
	deltaCount := len(m.Runs) - c.countBaseRuns(m)
	newer := sortedrun.Run{RowCount: int64(len(rows)), DecodedBytes: int64(countBytes(rows))}
	for index := 0; index <= deltaCount && len(rows) > 0; index++ {
		endIndex, factor := index+1, float64(c.config.FanOut-1)
		if index == deltaCount {
			endIndex = len(m.Runs)
			factor = minBaseShare + (maxBaseShare-minBaseShare)*float64(crc32.ChecksumIEEE(m.Runs[endIndex-1].Prefix))/(1<<32)
		}
		older := sumRuns(m.Runs[index:endIndex])
		total := sumRuns([]sortedrun.Run{newer, older})
		if total.StoredBytes > maxMergeBytes && deltaCount < maxDeltaCount {
			break
		}
		if total.StoredBytes <= int64(c.config.BlockBytes) ||
			float64(newer.DecodedBytes) >= factor*float64(older.DecodedBytes) || float64(newer.RowCount) >= factor*float64(older.RowCount) {
			runCount = endIndex
		}
		newer = total
	}
	return runCount
}

// mergeRows returns the rows of the newest runCount runs of m, overridden by newer.
func (c *Change) mergeRows(m *segment.Manifest, runCount int, newer []kv.Pair) ([]kv.Pair, error) {
	if runCount == 0 {
		return newer, nil
	}
	rows := make([]kv.Pair, 0, len(newer)+int(sumRuns(m.Runs[:runCount]).RowCount))
	err := c.region.ScanRuns(m.Runs[:runCount], m.Keys, func(key, value []byte) error {
		order := 1
		for len(newer) > 0 && order != 0 {
			if order = bytes.Compare(newer[0].Key, key); order > 0 {
				break
			}
			rows, newer = append(rows, newer[0]), newer[1:]
		}
		if order != 0 {
			rows = append(rows, kv.Pair{Key: key, Value: value})
		}
		return nil
	})
	return append(rows, newer...), err
}
