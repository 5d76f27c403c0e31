// Package launchertest starts multi-process clusters in tests.
package launchertest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// Binary is the kvbridge executable. Main sets it.
var Binary string

// Main builds kvbridge, runs the tests and returns their exit code. A package
// calls it from TestMain. The variable KVBRIDGE_BINARY names an executable to use instead.
func Main(m *testing.M) int {
	if Binary = os.Getenv("KVBRIDGE_BINARY"); Binary != "" {
		return m.Run()
	}
	directory, err := os.MkdirTemp("", "kvbridge-test-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	Binary = filepath.Join(directory, "kvbridge")
	if output, err := exec.Command("go", "build", "-o", Binary, "github.com/parvane/kvbridge/cmd/kvbridge").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build kvbridge: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// Start starts a cluster on free ports, by default in a temporary directory, and
// kills it when the test ends. A failed test logs the end of each node's log.
func Start(t testing.TB, config launcher.Config) *launcher.Cluster {
	t.Helper()
	config.Binary = cmp.Or(config.Binary, Binary)
	require.NotEmpty(t, config.Binary, "TestMain must call clustertest.Main")
	if config.DataDirectory == "" {
		config.DataDirectory = t.TempDir()
	}
	if entries, _ := os.ReadDir(config.DataDirectory); config.BasePort == 0 && len(entries) == 0 {
		// The test keeps the ports while the cluster is stopped.
		config.BasePort = ReservePorts(t, launcher.ClusterPortCount)
	}
	config.BasePort = cmp.Or(config.BasePort, launcher.AnyBasePort)
	c, err := launcher.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Kill()
		if t.Failed() {
			for _, node := range c.Nodes {
				t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
	})
	return c
}

// ReservePorts returns the first of portCount consecutive ports that belong to the test until it ends.
func ReservePorts(t testing.TB, portCount int) (basePort int) {
	t.Helper()
	basePort, reservation, err := launcher.ReservePorts(portCount)
	require.NoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return basePort
}
