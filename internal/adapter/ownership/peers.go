package ownership

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// peerPollInterval is the period at which the other adapters' heartbeats are read.
	peerPollInterval = 250 * time.Millisecond
	// minPeerOutage is the time without a heartbeat, or without a store read, that counts as an
	// adapter's outage. The others notice it within client-go's shortest lock TTL, 3 s.
	minPeerOutage = 1500 * time.Millisecond
	// outageAnnouncement replaces the recovery period in the heartbeats of an adapter
	// that cannot read. It exceeds stallAnnouncement, which it implies.
	outageAnnouncement = time.Minute
	// stallAnnouncement replaces that period while a write is stalled. It exceeds maxOutageRecovery.
	stallAnnouncement = 50 * time.Second
)

// peerTracker finds the outages of other adapters that still hold their fence.
type peerTracker struct {
	mutex sync.Mutex
	// peers is indexed by store id.
	peers map[uint64]*peerState
	// readTime is the end of the last successful read of the heartbeats.
	readTime time.Time
	// stallRecoveryEnd is when clients have had time to resume after the last announced write stall.
	stallRecoveryEnd time.Time
}

type peerState struct {
	heartbeat []byte
	// changeTime is the end of the first read that returned heartbeat.
	changeTime  time.Time
	hasOutage   bool
	recoveryEnd time.Time
}

// runPeerPolls reads the heartbeats until ctx ends.
func (m *Manager) runPeerPolls(ctx context.Context) {
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, peerPollInterval) {
		startTime := time.Now()
		if heartbeats, err := topology.ReadHeartbeats(ctx, m.config.DB); err == nil {
			delete(heartbeats, m.StoreID())
			for _, remaining := range m.failovers.peers.observeHeartbeats(heartbeats, startTime, m.Topology()) {
				m.failovers.limitStartRecovery(remaining)
			}
		}
	}
}

// observeHeartbeats takes the result of a read that began at startTime. It returns
// the recovery periods that the changed heartbeats announce.
func (t *peerTracker) observeHeartbeats(heartbeats map[uint64][]byte, startTime time.Time, view *topology.Topology) (announced []time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readTime = time.Now(); t.peers == nil {
		t.peers = map[uint64]*peerState{}
	}
	for storeID, heartbeat := range heartbeats {
		remaining, isAnnounced := topology.ParseRemainingRecovery(heartbeat)
		peer := t.peers[storeID]
		if peer == nil {
			peer = &peerState{}
			t.peers[storeID] = peer
		}
		if !bytes.Equal(peer.heartbeat, heartbeat) {
			if remaining >= stallAnnouncement {
				t.stallRecoveryEnd = t.readTime.Add(maxHeartbeatInterval + maxClientBackoff)
			}
			if isAnnounced && peer.heartbeat != nil {
				announced = append(announced, remaining)
			}
			peer.heartbeat, peer.changeTime = heartbeat, t.readTime
		}
		adapter := view.GetAdapter(storeID)
		if remaining != outageAnnouncement && startTime.Sub(peer.changeTime) < minPeerOutage {
			peer.endOutage()
		} else if adapter != nil && !peer.hasOutage {
			peer.hasOutage, peer.recoveryEnd = true, t.readTime.Add(adapter.RevocationDelay()+maxOutageRecovery)
		}
	}
	maps.DeleteFunc(t.peers, func(storeID uint64, peer *peerState) bool {
		if heartbeats[storeID] != nil {
			return false
		}
		// After a revocation, failoverTracker.observeTopology continues the period.
		peer.endOutage()
		return t.readTime.After(peer.recoveryEnd)
	})
	return announced
}

func (p *peerState) endOutage() {
	p.hasOutage, p.recoveryEnd = false, limitDeadline(p.recoveryEnd, maxClientBackoff)
}

// getRemainingRecovery returns for how long another adapter may still block a client.
func (t *peerTracker) getRemainingRecovery() (remaining time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.peers {
		remaining = max(remaining, time.Until(peer.recoveryEnd))
	}
	return remaining
}

// hasReadOutage reports whether this adapter's reads of the heartbeats have stopped for minPeerOutage.
func (t *peerTracker) hasReadOutage() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.readTime.IsZero() && time.Since(t.readTime) >= minPeerOutage
}

// HasPeerStall reports whether a client may be waiting for a stalled write on another adapter.
func (m *Manager) HasPeerStall() bool {
	t := &m.failovers.peers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.stallRecoveryEnd)
}
