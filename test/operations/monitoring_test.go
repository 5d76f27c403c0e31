package operations

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/health"
	_ "github.com/parvane/kvbridge/internal/store/kv/fdb" // Registers the metrics of a binary built with the fdb tag.
	_ "github.com/parvane/kvbridge/internal/store/standin/log"
)

const deployDirectory = "../../deploy"

var (
	samplePattern     = regexp.MustCompile(`(?m)^\w+`)
	descriptorPattern = regexp.MustCompile(`fqName: "(\w+)".*variableLabels: \{(.*)\}\}$`)
	// tokenPattern matches a label list, range, function name, operator or number, or captures a selector and its metric name.
	tokenPattern = regexp.MustCompile(`\b(?:by|on) \([^)]*\)|\[[^]]*\]|\w+\(|\b(?:sum|min|max|count|and|or)\b|\b[0-9][0-9.e]*|((\w+)(?:\{[^}]*\})?)`)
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
	new(health.Monitor).Describe(descriptors)
	close(descriptors)
	for descriptor := range descriptors {
		match := descriptorPattern.FindStringSubmatch(descriptor.String())
		if match != nil && (match[2] != "" && strings.HasSuffix(match[1], "_total") || strings.HasPrefix(match[1], "kvbridge_fdb_")) {
			exists[match[1]] = true
		}
	}
	return exists
}

// listSelectors returns the metric name of each selector of query.
func listSelectors(query string) map[string]string {
	nameBySelector := make(map[string]string)
	for _, match := range tokenPattern.FindAllStringSubmatch(query, -1) {
		if match[1] != "" {
			nameBySelector[match[1]] = match[2]
		}
	}
	return nameBySelector
}

func readDeployFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(filepath.Join(deployDirectory, path))
	require.NoError(t, err)
	return content
}

func listPanelQueries(t *testing.T, path string) (queries []string) {
	content := readDeployFile(t, path)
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
	return queries
}

func listAlertQueries(t *testing.T, path string) (queries []string) {
	content := readDeployFile(t, path)
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, Expr string
				Annotations struct{ Action string }
			}
		}
	}
	require.NoError(t, yaml.Unmarshal(content, &file))
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			require.NotEmpty(t, rule.Annotations.Action, "%s must say what to do", rule.Alert)
			queries = append(queries, rule.Expr)
		}
	}
	require.Len(t, queries, strings.Count(string(content), "- alert:"))
	return queries
}

func TestListSelectors(t *testing.T) {
	require.Equal(t, map[string]string{`a_bucket{role="log"}`: "a_bucket", "max_b": "max_b"},
		listSelectors(`sum by (le) (rate(a_bucket{role="log"}[5m])) > 1e3 and max(max_b) or on () vector(0)`))
}

func TestDashboardAndAlertsNameExistingMetrics(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.requireCleanLoad()
	exists := f.listMetrics()
	for _, query := range slices.Concat(
		listPanelQueries(t, "grafana/kvbridge.json"), listAlertQueries(t, "prometheus/alerts.yml"),
		listPanelQueries(t, "standin/dashboard.json"), listAlertQueries(t, "standin/alerts.yml"),
	) {
		require.NotEmpty(t, listSelectors(query), query)
		for _, name := range listSelectors(query) {
			require.True(t, exists[name], "no node exports %s of the query %s", name, query)
		}
	}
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
