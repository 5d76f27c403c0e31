package ownership

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// maxReportedRegions bounds each table of a report. Only the busiest loads
	// are sent, and the remaining sizes follow in later reports.
	maxReportedRegions = 2048
	// placementWaitTimeout bounds the wait for the placement leader to learn a split.
	placementWaitTimeout = 250 * time.Millisecond
	// hotRegionCount is the number of regions whose samples ListHotKeys examines.
	hotRegionCount = 16
)

// monitor measures the owned regions and answers the placement leader's polls.
// Its work is proportional to the regions in use, not to the regions owned.
type monitor struct {
	manager *Manager
	// activeRegions is a lock-free stack of the regions used since the last report.
	activeRegions atomic.Pointer[Region]
	// redirectCount counts the NotLeader answers since the last report.
	redirectCount atomic.Int64
	getBacklog    atomic.Pointer[BacklogSource]

	mutex sync.Mutex
	// changed is closed and replaced whenever a waiter's condition may have changed.
	changed chan struct{}
	// committedSequence is the last change that this adapter made, and
	// placementSequence the last that the placement leader has confirmed.
	committedSequence, placementSequence uint64
	lastPollTime                         time.Time

	// busiest holds the busiest regions of the last period, in descending order.
	busiest      []regionLoad
	totalLoad    topology.Load
	utilization  float64
	redirectRate float64
	queueDelay   time.Duration
	isReportDue  bool
	lastReportID uint64
	sizes        sizeTable
}

type regionLoad struct {
	region *Region
	load   topology.Load
}

func newMonitor(manager *Manager) *monitor {
	// Report ids start at a random number, so that a restart is not mistaken for a continuation.
	return &monitor{manager: manager, changed: make(chan struct{}), lastReportID: rand.Uint64(), sizes: newSizeTable()}
}

func (m *monitor) markActive(used *Region) {
	if used.isActive.Load() || !used.isActive.CompareAndSwap(false, true) {
		return
	}
	for {
		used.nextActive = m.activeRegions.Load()
		if m.activeRegions.CompareAndSwap(used.nextActive, used) {
			return
		}
	}
}

// update runs change under the mutex and wakes the waiters.
func (m *monitor) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	close(m.changed)
	m.changed = make(chan struct{})
}

// waitUntil returns once condition, which runs under the mutex, is true.
func (m *monitor) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		m.mutex.Lock()
		isSatisfied, changed := condition(), m.changed
		m.mutex.Unlock()
		if isSatisfied {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *monitor) onChangeCommitted(sequence uint64) {
	m.update(func() { m.committedSequence = max(m.committedSequence, sequence) })
}

// waitForPlacement gives an attached placement leader time to learn this
// adapter's changes, so that a client finds the regions that it just created.
func (m *monitor) waitForPlacement(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, placementWaitTimeout)
	defer cancel()
	// After a timeout clients correct their routing from region errors.
	_ = m.waitUntil(ctx, func() bool {
		return m.placementSequence >= m.committedSequence || m.isPollOverdue()
	})
}

// isPollOverdue requires the mutex.
func (m *monitor) isPollOverdue() bool {
	return time.Since(m.lastPollTime) > 3*m.manager.config.ReportInterval
}

// isPlacementAttached reports whether a placement leader polls this adapter.
func (m *monitor) isPlacementAttached() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isPollOverdue()
}

func (m *monitor) poll(ctx context.Context, request *topology.PollRequest) (*topology.PollResponse, error) {
	m.update(func() {
		m.placementSequence, m.lastPollTime = max(m.placementSequence, request.Sequence), time.Now()
	})
	response := &topology.PollResponse{}
	err := m.waitUntil(ctx, func() bool {
		response.Sequence = m.committedSequence
		if m.isReportDue {
			response.Report = m.buildReport(request.ReportID)
		}
		return response.Report != nil || response.Sequence > request.Sequence
	})
	return response, err
}

func (m *monitor) buildReport(acknowledgedID uint64) *topology.Report {
	if acknowledgedID != m.lastReportID {
		m.sizes.markAllUnreported()
	}
	m.lastReportID++
	m.isReportDue = false
	report := &topology.Report{
		ID: m.lastReportID, TotalLoad: m.totalLoad, Utilization: m.utilization, RedirectRate: m.redirectRate, QueueDelay: m.queueDelay,
		RegionLoads: make(map[uint64]topology.Load, len(m.busiest)), RegionSizes: m.sizes.takeUnreported(maxReportedRegions),
	}
	for _, entry := range m.busiest {
		report.RegionLoads[entry.region.ID] = report.RegionLoads[entry.region.ID].Add(entry.load)
	}
	return report
}

func (m *monitor) runReports(ctx context.Context) {
	config := &m.manager.config
	for startTime, startBusyTime := time.Now(), config.ReadBusyTime(); clock.Sleep(ctx, config.ReportInterval) == nil; {
		now, busyTime := time.Now(), config.ReadBusyTime()
		seconds := now.Sub(startTime).Seconds()
		m.measureLoads(seconds, (busyTime-startBusyTime).Seconds()/seconds)
		startTime, startBusyTime = now, busyTime
		ownedRegions.Set(float64(m.manager.Topology().GetCounts(m.manager.StoreID()).Owned))
	}
}

// measureLoads ends a measuring period of the given length.
func (m *monitor) measureLoads(seconds, utilization float64) {
	var loads []regionLoad
	var total topology.Load
	for next := m.activeRegions.Swap(nil); next != nil; {
		active := next
		next, active.nextActive = active.nextActive, nil
		active.isActive.Store(false)
		amounts := active.usage.endPeriod()
		if amounts.Requests <= quietRequestCount {
			active.usage.dropSamples()
		}
		if amounts.Requests > 0 {
			// The next period collects the bytes of reads that outlast this one.
			m.markActive(active)
		}
		load := amounts.Scale(1 / seconds)
		loads, total = append(loads, regionLoad{active, load}), total.Add(load)
	}
	var busiest []regionLoad
	for _, entry := range loads {
		if entry.load.Cost() >= total.Cost()*topology.MinReportedShare {
			busiest = append(busiest, entry)
		}
	}
	slices.SortFunc(busiest, func(a, b regionLoad) int { return cmp.Compare(b.load.Cost(), a.load.Cost()) })
	queueDelay := m.measureQueueDelay(total.Requests)
	m.update(func() {
		m.queueDelay = queueDelay
		for _, entry := range loads {
			m.sizes.addWrittenBytes(entry.region.ID, int64(entry.load.WrittenBytes*seconds))
		}
		m.busiest, m.totalLoad, m.isReportDue = busiest[:min(len(busiest), maxReportedRegions)], total, true
		m.utilization, m.redirectRate = utilization, float64(m.redirectCount.Swap(0))/seconds
	})
}

// BacklogSource returns the commands that wait for admission, and how long commands have recently waited before that.
type BacklogSource func() (queuedCount int, intakeDelay time.Duration)

// SetBacklogSource adds the adapter's backlog to its load reports.
func (m *Manager) SetBacklogSource(getBacklog BacklogSource) { m.monitor.getBacklog.Store(&getBacklog) }

// measureQueueDelay returns Report.QueueDelay of an adapter that starts requestRate commands a second.
func (m *monitor) measureQueueDelay(requestRate float64) time.Duration {
	getBacklog := m.getBacklog.Load()
	if getBacklog == nil {
		return 0
	}
	queuedCount, intakeDelay := (*getBacklog)()
	return intakeDelay + time.Duration(float64(queuedCount)/max(requestRate, 1)*float64(time.Second))
}

// getRegionCosts returns the costs of the busiest regions by id, and the total cost.
func (m *monitor) getRegionCosts() (map[uint64]float64, float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	costs := make(map[uint64]float64, len(m.busiest))
	for _, entry := range m.busiest {
		costs[entry.region.ID] += entry.load.Cost()
	}
	return costs, m.totalLoad.Cost()
}

// HotKey is a frequently accessed raw key. The rate is estimated from samples.
type HotKey struct {
	Key               []byte
	RegionID          uint64
	RequestsPerSecond float64
}

// ListHotKeys returns up to limit of the most accessed keys of the busiest
// regions, in descending order. A key sampled only once is not listed.
func (m *Manager) ListHotKeys(limit int) []HotKey {
	m.monitor.mutex.Lock()
	busiest := m.monitor.busiest
	m.monitor.mutex.Unlock()
	var hotKeys []HotKey
	for _, entry := range busiest[:min(len(busiest), hotRegionCount)] {
		samples := entry.region.usage.copySamples()
		counts := map[string]int{}
		for _, key := range samples {
			counts[string(key)]++
		}
		for _, key := range slices.Sorted(maps.Keys(counts)) {
			if rate := entry.load.Requests * float64(counts[key]) / float64(len(samples)); counts[key] > 1 && rate > 0 {
				hotKeys = append(hotKeys, HotKey{Key: []byte(key), RegionID: entry.region.ID, RequestsPerSecond: rate})
			}
		}
	}
	slices.SortStableFunc(hotKeys, func(a, b HotKey) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return hotKeys[:min(len(hotKeys), max(limit, 0))]
}
