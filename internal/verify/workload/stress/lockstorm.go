package stress

import (
	"context"
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	locksPerTransaction = 100
	// maxGroupSize transactions interleave their rows, so that a reader meets many
	// transactions and many readers meet each transaction.
	maxGroupSize = 100
	// readersPerLock readers, on different front ends, read each row.
	readersPerLock = 2
	readBatchSize  = 250
	// earlyReadCount point reads of each reader meet the locks before they expire.
	earlyReadCount = 2

	// remainingTTL is the life that the crashed transactions have left when the measurement starts.
	remainingTTL      = 3 * time.Second
	crashWorkerCount  = 64
	resolutionTimeout = 10 * time.Minute
)

// crashPoint is where a client stopped, which decides the transaction's final state.
type crashPoint int

const (
	afterPrewrite      crashPoint = iota // rolls back
	afterPrimaryCommit                   // commits
	afterAsyncPrewrite                   // commits, since every key is prewritten
)

// LockStormConfig describes a LockStorm.
type LockStormConfig struct {
	// TransactionCount crashed transactions leave 100 locks each.
	TransactionCount int
	ReaderCount      int
}

// LockStorm leaves the locks of crashed clients on all rows of a table, and measures how soon readers resolve them.
type LockStorm struct {
	versionedTable
	config          LockStormConfig
	groupSize       int
	crashed         []crashedTransaction
	releaseSnapshot func()
}

type crashedTransaction struct {
	startTS uint64
	// isCommitted is the state that resolution must reach.
	isCommitted, hasPrimaryLock bool
}

// NewLockStorm returns the workload on d.
func NewLockStorm(e *dataset.Environment, d *dataset.Dataset, config LockStormConfig) *LockStorm {
	groupSize := maxGroupSize
	for config.TransactionCount%groupSize != 0 {
		groupSize--
	}
	return &LockStorm{
		versionedTable: newVersionedTable(e, d, "storm", int64(config.TransactionCount)*locksPerTransaction, smallRowSize),
		config:         config, groupSize: groupSize, crashed: make([]crashedTransaction, config.TransactionCount),
	}
}

// getRowID returns a transaction's row number position. Position 0 is its primary key.
func (l *LockStorm) getRowID(transactionIndex, position int) int64 {
	group, member := transactionIndex/l.groupSize, transactionIndex%l.groupSize
	return int64((group*locksPerTransaction+position)*l.groupSize+member) + 1
}

func (l *LockStorm) checkRow(row table.Row) error {
	offset := int(row.ID - 1)
	if l.crashed[offset/(locksPerTransaction*l.groupSize)*l.groupSize+offset%l.groupSize].isCommitted {
		return l.checkVersion(row, 1)
	}
	return l.checkVersion(row, 0)
}

// Prepare runs the transactions up to their crash: eight in ten after the
// prewrite, and one in ten at each of the other points.
func (l *LockStorm) Prepare(ctx context.Context) (err error) {
	// Without this, a GC round would resolve the locks.
	if _, l.releaseSnapshot, err = dataset.HoldSnapshot(ctx, l.environment.Pool[0]); err != nil {
		return err
	}
	start := time.Now()
	err = runParallel(ctx, len(l.crashed), crashWorkerCount, func(ctx context.Context, index int) error {
		return l.crashTransaction(ctx, index, max(afterPrewrite, crashPoint(index%10-7)))
	})
	if err == nil {
		l.environment.Printf("lock-storm: %d transactions left %d locks in %.1f s", len(l.crashed), l.rowCount, time.Since(start).Seconds())
	}
	return err
}

// crashTransaction runs client-go's own commit steps, through the probes that
// it exports, and omits the later ones.
func (l *LockStorm) crashTransaction(ctx context.Context, index int, point crashPoint) error {
	f := l.environment.Pool.Get(index)
	t, err := f.Begin(ctx, frontend.Optimistic)
	if err != nil {
		return err
	}
	for position := range locksPerTransaction {
		row := l.newRow(l.getRowID(index, position), 1)
		if err := t.UpdateRow(&l.Table, &row); err != nil {
			return err
		}
	}
	committer, err := transaction.TxnProbe{KVTxn: t.KVTxn}.NewCommitter(1)
	if err != nil {
		return err
	}
	if point == afterAsyncPrewrite {
		committer.SetUseAsyncCommit()
	}
	if err := committer.PrewriteAllMutations(ctx); err != nil {
		return err
	}
	// A server may refuse async commit, which leaves an ordinary prewrite.
	l.crashed[index] = crashedTransaction{
		startTS: t.StartTS(), isCommitted: point == afterPrimaryCommit || committer.IsAsyncCommit(), hasPrimaryLock: point != afterPrimaryCommit,
	}
	if point != afterPrimaryCommit {
		return nil
	}
	commitTS, err := f.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	committer.SetCommitTS(commitTS)
	return committer.CommitMutations(ctx) // commits only the primary key
}

// Run gives all transactions the same expiry, starts the readers, and ends when no lock remains.
func (l *LockStorm) Run(ctx context.Context) error {
	e := l.environment
	expiry, err := l.sendLastHeartbeats(ctx)
	if err != nil {
		return err
	}
	for isUnlocked := false; !isUnlocked; {
		if time.Since(expiry) > resolutionTimeout {
			return fmt.Errorf("locks remain %v after their expiry", resolutionTimeout)
		}
		err := runParallel(ctx, l.config.ReaderCount, l.config.ReaderCount, func(ctx context.Context, reader int) error {
			return l.runReader(ctx, reader, expiry)
		})
		if err != nil {
			return err
		}
		// Readers resolve in the background, and drop that work when a request fails.
		if isUnlocked, err = l.waitUntilUnlocked(ctx, 10*time.Second); err != nil {
			return err
		}
	}
	e.Recorder.RecordSpan("resolving the expired locks", expiry)
	e.Recorder.SetFigure("locks", float64(l.rowCount))
	return nil
}

func (l *LockStorm) sendLastHeartbeats(ctx context.Context) (expiry time.Time, err error) {
	now, err := l.environment.Pool[0].GetTimestamp(ctx)
	if err != nil {
		return expiry, err
	}
	expiry = time.Now().Add(remainingTTL)
	return expiry, runParallel(ctx, len(l.crashed), crashWorkerCount, func(ctx context.Context, index int) error {
		crashed := l.crashed[index]
		if !crashed.hasPrimaryLock {
			return nil
		}
		ttl := oracle.ExtractPhysical(now) - oracle.ExtractPhysical(crashed.startTS) + remainingTTL.Milliseconds()
		_, _, err := transaction.SendTxnHeartBeat(tikv.NewBackofferWithVars(ctx, backoffMilliseconds, nil),
			l.environment.Pool.Get(index).Store, l.EncodeKey(l.getRowID(index, 0)), crashed.startTS, uint64(ttl))
		return err
	})
}

// runReader reads a few rows of its share while the locks are alive, and all of them after expiry.
func (l *LockStorm) runReader(ctx context.Context, reader int, expiry time.Time) error {
	shareCount := int64((l.config.ReaderCount + readersPerLock - 1) / readersPerLock)
	share := int64(reader / readersPerLock)
	first, end := 1+share*l.rowCount/shareCount, 1+(share+1)*l.rowCount/shareCount
	for rowID := first; rowID < min(first+earlyReadCount, end); rowID++ {
		l.readRows(ctx, reader, rowID, rowID+1)
	}
	if err := clock.Sleep(ctx, time.Until(expiry)); err != nil {
		return err
	}
	for ; first < end && ctx.Err() == nil; first += readBatchSize {
		l.readRows(ctx, reader, first, min(first+readBatchSize, end))
	}
	return nil
}

// readRows is one measured transaction that reads the rows [first, end).
func (l *LockStorm) readRows(ctx context.Context, reader int, first, end int64) {
	start := time.Now()
	rows := make([]table.Row, end-first)
	for i := range rows {
		rows[i].ID = first + int64(i)
	}
	snapshot, err := l.environment.Pool.Get(reader).BeginSnapshot(ctx)
	if err == nil {
		rows, err = snapshot.GetRows(ctx, &l.Table, rows)
	}
	for i := 0; err == nil && i < len(rows); i++ {
		err = l.checkRow(rows[i])
	}
	l.environment.Recorder.RecordTransaction(measure.Kind{Name: "read"}, start, err)
}

// Check verifies that each transaction reached the state that its crash point determines.
func (l *LockStorm) Check(ctx context.Context) error {
	defer l.releaseSnapshot()
	return l.checkAllRows(ctx, l.checkRow)
}
