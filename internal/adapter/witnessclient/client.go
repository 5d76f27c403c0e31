package witnessclient

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maintenanceInterval is the period of reconnections.
	maintenanceInterval = 250 * time.Millisecond
	// registryInterval is how long a replaced witness that still runs can go unnoticed.
	registryInterval = time.Second
	// responseTimeout ends the stream of a witness that is frozen or cut off.
	responseTimeout = 2 * time.Second
	// spareProbeInterval is the longest time for which a witness is left out of the batches.
	spareProbeInterval = 20 * time.Millisecond
	// maxBurstCount batches may leave without a pause between them.
	maxBurstCount = 4
	// maxPendingCount bounds the released entries that queue behind one slow store commit.
	maxPendingCount = 1 << 16
)

// Config configures a Client.
type Config struct {
	DB kv.DB
	// Dial is for recoveries, and DialSocket for the entries.
	Dial       func(address string) (*grpc.ClientConn, error)
	DialSocket func(ctx context.Context, address string) (net.Conn, error)
	// Mode defaults to ModeAuto.
	Mode Mode
}

// Client implements engine.Witnesses for one incarnation.
type Client struct {
	config      Config
	incarnation uint64
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	mutex    sync.Mutex
	registry witnessproto.Registry
	// sessions is parallel to registry.Members. An element is nil while its member has no stream.
	sessions []*session
	policy   policy
	// pending starts at the oldest entry that the store lacks, whose index is floor.
	pending []pendingEntry
	floor   uint64
	// indexes maps the sequence number of each unreleased entry to its index.
	indexes map[uint64]uint64
	// hasUnsentEntries means that entries wait for batchLimit. With isUrgent, they can use urgentBatchLimit too.
	hasUnsentEntries, isUrgent   bool
	batchLimit, urgentBatchLimit burstLimit
	// isSerial means that the last lock was the only write that a client waited for, so no other can share its batch.
	isSerial bool
}

// burstLimit allows one batch in each batchInterval on average, and maxBurstCount at once.
type burstLimit struct{ nextTime time.Time }

func (l *burstLimit) tryAcquire(now time.Time) bool {
	if l.nextTime.After(now) {
		return false
	}
	l.nextTime = now.Add(batchInterval - min(now.Sub(l.nextTime), (maxBurstCount-1)*batchInterval))
	return true
}

// pendingEntry is zero once it is released.
type pendingEntry struct {
	data       []byte
	onDurable  func()
	appendTime time.Time
	// acknowledgements has one bit for each member.
	acknowledgements uint64
}

// Start connects to the witnesses in the background.
func Start(config Config, incarnation uint64) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{config: config, incarnation: incarnation, cancel: cancel, floor: 1, indexes: map[uint64]uint64{}}
	if config.Mode != ModeNever {
		c.goroutines.Go(func() { c.runMaintenance(ctx) })
	}
	return c
}

// Close ends the streams, after which IsAvailable is false. Recover still works.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

func (c *Client) runMaintenance(ctx context.Context) {
	var registry witnessproto.Registry
	var loadTime time.Time
	for err := ctx.Err(); err == nil; err = clock.Sleep(ctx, maintenanceInterval) {
		if !c.checkSessions() || time.Since(loadTime) >= registryInterval {
			limited, cancel := context.WithTimeout(ctx, responseTimeout)
			if registry, err = witnessproto.LoadRegistry(limited, c.config.DB); err == nil {
				loadTime = time.Now()
				c.startSessions(ctx, registry)
			}
			cancel()
		}
	}
}

// checkSessions ends the sessions that have timed out, and reports whether every member has one.
func (c *Client) checkSessions() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		if s != nil && len(s.inFlight) > 0 && time.Since(s.inFlight[0].sendTime) > responseTimeout {
			s.end(errTimeout)
		} else if s != nil && len(c.pending) == 0 {
			s.wakeSender() // The witness can drop the last entries.
		}
	}
	connectedWitnesses.Set(float64(len(c.listLatencies(nil))))
	return !slices.Contains(c.sessions, nil)
}

// startSessions gives each registered boot a session, once every member has a witness.
func (c *Client) startSessions(ctx context.Context, registry witnessproto.Registry) {
	if slices.ContainsFunc(registry.Members, func(member witnessproto.Member) bool { return member.BootID == 0 }) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.sessions) == 0 {
		c.sessions = make([]*session, len(registry.Members))
	} else if registry.ClusterID != c.registry.ClusterID || len(registry.Members) != len(c.sessions) {
		return // The store was restored, which also revokes this incarnation.
	}
	c.registry = registry
	for index, member := range registry.Members {
		if s := c.sessions[index]; s != nil && s.member != member {
			s.end(errReplaced)
		}
		if c.sessions[index] == nil {
			c.sessions[index] = c.startSession(ctx, index)
		}
	}
}

// listLatencies appends the latency of each witness that has responded. It requires the mutex.
func (c *Client) listLatencies(latencies []time.Duration) []time.Duration {
	for _, s := range c.sessions {
		if s != nil && s.syncedCount > 0 {
			latencies = append(latencies, s.latency.value)
		}
	}
	return latencies
}

// getQuorumLatency returns false without a quorum. It requires the mutex.
func (c *Client) getQuorumLatency() (time.Duration, bool) {
	latencies := c.listLatencies(make([]time.Duration, 0, 8))
	if len(latencies) < c.registry.GetQuorum() {
		return 0, false
	}
	slices.Sort(latencies)
	return latencies[c.registry.GetQuorum()-1], true
}

// IsAvailable implements engine.Witnesses.
func (c *Client) IsAvailable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, hasQuorum := c.getQuorumLatency()
	return hasQuorum
}

// ShouldAppend implements engine.Witnesses.
func (c *Client) ShouldAppend(isUrgent, isOnlyWrite bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latency, hasQuorum := c.getQuorumLatency()
	// An entry is acknowledged no earlier than those before it.
	c.isSerial = isOnlyWrite && (len(c.pending) == 0 || c.pending[len(c.pending)-1].onDurable == nil)
	isAdmitted := hasQuorum && len(c.pending) < maxPendingCount && (c.policy.admitEntry(time.Now(), latency) || c.config.Mode == ModeAlways)
	c.isUrgent = c.isUrgent || isUrgent && isAdmitted
	return isAdmitted
}

// Append implements engine.Witnesses.
func (c *Client) Append(sequence uint64, entry []byte, onDurable func()) {
	sentEntries.Inc()
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexes[sequence] = c.getNextIndex()
	c.pending = append(c.pending, pendingEntry{data: entry, onDurable: onDurable, appendTime: now})
	c.hasUnsentEntries = true
}

// getNextIndex requires the mutex.
func (c *Client) getNextIndex() uint64 {
	return c.floor + uint64(len(c.pending))
}

// Flush implements engine.Witnesses.
func (c *Client) Flush(now time.Time) (deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasUnsentEntries {
		return deadline
	}
	if isDue := c.isSerial || c.batchLimit.tryAcquire(now) || c.isUrgent && c.urgentBatchLimit.tryAcquire(now); !isDue {
		return c.batchLimit.nextTime
	}
	c.hasUnsentEntries, c.isUrgent = false, false
	spare := c.findSpareSession(now)
	for _, s := range c.sessions {
		if s != nil && s != spare {
			s.flush()
		}
	}
	return deadline
}

// findSpareSession returns the slowest session, unless the next batch has a use for it: the others are no
// quorum, one of them is late, or its own latency is out of date. It requires the mutex.
func (c *Client) findSpareSession(now time.Time) (slowest *session) {
	usableCount := 0
	for _, s := range c.sessions {
		if s != nil && s.latency.value > 0 && !s.isLate(now) {
			if usableCount++; slowest == nil || s.latency.value > slowest.latency.value {
				slowest = s
			}
		}
	}
	if usableCount <= c.registry.GetQuorum() || now.Sub(slowest.lastEntryTime) >= spareProbeInterval {
		return nil
	}
	return slowest
}

// Release implements engine.Witnesses.
func (c *Client) Release(sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := &c.pending[c.indexes[sequence]-c.floor]
	delete(c.indexes, sequence)
	c.policy.storeLatency.addSample(time.Since(entry.appendTime))
	*entry = pendingEntry{}
	for len(c.pending) > 0 && c.pending[0].data == nil {
		c.pending, c.floor = c.pending[1:], c.floor+1
	}
}
