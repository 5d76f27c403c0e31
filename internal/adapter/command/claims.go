package command

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tikv/client-go/v2/oracle"
)

const (
	// regionWideTxnSize is client-go's resolve-lock-lite-threshold. A reader resolves
	// a transaction of this many keys in the whole region, and a smaller one key by key.
	regionWideTxnSize = 16
	// minClaimTransactionCount expired transactions in one answer make a claim. A
	// heartbeat extends only the primary lock, so a few of them may well be alive.
	minClaimTransactionCount = 8
	// claimIdleTimeout ends a claim whose client has stopped sending resolutions.
	claimIdleTimeout = time.Second
	// maxActiveClaimCount bounds the elected readers, and so the rate of their status checks.
	maxActiveClaimCount = 8
	// maxClaimWait bounds the total delay of one read.
	maxClaimWait = 30 * time.Second
	// maxClaimedTransactionCount bounds the table. Beyond it, answers make no claim.
	maxClaimedTransactionCount = 100_000
)

var claimWaitCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_command_delayed_batch_gets_total", Help: "Batch gets that waited for another client to resolve expired locks.",
})

// claimTable elects one reader to resolve a set of expired transactions.
//
// client-go sends a status check for each transaction in a BatchGet's answer and a
// ResolveLock for each lock, so every further reader of the same
// locks repeats hundreds of commands. The first answer claims its transactions.
// Later reads that meet them discard their answer, wait for the claim and run
// again, so they get TiKV's answer to a request that arrived later.
type claimTable struct {
	mutex  sync.Mutex
	claims map[resolverID]*claim
	// activeCount is the number of claims that have a slot, and so an idleTimer.
	activeCount int
	// waiting holds the others, smallest first and then in order of arrival. A reader of a few
	// expired locks thus waits for one slot, and not for the readers of a million others.
	waiting []*claim
}

// claim is the transactions that one client is expected to resolve in one region.
type claim struct {
	// activated is closed when the claim gets a slot, and its answer may be sent.
	activated chan struct{}
	// size is the initial length of unresolved.
	size int
	// done is closed when all transactions are resolved or idleTimer has expired.
	done chan struct{}
	// hasProgressed means that a resolution has ended. It is final once done is closed.
	hasProgressed bool

	// unresolved is empty once the claim has ended.
	unresolved map[resolverID]struct{}
	// resolutionCount is the number of ResolveLock commands in progress.
	resolutionCount int
	// idleTimer is set once the claim has a slot, and stopped during a resolution.
	idleTimer *time.Timer
}

func newClaimTable() *claimTable {
	return &claimTable{claims: make(map[resolverID]*claim)}
}

// readOnceResolved calls read, and again each time that it has waited for another
// client to resolve the expired locks in read's result.
func (t *claimTable) readOnceResolved(
	ctx context.Context, request *kvrpcpb.Context, ts uint64, read func() ([]*kvrpcpb.KvPair, error),
) ([]*kvrpcpb.KvPair, error) {
	var timeout <-chan time.Time
	for {
		pairs, err := read()
		expired := listExpiredTransactions(pairs, ts)
		if err != nil || len(expired) == 0 {
			return pairs, err
		}
		c, isOwn := t.claimOrFind(request.GetRegionId(), expired)
		if c == nil {
			return pairs, nil
		}
		if timeout == nil {
			timeout = time.After(getClaimWaitLimit(request))
		}
		activated := c.activated
		if !isOwn {
			activated = nil
			claimWaitCounter.Inc()
		}
		select {
		case <-activated:
			return pairs, nil
		case <-c.done:
			// Without progress the transactions may be alive, and no reader would resolve them.
			if c.hasProgressed {
				continue
			}
		case <-ctx.Done():
		case <-timeout:
		}
		if isOwn {
			t.abandon(c)
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return read()
	}
}

// getClaimWaitLimit leaves at least half of the client's timeout for the read.
func getClaimWaitLimit(request *kvrpcpb.Context) time.Duration {
	if limit := request.GetMaxExecutionDurationMs(); limit != 0 && limit/2 < uint64(maxClaimWait.Milliseconds()) {
		return time.Duration(limit/2) * time.Millisecond
	}
	return maxClaimWait
}

// listExpiredTransactions returns the distinct start timestamps of the locks in
// pairs that have expired at ts and for which a client sends a ResolveLock.
func listExpiredTransactions(pairs []*kvrpcpb.KvPair, ts uint64) (startTimestamps []uint64) {
	for _, pair := range pairs {
		lock := pair.Error.GetLocked()
		if lock == nil || uint64(oracle.ExtractPhysical(ts)-oracle.ExtractPhysical(lock.LockVersion)) <= lock.LockTtl {
			continue
		}
		// The status check alone removes the primary lock of a small transaction.
		if lock.TxnSize >= regionWideTxnSize || !bytes.Equal(lock.Key, lock.PrimaryLock) {
			startTimestamps = append(startTimestamps, lock.LockVersion)
		}
	}
	slices.Sort(startTimestamps)
	return slices.Compact(startTimestamps)
}

// claimOrFind returns another reader's claim on one of the transactions, or else
// a new claim on all of them, or nil if they do not qualify.
func (t *claimTable) claimOrFind(regionID uint64, startTimestamps []uint64) (c *claim, isOwn bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, startTS := range startTimestamps {
		if c = t.claims[resolverID{regionID, startTS}]; c != nil {
			return c, false
		}
	}
	if len(startTimestamps) < minClaimTransactionCount || len(t.claims)+len(startTimestamps) > maxClaimedTransactionCount {
		return nil, false
	}
	size := len(startTimestamps)
	c = &claim{activated: make(chan struct{}), done: make(chan struct{}), size: size, unresolved: make(map[resolverID]struct{}, size)}
	for _, startTS := range startTimestamps {
		id := resolverID{regionID, startTS}
		t.claims[id], c.unresolved[id] = c, struct{}{}
	}
	t.waiting = slices.Insert(t.waiting, sort.Search(len(t.waiting), func(index int) bool { return t.waiting[index].size > size }), c)
	t.activateWaiting()
	return c, true
}

// activateWaiting fills the free slots. The caller holds t.mutex.
func (t *claimTable) activateWaiting() {
	for t.activeCount < maxActiveClaimCount && len(t.waiting) > 0 {
		c := t.waiting[0]
		t.waiting = slices.Delete(t.waiting, 0, 1)
		t.activeCount++
		c.idleTimer = time.AfterFunc(claimIdleTimeout, func() { t.abandon(c) })
		c.updateIdleTimer()
		close(c.activated)
	}
}

func (c *claim) updateIdleTimer() {
	switch {
	case c.idleTimer == nil:
	case c.resolutionCount > 0 || len(c.unresolved) == 0:
		c.idleTimer.Stop()
	default:
		c.idleTimer.Reset(claimIdleTimeout)
	}
}

func (t *claimTable) abandon(c *claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range c.unresolved {
		t.remove(c, id)
	}
}

// remove ends c with its last transaction. The caller holds t.mutex.
func (t *claimTable) remove(c *claim, id resolverID) {
	delete(t.claims, id)
	if delete(c.unresolved, id); len(c.unresolved) == 0 {
		close(c.done)
		if c.idleTimer == nil {
			t.waiting = slices.DeleteFunc(t.waiting, func(waiting *claim) bool { return waiting == c })
		} else {
			t.activeCount--
			t.activateWaiting()
		}
	}
}

// trackResolution calls resolve, which removes locks of id, and counts it as
// progress of the claim on id. After a failure, the readers find those locks again.
func (t *claimTable) trackResolution(id resolverID, resolve func() error) error {
	t.mutex.Lock()
	c := t.claims[id]
	if c != nil {
		c.resolutionCount++
		c.updateIdleTimer()
		defer t.endResolution(c, id)
	}
	t.mutex.Unlock()
	return resolve()
}

func (t *claimTable) endResolution(c *claim, id resolverID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.claims[id] == c {
		c.hasProgressed = true
		t.remove(c, id)
	}
	c.resolutionCount--
	c.updateIdleTimer()
}
