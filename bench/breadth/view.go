package main

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// The integer columns of every table.
const (
	categoryColumn = iota
	// randomColumn and ascendingColumn have distinct values.
	randomColumn
	ascendingColumn
	versionColumn
	columnCount
)

const (
	categoryCount    = 100
	narrowRowBytes   = 137
	lockPollInterval = 5 * time.Millisecond
)

// shape describes a table.
type shape struct {
	rowCount int64
	rowBytes int
	// regionCount is the initial number of regions of the rows. Zero means one.
	regionCount    int64
	indexedColumns []int
}

// view is the expected content of a table at a timestamp: the rows with the
// handles from firstID to below endID, all in one version.
type view struct {
	shape
	*table.Table
	indexes  []*table.Index
	frontend *frontend.Frontend
	seed     uint64

	timestamp      uint64
	firstID, endID int64
	version        int64
}

// createTable returns the view of the rows that the caller will write to a new, empty table with its own regions.
func (s *session) createTable(ctx context.Context, tableShape shape) (view, error) {
	tables, err := dataset.CreateTemporary(ctx, s.frontend, tableShape.rowCount)
	if err != nil {
		return view{}, err
	}
	s.deletions = append(s.deletions, func(ctx context.Context) error { return tables.Drop(ctx, s.frontend) })
	v := view{
		shape: tableShape, Table: &table.Table{Name: "row", ID: tables.FirstTableID, ColumnCount: columnCount},
		frontend: s.frontend, seed: table.Mix(s.seed), endID: tableShape.rowCount,
	}
	splitKeys := append(v.listSplitKeys(v.regionCount), v.getAllKeys().Start, v.getAllKeys().End)
	for _, column := range v.indexedColumns {
		v.indexes = append(v.indexes, &table.Index{Name: "index", TableID: v.ID, ID: int64(column), Columns: []int{column}})
		splitKeys = append(splitKeys, v.GetRange().Start)
	}
	if err := dataset.SplitRegions(ctx, s.frontend, splitKeys); err != nil {
		return v, err
	}
	return v, dataset.CacheRegions(ctx, s.pool, v.getAllKeys())
}

// loadTable returns a new table with its rows.
func (s *session) loadTable(ctx context.Context, tableShape shape) (view, error) {
	v, err := s.createTable(ctx, tableShape)
	if err == nil {
		err = v.applyInBatches(ctx, insertRows)
	}
	return v, err
}

// listSplitKeys returns the keys that divide the rows into regionCount equal parts.
func (v *view) listSplitKeys(regionCount int64) (keys [][]byte) {
	for index := int64(1); index < regionCount; index++ {
		keys = append(keys, v.EncodeKey(index*v.rowCount/regionCount))
	}
	return keys
}

// getAllKeys returns the range of the rows and the index entries.
func (v *view) getAllKeys() table.KeyRange { return table.GetTableRange(v.ID, 1) }

func (v *view) getSnapshot() *frontend.Snapshot { return v.frontend.GetSnapshot(v.timestamp) }

func (v *view) makeRow(rowID int64) table.Row {
	hash := table.Mix(v.seed + uint64(rowID))
	return table.Row{ID: rowID, Size: v.rowBytes, Columns: [table.MaxColumnCount]int64{
		categoryColumn: int64(hash % categoryCount), randomColumn: int64(hash), ascendingColumn: rowID, versionColumn: v.version}}
}

func (v *view) makeRows(firstID, endID int64) []table.Row {
	rows := make([]table.Row, endID-firstID)
	for index := range rows {
		rows[index] = v.makeRow(firstID + int64(index))
	}
	return rows
}

// drawID returns the pseudo-random handle at index of the sequence that stream names.
func (v *view) drawID(stream string, index int64) int64 {
	hash := v.seed
	for _, character := range stream {
		hash = table.Mix(hash + uint64(character))
	}
	return v.firstID + int64(table.Mix(hash+uint64(index))%uint64(v.endID-v.firstID))
}

func (v *view) checkRow(actual table.Row, expectedID int64) error {
	if expected := v.makeRow(expectedID); actual != expected || expectedID < v.firstID || expectedID >= v.endID {
		return measure.Violationf("read row %v at %d, expected %v of the handles [%d, %d)", actual, v.timestamp, expected, v.firstID, v.endID)
	}
	return nil
}

func checkEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return measure.Violationf("%s is %v, expected %v", name, actual, expected)
	}
	return nil
}

func (v *view) refreshTimestamp(ctx context.Context) (err error) {
	v.timestamp, err = v.frontend.GetTimestamp(ctx)
	return err
}

// checkContent reads all rows and index entries at a new timestamp.
func (v *view) checkContent(ctx context.Context) error {
	return chain(v.refreshTimestamp, v.scanForward, v.scanIndexes)(ctx)
}

func (v *view) visitLocks(ctx context.Context, start []byte, visit func([]*txnlock.Lock) error) error {
	return txnclient.VisitLocks(ctx, v.frontend.Store, mvcc.Span{Start: start, End: v.getAllKeys().End}, math.MaxUint64, visit)
}

func (v *view) checkLockCount(ctx context.Context, expected int64) error {
	var count int64
	if err := v.visitLocks(ctx, v.getAllKeys().Start, func(locks []*txnlock.Lock) error { count += int64(len(locks)); return nil }); err != nil {
		return err
	}
	return checkEqual("the lock count", count, expected)
}

var errLockFound = errors.New("found a lock")

// waitUntilUnlocked waits for the client's background commits and rollbacks. It resolves no lock.
func (v *view) waitUntilUnlocked(ctx context.Context) error {
	for start := v.getAllKeys().Start; ; {
		err := v.visitLocks(ctx, start, func(locks []*txnlock.Lock) error { start = locks[0].Key; return errLockFound })
		if !errors.Is(err, errLockFound) {
			return err
		}
		if err := clock.Sleep(ctx, lockPollInterval); err != nil {
			return err
		}
	}
}
