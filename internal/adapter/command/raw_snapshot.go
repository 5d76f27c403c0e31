package command

import (
	"context"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// rawStripeCount is the number of stripes that the regions share.
const rawStripeCount = 64

// rawWriteStripe makes a raw scan one snapshot. Raw keys have no old versions, and
// the engine reads each page of a scan at its own time.
type rawWriteStripe struct {
	// A write holds one unit of exclusion, and a scan that runs alone holds all.
	exclusion                   *semaphore.Weighted
	startedCount, finishedCount atomic.Uint64
}

type rawWriteTable [rawStripeCount]rawWriteStripe

func newRawWriteTable() *rawWriteTable {
	table := new(rawWriteTable)
	for index := range table {
		table[index].exclusion = semaphore.NewWeighted(math.MaxInt64)
	}
	return table
}

// runWrite calls write unless a scan of the region excludes it until ctx ends.
func (t *rawWriteTable) runWrite(ctx context.Context, regionID uint64, write func() error) error {
	stripe := &t[regionID%rawStripeCount]
	if err := stripe.exclusion.Acquire(ctx, 1); err != nil {
		return err
	}
	defer stripe.exclusion.Release(1)
	stripe.startedCount.Add(1)
	defer stripe.finishedCount.Add(1)
	return write()
}

// runScan calls scan so that no write of the region overlaps its last call. Only a
// scan that meets a write blocks others.
func (t *rawWriteTable) runScan(ctx context.Context, regionID uint64, scan func() error) error {
	stripe := &t[regionID%rawStripeCount]
	if finishedCount := stripe.finishedCount.Load(); stripe.startedCount.Load() == finishedCount {
		if err := scan(); err != nil || stripe.startedCount.Load() == finishedCount {
			return err
		}
	}
	if err := stripe.exclusion.Acquire(ctx, math.MaxInt64); err != nil {
		return err
	}
	defer stripe.exclusion.Release(math.MaxInt64)
	return scan()
}
