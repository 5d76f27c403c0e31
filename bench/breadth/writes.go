package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	// A statement has statementRowCount rows, or as many as fit in statementBytes.
	statementRowCount = 1000
	statementBytes    = 4 << 20
	bulkSessionCount  = 8
	hotRowWaiterCount = 20
)

// statement changes or locks rows, which have their new content.
type statement func(ctx context.Context, v *view, t *frontend.Transaction, rows []table.Row) error

func insertRows(ctx context.Context, v *view, t *frontend.Transaction, rows []table.Row) error {
	return t.InsertRows(ctx, v.Table, rows, v.indexes...)
}

func updateRows(ctx context.Context, v *view, t *frontend.Transaction, rows []table.Row) (err error) {
	if t.IsPessimistic() {
		err = lockRows(ctx, v, t, rows)
	}
	for index := 0; err == nil && index < len(rows); index++ {
		err = t.UpdateRow(v.Table, &rows[index])
	}
	if err == nil && t.IsPipelined() {
		_, err = t.GetMemBuffer().Flush(false)
	}
	return err
}

// deleteRows is for a table without indexes.
func deleteRows(_ context.Context, v *view, t *frontend.Transaction, rows []table.Row) (err error) {
	for index := 0; err == nil && index < len(rows); index++ {
		err = t.Delete(v.EncodeKey(rows[index].ID))
	}
	return err
}

func lockRows(ctx context.Context, v *view, t *frontend.Transaction, rows []table.Row) error {
	forUpdateTS, err := v.frontend.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = v.EncodeKey(row.ID)
	}
	return t.LockKeys(ctx, kv.NewLockCtx(forUpdateTS, v.frontend.LockWaitTimeout.Milliseconds(), time.Now()), keys...)
}

func (v *view) getStatementRowCount() int64 {
	return int64(min(statementRowCount, statementBytes/v.rowBytes))
}

// forEachBatch returns the operation that calls step with all rows, batchRowCount at a time.
func (v *view) forEachBatch(batchRowCount int64, workerCount int, step func(context.Context, []table.Row) error) operation {
	return repeat((v.endID-v.firstID+batchRowCount-1)/batchRowCount, workerCount, func(ctx context.Context, index int64) error {
		firstID := v.firstID + index*batchRowCount
		return step(ctx, v.makeRows(firstID, min(v.endID, firstID+batchRowCount)))
	})
}

// execute runs change on rows as one transaction.
func (v *view) execute(ctx context.Context, mode frontend.Mode, change statement, rows []table.Row) error {
	_, err := v.frontend.Execute(ctx, mode, func(t *frontend.Transaction) error { return change(ctx, v, t, rows) })
	return err
}

// applyIn runs change on all rows, as statements of t.
func (v *view) applyIn(ctx context.Context, t *frontend.Transaction, change statement) error {
	return v.forEachBatch(v.getStatementRowCount(), 1, func(ctx context.Context, rows []table.Row) error { return change(ctx, v, t, rows) })(ctx)
}

// writer runs change on all rows of v, and returns when the client has its acknowledgements.
type writer func(ctx context.Context, v *view, change statement) error

// inTransactions writes transactions of rowCount rows, or of one full statement if that is smaller, from sessionCount sessions.
func inTransactions(mode frontend.Mode, rowCount int64, sessionCount int) writer {
	return func(ctx context.Context, v *view, change statement) error {
		return v.forEachBatch(min(rowCount, v.getStatementRowCount()), sessionCount, func(ctx context.Context, rows []table.Row) error {
			return v.execute(ctx, mode, change, rows)
		})(ctx)
	}
}

func inOneTransaction(mode frontend.Mode) writer {
	return func(ctx context.Context, v *view, change statement) error {
		_, err := v.frontend.Execute(ctx, mode, func(t *frontend.Transaction) error { return v.applyIn(ctx, t, change) })
		return err
	}
}

var inBulk = inTransactions(frontend.Optimistic, statementRowCount, bulkSessionCount)

// apply returns the operation that writes all rows and waits until no lock remains.
func (v *view) apply(write writer, change statement) operation {
	return chain(func(ctx context.Context) error { return write(ctx, v, change) }, v.waitUntilUnlocked)
}

// applyInBatches is the untimed way to change all rows. It moves v to a timestamp after the change.
func (v *view) applyInBatches(ctx context.Context, change statement) error {
	return chain(v.apply(inBulk, change), v.refreshTimestamp)(ctx)
}

// deleteFirstRows deletes the rows below endID.
func (v *view) deleteFirstRows(ctx context.Context, endID int64) error {
	deleted := *v
	deleted.endID, v.firstID = endID, endID
	return chain(deleted.apply(inBulk, deleteRows), v.refreshTimestamp)(ctx)
}

// measureAndCheck times an operation after which the table must equal v.
func (s *session) measureAndCheck(ctx context.Context, v *view, timed operation) error {
	if err := s.measure(ctx, timed); err != nil {
		return err
	}
	return v.checkContent(ctx)
}

// tableCase is a case on a table of its own.
type tableCase func(ctx context.Context, s *session, v *view) error

func timeInsert(write writer) tableCase {
	return func(ctx context.Context, s *session, v *view) error {
		return s.measureAndCheck(ctx, v, v.apply(write, insertRows))
	}
}

func timeUpdate(write writer) tableCase {
	return func(ctx context.Context, s *session, v *view) error {
		v.version++
		return s.measureAndCheck(ctx, v, v.apply(write, updateRows))
	}
}

func timeDelete(ctx context.Context, s *session, v *view) error {
	return s.measureAndCheck(ctx, v, func(ctx context.Context) error { return v.deleteFirstRows(ctx, v.endID) })
}

// inOpenTransaction calls body with a new transaction, and rolls it back unless body has ended it.
func (v *view) inOpenTransaction(ctx context.Context, mode frontend.Mode, body func(*frontend.Transaction) error) error {
	t, err := v.frontend.Begin(ctx, mode)
	if err != nil {
		return err
	}
	if err = body(t); t.Valid() {
		err = errors.Join(err, t.Rollback())
	}
	return err
}

func (v *view) rollBack(t *frontend.Transaction) operation {
	return chain(func(context.Context) error { return t.Rollback() }, v.waitUntilUnlocked)
}

func timePipelinedRollback(ctx context.Context, s *session, v *view) error {
	return v.inOpenTransaction(ctx, frontend.Pipelined, func(t *frontend.Transaction) error {
		err := v.applyIn(ctx, t, insertRows)
		if err == nil {
			_, err = t.GetMemBuffer().Flush(true)
		}
		if err := cmp.Or(err, t.GetMemBuffer().FlushWait()); err != nil {
			return err
		}
		if err := v.checkLockCount(ctx, v.rowCount); err != nil {
			return err
		}
		v.endID = v.firstID
		return s.measureAndCheck(ctx, v, v.rollBack(t))
	})
}

func timeLocking(ctx context.Context, s *session, v *view) error {
	return v.inOpenTransaction(ctx, frontend.PessimisticUnfair, func(t *frontend.Transaction) error {
		if err := s.measure(ctx, func(ctx context.Context) error { return v.applyIn(ctx, t, lockRows) }); err != nil {
			return err
		}
		return v.checkLockCount(ctx, v.rowCount)
	})
}

// timeSerialLocking locks one row in each statement, as SELECT FOR UPDATE does.
func timeSerialLocking(ctx context.Context, s *session, v *view) error {
	return v.inOpenTransaction(ctx, frontend.Pessimistic, func(t *frontend.Transaction) error {
		err := s.measure(ctx, repeat(v.rowCount, 1, func(ctx context.Context, rowID int64) error {
			row, err := t.LockRow(ctx, v.Table, rowID)
			return cmp.Or(err, v.checkRow(row, rowID))
		}))
		if err != nil {
			return err
		}
		return v.checkLockCount(ctx, v.rowCount)
	})
}

// timeWhileLocked times the result of build while a transaction has a pessimistic lock on every row.
func timeWhileLocked(build func(*view, *frontend.Transaction) operation) tableCase {
	return func(ctx context.Context, s *session, v *view) error {
		return v.inOpenTransaction(ctx, frontend.PessimisticUnfair, func(t *frontend.Transaction) error {
			if err := cmp.Or(v.applyIn(ctx, t, lockRows), v.refreshTimestamp(ctx)); err != nil {
				return err
			}
			return s.measureAndCheck(ctx, v, build(v, t))
		})
	}
}

// timeDuplicateInserts inserts each existing row again, in a transaction of its own.
func timeDuplicateInserts(ctx context.Context, s *session, v *view) error {
	duplicate := *v
	duplicate.version++
	return s.measureAndCheck(ctx, v, duplicate.forEachBatch(1, 1, func(ctx context.Context, rows []table.Row) error {
		return v.inOpenTransaction(ctx, frontend.Pessimistic, func(t *frontend.Transaction) error {
			err := insertRows(ctx, v, t, rows)
			if err == nil {
				return measure.Violationf("row %d was inserted twice", rows[0].ID)
			} else if tikverr.IsErrKeyExist(err) {
				return nil
			}
			return err
		})
	}))
}

// timeHotRow increments the version of a table's only row from many sessions.
func timeHotRow(ctx context.Context, s *session) error {
	v, err := s.loadTable(ctx, shape{rowCount: 1, rowBytes: narrowRowBytes})
	if err != nil {
		return err
	}
	v.version = s.scaleSize(300)
	return s.measureAndCheck(ctx, &v, repeat(v.version, hotRowWaiterCount, func(ctx context.Context, _ int64) error {
		_, err := v.frontend.Execute(ctx, frontend.Pessimistic, func(t *frontend.Transaction) error {
			row, err := t.LockRow(ctx, v.Table, 0)
			if row.Columns[versionColumn]++; err != nil {
				return err
			}
			return t.UpdateRow(v.Table, &row)
		})
		return err
	}))
}

// timeDequeues reads and deletes the first row, again and again, behind deleted rows.
func timeDequeues(ctx context.Context, s *session, v *view) error {
	count := s.limitSize(100)
	if err := v.deleteFirstRows(ctx, v.endID-count); err != nil {
		return err
	}
	return s.measureAndCheck(ctx, v, repeat(count, 1, func(ctx context.Context, _ int64) error {
		if err := cmp.Or(v.refreshTimestamp(ctx), v.queryLimit(ctx, 0, 1)); err != nil {
			return err
		}
		v.firstID++
		return v.execute(ctx, frontend.Optimistic, deleteRows, v.makeRows(v.firstID-1, v.firstID))
	}))
}

// timeCachedCounts repeats a count with TiDB's coprocessor cache, and then checks that a write invalidates it.
func timeCachedCounts(ctx context.Context, s *session, v *view) error {
	count := countRowsWithCache(v, "")
	countAgain := func(ctx context.Context, index int64) error {
		return cmp.Or(v.refreshTimestamp(ctx), count(ctx, index))
	}
	if err := cmp.Or(s.measure(ctx, repeat(s.limitSize(30), 1, countAgain)), v.deleteFirstRows(ctx, 1)); err != nil {
		return err
	}
	return countAgain(ctx, 0)
}

// timeDrop destroys the tables in turn, as TiDB's garbage collector does after DROP TABLE.
func (s *session) timeDrop(ctx context.Context, views ...*view) error {
	var drops, checks []operation
	for _, v := range views {
		keys := v.getAllKeys()
		v.endID = v.firstID
		drops = append(drops, func(ctx context.Context) error { return v.frontend.Store.UnsafeDestroyRange(ctx, keys.Start, keys.End) })
		checks = append(checks, v.checkContent)
	}
	if err := s.measure(ctx, chain(drops...)); err != nil {
		return err
	}
	return chain(checks...)(ctx)
}

func timeTableDrop(ctx context.Context, s *session, v *view) error { return s.timeDrop(ctx, v) }

func timeSmallTableDrops(ctx context.Context, s *session) error {
	views := make([]*view, s.scaleSize(30))
	for index := range views {
		v, err := s.loadTable(ctx, shape{rowCount: 100, rowBytes: narrowRowBytes})
		if views[index] = &v; err != nil {
			return err
		}
	}
	return s.timeDrop(ctx, views...)
}
