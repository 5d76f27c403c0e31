package ownership

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// maxTransactionAge is the age at which client-go stops the heartbeats of a pipelined transaction.
	maxTransactionAge = 24 * time.Hour
	// maxClientBackoff is client-go's longest delay after a failed request.
	maxClientBackoff = 2 * time.Second
)

// failoverTracker records the events after which clients can be blocked although this adapter serves.
type failoverTracker struct {
	peers peerTracker

	mutex sync.Mutex
	// failures is indexed by store id. It is nil before the first topology.
	failures map[uint64]adapterFailure
	// firstTS is this process's first timestamp. An outage before it may affect
	// earlier transactions until startRecoveryEnd.
	firstTS          uint64
	startRecoveryEnd time.Time
	// hasCreatedCluster means that no transaction precedes this process.
	hasCreatedCluster bool
	// handOverRecoveryEnd is the end of the periods that adapters have added to Adapter.HandOverRecovery.
	handOverRecoveryEnd time.Time
	getLocalRecovery    atomic.Pointer[func() time.Duration]
	hasStall            atomic.Pointer[func() bool]
}

type adapterFailure struct {
	// count is Adapter.FailureCount.
	count       uint64
	recoveryEnd time.Time
	// incarnation and handOverRecovery repeat the fields of Adapter.
	incarnation      uint64
	handOverRecovery time.Duration
}

// limitDeadline returns deadline, or the time after timeout if that is earlier.
func limitDeadline(deadline time.Time, timeout time.Duration) time.Time {
	if limit := time.Now().Add(timeout); limit.Before(deadline) {
		return limit
	}
	return deadline
}

func (t *failoverTracker) observeTopology(view *topology.Topology) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	failures := make(map[uint64]adapterFailure, view.AdapterCount())
	for _, adapter := range view.ListAdapters() {
		failure := t.failures[adapter.StoreID]
		if t.failures != nil && adapter.FailureCount > failure.count {
			failure.recoveryEnd = time.Now().Add(maxOutageRecovery)
		}
		if adapter.HoldsFence() {
			// The address has a running process again, so no connection to it is silent.
			failure.recoveryEnd = limitDeadline(failure.recoveryEnd, maxClientBackoff)
		}
		if adapter.Incarnation != failure.incarnation {
			failure.handOverRecovery = 0
		}
		if period := min(adapter.HandOverRecovery-failure.handOverRecovery, maxOutageRecovery); t.failures != nil && period > max(time.Until(t.handOverRecoveryEnd), 0) {
			t.handOverRecoveryEnd = time.Now().Add(period)
		}
		failure.count, failure.incarnation, failure.handOverRecovery = adapter.FailureCount, adapter.Incarnation, adapter.HandOverRecovery
		failures[adapter.StoreID] = failure
	}
	t.failures = failures
	t.hasCreatedCluster = t.hasCreatedCluster || view.RegionCount() == 0
}

func (t *failoverTracker) observeTimestamp(ts uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.firstTS == 0 {
		t.firstTS, t.startRecoveryEnd = ts, time.Now().Add(maxOutageRecovery)
	}
}

// getRemainingTimes returns the rest of the recovery periods after failovers or hand-overs, and after this process's start.
func (t *failoverTracker) getRemainingTimes() (afterFailover, afterStart time.Duration, firstTS uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	afterFailover = max(time.Until(t.handOverRecoveryEnd), t.peers.getRemainingRecovery())
	for _, failure := range t.failures {
		afterFailover = max(afterFailover, time.Until(failure.recoveryEnd))
	}
	switch {
	case t.hasCreatedCluster:
	case t.firstTS == 0:
		afterStart = maxOutageRecovery
	default:
		afterStart = max(time.Until(t.startRecoveryEnd), 0)
	}
	return afterFailover, afterStart, t.firstTS
}

// limitStartRecovery shortens the period after this process's start to the one that a running
// adapter announces. Without such an adapter, an outage stays assumed.
func (t *failoverTracker) limitStartRecovery(announced time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startRecoveryEnd = limitDeadline(t.startRecoveryEnd, announced)
}

// GetRemainingFailoverRecovery returns for how long the client of the transaction startTS
// may still be unable to extend or commit its locks. client-go stays on the connection
// of a frozen adapter for about 13 s. That concerns every region, because the blocked
// request need not be for the primary key.
func (m *Manager) GetRemainingFailoverRecovery(startTS uint64) time.Duration {
	afterFailover, _, _ := m.failovers.getRemainingTimes()
	return max(afterFailover, m.GetRemainingStartRecovery(startTS))
}

// GetRemainingStartRecovery returns the part of GetRemainingFailoverRecovery that follows this process's start.
func (m *Manager) GetRemainingStartRecovery(startTS uint64) time.Duration {
	_, afterStart, firstTS := m.failovers.getRemainingTimes()
	if startTS < firstTS && oracle.ExtractPhysical(firstTS-startTS) < maxTransactionAge.Milliseconds() {
		return afterStart
	}
	return 0
}

// getRemainingRecovery returns the period that the incarnation's next heartbeat announces.
func (i *incarnation) getRemainingRecovery() time.Duration {
	if i.manager.failovers.peers.hasReadOutage() {
		return outageAnnouncement
	}
	if hasStall := i.manager.failovers.hasStall.Load(); hasStall != nil && (*hasStall)() {
		return stallAnnouncement
	}
	afterFailover, afterStart, _ := i.manager.failovers.getRemainingTimes()
	now := i.lease.readClock()
	lapse, afterLapse := now-time.Duration(i.lease.expiry.Load()), time.Duration(i.lease.recoveryEnd.Load())-now
	return min(max(afterFailover, afterStart, lapse, afterLapse), maxOutageRecovery)
}

// SetRecoverySource sets the function that returns the rest of the recovery period after this
// adapter's write stalls and timestamp outages.
func (m *Manager) SetRecoverySource(getRemainingRecovery func() time.Duration) {
	m.failovers.getLocalRecovery.Store(&getRemainingRecovery)
}

// SetStallSource sets the function that reports whether heartbeats must announce a write stall.
// The stalled write can be for a secondary key, whose primary lock is on another adapter.
func (m *Manager) SetStallSource(hasStall func() bool) {
	m.failovers.hasStall.Store(&hasStall)
}

// addHandOverRecovery passes this adapter's recovery period to the next owners of the regions that change transfers.
func (i *incarnation) addHandOverRecovery(change *topology.Change) {
	remaining := time.Duration(i.lease.recoveryEnd.Load()) - i.lease.readClock()
	if getLocalRecovery := i.manager.failovers.getLocalRecovery.Load(); getLocalRecovery != nil {
		remaining = max(remaining, (*getLocalRecovery)())
	}
	if remaining > 0 {
		change.UpdateAdapter(i.storeID, func(adapter *topology.Adapter) { adapter.HandOverRecovery += remaining })
	}
}
