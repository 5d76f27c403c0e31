package workload_test

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

func TestMain(m *testing.M) {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(m.Run())
}

// newReducedConfig returns a short run of the workloads at small sizes.
func newReducedConfig(c *testcluster.Cluster, workloads ...string) workload.Config {
	config := workload.NewConfig()
	config.PDAddresses, config.Workloads, config.Seed = c.PlacementAddresses(), workloads, 1
	config.RowCount, config.FrontendCount, config.SessionCount = 1000, 2, 2
	config.WarmUp, config.Duration = 0, time.Second
	config.Stress.TransactionMegabytes, config.Stress.HoldTime, config.Stress.WaiterCount = 2, 2*time.Second, 40
	config.Stress.CrashedTransactionCount, config.Stress.ReaderCount, config.Stress.DeletedRowCount = 30, 20, 5000
	return config
}

func requireCleanRun(t *testing.T, config workload.Config) *measure.Report {
	t.Helper()
	report, err := workload.Run(t.Context(), config)
	require.NoError(t, err)
	require.Zero(t, report.Summary.Errors+report.Summary.Violations, report.Format())
	return report
}

func countCommits(report *measure.WorkloadReport) (count int64) {
	for _, second := range report.Timeline {
		count += second.Commits
	}
	return count
}

func TestWorkloadsRunBesideFreight(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		workloads []string
		edit      func(*workload.Config)
	}{
		"one-time workloads": {[]string{"large-transaction", "long-locks", "lock-storm", "long-scan"}, func(c *workload.Config) {
			c.Stress.TransactionMegabytes = 12 // above the 10 MB of a store transaction
		}},
		"fair locking": {[]string{"hot-row", "hot-account", "wide-rows", "large-transaction"}, func(c *workload.Config) {
			c.Stress.TransactionMode, c.Stress.TransactionMegabytes, c.Stress.RowBytes = "pessimistic", 18, 6<<20
			c.RangeReads = workload.RangeReadsCoprocessor
		}},
		"normal wake-up": {[]string{"hot-row", "hot-account", "large-transaction"}, func(c *workload.Config) {
			c.Stress.TransactionMode, c.Stress.WakeUpMode, c.RegionCount = "pipelined", "normal", 100
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newReducedConfig(testcluster.Start(t, testcluster.Options{}), append([]string{"freight"}, test.workloads...)...)
			config.Rate, config.SessionCount, config.Duration = 100, 16, 3*time.Second
			config.SplitInterval, config.MoveInterval = 200*time.Millisecond, 200*time.Millisecond
			config.GCInterval, config.GCLifeTime = 500*time.Millisecond, time.Minute
			test.edit(&config)
			report := requireCleanRun(t, config)
			for _, result := range report.Workloads {
				assert.Positive(t, countCommits(result), result.Name)
			}
			for _, figure := range []string{"splits", "leader_moves", "move_pause_max_ms", "gc_rounds"} {
				assert.Positive(t, report.Workloads[0].Figures[figure], figure)
			}
		})
	}
}

func TestMixSetsSharesOfTransactions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for mix, expectedShares := range map[string]map[string]float64{
		"standard":  {"track": 0.40, "scan_event": 0.25, "bill": 0.20, "book": 0.10, "statement": 0.05},
		"month-end": {"track": 0.15, "scan_event": 0.10, "bill": 0.40, "book": 0.20, "statement": 0.15},
	} {
		config := newReducedConfig(cluster, "freight")
		config.Mix = mix
		commitCounts, totalCount := map[string]float64{}, 0.0
		// With 1,000 commits, the tolerance is over four standard deviations.
		for ; totalCount < 1000; config.Seed++ {
			for name, kind := range requireCleanRun(t, config).Workloads[0].Kinds {
				commitCounts[name] += float64(kind.Commits)
				totalCount += float64(kind.Commits)
			}
		}
		for name, expectedShare := range expectedShares {
			assert.InDelta(t, expectedShare, commitCounts[name]/totalCount, 0.07, "%s in mix %s", name, mix)
		}
	}
}

func TestRunSpreadOverProcesses(t *testing.T) {
	t.Parallel()
	base := newReducedConfig(testcluster.Start(t, testcluster.Options{}), "freight")
	base.RowCount = 20_000
	runPhase := func(phase string) []*measure.Report {
		reports := make([]*measure.Report, 2)
		var group sync.WaitGroup
		for i := range reports {
			config := base
			config.Phase, config.FirstFrontend = phase, i*base.FrontendCount
			group.Go(func() {
				var err error
				reports[i], err = workload.Run(t.Context(), config)
				assert.NoError(t, err)
			})
		}
		group.Wait()
		for _, report := range reports {
			require.NotNil(t, report)
			require.Zero(t, report.Summary.Errors+report.Summary.Violations, report.Format())
		}
		return reports
	}

	// An interrupted import leaves a dataset that refuses to run, and then resumes.
	interrupted := base
	ctx, cancel := context.WithCancel(t.Context())
	interceptRequests(&interrupted, cancelAfterImportedChunks(5, cancel), nil)
	_, err := workload.Run(ctx, interrupted)
	require.ErrorIs(t, err, context.Canceled)
	early := base
	early.Phase = workload.PhaseRun
	_, err = workload.Run(t.Context(), early)
	require.ErrorContains(t, err, "is not loaded: run --phase load first")

	runPhase(workload.PhaseLoad)
	early.RowCount++ // a mistyped size must not become the most recent one
	_, err = workload.Run(t.Context(), early)
	require.ErrorContains(t, err, "--rows 20001 is not loaded")
	base.RowCount = 0 // as last loaded
	for _, report := range runPhase(workload.PhaseRun) {
		assert.Positive(t, countCommits(report.Workloads[0]))
	}
	runPhase(workload.PhaseLoad) // must not restore the initial rows
	for _, report := range runPhase(workload.PhaseCheck) {
		assert.NotContains(t, report.Workloads[0].Figures, "incomplete_ledgers")
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, edit := range map[string]func(*workload.Config){
		"--pd is required":             func(*workload.Config) {},
		`--pd has "localhost"`:         func(c *workload.Config) { c.PDAddresses = []string{"localhost"} },
		`--workload is "fright"`:       func(c *workload.Config) { c.Workloads = []string{"fright"} },
		"--workload is empty":          func(c *workload.Config) { c.Workloads = nil },
		"lists freight twice":          func(c *workload.Config) { c.Workloads = []string{"freight", "freight"} },
		"--rows is 5, expected 1000":   func(c *workload.Config) { c.RowCount = 5 },
		"--rate is -1":                 func(c *workload.Config) { c.Rate = -1 },
		"--frontends is 0":             func(c *workload.Config) { c.FrontendCount = 0 },
		"--duration is -1s":            func(c *workload.Config) { c.Duration = -time.Second },
		`--phase is "verify"`:          func(c *workload.Config) { c.Phase = "verify" },
		"--phase check does not apply": func(c *workload.Config) { c.Phase, c.Workloads = "check", []string{"hot-row"} },
		"--lock-wait-timeout is 0s":    func(c *workload.Config) { c.LockWaitTimeout = 0 },
		"--row-bytes is 1":             func(c *workload.Config) { c.Stress.RowBytes = 1 },
	} {
		config := workload.NewConfig()
		edit(&config)
		_, err := workload.Run(t.Context(), config)
		assert.ErrorContains(t, err, expected)
	}
}
