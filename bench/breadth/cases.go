package main

import (
	"context"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	concurrentSessionCount = 32
	// scanCount is how often a case reads a whole table.
	scanCount = 3
)

var (
	scanForward    = ignoreIndex((*view).scanForward)
	scanReverse    = ignoreIndex((*view).scanReverse)
	queryAllRows   = ignoreIndex((*view).queryAllRows)
	queryFirstRows = ignoreIndex((*view).queryFirstRows)
)

// readCase is count reads of the group's table. If isCountScaled is false, only the table grows with the scale.
type readCase struct {
	name          string
	prepare       reader
	count         int64
	workerCount   int
	isCountScaled bool
	isOld         bool
}

func newPointReads(name string, prepare reader, usualCount int64, workerCount int) readCase {
	return readCase{name: name, prepare: prepare, count: usualCount, workerCount: workerCount, isCountScaled: true}
}

func newScans(name string, prepare reader, count int64) readCase {
	return readCase{name: name, prepare: prepare, count: count, workerCount: 1}
}

func (c readCase) atOldSnapshot() readCase {
	c.isOld = true
	return c
}

func (c readCase) run(ctx context.Context, s *session) error {
	v, count := &s.newest, s.limitSize(c.count)
	if c.isOld {
		v = &s.old
	}
	if c.isCountScaled {
		count = s.scaleSize(c.count)
	}
	return s.measure(ctx, repeat(count, c.workerCount, c.prepare(v, c.name)))
}

func listReads(reads ...readCase) (cases []benchmarkCase) {
	for _, c := range reads {
		cases = append(cases, benchmarkCase{c.name, c.run})
	}
	return cases
}

func (s *session) scaleShape(usual shape) shape {
	usual.rowCount = s.scaleSize(usual.rowCount)
	return usual
}

func loadRows(usual shape) func(context.Context, *session) error {
	return func(ctx context.Context, s *session) (err error) {
		s.newest, err = s.loadTable(ctx, s.scaleShape(usual))
		return err
	}
}

// loadVersions updates all rows updateCount times. The old snapshot precedes the middle update.
func (s *session) loadVersions(ctx context.Context, rowCount, updateCount int64) (err error) {
	s.newest, err = s.loadTable(ctx, shape{rowCount: rowCount, rowBytes: narrowRowBytes})
	for update := int64(0); err == nil && update < updateCount; update++ {
		if update == updateCount/2 {
			s.old = s.newest
		}
		s.newest.version++
		err = s.newest.applyInBatches(ctx, updateRows)
	}
	return err
}

func loadOneUpdate(ctx context.Context, s *session) error {
	return s.loadVersions(ctx, s.scaleSize(20_000), 1)
}

func loadManyVersions(ctx context.Context, s *session) error {
	return s.loadVersions(ctx, s.limitSize(1000), s.scaleSize(30))
}

// loadDeletedRows leaves a few rows behind many deleted ones.
func loadDeletedRows(ctx context.Context, s *session) (err error) {
	deletedCount := s.scaleSize(10_000)
	if s.newest, err = s.loadTable(ctx, shape{rowCount: deletedCount + 100, rowBytes: narrowRowBytes}); err != nil {
		return err
	}
	return s.newest.deleteFirstRows(ctx, deletedCount)
}

func newTableCase(name string, create func(*session, context.Context, shape) (view, error), usual shape, run tableCase) benchmarkCase {
	return benchmarkCase{name, func(ctx context.Context, s *session) error {
		v, err := create(s, ctx, s.scaleShape(usual))
		if err != nil {
			return err
		}
		return run(ctx, s, &v)
	}}
}

func onEmptyTable(name string, usual shape, run tableCase) benchmarkCase {
	return newTableCase(name, (*session).createTable, usual, run)
}

func onLoadedTable(name string, usual shape, run tableCase) benchmarkCase {
	return newTableCase(name, (*session).loadTable, usual, run)
}

func newNarrowShape(rowCount, regionCount int64, indexedColumns ...int) shape {
	return shape{rowCount: rowCount, rowBytes: narrowRowBytes, regionCount: regionCount, indexedColumns: indexedColumns}
}

func newTimestampCase(name string, usualCount int64, workerCount int) benchmarkCase {
	return benchmarkCase{name, func(ctx context.Context, s *session) error {
		return s.measure(ctx, getTimestamps(s.frontend, s.scaleSize(usualCount), workerCount))
	}}
}

func newWideGroup(name string, rowCount int64, rowBytes int) group {
	usual := shape{rowCount: rowCount, rowBytes: rowBytes}
	return group{name, loadRows(usual), append(listReads(
		newPointReads("get", getRow, 5*rowCount, bulkSessionCount),
		newScans("count", countRows, 100),
		newScans("filter", filterRows, 20),
		newScans("scan", scanForward, scanCount),
	), onEmptyTable("insert", usual, timeInsert(inBulk)))}
}

// listGroups returns all cases. The group with many regions is last, because its regions outlast it.
func listGroups() []group {
	pipelinedShape := shape{rowCount: 100_000, rowBytes: 200}
	serially := inTransactions(frontend.Pessimistic, 1, 1)
	return []group{
		{"timestamps", nil, []benchmarkCase{
			newTimestampCase("serial", 2000, 1),
			newTimestampCase("concurrent", 1000, concurrentSessionCount),
		}},
		{"table", loadRows(newNarrowShape(200_000, bulkSessionCount, randomColumn)), listReads(
			newPointReads("get-serial", getRow, 1000, 1),
			newPointReads("get-concurrent", getRow, 20_000, concurrentSessionCount),
			newPointReads("get-max-timestamp-serial", getLatestRow, 1000, 1),
			newPointReads("get-max-timestamp-concurrent", getLatestRow, 20_000, concurrentSessionCount),
			newPointReads("batch-get", batchGetRows, 1000, bulkSessionCount),
			newPointReads("index-lookup", lookUpByIndex, 2000, bulkSessionCount),
			newPointReads("short-range", queryShortRange, 1000, bulkSessionCount),
			newScans("count", countRows, scanCount),
			newScans("filter", filterRows, scanCount),
			newScans("grouped-sum", sumByCategory, scanCount),
			newScans("top-n", findTopRows, scanCount),
			newScans("index-count", countIndexEntries, scanCount),
			newScans("select-all", queryAllRows, 1),
			newScans("scan-forward", scanForward, 1),
			newScans("scan-reverse", scanReverse, 1),
			newScans("analyze", analyzeTable, 1),
			newScans("analyze-index", analyzeIndex, 1),
			newScans("checksum", checksumTable, 1),
		)},
		{"coprocessor-cache", nil, []benchmarkCase{onLoadedTable("count", newNarrowShape(50_000, 1), timeCachedCounts)}},
		newWideGroup("wide-6kb", 2000, 6000),
		newWideGroup("wide-27kb", 500, 27_000),
		newWideGroup("wide-200kb", 60, 200_000),
		{"one-update", loadOneUpdate, listReads(
			newScans("old-filter", filterRows, scanCount).atOldSnapshot(),
			newScans("old-scan", scanForward, scanCount).atOldSnapshot(),
			newPointReads("old-get", getRow, 2000, bulkSessionCount).atOldSnapshot(),
			newScans("newest-filter", filterRows, scanCount),
		)},
		{"many-versions", loadManyVersions, listReads(
			newScans("old-select-all", queryAllRows, 100).atOldSnapshot(),
			newPointReads("old-get", getRow, 2000, bulkSessionCount).atOldSnapshot(),
			newPointReads("old-batch-get", batchGetRows, 500, bulkSessionCount).atOldSnapshot(),
			newScans("newest-select-all", queryAllRows, 100),
			newPointReads("newest-get", getRow, 2000, bulkSessionCount),
		)},
		{"deleted-rows", loadDeletedRows, append(listReads(
			newScans("limit", queryFirstRows, 20),
			newScans("count", countRows, 20),
			newScans("scan-reverse", scanReverse, 20),
		), onLoadedTable("dequeue", newNarrowShape(10_000, 1), timeDequeues))},
		{"small-writes", nil, []benchmarkCase{
			onEmptyTable("insert-serial", newNarrowShape(200, 1, randomColumn), timeInsert(serially)),
			onLoadedTable("update-serial", newNarrowShape(200, 1), timeUpdate(serially)),
			onLoadedTable("duplicate-key-serial", newNarrowShape(500, 1), timeDuplicateInserts),
			onLoadedTable("lock-serial", newNarrowShape(500, 1), timeSerialLocking),
			{"hot-row", timeHotRow},
		}},
		{"locks", nil, []benchmarkCase{
			onLoadedTable("acquire", newNarrowShape(10_000, 1), timeLocking),
			onLoadedTable("rollback", newNarrowShape(10_000, 1), timeWhileLocked((*view).rollBack)),
			onLoadedTable("count", newNarrowShape(10_000, 1), timeWhileLocked(func(v *view, _ *frontend.Transaction) operation {
				return repeat(20, 1, countRows(v, ""))
			})),
			onLoadedTable("update-and-commit", newNarrowShape(10_000, 1), timeUpdate(inOneTransaction(frontend.PessimisticUnfair))),
		}},
		{"bulk", nil, []benchmarkCase{
			onEmptyTable("insert", newNarrowShape(100_000, bulkSessionCount), timeInsert(inBulk)),
			onEmptyTable("insert-ascending-index", newNarrowShape(50_000, bulkSessionCount, ascendingColumn), timeInsert(inBulk)),
			onEmptyTable("insert-random-index", newNarrowShape(50_000, bulkSessionCount, randomColumn), timeInsert(inBulk)),
			onEmptyTable("insert-one-transaction", newNarrowShape(50_000, bulkSessionCount), timeInsert(inOneTransaction(frontend.Optimistic))),
			onLoadedTable("update", newNarrowShape(10_000, 1), timeUpdate(inTransactions(frontend.PessimisticUnfair, statementRowCount, 1))),
			onLoadedTable("delete", newNarrowShape(50_000, bulkSessionCount), timeDelete),
		}},
		{"pipelined", nil, []benchmarkCase{
			onEmptyTable("insert", pipelinedShape, timeInsert(inOneTransaction(frontend.Pipelined))),
			onLoadedTable("update", pipelinedShape, timeUpdate(inOneTransaction(frontend.Pipelined))),
			onEmptyTable("rollback", pipelinedShape, timePipelinedRollback),
		}},
		{"raw", loadRawTable, []benchmarkCase{
			reportLoadStep("batch-put"),
			newRawReads("get", rawTable.getRow, 10_000, concurrentSessionCount),
			newRawReads("batch-get", rawTable.batchGetRows, 500, bulkSessionCount),
			{"scan", timeRawScan},
			{"put", timeRawPuts},
		}},
		{"drop", nil, []benchmarkCase{
			{"small-tables", timeSmallTableDrops},
			onLoadedTable("large-table", newNarrowShape(100_000, bulkSessionCount), timeTableDrop),
		}},
		{"regions", loadRegions, []benchmarkCase{
			reportLoadStep("split"),
			reportLoadStep("insert"),
			{"lookup", timeRegionLookups},
			{"count", newScans("count", countRows, 1).run},
			{"lock-scan", timeLockScan},
			{"update-one-transaction", timeUpdateOfAllRegions},
			{"drop", timeDropOfAllRegions},
		}},
	}
}
