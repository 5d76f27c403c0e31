package main

import (
	"context"
	"math"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	batchGetKeyCount = 100
	// scanBatchKeyCount is client-go's default. scanBatchBytes lowers it for wide rows.
	scanBatchKeyCount = 256
	scanBatchBytes    = 8 << 20
	limitRowCount     = 10
)

// read is one checked read of a view. index numbers the repetitions of a case, and selects random rows.
type read func(ctx context.Context, index int64) error

// reader prepares a read, untimed. stream names its sequence of random rows.
type reader func(v *view, stream string) read

func ignoreIndex(step func(*view, context.Context) error) reader {
	return func(v *view, _ string) read {
		return func(ctx context.Context, _ int64) error { return step(v, ctx) }
	}
}

// getRow takes a new snapshot each time, because a snapshot caches its answers.
func getRow(v *view, stream string) read {
	return func(ctx context.Context, index int64) error {
		rowID := v.drawID(stream, index)
		row, err := v.getSnapshot().GetRow(ctx, v.Table, rowID)
		if err != nil {
			return err
		}
		return v.checkRow(row, rowID)
	}
}

// getLatestRow reads at the maximum timestamp, as TiDB's autocommit point select does.
func getLatestRow(v *view, stream string) read {
	latest := *v
	latest.timestamp = math.MaxUint64
	return getRow(&latest, stream)
}

func batchGetRows(v *view, stream string) read {
	return func(ctx context.Context, index int64) error {
		entries := make([]table.Row, batchGetKeyCount)
		for position := range entries {
			entries[position].ID = v.drawID(stream, index*batchGetKeyCount+int64(position))
		}
		rows, err := v.getSnapshot().GetRows(ctx, v.Table, entries)
		for position := 0; err == nil && position < len(rows); position++ {
			err = v.checkRow(rows[position], entries[position].ID)
		}
		return err
	}
}

// queryLimit runs SELECT * WHERE handle >= fromID LIMIT limit in the coprocessor.
func (v *view) queryLimit(ctx context.Context, fromID, limit int64) error {
	rows, err := v.getSnapshot().ScanRows(ctx, nil, v.Table, fromID, int(limit))
	firstID := max(fromID, v.firstID)
	for index := 0; err == nil && index < len(rows); index++ {
		err = v.checkRow(rows[index], firstID+int64(index))
	}
	if err != nil {
		return err
	}
	return checkEqual("the row count", int64(len(rows)), min(limit, v.endID-firstID))
}

func (v *view) queryFirstRows(ctx context.Context) error { return v.queryLimit(ctx, 0, limitRowCount) }

func (v *view) queryAllRows(ctx context.Context) error { return v.queryLimit(ctx, 0, v.rowCount+1) }

func queryShortRange(v *view, stream string) read {
	return func(ctx context.Context, index int64) error {
		return v.queryLimit(ctx, v.drawID(stream, index), batchGetKeyCount)
	}
}

// scanPairs visits keys by KvScan requests, and expects one pair for each row.
func (v *view) scanPairs(ctx context.Context, keys table.KeyRange, isReverse bool, visit func(position int64, key, value []byte) error) error {
	snapshot := v.getSnapshot()
	snapshot.SetScanBatchSize(max(2, min(scanBatchKeyCount, scanBatchBytes/v.rowBytes)))
	iterate, from, to := snapshot.Iter, keys.Start, keys.End
	if isReverse {
		iterate, from, to = snapshot.IterReverse, keys.End, keys.Start
	}
	var count int64
	cursor, err := iterate(from, to)
	for ; err == nil && cursor.Valid(); err = cursor.Next() {
		if err := visit(count, cursor.Key(), cursor.Value()); err != nil {
			return measure.Violationf("scan at %d: %v", v.timestamp, err)
		}
		if count++; count%scanBatchKeyCount == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if err != nil {
		return err
	}
	return checkEqual("the count of scanned pairs", count, v.endID-v.firstID)
}

func (v *view) scanRows(ctx context.Context, firstID, step int64) error {
	return v.scanPairs(ctx, v.GetRange(), step < 0, func(position int64, key, value []byte) error {
		row, err := v.DecodePair(key, value)
		if err != nil {
			return err
		}
		return v.checkRow(row, firstID+step*position)
	})
}

func (v *view) scanForward(ctx context.Context) error { return v.scanRows(ctx, v.firstID, 1) }

func (v *view) scanReverse(ctx context.Context) error { return v.scanRows(ctx, v.endID-1, -1) }

func (v *view) scanIndexes(ctx context.Context) error {
	for _, index := range v.indexes {
		column, previous := index.Columns[0], int64(math.MinInt64)
		err := v.scanPairs(ctx, index.GetRange(), false, func(_ int64, key, value []byte) error {
			entry, err := index.DecodeEntry(key, value)
			if err != nil {
				return err
			}
			if entry.Columns[column] <= previous {
				return measure.Violationf("index entry %v follows the value %d", entry, previous)
			}
			row := v.makeRow(entry.ID)
			previous, row.Columns[column] = entry.Columns[column], entry.Columns[column]
			return v.checkRow(row, entry.ID)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lookUpByIndex finds a row through the first index, as TiDB does in two requests.
func lookUpByIndex(v *view, stream string) read {
	return func(ctx context.Context, index int64) error {
		expected, snapshot := v.makeRow(v.drawID(stream, index)), v.getSnapshot()
		entries, err := snapshot.ScanIndexDescending(ctx, nil, v.indexes[0], expected.Columns[v.indexedColumns[0]], limitRowCount)
		if err != nil {
			return err
		}
		rows, err := snapshot.GetRows(ctx, v.Table, entries)
		if err != nil {
			return err
		}
		if len(rows) != 1 {
			return measure.Violationf("the index has %d entries for row %d, expected 1", len(rows), expected.ID)
		}
		return v.checkRow(rows[0], expected.ID)
	}
}

// getTimestamps returns count timestamps on each of workerCount goroutines. Each goroutine's must ascend.
func getTimestamps(f *frontend.Frontend, count int64, workerCount int) operation {
	return repeat(int64(workerCount), workerCount, func(ctx context.Context, _ int64) error {
		var previous uint64
		for range count {
			timestamp, err := f.GetTimestamp(ctx)
			if err != nil {
				return err
			}
			if timestamp <= previous {
				return measure.Violationf("timestamp %d follows %d", timestamp, previous)
			}
			previous = timestamp
		}
		return nil
	})
}
