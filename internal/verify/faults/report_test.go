package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

func TestSecondsAreAttributedToTheirFault(t *testing.T) {
	start := time.Now()
	load := &measure.Report{Start: start, Seconds: 8, Summary: measure.Summary{Errors: 6}, Workloads: []*measure.WorkloadReport{{
		Timeline: []measure.Second{
			{Commits: 100}, {Commits: 50}, {Commits: 0, Failures: 1}, {Commits: 250, MaxMilliseconds: 1800},
			{Commits: 95}, {Commits: 0, Failures: 5}, {Commits: 100}, {Commits: 100}, {Commits: 3},
		},
	}}}
	var report Report
	report.addSegment(load, []Result{{Start: start.Add(1500 * time.Millisecond)}, {Start: start.Add(5 * time.Second), AllowsFailures: true}}, 100)
	assert.EqualValues(t, 1, report.ErrorCount)
	assert.Equal(t, []float64{1.5, 1.8, 1}, []float64{report.Results[0].RecoverySeconds, report.Results[0].MaxLatencySeconds, report.Results[1].RecoverySeconds})
	assert.False(t, report.HasPassed())
}

func TestFaultSelection(t *testing.T) {
	selected, err := selectFaults(Config{Faults: []string{"freeze", "crash/cluster"}, FDBClusterFile: "fdb.cluster"})
	require.NoError(t, err)
	var names []string
	for _, f := range selected {
		names = append(names, f.name)
	}
	assert.Equal(t, []string{"freeze/adapter", "freeze/placement-leader", "freeze/placement-follower", "crash/cluster"}, names)
	_, err = selectFaults(Config{Faults: []string{"isolate"}})
	assert.ErrorContains(t, err, `"isolate", which matches no fault`)
	_, err = selectFaults(Config{ExternalFaults: []string{"name"}})
	assert.ErrorContains(t, err, "expected NAME=COMMAND")
}

func TestLaterShortfallIsReportedApart(t *testing.T) {
	var result Result
	timeline := []measure.Second{{Commits: 100}, {}, {Commits: 200}, {Commits: 100}, {Commits: 100}, {Commits: 20}, {Commits: 180}}
	result.measureRecovery(timeline, len(timeline), 0.5, 100)
	assert.Equal(t, []float64{1.5, 5.5}, []float64{result.RecoverySeconds, result.LastShortfallSeconds})
}
