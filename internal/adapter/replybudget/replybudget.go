// Package replybudget bounds the memory of the replies that a process is building
// or sending. A request does not state the size of its reply, so admission cannot
// bound it. A command is refused as a whole; no reply is ever truncated.
package replybudget

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/base/memory"
)

const (
	// DefaultMaxReplyBytes exceeds the size at which a region splits, so a scan
	// of a whole region fits.
	DefaultMaxReplyBytes = 512 << 20
	// MinChargedBytes keeps small commands off the shared counters.
	MinChargedBytes = 16 << 10

	// Charges up to maxSmallBytes have their own pool, which larger ones cannot exhaust.
	maxSmallBytes  = 1 << 20
	smallPoolBytes = 128 << 20
	largePoolBytes = 288 << 20
	// maxSmallPoolBytes is the hard limit for replies below MinChargedBytes, which are charged only once they exist.
	maxSmallPoolBytes = 2 * smallPoolBytes
	// maxReadAheadBytes is the most that a read loads ahead of its reply, except
	// for one larger value. A long query discards its values as it proceeds.
	maxReadAheadBytes = 8 << 20
	// A large charge must leave headroomFactor times its size free, up to that of a long scan.
	// So any number of such scans leave room for smaller queries.
	headroomFactor = 4
	// Up to maxExtensionCount reads may load extensionBytes beyond their reservation for their last page.
	// Otherwise a query of one page would wait while an overflow fills the large pool.
	// An extension never covers a reply, which outlasts its Charge.
	maxExtensionCount = 8
	extensionBytes    = 4 << 20
)

const (
	smallPool = iota
	largePool
	poolCount
)

var (
	// ErrExhausted means that other replies hold the budget. A retry can succeed.
	ErrExhausted = errors.New("concurrent large replies hold the adapter's reply budget")
	// ErrTooLarge means that the reply exceeds the limit of one command.
	ErrTooLarge = errors.New("reply is too large")

	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_reply_refused_total", Help: "Commands refused because of the size of their reply or of all replies.",
	}, []string{"limit"})
	exhaustedRefusals, tooLargeRefusals = refusals.WithLabelValues("budget"), refusals.WithLabelValues("size")

	_ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kvbridge_reply_reserved_bytes", Help: "Memory reserved for replies that are being built or sent.",
	}, func() float64 { return float64(GetReservedBytes()) })
)

// The state is global because it describes the memory of the process.
var (
	maxReplyBytes = DefaultMaxReplyBytes
	pools         = [poolCount]memory.Account{smallPool: {Capacity: smallPoolBytes}, largePool: {Capacity: largePoolBytes}}
	// isOverflowTaken is set while one Charge may exceed largePoolBytes. Without
	// it, growing replies could refuse each other forever, and none could be
	// larger than the pool.
	isOverflowTaken atomic.Bool
	extensions      = semaphore.NewWeighted(maxExtensionCount)
)

// SetMaxReplyBytes sets the limit of one reply. Call it before any command runs.
func SetMaxReplyBytes(byteCount int) {
	maxReplyBytes = byteCount
}

// GetReservedBytes returns the sum of all charges.
func GetReservedBytes() int {
	return int(pools[smallPool].GetUsed() + pools[largePool].GetUsed())
}

// IsExhausted reports whether a pool is over its limit.
func IsExhausted() bool {
	return pools[smallPool].GetFree(pools[smallPool].GetUsed()) < 0 || pools[largePool].GetFree(pools[largePool].GetUsed()) < 0
}

// adjust changes a charge from oldBytes to newBytes and returns the usage of the new charge's pool.
func adjust(oldBytes, newBytes int) int64 {
	oldPool, newPool := selectPool(oldBytes), selectPool(newBytes)
	if oldPool != newPool {
		pools[oldPool].Release(nil, int64(oldBytes))
		oldBytes = 0
	}
	return pools[newPool].Add(nil, int64(newBytes-oldBytes))
}

func selectPool(byteCount int) int {
	if byteCount <= maxSmallBytes {
		return smallPool
	}
	return largePool
}

// Charge is the reservation of one running command. The zero value is ready for
// use. It is not safe for concurrent use, and must be released.
type Charge struct {
	// IsLastPage is set while the command loads the last values that it needs.
	IsLastPage bool

	replyBytes, loadedBytes, reservedBytes int
	hasOverflow, hasExtension              bool
}

// AddReply accounts for byteCount more bytes of the reply.
func (c *Charge) AddReply(byteCount int) error {
	if c.replyBytes += byteCount; c.replyBytes < MinChargedBytes {
		return nil
	}
	return c.reserve(c.replyBytes, c.replyBytes)
}

// AddLoad accounts for byteCount bytes that the command is about to load, and
// then either adds to its reply or discards.
func (c *Charge) AddLoad(byteCount int) error {
	if c.loadedBytes += byteCount; c.loadedBytes < MinChargedBytes {
		return nil
	}
	return c.reserve(byteCount, min(c.loadedBytes, c.replyBytes+max(byteCount, maxReadAheadBytes)))
}

// reserve raises the reservation to totalBytes, unless limitedBytes exceeds the limit of one reply.
func (c *Charge) reserve(limitedBytes, totalBytes int) error {
	if limitedBytes > maxReplyBytes {
		tooLargeRefusals.Inc()
		return fmt.Errorf("%w: it needs more than %d MiB (--max-reply-mib); request fewer rows at a time", ErrTooLarge, maxReplyBytes>>20)
	}
	if totalBytes <= c.reservedBytes || c.IsLastPage && c.hasExtension && totalBytes <= c.reservedBytes+extensionBytes {
		return nil
	}
	// Rounding up spares the shared counter an update for each row.
	totalBytes = (totalBytes + MinChargedBytes - 1) / MinChargedBytes * MinChargedBytes
	if !c.isAdmitted(totalBytes, adjust(c.reservedBytes, totalBytes)) {
		adjust(totalBytes, c.reservedBytes)
		if c.IsLastPage && !c.hasExtension && totalBytes <= c.reservedBytes+extensionBytes && extensions.TryAcquire(1) {
			c.hasExtension = true
			return nil
		}
		exhaustedRefusals.Inc()
		collectAbandonedBuffers()
		return ErrExhausted
	}
	c.reservedBytes = totalBytes
	return nil
}

// isAdmitted takes the overflow if the charge needs it. poolBytes includes ownBytes.
func (c *Charge) isAdmitted(ownBytes int, poolBytes int64) bool {
	switch {
	case ownBytes <= maxSmallBytes:
		return pools[smallPool].GetFree(poolBytes) >= 0
	case c.hasOverflow || pools[largePool].GetFree(poolBytes) >= int64(headroomFactor*min(ownBytes, maxReadAheadBytes)):
		return true
	}
	// The first condition fails while an earlier overflow is still being sent.
	c.hasOverflow = poolBytes-int64(ownBytes) <= largePoolBytes && isOverflowTaken.CompareAndSwap(false, true)
	return c.hasOverflow
}

// Release ends the reservation and resets the charge.
func (c *Charge) Release() {
	if c.reservedBytes > 0 {
		adjust(c.reservedBytes, 0)
	}
	if c.hasOverflow {
		isOverflowTaken.Store(false)
	}
	if c.hasExtension {
		extensions.Release(1)
	}
	*c = Charge{}
}
