package tables

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The weight of a query estimates its largest result in bytes.
const (
	// minQueryWeight is the size of a chunk. It also bounds the count of queries in flight, and so the work of the store's client.
	minQueryWeight = 16 << 10
	// defaultRangeWeight is a back end's batch for a query without a ByteLimit.
	defaultRangeWeight = 80_000
	minRowWeight       = 4 << 10
	// maxPartWeight bounds one store read of a command, which then takes far less than the store's version window.
	maxPartWeight = 8 << 20
	// Parts up to maxSmallPartWeight never wait behind larger ones.
	maxSmallPartWeight = 512 << 10
	smallPoolWeight    = 64 << 20
	largePoolWeight    = 64 << 20
	// A read leaves the medium pool once its large parts exceed maxMediumQueries or have returned DefaultPageRows pairs.
	maxMediumQueries = 256
)

const (
	// maxHeldBytes bounds the heads and old versions that all reads hold. One that holds up to minChargedHeldBytes is not counted.
	maxHeldBytes        = 512 << 20
	minChargedHeldBytes = 128 << 10
	// pairOverheadBytes estimates the decoded form of a pair.
	pairOverheadBytes = 128
)

// readBudget bounds the store reads of an engine's commands. Each pool serves its waiters in order of arrival.
type readBudget struct {
	// smallReads has no waiters: a read that finds it full uses overflowReads.
	smallReads, overflowReads, mediumReads, largeReads, largeWrites *semaphore.Weighted
	// In a region whose reads time out, stalledWrites replaces largeWrites, and stalledReads all others but
	// smallReads. They are separate because new reads are refused while stalledReads has a waiter.
	stalledReads, stalledWrites *semaphore.Weighted
	heldBytes                   memory.Account
}

func newReadBudget() *readBudget {
	return &readBudget{smallReads: semaphore.NewWeighted(smallPoolWeight), overflowReads: semaphore.NewWeighted(smallPoolWeight),
		mediumReads: semaphore.NewWeighted(largePoolWeight), largeReads: semaphore.NewWeighted(largePoolWeight),
		largeWrites: semaphore.NewWeighted(largePoolWeight), stalledReads: semaphore.NewWeighted(largePoolWeight),
		stalledWrites: semaphore.NewWeighted(largePoolWeight), heldBytes: memory.Account{Capacity: maxHeldBytes}}
}

func (t *Tables) computeQueryWeight(query *kv.Query) int {
	weight := max(t.config.InlineValueBytes, minRowWeight)
	if byteLimit := cmp.Or(query.ByteLimit, defaultRangeWeight); query.End != nil {
		weight = min(cmp.Or(query.Limit*weight, byteLimit), byteLimit)
	}
	return min(max(weight, minQueryWeight), mvcc.ScanPageBytes)
}

// measurePart returns the query count and the weight of the first part of queries.
func (t *Tables) measurePart(queries []kv.Query) (queryCount, weight int) {
	// A query of locks stays in the snapshot of the heads that precede it.
	for ; queryCount < len(queries); queryCount++ {
		if weight >= maxPartWeight && (mvcc.GetTableClass(queries[queryCount].Begin) != mvcc.LockClass ||
			mvcc.GetTableClass(queries[queryCount-1].Begin) != mvcc.HeadClass) {
			break
		}
		weight += t.computeQueryWeight(&queries[queryCount])
	}
	return queryCount, weight
}

// readPermit is one part's share of a pool. With a nil pool it is always granted.
type readPermit struct {
	pool   *semaphore.Weighted
	weight int64
	isHeld bool
}

// newPermit gives no pool to the engine's own reads and to those of small writes, which admission bounds.
func (r *Reader) newPermit(queryCount, weight int) readPermit {
	permit, budget := readPermit{weight: int64(weight)}, r.tables.readBudget
	switch isSmall := weight <= maxSmallPartWeight; {
	case r.Purpose == ForRead && isSmall:
		permit.pool = budget.smallReads
	case r.Purpose == ForRead && r.results.queryCount+queryCount <= maxMediumQueries && r.results.pairCount < DefaultPageRows:
		// Most scans return a few rows, although their weight is that of a full page.
		permit.pool = budget.mediumReads
	case r.Purpose == ForRead:
		permit.pool = budget.largeReads
	case r.Purpose == ForWrite && !isSmall:
		permit.pool = budget.largeWrites
	}
	return permit
}

func (p *readPermit) tryAcquire() bool {
	p.isHeld = p.isHeld || p.pool == nil || p.pool.TryAcquire(p.weight)
	return p.isHeld
}

func (p *readPermit) release() {
	if p.isHeld && p.pool != nil {
		p.pool.Release(p.weight)
	}
}

func (r *Reader) waitForPermit(permit *readPermit) error {
	defer scheduler.BeginWait(r.request, scheduler.WaitStoreRead).End()
	if permit.pool == r.tables.readBudget.stalledReads && r.Purpose == ForRead && r.results.queryCount == 0 {
		// Waiting reads would hold the reply budget, and this one has no work to lose.
		return fmt.Errorf("%w: reads of the region are stalled", fencedstore.ErrUnavailable)
	}
	if permit.pool == r.tables.readBudget.overflowReads {
		defer r.tables.readQueues.budget.BeginWait()()
	}
	timeout := r.tables.store.ReadTimeout
	ctx, cancel := context.WithTimeout(r.request, timeout)
	defer cancel()
	defer context.AfterFunc(r.tables.store.Lease.Context(), cancel)()
	if permit.isHeld = permit.pool.Acquire(ctx, permit.weight) == nil; permit.isHeld {
		return nil
	}
	return cmp.Or(r.request.Err(), r.tables.store.CheckLease(), fmt.Errorf("%w: the budget for store reads stayed in use for %v", fencedstore.ErrUnavailable, timeout))
}

// resultCharge is one read's part of readBudget.heldBytes.
type resultCharge struct {
	// heldBytes counts the results of the current page or Prefetch. reservedBytes is its peak, so a scan is refused only while its pages grow.
	heldBytes, reservedBytes int64
	// queryCount and pairCount cover all large parts of the read.
	queryCount, pairCount int
}

// chargeResults accounts for the results of a large part. The reply budget covers chunks.
func (r *Reader) chargeResults(results []kv.Result) error {
	c := &r.results
	c.queryCount += len(results)
	for _, result := range results {
		c.pairCount += len(result.Pairs)
		for _, pair := range result.Pairs {
			if mvcc.GetTableClass(pair.Key) != mvcc.DirectClass {
				c.heldBytes += int64(len(pair.Key) + len(pair.Value) + pairOverheadBytes)
			}
		}
	}
	if c.heldBytes <= max(c.reservedBytes, minChargedHeldBytes) {
		return nil
	}
	// The margin covers the variation between pages.
	reservedBytes := c.heldBytes + c.heldBytes/8
	account := &r.tables.readBudget.heldBytes
	totalBytes := account.Add(nil, reservedBytes-c.reservedBytes)
	if c.reservedBytes = reservedBytes; totalBytes > reservedBytes && account.GetFree(totalBytes)+reservedBytes < 0 {
		return replybudget.ErrExhausted
	}
	return nil
}

// ForgetResults records that the command no longer holds the results of its earlier reads.
func (r *Reader) ForgetResults() {
	r.results.heldBytes = 0
}

// GetHistoryBytes returns the size of the older records that a write has read.
func (r *Reader) GetHistoryBytes() int { return r.historyBytes }

// countHistoryBytes adds the older records among results to r.historyBytes.
func (r *Reader) countHistoryBytes(results []kv.Result) {
	for _, result := range results {
		for _, pair := range result.Pairs {
			if mvcc.GetTableClass(pair.Key) == mvcc.HistoryClass {
				r.historyBytes += len(pair.Key) + len(pair.Value) + pairOverheadBytes
			}
		}
	}
}

func (r *Reader) releaseResults() {
	if r.results.reservedBytes > 0 {
		r.tables.readBudget.heldBytes.Release(nil, r.results.reservedBytes)
	}
}
