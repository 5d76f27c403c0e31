package stress

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// counters is a table whose transactions each raise one row's version by one.
type counters struct {
	versionedTable
	data     *dataset.Dataset
	ledgers  []*dataset.LedgerWriter
	versions *dataset.VersionTracker
}

func newCounters(e *dataset.Environment, d *dataset.Dataset, name string, rowCount int64, rowSize int) *counters {
	c := &counters{versionedTable: newVersionedTable(e, d, name, rowCount, rowSize), data: d}
	c.versions = dataset.NewVersionTracker(&c.Table)
	return c
}

// Prepare registers this run's front ends.
func (c *counters) Prepare(ctx context.Context) (err error) {
	c.ledgers, err = c.data.OpenLedgers(ctx, c.environment.Pool)
	return err
}

// CompleteLedgers stores the outcomes of this run.
func (c *counters) CompleteLedgers(ctx context.Context) error {
	return c.data.CompleteLedgers(ctx, c.environment.Pool[0], c.ledgers)
}

// increment is a single-row update, which commits in one phase. It returns the new version.
func (c *counters) increment(ctx context.Context, frontendIndex int, mode frontend.Mode, rowID int64) (int64, error) {
	ledger := c.ledgers[frontendIndex]
	writerID := ledger.TakeID()
	var row table.Row
	commitTS, err := c.environment.Pool[frontendIndex].Execute(ctx, mode, func(t *frontend.Transaction) (err error) {
		if row, err = t.LockRow(ctx, &c.Table, rowID); err != nil {
			return err
		}
		row.Columns[columnVersion]++
		row.Columns[columnWriterID] = writerID
		return t.UpdateRow(&c.Table, &row)
	})
	ledger.RecordOutcome(writerID, err)
	if err != nil {
		return 0, err
	}
	return row.Columns[columnVersion], c.versions.RecordCommit(rowID, row.Columns[columnVersion], commitTS)
}

// Check compares the sum of the versions with the outcomes of all runs.
func (c *counters) Check(ctx context.Context) error {
	timestamp, release, err := dataset.HoldSnapshot(ctx, c.environment.Pool[0])
	if err != nil {
		return err
	}
	defer release()
	ledgers, err := c.data.ReadLedgers(ctx, c.environment, timestamp, c.ledgers)
	if err != nil {
		return err
	}
	var versionSum atomic.Int64
	err = c.checkAllRowsAt(ctx, timestamp, func(row table.Row) error {
		versionSum.Add(row.Columns[columnVersion])
		writerID := row.Columns[columnWriterID]
		if ledger := ledgers[dataset.GetLedgerNumber(writerID)]; ledger != nil && ledger.Exceptions[writerID] == dataset.Failed {
			return measure.Violationf("%s %d was written by transaction %d, which was reported as failed", c.Name, row.ID, writerID)
		}
		return c.versions.CheckRead(row.ID, row.Columns[columnVersion], timestamp)
	})
	if err != nil {
		return err
	}
	var acknowledged, undetermined int64
	isComplete := true
	for _, ledger := range ledgers {
		if isComplete = isComplete && ledger.IsComplete; ledger.IsComplete {
			acknowledged += ledger.CountOutcomes(dataset.Acknowledged)
			undetermined += ledger.CountOutcomes(dataset.Undetermined)
		}
	}
	if sum := versionSum.Load(); sum < acknowledged || isComplete && sum > acknowledged+undetermined {
		return measure.Violationf("%s has %d updates, but %d were acknowledged and %d undetermined", c.Name, sum, acknowledged, undetermined)
	}
	return nil
}

const wideRowSize = 27_000

// WideRows reads rows of 27 KB that do not compress, and updates one in four.
type WideRows struct{ *counters }

// NewWideRows returns the workload on d.
func NewWideRows(e *dataset.Environment, d *dataset.Dataset) *WideRows {
	w := &WideRows{newCounters(e, d, "wide_row", d.RowCount, wideRowSize)}
	w.Incompressible = true
	return w
}

// Run issues transactions until the window stops.
func (w *WideRows) Run(ctx context.Context) error {
	e := w.environment
	readRows, writtenRows := dataset.NewZipf(w.rowCount, dataset.ReadSkew), dataset.NewZipf(w.rowCount, dataset.WriteSkew)
	e.Driver.Run(e.Recorder, len(e.Pool), func(frontendIndex int, random *rand.Rand) measure.Session {
		return func() (measure.Kind, error) {
			if random.IntN(4) > 0 {
				return measure.Kind{Name: "read"}, w.read(ctx, e.Pool[frontendIndex], readRows.DrawID(random))
			}
			_, err := w.increment(ctx, frontendIndex, frontend.Pessimistic, writtenRows.DrawID(random))
			return measure.Kind{Name: "update", IsWrite: true}, err
		}
	})
	return w.CompleteLedgers(ctx)
}

func (w *WideRows) read(ctx context.Context, f *frontend.Frontend, rowID int64) error {
	snapshot, err := f.BeginSnapshot(ctx)
	if err != nil {
		return err
	}
	row, err := snapshot.GetRow(ctx, &w.Table, rowID)
	if err != nil {
		return err
	}
	return w.versions.CheckRead(rowID, row.Columns[columnVersion], snapshot.Timestamp)
}
