package test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestDemo(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	output := requireCleanLoad(t, "demo", "--duration", "2s", "--rows", "10000")
	assert.Contains(t, output, "started 3 log, 3 storage, 3 placement and 3 adapter processes")
	assert.Contains(t, output, "server_cpu_ms=")
	assert.NotContains(t, output, "\ntps=0.0 ")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

// writeAndRead is the smallest client program, with client-go's default settings.
func writeAndRead(t *testing.T, client *txnkv.Client, key string) {
	txn, err := client.Begin()
	require.NoError(t, err)
	require.NoError(t, txn.Set([]byte(key), []byte("value")))
	require.NoError(t, txn.Commit(t.Context()))
	requireValue(t, client, key)
}

func requireValue(t *testing.T, client *txnkv.Client, key string) {
	txn, err := client.Begin()
	require.NoError(t, err)
	entry, err := txn.Get(t.Context(), []byte(key))
	require.NoError(t, err)
	require.Equal(t, "value", string(entry.Value))
}

func newClient(t *testing.T, addresses []string) *txnkv.Client {
	client, err := txnkv.NewClient(addresses)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// TestClientAfterIdleTime needs KVBRIDGE_IDLE_TIME, such as 5m: client-go's reads
// fail once it has not refreshed the GC safe point for 100 s.
func TestClientAfterIdleTime(t *testing.T) {
	idleTime, err := time.ParseDuration(os.Getenv("KVBRIDGE_IDLE_TIME"))
	if err != nil {
		t.Skip("KVBRIDGE_IDLE_TIME is not set to a duration")
	}
	client := newClient(t, launchertest.Start(t, launcher.Config{}).GetPDAddresses())
	writeAndRead(t, client, "before")
	time.Sleep(idleTime)
	writeAndRead(t, client, "after")
}

func isProcessAlive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestClusterCommand(t *testing.T) {
	directory := t.TempDir()
	first := launchertest.Start(t, launcher.Config{DataDirectory: directory})
	writeAndRead(t, newClient(t, first.GetPDAddresses()), "first")
	first.Kill()

	// The command reopens the data on the same ports, and replaces a stale description.
	infoPath := filepath.Join(directory, launcher.InfoFileName)
	require.NoError(t, os.WriteFile(infoPath, []byte("stale"), 0o600))
	var output bytes.Buffer
	process := exec.CommandContext(t.Context(), launchertest.Binary, "cluster", "--data-dir", directory, "--adapters", "2")
	process.Stdout, process.Stderr = &output, &output
	require.NoError(t, process.Start())
	var info launcher.Info
	require.Eventually(t, func() bool {
		info, _ = launcher.ReadInfo(directory)
		return len(info.Nodes) > 0
	}, commandTimeout, 20*time.Millisecond)
	require.Len(t, info.Nodes, 11)
	client := newClient(t, info.PDAddresses)
	requireValue(t, client, "first")

	t.Run("resources in use", func(t *testing.T) {
		_, basePort, err := net.SplitHostPort(info.PDAddresses[0])
		require.NoError(t, err)
		requireFailure(t, "in use by another process", "cluster", "--data-dir", directory)
		requireFailure(t, "address already in use", "cluster", "--data-dir", t.TempDir(), "--base-port", basePort)
		for _, node := range info.Nodes {
			requireFailure(t, "in use", node.Argv[1:]...)
		}
		require.FileExists(t, infoPath)
		writeAndRead(t, client, "second")
	})
	t.Run("argv restarts a node", func(t *testing.T) {
		// Both adapters die, so only the restarted one can answer.
		for _, node := range info.Nodes[9:] {
			require.Equal(t, launcher.RoleAdapter, node.Role)
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
			require.Eventually(t, func() bool { return !isProcessAlive(node.PID) }, commandTimeout, 10*time.Millisecond)
		}
		restarted := exec.CommandContext(t.Context(), info.Nodes[9].Argv[0], info.Nodes[9].Argv[1:]...)
		require.NoError(t, restarted.Start())
		t.Cleanup(func() { _ = restarted.Wait() })
		requireValue(t, client, "second")
	})

	t.Run("newer placement format", func(t *testing.T) {
		node := info.Nodes[6]
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		require.Eventually(t, func() bool { return !isProcessAlive(node.PID) }, commandTimeout, 10*time.Millisecond)
		raiseFormatVersion(t, node.DataDirectory)
		requireFailure(t, "written by a newer release", node.Argv[1:]...)
	})

	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait(), output.String())
	assert.NoFileExists(t, infoPath)
	for _, node := range info.Nodes {
		assert.False(t, isProcessAlive(node.PID), node.Name)
	}

	t.Run("changes that would lose data", func(t *testing.T) {
		requireFailure(t, "are registered with base port", "cluster", "--data-dir", directory, "--base-port", "1234")
		requireFailure(t, "holds the data of a stand-in store", "cluster", "--data-dir", directory, "--fdb-cluster-file", "fdb.cluster")
	})
	t.Run("newer formats", func(t *testing.T) {
		for _, node := range info.Nodes[:6] {
			raiseFormatVersion(t, node.DataDirectory)
			requireFailure(t, "written by a newer release", node.Argv[1:]...)
		}
		requireFailure(t, "written by a newer release", "cluster", "--data-dir", directory)
		raiseFormatVersion(t, directory)
		requireFailure(t, "data directory "+directory+": written by a newer release", "cluster", "--data-dir", directory)
	})
}

func raiseFormatVersion(t *testing.T, directory string) {
	path := filepath.Join(directory, datadir.FormatFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.TrimSpace(string(content))+"000\n"), 0o600))
}

func TestInvalidCommandLines(t *testing.T) {
	for _, command := range []string{"demo", "cluster", "load", "log", "storage", "placement", "adapter"} {
		requireFailure(t, "unknown flag: --no-such-flag (see 'kvbridge "+command+" --help')", command, "--no-such-flag")
	}
	requireFailure(t, `unknown command "clutser"`, "clutser")
	requireFailure(t, "--data-dir is required", "cluster")
	requireFailure(t, "--adapters is 0", "cluster", "--data-dir", t.TempDir(), "--adapters", "0")
	requireFailure(t, "--storage-nodes is 2, expected 3 to 50", "cluster", "--data-dir", t.TempDir(), "--storage-nodes", "2")
	requireFailure(t, "--base-port is 65500", "cluster", "--data-dir", t.TempDir(), "--base-port", "65500")
	requireFailure(t, "--pd is required", "load")
	requireFailure(t, "--report: ", "load", "--report", filepath.Join(t.TempDir(), "absent", "report.json"))
	requireFailure(t, "no running cluster in", "load", "--cluster-dir", t.TempDir())
	requireFailure(t, `--log-level is "loud"`, "version", "--log-level", "loud")
}
