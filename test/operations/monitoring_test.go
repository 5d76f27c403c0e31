package operations

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	_ "github.com/parvane/kvbridge/internal/store/kv/fdb" // Registers the metrics of a binary built with the fdb tag.
	_ "github.com/parvane/kvbridge/internal/store/standin/log"
)

const deployDirectory = "../../deploy"

var (
	samplePattern     = regexp.MustCompile(`(?m)^\w+`)
	descriptorPattern = regexp.MustCompile(`fqName: "(\w+)".*variableLabels: \{(.*)\}\}$`)
	// nonMetricPattern matches the parts of a query that hold no metric name:
	// label lists, matchers, ranges, function names, operators and numbers.
	nonMetricPattern = regexp.MustCompile(`\bby \([^)]*\)|\{[^}]*\}|\[[^]]*\]|\w+\(|\b(sum|min|and)\b|\b[0-9][0-9.e]*`)
	alertPattern     = regexp.MustCompile(`(?m)^ +expr: (.*)$`)
)

// listMetrics returns the names that the nodes export, and those that need a
// rare event or FoundationDB before they have a sample.
func (f *fixture) listMetrics() map[string]bool {
	exists := map[string]bool{"up": true}
	for _, node := range f.Nodes {
		for _, name := range samplePattern.FindAll(f.fetch(f.t, node.StatusAddress, "/metrics"), -1) {
			exists[string(name)] = true
		}
	}
	descriptors := make(chan *prometheus.Desc, 10_000)
	prometheus.DefaultRegisterer.(*prometheus.Registry).Describe(descriptors)
	close(descriptors)
	for descriptor := range descriptors {
		match := descriptorPattern.FindStringSubmatch(descriptor.String())
		if match != nil && (match[2] != "" && strings.HasSuffix(match[1], "_total") || strings.HasPrefix(match[1], "kvbridge_fdb_")) {
			exists[match[1]] = true
		}
	}
	return exists
}

func findMissingMetrics(query string, exists map[string]bool) (missing []string) {
	for _, name := range regexp.MustCompile(`\w+`).FindAllString(nonMetricPattern.ReplaceAllString(query, " "), -1) {
		if !exists[name] {
			missing = append(missing, name)
		}
	}
	return missing
}

func listQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile(filepath.Join(deployDirectory, "grafana", "kvbridge.json"))
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	require.Len(t, queries, strings.Count(string(content), `"expr"`))
	content, err = os.ReadFile(filepath.Join(deployDirectory, "prometheus", "alerts.yml"))
	require.NoError(t, err)
	alerts := alertPattern.FindAllStringSubmatch(string(content), -1)
	require.Len(t, alerts, strings.Count(string(content), "- alert:"))
	require.Len(t, alerts, strings.Count(string(content), " action: "), "each alert must say what to do")
	for _, alert := range alerts {
		queries = append(queries, alert[1])
	}
	return queries
}

func TestDashboardAndAlertsNameExistingMetrics(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.requireCleanLoad()
	exists := f.listMetrics()
	for _, query := range listQueries(t) {
		require.Empty(t, findMissingMetrics(query, exists), query)
	}
	require.Equal(t, []string{"kvbridge_log_commits_total_bucket"},
		findMissingMetrics(`sum by (le) (rate(kvbridge_log_commits_total_bucket{role="log"}[5m])) > 1e3`, exists))
	for _, node := range f.Nodes {
		require.Contains(t, string(f.fetch(t, node.StatusAddress, "/debug/pprof/goroutine?debug=1")), "goroutine profile")
	}
}

// TestExampleUnitsAndSettingsAreAccepted runs each unit's command with an
// invalid flag that is checked after the configuration file, so that nothing starts.
func TestExampleUnitsAndSettingsAreAccepted(t *testing.T) {
	for _, role := range []string{launcher.RoleLog, launcher.RoleStorage, launcher.RolePlacement, launcher.RoleAdapter} {
		unitDirectory, configDirectory := "systemd", "config"
		if role == launcher.RoleLog || role == launcher.RoleStorage {
			unitDirectory, configDirectory = "standin", "standin"
		}
		unit, err := os.ReadFile(filepath.Join(deployDirectory, unitDirectory, "kvbridge-"+role+".service"))
		require.NoError(t, err)
		match := regexp.MustCompile(`(?m)^ExecStart=\S+ (\w+) --config /etc/kvbridge/(\S+)$`).FindStringSubmatch(string(unit))
		require.NotNil(t, match, role)
		_, err = runProgram(exec.CommandContext(t.Context(), launchertest.Binary,
			match[1], "--config", filepath.Join(deployDirectory, configDirectory, match[2]), "--log-level", "invalid"))
		require.ErrorContains(t, err, "kvbridge "+role+`: --log-level is "invalid"`)
	}
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH")
	}
	_, err := runProgram(exec.CommandContext(t.Context(), "promtool", "test", "rules", filepath.Join(deployDirectory, "prometheus", "alerts_test.yml")))
	require.NoError(t, err)
}
