package command

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// rawStripeCount is the number of stripes that the regions share.
const rawStripeCount = 64

// rawWriteStripe keeps writes from starving a raw read. Raw keys have no old versions,
// so an overwrite removes the chunks of a long value at once.
type rawWriteStripe struct {
	// A write holds one unit of exclusion, and a read that runs alone holds all.
	exclusion *semaphore.Weighted
}

type rawWriteTable [rawStripeCount]rawWriteStripe

func newRawWriteTable() *rawWriteTable {
	table := new(rawWriteTable)
	for index := range table {
		table[index].exclusion = semaphore.NewWeighted(math.MaxInt64)
	}
	return table
}

// runWrite calls write unless a read of the region excludes it until ctx ends.
func (t *rawWriteTable) runWrite(ctx context.Context, regionID uint64, write func() error) error {
	stripe := &t[regionID%rawStripeCount]
	if !stripe.exclusion.TryAcquire(1) { // Acquire would detach the command from its loop.
		if err := stripe.exclusion.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	defer stripe.exclusion.Release(1)
	return write()
}

// runRead calls read, and again while it excludes the region's raw writes if one of them has removed a value that it needed.
func (t *rawWriteTable) runRead(ctx context.Context, regionID uint64, read func(isExclusive bool) error) error {
	if err := read(false); !errors.Is(err, mvcc.ErrValueMissing) {
		return err
	}
	stripe := &t[regionID%rawStripeCount]
	if err := stripe.exclusion.Acquire(ctx, math.MaxInt64); err != nil {
		return err
	}
	defer stripe.exclusion.Release(math.MaxInt64)
	return read(true)
}
