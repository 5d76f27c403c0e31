package operations

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

// TestRollingRestartFailsNoTransaction is bench/rolling-restart.sh at a low rate.
func TestRollingRestartFailsNoTransaction(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	config := workload.NewConfig()
	config.PDAddresses, config.RowCount, config.FrontendCount = f.GetPDAddresses(), 5000, 2
	config.Rate, config.WarmUp, config.Duration = 300, 0, 15*time.Second

	// Load runs follow one another until every node has restarted inside one.
	for remaining := f.Nodes; len(remaining) > 0; config.Seed++ {
		restarted := make(chan struct{})
		config.OnMeasurementStart = func() {
			go func() {
				defer close(restarted)
				for start := time.Now(); len(remaining) > 0 && time.Since(start) < config.Duration*3/4; remaining = remaining[1:] {
					assert.NoError(t, f.restartNode(remaining[0]))
				}
			}()
		}
		report, err := workload.Run(f.ctx, config)
		require.NoError(t, err)
		<-restarted
		t.Log("\n" + report.Format())
		require.Zero(t, report.Summary.Errors)
		require.Zero(t, report.Summary.Violations)
		require.Positive(t, report.Summary.WriteCommitsPerSecond)
	}
	f.waitUntilHealthy()
	for _, node := range f.Nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(content), "were not handed over", node.Name)
	}
}
