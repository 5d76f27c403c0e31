package dataset

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	// ScanWorkerCount is the number of concurrent scans of Scan.
	ScanWorkerCount = 64
	scanBatchBytes  = 1 << 20
	maxScanBatch    = 4096

	locateBackoffMilliseconds = 20000
	safePointTTL              = 2 * time.Minute
)

// ScanTask is a key range and what to do with its entries.
type ScanTask struct {
	Range table.KeyRange
	// EntrySize is the approximate size of one entry.
	EntrySize int
	// Visit receives every entry once. Calls with the same worker index (below
	// ScanWorkerCount) are never concurrent.
	Visit func(worker int, key, value []byte) error
}

// Scan reads the tasks' ranges at timestamp, region by region in parallel. It
// holds one batch for each worker, whatever the size of the data.
func Scan(ctx context.Context, e *Environment, timestamp uint64, tasks ...ScanTask) (keyCount int64, err error) {
	var doneCount atomic.Int64
	defer e.showProgress("check", &doneCount, 0)()
	parts := make(chan ScanTask)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(parts)
		return divideByRegion(ctx, e.Pool[0], tasks, parts)
	})
	for worker := range ScanWorkerCount {
		group.Go(func() error {
			for part := range parts {
				if err := scanPart(ctx, e.Pool.Get(worker).GetSnapshot(timestamp), part, worker, &doneCount); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err = group.Wait()
	return doneCount.Load(), err
}

func scanPart(ctx context.Context, snapshot *frontend.Snapshot, part ScanTask, worker int, doneCount *atomic.Int64) error {
	var pendingCount int64
	defer func() { doneCount.Add(pendingCount) }()
	batchSize := min(max(2, scanBatchBytes/part.EntrySize), maxScanBatch)
	return scanRange(ctx, snapshot, part.Range.Start, part.Range.End, batchSize, func(key, value []byte) error {
		if pendingCount++; pendingCount == int64(batchSize) {
			doneCount.Add(pendingCount)
			pendingCount = 0
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		return part.Visit(worker, key, value)
	})
}

func divideByRegion(ctx context.Context, f *frontend.Frontend, tasks []ScanTask, parts chan<- ScanTask) error {
	for _, task := range tasks {
		for part := task; !bytes.Equal(part.Range.Start, task.Range.End); part.Range.Start = part.Range.End {
			var location *tikv.KeyLocation
			err := frontend.Retry(ctx, func() (err error) {
				location, err = f.Store.GetRegionCache().LocateKey(tikv.NewBackofferWithVars(ctx, locateBackoffMilliseconds, nil), part.Range.Start)
				return err
			})
			if err != nil {
				return err
			}
			part.Range.End = task.Range.End
			if len(location.EndKey) > 0 && bytes.Compare(location.EndKey, task.Range.End) < 0 {
				part.Range.End = location.EndKey
			}
			select {
			case parts <- part:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// scanRange visits [start, end) in order. After a read error it resumes behind the last visited key.
func scanRange(ctx context.Context, snapshot *frontend.Snapshot, start, end []byte, batchSize int, visit func(key, value []byte) error) error {
	snapshot.SetScanBatchSize(batchSize)
	snapshot.SetNotFillCache(true)
	next := bytes.Clone(start)
	var visitError error
	err := frontend.Retry(ctx, func() error {
		cursor, err := snapshot.Iter(bytes.Clone(next), end)
		for ; err == nil && cursor.Valid(); err = cursor.Next() {
			key := cursor.Key()
			if bytes.Compare(key, next) < 0 {
				return measure.Violationf("scan at %d returned key %x, expected %x or above", snapshot.Timestamp, key, next)
			}
			if visitError = visit(key, cursor.Value()); visitError != nil {
				return nil
			}
			next = append(append(next[:0], key...), 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	return visitError
}

// HoldSnapshot returns a fresh timestamp, and keeps garbage collection below it until release is called.
func HoldSnapshot(ctx context.Context, f *frontend.Frontend) (timestamp uint64, release func(), err error) {
	service := fmt.Sprintf("kvbridge-load-%016x", rand.Uint64())
	update := func(ttl time.Duration) error {
		_, err := f.Store.GetPDClient().UpdateServiceGCSafePoint(context.WithoutCancel(ctx), service, int64(ttl.Seconds()), timestamp-1)
		return err
	}
	err = frontend.Retry(ctx, func() (err error) {
		if timestamp, err = f.GetTimestamp(ctx); err != nil {
			return err
		}
		return update(safePointTTL)
	})
	if err != nil {
		return 0, nil, err
	}
	renewalContext, cancel := context.WithCancel(ctx)
	released := make(chan struct{})
	go func() {
		defer close(released)
		// A missed renewal is repeated within the TTL, and a missed removal expires.
		for clock.Sleep(renewalContext, safePointTTL/8) == nil {
			_ = update(safePointTTL)
		}
		_ = update(0)
	}()
	return timestamp, func() { cancel(); <-released }, nil
}
