// Package tikvtest runs `tikv-reference cluster` for tests.
package tikvtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

const (
	portCount    = 25
	pollInterval = 50 * time.Millisecond
)

// Start runs three TiKV nodes until the test ends, and passes flags to `tikv-reference
// cluster`. It skips the test unless tikv-server is on PATH.
func Start(t testing.TB, flags ...string) launcher.Info {
	t.Helper()
	if _, err := exec.LookPath("tikv-server"); err != nil {
		t.Skip("tikv-server is not on PATH")
	}
	directory := t.TempDir()
	binary, dataDirectory := filepath.Join(directory, "tikv-reference"), filepath.Join(directory, "cluster")
	output, err := exec.Command("go", "build", "-o", binary, "github.com/parvane/kvbridge/cmd/tikv-reference").CombinedOutput()
	require.NoError(t, err, "%s", output)
	process := &launcher.Node{NodeInfo: launcher.NodeInfo{
		Name: "tikv-reference", LogFile: filepath.Join(directory, "cluster.log"),
		Argv: append([]string{binary, "cluster", "--data-dir", dataDirectory, "--base-port", strconv.Itoa(launchertest.ReservePorts(t, portCount))}, flags...),
	}}
	require.NoError(t, process.Start())
	t.Cleanup(process.Stop)
	// The command exits at its own start timeout.
	for ; ; time.Sleep(pollInterval) {
		if info, err := launcher.ReadInfo(dataDirectory); err == nil {
			t.Cleanup(func() { logPanics(t, info) })
			return info
		} else if !process.IsRunning() {
			t.Fatalf("tikv-reference ended:\n%s", process.ReadLogTail())
		}
	}
}

// logPanics explains a failed test whose requests ended a TiKV process.
func logPanics(t testing.TB, info launcher.Info) {
	if !t.Failed() {
		return
	}
	for _, node := range info.Nodes {
		output, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		for line := range strings.Lines(string(output)) {
			if strings.Contains(line, "[FATAL]") {
				t.Logf("%s: %.2000s", node.Name, line)
			}
		}
	}
}
