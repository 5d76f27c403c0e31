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

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

const (
	// regionWideTxnSize is client-go's resolve-lock-lite-threshold. A reader resolves
	// a transaction of this many keys in the whole region, and a smaller one key by key.
	regionWideTxnSize = 16
	// minLeaseTransactionCount expired transactions in one answer create a lease. A
	// heartbeat extends only the primary lock, so a few of them may well be alive.
	minLeaseTransactionCount = 8
	// resolverIdleTimeout ends a lease whose client has stopped sending resolutions.
	resolverIdleTimeout = time.Second
	// maxActiveResolverCount bounds the elected readers, and so the rate of their status checks.
	maxActiveResolverCount = 8
	// maxResolverWait bounds the total delay of one read.
	maxResolverWait = 30 * time.Second
	// maxLeasedTransactionCount bounds the table. Beyond it, answers create no lease.
	maxLeasedTransactionCount = 100_000
)

var resolverWaitCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_command_delayed_batch_gets_total", Help: "Batch gets that waited for another client to resolve expired locks.",
})

// resolverLeaseTable elects one reader to resolve a set of expired transactions.
//
// client-go sends a status check for each transaction in a BatchGet's answer and a
// ResolveLock for each lock, so every further reader of the same
// locks repeats hundreds of commands. The first answer leases its transactions.
// Later reads that meet them discard their answer, wait for the lease and run
// again, so they get TiKV's answer to a request that arrived later.
type resolverLeaseTable struct {
	mutex  sync.Mutex
	leases map[resolverID]*resolverLease
	// activeCount is the number of leases that have a slot, and so an idleTimer.
	activeCount int
	// waiting holds the others, smallest first and then in order of arrival. A reader of a few
	// expired locks thus waits for one slot, and not for the readers of a million others.
	waiting []*resolverLease
}

// resolverLease is the transactions that one client is expected to resolve in one region.
type resolverLease struct {
	// activated is closed when the lease gets a slot, and its answer may be sent.
	activated chan struct{}
	// size is the initial length of unresolved.
	size int
	// done is closed when all transactions are resolved or idleTimer has expired.
	done chan struct{}
	// hasProgressed means that a resolution has ended. It is final once done is closed.
	hasProgressed bool

	// unresolved is empty once the lease has ended.
	unresolved map[resolverID]struct{}
	// resolutionCount is the number of ResolveLock commands in progress.
	resolutionCount int
	// idleTimer is set once the lease has a slot, and stopped during a resolution.
	idleTimer *time.Timer
}

func newResolverLeaseTable() *resolverLeaseTable {
	return &resolverLeaseTable{leases: make(map[resolverID]*resolverLease)}
}

// readOnceResolved calls read, and again each time that it has waited for another
// client to resolve the expired locks in read's result.
func (t *resolverLeaseTable) readOnceResolved(
	ctx context.Context, request *kvrpcpb.Context, ts uint64, read func() ([]*kvrpcpb.KvPair, error),
) ([]*kvrpcpb.KvPair, error) {
	var timeout <-chan time.Time
	for {
		pairs, err := read()
		expired := listExpiredTransactions(pairs, ts)
		if err != nil || len(expired) == 0 {
			return pairs, err
		}
		lease, isOwn := t.acquireOrFindLease(request.GetRegionId(), expired)
		if lease == nil {
			return pairs, nil
		}
		if timeout == nil {
			timeout = time.After(getResolverWaitLimit(request))
			defer scheduler.BeginWait(ctx, scheduler.WaitLock).End()
		}
		activated := lease.activated
		if !isOwn {
			activated = nil
			resolverWaitCounter.Inc()
		}
		select {
		case <-activated:
			return pairs, nil
		case <-lease.done:
			// Without progress the transactions may be alive, and no reader would resolve them.
			if lease.hasProgressed {
				continue
			}
		case <-ctx.Done():
		case <-timeout:
		}
		if isOwn {
			t.abandon(lease)
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return read()
	}
}

// getResolverWaitLimit leaves at least half of the client's timeout for the read.
func getResolverWaitLimit(request *kvrpcpb.Context) time.Duration {
	if limit := request.GetMaxExecutionDurationMs(); limit != 0 && limit/2 < uint64(maxResolverWait.Milliseconds()) {
		return time.Duration(limit/2) * time.Millisecond
	}
	return maxResolverWait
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

// acquireOrFindLease returns another reader's lease on one of the transactions, or else
// a new lease on all of them, or nil if they do not qualify.
func (t *resolverLeaseTable) acquireOrFindLease(regionID uint64, startTimestamps []uint64) (lease *resolverLease, isOwn bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, startTS := range startTimestamps {
		if lease = t.leases[resolverID{regionID, startTS}]; lease != nil {
			return lease, false
		}
	}
	if len(startTimestamps) < minLeaseTransactionCount || len(t.leases)+len(startTimestamps) > maxLeasedTransactionCount {
		return nil, false
	}
	size := len(startTimestamps)
	lease = &resolverLease{activated: make(chan struct{}), done: make(chan struct{}), size: size, unresolved: make(map[resolverID]struct{}, size)}
	for _, startTS := range startTimestamps {
		id := resolverID{regionID, startTS}
		t.leases[id], lease.unresolved[id] = lease, struct{}{}
	}
	t.waiting = slices.Insert(t.waiting, sort.Search(len(t.waiting), func(index int) bool { return t.waiting[index].size > size }), lease)
	t.activateWaiting()
	return lease, true
}

// activateWaiting fills the free slots. The caller holds t.mutex.
func (t *resolverLeaseTable) activateWaiting() {
	for t.activeCount < maxActiveResolverCount && len(t.waiting) > 0 {
		lease := t.waiting[0]
		t.waiting = slices.Delete(t.waiting, 0, 1)
		t.activeCount++
		lease.idleTimer = time.AfterFunc(resolverIdleTimeout, func() { t.abandon(lease) })
		lease.updateIdleTimer()
		close(lease.activated)
	}
}

func (lease *resolverLease) updateIdleTimer() {
	switch {
	case lease.idleTimer == nil:
	case lease.resolutionCount > 0 || len(lease.unresolved) == 0:
		lease.idleTimer.Stop()
	default:
		lease.idleTimer.Reset(resolverIdleTimeout)
	}
}

func (t *resolverLeaseTable) abandon(lease *resolverLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range lease.unresolved {
		t.remove(lease, id)
	}
}

// remove ends lease with its last transaction. The caller holds t.mutex.
func (t *resolverLeaseTable) remove(lease *resolverLease, id resolverID) {
	delete(t.leases, id)
	if delete(lease.unresolved, id); len(lease.unresolved) == 0 {
		close(lease.done)
		if lease.idleTimer == nil {
			t.waiting = slices.DeleteFunc(t.waiting, func(waiting *resolverLease) bool { return waiting == lease })
		} else {
			t.activeCount--
			t.activateWaiting()
		}
	}
}

// trackResolution calls resolve, which removes locks of id, and counts it as
// progress of the lease on id. After a failure, the readers find those locks again.
func (t *resolverLeaseTable) trackResolution(id resolverID, resolve func() error) error {
	t.mutex.Lock()
	lease := t.leases[id]
	if lease != nil {
		lease.resolutionCount++
		lease.updateIdleTimer()
		defer t.endResolution(lease, id)
	}
	t.mutex.Unlock()
	return resolve()
}

func (t *resolverLeaseTable) endResolution(lease *resolverLease, id resolverID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.leases[id] == lease {
		lease.hasProgressed = true
		t.remove(lease, id)
	}
	lease.resolutionCount--
	lease.updateIdleTimer()
}
