//go:build fdb

package operations

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/docker/go-units"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

// startPrometheus scrapes the nodes with the job name and the role label of deploy/prometheus/prometheus.yml.
func (f *fixture) startPrometheus() (address string) {
	config := "global: {scrape_interval: 1s}\nscrape_configs:\n- job_name: kvbridge\n  static_configs:\n"
	for _, node := range f.Nodes {
		config += fmt.Sprintf("  - {targets: [%q], labels: {role: %s}}\n", node.StatusAddress, node.Role)
	}
	directory, address := f.t.TempDir(), findFreeAddress(f.t)
	path := filepath.Join(directory, "prometheus.yml")
	require.NoError(f.t, os.WriteFile(path, []byte(config), 0o600))
	startServer(f.t, "prometheus", "--config.file", path, "--storage.tsdb.path", directory, "--web.listen-address", address)
	return address
}

func evaluateQuery(t require.TestingT, prometheusAddress, query string) model.Vector {
	response, err := http.PostForm("http://"+prometheusAddress+"/api/v1/query", url.Values{"query": {strings.ReplaceAll(query, "$__rate_interval", "5m")}})
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode, query)
	var body struct{ Data struct{ Result model.Vector } }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
	return body.Data.Result
}

// requireNoEmptyQuery requires a series for each selector of each alert, and a value that Grafana can draw for each query of each panel.
func (f *fixture) requireNoEmptyQuery(prometheusAddress string) {
	panelQueries, alertQueries := listPanelQueries(f.t, "grafana/kvbridge.json"), listAlertQueries(f.t, "prometheus/alerts.yml")
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		for _, query := range panelQueries {
			assert.True(collect, slices.ContainsFunc(evaluateQuery(collect, prometheusAddress, query), func(sample *model.Sample) bool {
				return !math.IsNaN(float64(sample.Value)) && !math.IsInf(float64(sample.Value), 0)
			}), "no finite value for the panel query %s", query)
		}
		for _, query := range alertQueries {
			for selector := range listSelectors(query) {
				assert.NotEmpty(collect, evaluateQuery(collect, prometheusAddress, selector), "no series for %s of the alert query %s", selector, query)
			}
		}
	}, timeout, time.Second)
}

func TestMonitoringCoversFoundationDB(t *testing.T) {
	skipUnlessInstalled(t, "prometheus", "backup_agent", "fdbbackup")
	t.Parallel()
	f, clusterFile, _ := startOnFoundationDB(t, "ssd-redwood-1")
	prometheusAddress := f.startPrometheus()
	waitForSampleCount := func(query string, expectedCount int) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Len(collect, evaluateQuery(collect, prometheusAddress, query), expectedCount, query)
		}, timeout, pollInterval)
	}
	backupDirectory := t.TempDir()
	// FoundationDB merges the agents' reports.
	for range 2 {
		startServer(t, "backup_agent", "-C", clusterFile, "--knob_backup_status_delay", "1", "--knob_backup_aggregate_poll_rate", "20")
	}
	_, err := runProgram(exec.CommandContext(f.ctx, "fdbbackup", "start", "-C", clusterFile, "-d", "file://"+backupDirectory, "-z", "-t", "continuous"))
	require.NoError(t, err)
	waitForSampleCount("up == 1", len(f.Nodes))
	f.requireCleanLoad()
	f.requireNoEmptyQuery(prometheusAddress)

	// The adapters' capacities add up to the one disk of FoundationDB.
	var fileSystem syscall.Statfs_t
	require.NoError(t, syscall.Statfs(filepath.Dir(clusterFile), &fileSystem))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var body struct {
			Stores []struct {
				Status struct{ Capacity, Available string }
			}
		}
		require.NoError(collect, json.Unmarshal(f.fetch(collect, f.GetPDAddresses()[0], "/pd/api/v1/stores"), &body))
		require.Len(collect, body.Stores, 2)
		for _, store := range body.Stores {
			totalBytes, _ := units.RAMInBytes(store.Status.Capacity)
			availableBytes, _ := units.RAMInBytes(store.Status.Available)
			// FoundationDB does not count the blocks that are reserved for root.
			assert.InEpsilon(collect, (fileSystem.Blocks-fileSystem.Bfree+fileSystem.Bavail)*uint64(fileSystem.Bsize)/2, totalBytes, 0.05)
			assert.True(collect, 0 < availableBytes && availableBytes <= totalBytes, "%+v", store)
		}
	}, timeout, pollInterval)

	f.waitForStatus(func(collect *assert.CollectT, status admin.Status) {
		assert.Regexp(collect, `(?s)Processes: +1 of release \d.*Data: .*Log disks: .*Storage queues: .*Backup: +"continuous" is running and is restorable to \w+ ago`, status.String())
		assert.Equal(collect, 1, strings.Count(status.String(), "Backup:"))
	})
	waitForSampleCount("min(kvbridge_fdb_backup_age_seconds) < 900", 1)
}
