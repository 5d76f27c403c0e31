package frontend

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// TiDB's default limits.
const (
	// DefaultLockWaitTimeout is that of innodb_lock_wait_timeout.
	DefaultLockWaitTimeout = 50 * time.Second

	statementRetryLimit = 256 // pessimistic-txn.max-retry-count
	commitRetryLimit    = 10  // tidb_retry_limit
)

// Mode selects how a transaction takes its locks.
type Mode int

// The modes of a transaction. Pessimistic is TiDB's default.
const (
	// Pessimistic uses fair locking: a woken waiter receives the lock.
	Pessimistic Mode = iota
	// PessimisticUnfair uses the normal wake-up mode: a woken waiter retries its statement.
	PessimisticUnfair
	Optimistic
	// Pipelined flushes its writes before the commit.
	Pipelined
)

// Transaction is a SQL transaction. It is not safe for concurrent use.
type Transaction struct {
	*transaction.KVTxn
	frontend *Frontend
	mode     Mode
	buffer   []byte
}

// Begin starts a transaction with TiDB's defaults: async commit, one-phase
// commit and fast assertions.
func (f *Frontend) Begin(ctx context.Context, mode Mode) (*Transaction, error) {
	startTS, err := f.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	options := []tikv.TxnOption{tikv.WithStartTS(startTS)}
	if mode == Pipelined {
		options = append(options, tikv.WithPipelinedMemDB())
	}
	txn, err := f.Store.Begin(options...)
	if err != nil {
		return nil, err
	}
	if mode == Pessimistic || mode == PessimisticUnfair {
		txn.SetPessimistic(true)
	}
	txn.SetEnableAsyncCommit(mode != Pipelined)
	txn.SetEnable1PC(mode != Pipelined)
	txn.SetAssertionLevel(kvrpcpb.AssertionLevel_Fast)
	return &Transaction{KVTxn: txn, frontend: f, mode: mode}, nil
}

var conflictBackoff = retry.Backoff{InitialDelay: time.Millisecond, MaxDelay: 100 * time.Millisecond, HasJitter: true}

// Execute runs body in a transaction and commits it. As in TiDB, only an
// optimistic transaction is run again after a conflict.
func (f *Frontend) Execute(ctx context.Context, mode Mode, body func(*Transaction) error) (commitTS uint64, err error) {
	for attempt := 0; ; attempt++ {
		commitTS, err = f.executeOnce(ctx, mode, body)
		if err == nil || mode != Optimistic || attempt == commitRetryLimit || !isConflict(err) {
			return commitTS, err
		}
		time.Sleep(conflictBackoff.GetDelay(attempt))
	}
}

func (f *Frontend) executeOnce(ctx context.Context, mode Mode, body func(*Transaction) error) (uint64, error) {
	t, err := f.Begin(ctx, mode)
	if err != nil {
		return 0, err
	}
	f.setActive(t.StartTS(), true)
	defer f.setActive(t.StartTS(), false)
	if err := body(t); err != nil {
		_ = t.Rollback() // locks that a failed rollback leaves behind expire
		return 0, classifyError(err)
	}
	return t.Commit(ctx)
}

// Commit commits the transaction and returns its commit timestamp.
func (t *Transaction) Commit(ctx context.Context) (uint64, error) {
	if err := t.KVTxn.Commit(ctx); err != nil {
		return 0, classifyError(fmt.Errorf("commit of start_ts %d: %w", t.StartTS(), err))
	}
	commitTS := transaction.TxnProbe{KVTxn: t.KVTxn}.GetCommitTS()
	t.frontend.maxCommitTS.Raise(commitTS)
	return commitTS, nil
}

// IsUndetermined reports whether a transaction that returned err may have committed.
func IsUndetermined(err error) bool { return tikverr.IsErrorUndetermined(err) }

func isConflict(err error) bool {
	var retryable *tikverr.ErrRetryable
	return tikverr.IsErrWriteConflict(err) || errors.As(err, &retryable)
}

// classifyError turns constraint errors into violations: the workloads insert
// only new keys and update only existing ones.
func classifyError(err error) error {
	var assertion *tikverr.ErrAssertionFailed
	if tikverr.IsErrKeyExist(err) || errors.As(err, &assertion) {
		return measure.Violationf("%v", err)
	}
	return err
}

// errLockedWithConflict means that fair locking acquired a key whose newest
// version is above for_update_ts. The statement runs again and keeps the lock.
var errLockedWithConflict = errors.New("locked with conflict")

// runStatement runs a pessimistic statement, with a fresh for_update_ts for each attempt.
func (t *Transaction) runStatement(ctx context.Context, attempt func(*kv.LockCtx) error) error {
	if t.mode == Pessimistic {
		t.StartAggressiveLocking()
	}
	err := t.retryStatement(ctx, attempt)
	if t.IsInAggressiveLockingMode() {
		if err == nil {
			t.DoneAggressiveLocking(ctx)
		} else {
			t.CancelAggressiveLocking(ctx)
		}
	}
	return err
}

func (t *Transaction) retryStatement(ctx context.Context, attempt func(*kv.LockCtx) error) error {
	waitStart := time.Now()
	for retryCount := 0; ; retryCount++ {
		forUpdateTS, err := t.frontend.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		lockContext := kv.NewLockCtx(forUpdateTS, t.frontend.LockWaitTimeout.Milliseconds(), waitStart)
		if err = attempt(lockContext); err == nil {
			if lockContext.MaxLockedWithConflictTS == 0 {
				return nil
			}
			err = errLockedWithConflict
		}
		if retryCount == statementRetryLimit || !isStatementRetryable(err) {
			return fmt.Errorf("statement of start_ts %d, after %d retries: %w", t.StartTS(), retryCount, err)
		}
		if t.IsInAggressiveLockingMode() {
			t.RetryAggressiveLocking(ctx)
		}
	}
}

func isStatementRetryable(err error) bool {
	var deadlock *tikverr.ErrDeadlock
	return errors.Is(err, errLockedWithConflict) || tikverr.IsErrWriteConflict(err) ||
		errors.As(err, &deadlock) && deadlock.IsRetryable
}

// LockRow is a statement that locks one existing row and returns its newest version.
func (t *Transaction) LockRow(ctx context.Context, tbl *table.Table, rowID int64) (table.Row, error) {
	key := tbl.EncodeKey(rowID)
	var value []byte
	err := t.runStatement(ctx, func(lockContext *kv.LockCtx) error {
		lockContext.InitReturnValues(1)
		err := t.LockKeys(ctx, lockContext, key)
		value = lockContext.Values[string(key)].Value
		return err
	})
	if err != nil {
		return table.Row{}, err
	}
	return decodeExistingRow(tbl, rowID, value, t.StartTS())
}

// UpdateRow buffers a new version of an existing row.
func (t *Transaction) UpdateRow(tbl *table.Table, row *table.Row) error {
	t.buffer = tbl.EncodeRow(t.buffer[:0], row)
	return t.GetMemBuffer().SetWithFlags(tbl.EncodeKey(row.ID), t.buffer, kv.SetAssertExist)
}

// ReplaceIndexEntry buffers the move of a row's entry in a plain index. TiDB does not lock such entries.
func (t *Transaction) ReplaceIndexEntry(index *table.Index, before, after *table.Row) error {
	key, _ := index.EncodeEntry(before)
	if err := t.GetMemBuffer().DeleteWithFlags(key, kv.SetAssertExist); err != nil {
		return err
	}
	key, value := index.EncodeEntry(after)
	return t.GetMemBuffer().SetWithFlags(key, value, kv.SetAssertNotExist)
}

// InsertRow is InsertRows with one row.
func (t *Transaction) InsertRow(ctx context.Context, tbl *table.Table, row *table.Row, indexes ...*table.Index) error {
	return t.InsertRows(ctx, tbl, []table.Row{*row}, indexes...)
}

// InsertRows is a statement that inserts rows and their index entries. The row
// keys and the unique index keys must not exist: a pessimistic transaction checks
// that by locking them, the others when they send them.
func (t *Transaction) InsertRows(ctx context.Context, tbl *table.Table, rows []table.Row, indexes ...*table.Index) error {
	var uniqueKeys [][]byte
	for i := range rows {
		t.buffer = tbl.EncodeRow(t.buffer[:0], &rows[i])
		if err := t.insertKey(tbl.EncodeKey(rows[i].ID), t.buffer, &uniqueKeys); err != nil {
			return err
		}
		for _, index := range indexes {
			key, value := index.EncodeEntry(&rows[i])
			var err error
			if index.Unique {
				err = t.insertKey(key, value, &uniqueKeys)
			} else {
				err = t.GetMemBuffer().SetWithFlags(key, value, kv.SetAssertNotExist)
			}
			if err != nil {
				return err
			}
		}
	}
	switch t.mode {
	case Optimistic:
		return nil
	case Pipelined:
		_, err := t.GetMemBuffer().Flush(false)
		return err
	}
	return t.runStatement(ctx, func(lockContext *kv.LockCtx) error {
		// Without this result, client-go's own check of the assertions takes the keys to exist.
		lockContext.InitCheckExistence(len(uniqueKeys))
		// A failed lock request clears this flag, so each attempt sets it.
		for _, key := range uniqueKeys {
			t.GetMemBuffer().UpdateFlags(key, kv.SetPresumeKeyNotExists)
		}
		return t.LockKeys(ctx, lockContext, uniqueKeys...)
	})
}

// insertKey buffers a key that must not exist, and appends it to uniqueKeys.
func (t *Transaction) insertKey(key, value []byte, uniqueKeys *[][]byte) error {
	*uniqueKeys = append(*uniqueKeys, key)
	return t.GetMemBuffer().SetWithFlags(key, value, kv.SetAssertNotExist, kv.SetPresumeKeyNotExists, kv.SetNewlyInserted)
}
