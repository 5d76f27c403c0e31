package measure

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulateRun drives two front ends on a fake clock, for 1 s of warm-up and 10 s of measurement.
func simulateRun(t *testing.T, driver Driver, serve func(elapsed time.Duration) error) (report *Report) {
	synctest.Test(t, func(*testing.T) {
		recorder, window := NewRecorder("test"), NewWindow(time.Second)
		recorder.Start(window)
		time.AfterFunc(11*time.Second, window.Stop)
		driver.Run(recorder, 2, func(int, *rand.Rand) Session {
			return func() (Kind, error) { return Kind{Name: "write", IsWrite: true}, serve(time.Since(window.Start)) }
		})
		report = &Report{Version: ReportVersion, Start: window.Start, Seconds: 10, Workloads: []*WorkloadReport{recorder.Finish()}}
		report.UpdateSummary()
	})
	return report
}

func serveIn(latency time.Duration) func(time.Duration) error {
	return func(time.Duration) error {
		time.Sleep(latency)
		return nil
	}
}

func TestClosedLoop(t *testing.T) {
	summary := simulateRun(t, Driver{SessionCount: 5}, serveIn(10*time.Millisecond)).Summary
	assert.InEpsilon(t, 1000, summary.CommitsPerSecond, 0.01)
	assert.Equal(t, summary.CommitsPerSecond, summary.WriteCommitsPerSecond)
	assert.InEpsilon(t, 10, summary.P99Milliseconds, 0.01)
}

func TestOpenLoopCountsTheWaitDuringAStall(t *testing.T) {
	report := simulateRun(t, Driver{Rate: 1000, SessionCount: 8}, func(elapsed time.Duration) error {
		if elapsed >= 5*time.Second && elapsed < 6*time.Second {
			time.Sleep(6*time.Second - elapsed)
		}
		time.Sleep(time.Millisecond)
		return nil
	})
	assert.InEpsilon(t, 1000, report.Summary.CommitsPerSecond, 0.03)
	// Only 16 transactions were in the server, but a tenth of all arrivals waited up to 1 s.
	assert.InEpsilon(t, 900, report.Summary.P99Milliseconds, 0.05)
	assert.Less(t, report.Workloads[0].Timeline[5].Commits, int64(10))
}

func TestOverloadReportsUnstartedArrivals(t *testing.T) {
	report := simulateRun(t, Driver{Rate: 1000, SessionCount: 1}, serveIn(10*time.Millisecond))
	assert.InEpsilon(t, 200, report.Summary.CommitsPerSecond, 0.01)
	assert.InEpsilon(t, 11*1000-13*200, report.Workloads[0].Unstarted, 0.05)
	assert.Greater(t, report.Summary.P99Milliseconds, 9000.0)
}

func TestFailuresAreCountedAndLastLineIsStable(t *testing.T) {
	report := simulateRun(t, Driver{SessionCount: 1}, func(elapsed time.Duration) error {
		time.Sleep(300 * time.Millisecond)
		return map[time.Duration]error{0: errors.New("failed"), 3 * time.Second: Violationf("wrong")}[elapsed]
	})
	lines := strings.Split(strings.TrimSpace(report.Format()), "\n")
	assert.Regexp(t, `^tps=6\.4 p50_ms=300\.\d\d p99_ms=300\.\d\d errors=2 violations=2 `, lines[len(lines)-1])
}

func TestMergedReportHasTheJointDistribution(t *testing.T) {
	var reports []*Report
	for _, latency := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
		path := filepath.Join(t.TempDir(), "report.json")
		require.NoError(t, simulateRun(t, Driver{SessionCount: 1}, serveIn(latency)).WriteFile(path))
		encoded, err := os.ReadFile(path)
		require.NoError(t, err)
		report, err := ParseReport([]byte("\uFEFF" + strings.ReplaceAll(string(encoded), "\n", "\r\n\r\n")))
		require.NoError(t, err)
		reports = append(reports, report)
	}
	merged, err := MergeReports(reports)
	require.NoError(t, err)
	assert.InEpsilon(t, 2200, merged.Summary.CommitsPerSecond, 0.01)
	assert.InEpsilon(t, 1, merged.Summary.P50Milliseconds, 0.01)
	assert.InEpsilon(t, 10, merged.Summary.P99Milliseconds, 0.01)
	assert.EqualValues(t, 2200, merged.Workloads[0].Timeline[3].Commits)
	assert.InEpsilon(t, 10, merged.Workloads[0].Timeline[3].P99Milliseconds, 0.02)

	reports[1].Start = reports[1].Start.Add(8 * time.Second)
	_, err = MergeReports(reports)
	assert.ErrorContains(t, err, "started 8.0 s apart")
}

func FuzzParseReport(f *testing.F) {
	latency := newHistogram()
	latency.Record(time.Millisecond)
	encoded, _ := latency.MarshalText()
	f.Add(`{"version":1,"seconds":1,"workloads":[{"kinds":{"a":{"commits":1,"latency_histogram":"` + string(encoded) + `"}},"timeline":[{}]},{"spans":[{}]}]}`)
	f.Add(`{"version":2}`)
	f.Fuzz(func(t *testing.T, encoded string) {
		report, err := ParseReport([]byte(encoded))
		if err != nil {
			return
		}
		if merged, err := MergeReports([]*Report{report, report}); err == nil {
			require.Contains(t, merged.Format(), "violations=")
		}
	})
}
