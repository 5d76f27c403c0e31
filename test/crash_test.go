package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// runWithFault runs config, injects fault one second into the measurement, and requires no violation.
func runWithFault(t *testing.T, config workload.Config, fault func()) *measure.Report {
	faultEnded := make(chan struct{})
	config.OnMeasurementStart = func() {
		time.AfterFunc(time.Second, func() {
			defer close(faultEnded)
			fault()
		})
	}
	report, err := workload.Run(t.Context(), config)
	require.NoError(t, err)
	<-faultEnded
	t.Log("\n" + report.Format())
	require.Zero(t, report.Summary.Violations)
	return report
}

func newSmallConfig(c *launcher.Cluster) workload.Config {
	config := workload.NewConfig()
	config.PDAddresses, config.RowCount, config.FrontendCount = c.GetPDAddresses(), 10_000, 2
	config.WarmUp, config.Duration = time.Second, 4*time.Second
	return config
}

func TestAcknowledgedCommitsSurviveKillOfEveryProcess(t *testing.T) {
	c := launchertest.Start(t, launcher.Config{})
	report := runWithFault(t, newSmallConfig(c), func() {
		c.KillNodes()
		assert.NoError(t, c.StartNodes(t.Context()))
	})
	// Transactions may fail while everything is down, but the check must have run.
	for _, message := range report.Workloads[0].ErrorMessages {
		assert.Regexp(t, "^(track|scan_event|bill|book|statement): ", message)
	}
	assert.Positive(t, report.Summary.WriteCommitsPerSecond)

	// After a second crash, a separate process checks the stored outcomes and then writes more.
	c.KillNodes()
	require.NoError(t, c.StartNodes(t.Context()))
	output := requireCleanLoad(t, "load", "--cluster-dir", c.GetDataDirectory(), "--duration", "1s", "--warm-up", "0s")
	assert.NotContains(t, output, "loaded ")
	assert.NotContains(t, output, "incomplete_ledgers")
}

func TestStressWorkloadsSurviveAdapterCrashes(t *testing.T) {
	c := launchertest.Start(t, launcher.Config{})
	config := newSmallConfig(c)
	config.Workloads = []string{"freight", "hot-row", "hot-account", "large-transaction", "long-locks", "lock-storm", "long-scan"}
	config.Rate, config.Duration = 100, 8*time.Second
	config.Stress.WaiterCount, config.Stress.TransactionMegabytes, config.Stress.HoldTime = 20, 30, 8*time.Second
	config.Stress.CrashedTransactionCount, config.Stress.ReaderCount, config.Stress.DeletedRowCount = 100, 40, 20_000
	report := runWithFault(t, config, func() {
		// Each adapter dies in turn, so every region loses its owner at least once.
		for _, node := range c.GetNodes(launcher.RoleAdapter) {
			node.Kill()
			time.Sleep(2 * time.Second)
			assert.NoError(t, node.Start())
			assert.NoError(t, node.WaitUntilReady(t.Context()))
		}
	})
	assert.Zero(t, report.Summary.Errors)
}

func TestLoadPhasesWithTLS(t *testing.T) {
	security := transporttest.NewAuthority(t).Issue(t, "node")
	c := launchertest.Start(t, launcher.Config{Security: security})
	load := append([]string{"load", "--cluster-dir", c.GetDataDirectory(), "--frontends", "2"}, security.FormatFlags()...)
	reportPath := filepath.Join(t.TempDir(), "report.json")
	requireCleanLoad(t, append(load, "--phase", "load", "--rows", "2000")...)
	requireCleanLoad(t, append(load, "--phase", "run", "--rate", "100", "--duration", "2s", "--warm-up", "0s",
		"--first-frontend", "2", "--move-interval", "300ms", "--gc-interval", "500ms", "--report", reportPath)...)
	assert.Contains(t, requireCleanLoad(t, append(load, "--phase", "check")...), "checked ")
	assert.Contains(t, requireCleanLoad(t, "merge-reports", reportPath), "scan_event")
}
