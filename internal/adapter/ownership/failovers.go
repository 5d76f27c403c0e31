package ownership

import (
	"sync"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// maxTransactionAge is the age at which client-go stops the heartbeats of a pipelined transaction.
const maxTransactionAge = 24 * time.Hour

// failoverTracker records the events after which clients can be blocked although this adapter serves.
type failoverTracker struct {
	mutex sync.Mutex
	// failureCounts holds Adapter.FailureCount by store id. It is nil before the first topology.
	failureCounts map[uint64]uint64
	// failoverTime is when a count was last seen to rise.
	failoverTime time.Time
	// firstTS is this process's first timestamp, received at firstTSTime.
	firstTS     uint64
	firstTSTime time.Time
	// hasCreatedCluster means that no transaction precedes this process.
	hasCreatedCluster bool
}

func (t *failoverTracker) observeTopology(view *topology.Topology) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := make(map[uint64]uint64, view.AdapterCount())
	for _, adapter := range view.ListAdapters() {
		counts[adapter.StoreID] = adapter.FailureCount
		if t.failureCounts != nil && adapter.FailureCount > t.failureCounts[adapter.StoreID] {
			t.failoverTime = time.Now()
		}
	}
	t.failureCounts = counts
	t.hasCreatedCluster = t.hasCreatedCluster || view.RegionCount() == 0
}

func (t *failoverTracker) observeTimestamp(ts uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.firstTS == 0 {
		t.firstTS, t.firstTSTime = ts, time.Now()
	}
}

// GetFailoverRecoveryEnd returns the time until which the client of the transaction
// startTS may be unable to extend or commit its locks. client-go stays on the connection
// of a frozen adapter for about 13 s. That concerns every region, because the blocked
// request need not be for the primary key.
func (m *Manager) GetFailoverRecoveryEnd(startTS uint64) time.Time {
	t := &m.failovers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	eventTime := t.failoverTime
	// A new process does not know the outages before its start, and assumes one.
	isOlderThanProcess := startTS < t.firstTS && oracle.ExtractPhysical(t.firstTS-startTS) < maxTransactionAge.Milliseconds()
	if isOlderThanProcess && !t.hasCreatedCluster && t.firstTSTime.After(eventTime) {
		eventTime = t.firstTSTime
	}
	return eventTime.Add(maxOutageRecovery)
}
