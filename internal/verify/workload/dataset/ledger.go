package dataset

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	// sequenceBits is the width of the sequence number in a new row id. The
	// ledger's number forms the upper bits, and is zero for the initial rows.
	sequenceBits = 36
	// maxExceptionCount bounds Ledger.Exceptions. A ledger that exceeds it never becomes complete.
	maxExceptionCount = 200_000
)

// Outcome is what a front end was told about a write transaction.
type Outcome int

// The outcomes of a write transaction.
const (
	Acknowledged Outcome = iota
	Failed
	Undetermined
)

// Ledger records the outcome of every write transaction of one front end in one
// run. Each transaction takes the next id, and only outcomes other than
// Acknowledged are stored, so the size does not grow with the run.
type Ledger struct {
	Number int64 `json:"number"`
	// IsComplete is false while the run lasts, and for ever if its process was killed.
	IsComplete bool `json:"is_complete"`
	// Count is the number of ids taken.
	Count      int64             `json:"count"`
	Exceptions map[int64]Outcome `json:"exceptions"`
}

// GetLedgerNumber returns the number of the ledger that issued id, or zero for an initial row.
func GetLedgerNumber(id int64) int64 { return id >> sequenceBits }

// GetFirstID returns the first id of the ledger.
func (l *Ledger) GetFirstID() int64 { return l.Number<<sequenceBits + 1 }

// CountOutcomes returns the number of transactions with that outcome.
func (l *Ledger) CountOutcomes(outcome Outcome) (count int64) {
	if outcome == Acknowledged {
		return l.Count - int64(len(l.Exceptions))
	}
	for _, recorded := range l.Exceptions {
		if recorded == outcome {
			count++
		}
	}
	return count
}

// LedgerWriter fills a ledger. It is safe for concurrent use.
type LedgerWriter struct {
	count        atomic.Int64
	mutex        sync.Mutex
	ledger       Ledger
	isOverflowed bool
}

// TakeID returns the id of a new write transaction.
func (w *LedgerWriter) TakeID() int64 { return w.ledger.GetFirstID() + w.count.Add(1) - 1 }

// RecordOutcome records that transaction id returned err.
func (w *LedgerWriter) RecordOutcome(id int64, err error) {
	if err == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case len(w.ledger.Exceptions) == maxExceptionCount:
		w.isOverflowed = true
	case frontend.IsUndetermined(err):
		w.ledger.Exceptions[id] = Undetermined
	default:
		w.ledger.Exceptions[id] = Failed
	}
}

func (d *Dataset) getLedgerPrefix() string { return fmt.Sprintf("ledger/%d/", d.FirstTableID) }

func (d *Dataset) putLedgers(t *frontend.Transaction, writers []*LedgerWriter) error {
	for _, w := range writers {
		if err := putRecord(t, fmt.Sprint(d.getLedgerPrefix(), w.ledger.Number), w.ledger); err != nil {
			return err
		}
	}
	return nil
}

// OpenLedgers registers one new ledger for each front end of pool.
func (d *Dataset) OpenLedgers(ctx context.Context, pool frontend.Pool) ([]*LedgerWriter, error) {
	writers := make([]*LedgerWriter, len(pool))
	return writers, Transact(ctx, pool[0], func(t *frontend.Transaction) error {
		first, err := incrementCounter(ctx, t, "ledger-count", int64(len(pool)))
		if err != nil {
			return err
		}
		for i := range writers {
			writers[i] = &LedgerWriter{ledger: Ledger{Number: first + int64(i), Exceptions: map[int64]Outcome{}}}
		}
		return d.putLedgers(t, writers)
	})
}

// CompleteLedgers stores the ledgers, after all their transactions have ended,
// so that a check in another process can use them.
func (d *Dataset) CompleteLedgers(ctx context.Context, f *frontend.Frontend, writers []*LedgerWriter) error {
	for _, w := range writers {
		w.ledger.Count, w.ledger.IsComplete = w.count.Load(), !w.isOverflowed
	}
	if err := Transact(ctx, f, func(t *frontend.Transaction) error { return d.putLedgers(t, writers) }); err != nil {
		return fmt.Errorf("store the transaction outcomes: %w", err)
	}
	return nil
}

// ReadLedgers returns the dataset's ledgers at timestamp, by number. The ledgers
// of own come from memory, so that a cluster that lost them is still caught.
func (d *Dataset) ReadLedgers(ctx context.Context, e *Environment, timestamp uint64, own []*LedgerWriter) (map[int64]*Ledger, error) {
	ledgers := map[int64]*Ledger{}
	start := catalogPrefix + d.getLedgerPrefix()
	err := scanRange(ctx, e.Pool[0].GetSnapshot(timestamp), []byte(start), []byte(start+"\xff"), 64, func(key, value []byte) error {
		ledger, err := decodeRecord[Ledger](key, value)
		ledgers[ledger.Number] = &ledger
		return err
	})
	for _, w := range own {
		ledgers[w.ledger.Number] = &w.ledger
	}
	incompleteCount := 0
	for _, ledger := range ledgers {
		if !ledger.IsComplete {
			incompleteCount++
		}
	}
	if incompleteCount > 0 {
		e.Printf("check: %d front ends have not stored their outcomes; their transactions are checked only for atomicity", incompleteCount)
		e.Recorder.SetFigure("incomplete_ledgers", float64(incompleteCount))
	}
	return ledgers, err
}
