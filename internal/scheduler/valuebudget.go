package scheduler

import (
	"fmt"
	"sync/atomic"
)

const (
	// valueBudgetBytes bounds the large values that concurrent reads load. A
	// request says nothing of its values' size, so admission cannot bound them.
	valueBudgetBytes = 256 << 20
	// minBudgetedValueBytes keeps ordinary rows off the shared counter.
	minBudgetedValueBytes = 64 << 10
	// maxChargeBytes is the most that one read is charged, so that a long scan,
	// which drops its values as it goes, cannot take the budget alone.
	maxChargeBytes = 8 << 20
)

var (
	errValueBudget    = fmt.Errorf("%w: concurrent reads of large values hold %d MiB", ErrUnavailable, valueBudgetBytes>>20)
	refusedValueReads = newCounter("refused_value_reads_total", "Reads told to retry because too many large values were being loaded.")
)

// valueCharge is one read's part of its engine's budget. The zero value is exempt.
type valueCharge struct {
	usedBytes    *atomic.Int64
	chargedBytes int64
}

// ReserveValue implements mvcc.ValueLimiter. Only a read's first large value can
// be refused, so a read that has started finishes.
func (c *valueCharge) ReserveValue(length int) error {
	if length < minBudgetedValueBytes || c.usedBytes == nil {
		return nil
	}
	byteCount := min(int64(length), maxChargeBytes-c.chargedBytes)
	if c.usedBytes.Add(byteCount) > valueBudgetBytes && c.chargedBytes == 0 {
		c.usedBytes.Add(-byteCount)
		refusedValueReads.Inc()
		return errValueBudget
	}
	c.chargedBytes += byteCount
	return nil
}

func (c *valueCharge) release() {
	if c.chargedBytes > 0 {
		c.usedBytes.Add(-c.chargedBytes)
		c.chargedBytes = 0
	}
}
