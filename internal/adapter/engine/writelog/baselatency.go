package writelog

import (
	"sync"
	"time"
)

// baseLatencyPeriod is long enough to include a commit that met no queue.
const baseLatencyPeriod = time.Minute

// minLatency is the minimum of the samples of the last two periods that had any.
type minLatency struct {
	mutex             sync.Mutex
	periodEnd         time.Time
	current, previous time.Duration
}

func (m *minLatency) addSample(startTime time.Time, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.periodEnd.IsZero() {
		m.current = latency
	}
	if startTime.After(m.periodEnd) {
		m.periodEnd, m.previous, m.current = startTime.Add(baseLatencyPeriod), m.current, latency
	}
	m.current = min(m.current, latency)
}

// GetBaseCommitLatency returns the duration of the fastest recent store commit, or 0 before the first.
func (l *Log) GetBaseCommitLatency() time.Duration {
	m := &l.baseLatency
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(m.current, m.previous)
}
