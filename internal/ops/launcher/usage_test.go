package launcher

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUsageCountsARestartedNode(t *testing.T) {
	const commits = storeCounterPrefix + "commits_total"
	usage := Usage{map[string]float64{}, map[string]float64{}, map[string]float64{}, map[string]float64{}}
	var previous map[string]float64
	for _, sample := range []map[string]float64{
		{startTimeMetric: 100, cpuMetric: 1, memoryMetric: 50, commits: 10},
		{startTimeMetric: 100, cpuMetric: 3, memoryMetric: 90, commits: 30},
		{startTimeMetric: 110, cpuMetric: 4, memoryMetric: 20, commits: 5},
	} {
		usage.addSample(RoleAdapter, previous, sample)
		previous = sample
	}
	assert.Equal(t, Usage{
		CPUSeconds:    map[string]float64{RoleAdapter: 6},
		InitialMemory: map[string]float64{RoleAdapter: 50},
		PeakMemory:    map[string]float64{RoleAdapter: 90},
		StoreCounters: map[string]float64{commits: 25},
	}, usage)
}
