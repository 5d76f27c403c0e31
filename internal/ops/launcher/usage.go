package launcher

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	sampleInterval = 2 * time.Second
	// storeCounterPrefix selects the adapters' counters of store operations.
	storeCounterPrefix = "kvbridge_store_"

	cpuMetric       = "process_cpu_seconds_total"
	memoryMetric    = "process_resident_memory_bytes"
	startTimeMetric = "process_start_time_seconds"
)

// Usage is what the servers consumed while they were monitored.
type Usage struct {
	// CPUSeconds sums the nodes of each role.
	CPUSeconds map[string]float64
	// InitialMemory and PeakMemory hold the resident bytes of the largest node of each role.
	InitialMemory, PeakMemory map[string]float64
	// StoreCounters sums the adapters' counters of store operations, by series.
	StoreCounters map[string]float64
}

// MonitorUsage samples the nodes' status ports until ctx ends, and once more
// then. Sampling, unlike one difference, also counts nodes that restart.
func MonitorUsage(ctx context.Context, info Info, security transport.Security) Usage {
	usage := Usage{map[string]float64{}, map[string]float64{}, map[string]float64{}, map[string]float64{}}
	client := security.NewHTTPClient(statusTimeout)
	defer client.CloseIdleConnections()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range info.Nodes {
		group.Go(func() {
			var previous map[string]float64
			for isLast := false; ; {
				if sample, err := scrapeMetrics(client, security, node); err == nil {
					mutex.Lock()
					usage.addSample(node.Role, previous, sample)
					mutex.Unlock()
					previous = sample
				} else if isLast {
					slog.Warn("the server usage lacks a node's last sample", "name", node.Name, "error", err)
				}
				if isLast {
					return
				}
				select {
				case <-ctx.Done():
					isLast = true
				case <-time.After(sampleInterval):
				}
			}
		})
	}
	group.Wait()
	return usage
}

func (u *Usage) addSample(role string, previous, sample map[string]float64) {
	u.PeakMemory[role] = max(u.PeakMemory[role], sample[memoryMetric])
	if previous == nil {
		u.InitialMemory[role] = max(u.InitialMemory[role], sample[memoryMetric])
		return
	}
	// The counters of a restarted process began at zero. The start time is computed, so it can jitter.
	if sample[startTimeMetric]-previous[startTimeMetric] > 1.5 || sample[cpuMetric] < previous[cpuMetric] {
		previous = nil
	}
	u.CPUSeconds[role] += sample[cpuMetric] - previous[cpuMetric]
	for series, value := range sample {
		if role == RoleAdapter && strings.HasPrefix(series, storeCounterPrefix) {
			u.StoreCounters[series] += value - previous[series]
		}
	}
}

// scrapeMetrics returns the process metrics and the store counters of a node, by series.
func scrapeMetrics(client *http.Client, security transport.Security, node NodeInfo) (map[string]float64, error) {
	body, err := fetchStatusPage(client, security, node.StatusAddress, "/metrics")
	if err != nil {
		return nil, err
	}
	families, err := new(expfmt.TextParser).TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	sample := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if strings.HasPrefix(name, "process_") || strings.HasPrefix(name, storeCounterPrefix) && metric.Counter != nil {
				series := name
				for _, label := range metric.GetLabel() {
					series += " " + label.GetName() + "=" + label.GetValue()
				}
				sample[series] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sample, nil
}
