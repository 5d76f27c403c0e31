package health

import (
	"context"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const monitorInterval = 10 * time.Second

// Monitor reads a Report periodically. It is a prometheus.Collector of the last one.
type Monitor struct {
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex sync.Mutex
	// probe and status are read independently, so that a slow status does not delay the alert for an unavailable store.
	probe  probeResult
	status Report
	// The capacity outlasts a report without disks, because PD's clients would take 0 for a full store.
	totalBytes, availableBytes uint64
}

// NewMonitor returns a Monitor that reports an unavailable store until its first probe succeeds.
func NewMonitor() *Monitor {
	return &Monitor{probe: probeResult{readError: "the first probe has not ended"}}
}

// Start reads reports from db until Stop.
func (m *Monitor) Start(ctx context.Context, db kv.DB) {
	ctx, m.cancel = context.WithCancel(ctx)
	for _, update := range []func(){
		func() { m.setProbe(runProbe(ctx, db)) },
		func() { m.setStatus(readStatus(ctx, db)) },
	} {
		m.tasks.Go(func() {
			for ; ctx.Err() == nil; _ = clock.Sleep(ctx, monitorInterval) {
				update()
			}
		})
	}
}

// Stop cancels the current reads and waits for their end.
func (m *Monitor) Stop() {
	m.cancel()
	m.tasks.Wait()
}

func (m *Monitor) setProbe(probe probeResult) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probe = probe
}

func (m *Monitor) setStatus(status Report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.status = status; status.FoundationDB == nil {
		return
	}
	if totalBytes, availableBytes := EstimateCapacity(*status.FoundationDB); totalBytes > 0 {
		m.totalBytes, m.availableBytes = totalBytes, availableBytes
	}
}

func (m *Monitor) getReport() (report Report, isAvailable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.probe.addTo(m.status), m.probe == probeResult{}
}

// GetCapacity returns the last result of EstimateCapacity, or zeros if the store has reported no disk yet.
func (m *Monitor) GetCapacity() (totalBytes, availableBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.totalBytes, m.availableBytes
}
