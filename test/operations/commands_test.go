package operations

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

// controlKey would clear a terminal if it were printed as it is.
const controlKey, controlKeyText = "k\x1b[2J\xff", `k\x1b[2J\xff`

func TestStatusAndKeyHistory(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{KeyPrefix: "other/"})
	client := f.newClient()
	firstCommitTS := f.put(client, controlKey, strings.Repeat("long", 100))
	f.put(client, controlKey, "")
	f.put(client, "hot", "value")
	lockTS := f.getTimestamp(client)
	require.Empty(t, f.prewrite(client, controlKey, "\a", lockTS))
	require.Empty(t, f.prewrite(client, "a", "newer", f.getTimestamp(client)))
	_, err := client.GetPDClient().UpdateGCSafePoint(f.ctx, firstCommitTS)
	require.NoError(t, err)

	readContext, stopReads := context.WithCancel(f.ctx)
	go func() {
		for readContext.Err() == nil {
			_, _ = client.GetSnapshot(lockTS).Get(readContext, []byte("hot"))
		}
	}()
	status := f.waitForStatus(func(collect *assert.CollectT, status admin.Status) {
		assert.Empty(collect, status.Problems)
		assert.NotEmpty(collect, status.HotKeys)
	})
	stopReads()
	require.Equal(t, "hot", string(status.HotKeys[0].Key))
	require.Equal(t, firstCommitTS, *status.GCSafePoint)
	require.Equal(t, 2, status.Locks.Count)
	require.Equal(t, lockTS, status.Locks.Oldest.StartTS)
	require.Equal(t, controlKey, string(status.Locks.Oldest.Key))

	table := f.requireCommand("status")
	for _, node := range f.Nodes {
		require.Regexp(t, `(?m)^`+node.Role+` +\S+ +`+node.Address+` +(Up|Leader) `, table)
	}
	require.Equal(t, 2, strings.Count(table, " Leader "))
	require.Contains(t, table, controlKeyText)
	require.Regexp(t, `^[ -~\n]*$`, table+f.requireCommand("key-history", controlKeyText))

	var history admin.History
	require.NoError(t, json.Unmarshal([]byte(f.requireCommand("key-history", "--json", "--hex", hex.EncodeToString([]byte(controlKey)))), &history))
	require.Equal(t, &admin.Version{Type: "Put", StartTS: lockTS, Primary: admin.Key(controlKey), Value: admin.Key("\a")}, history.Lock)
	require.Len(t, history.Versions, 2)
	require.Equal(t, "Del", history.Versions[0].Type)
	require.Equal(t, firstCommitTS, history.Versions[1].CommitTS)
	require.Equal(t, strings.Repeat("long", 100), string(history.Versions[1].Value))

	for _, role := range []string{launcher.RoleLog, launcher.RoleStorage, launcher.RolePlacement, launcher.RoleAdapter} {
		f.GetNodes(role)[0].Kill()
	}
	f.waitForProblems("log node", "storage node", "placement member placement-1", "adapter "+f.GetNodes(launcher.RoleAdapter)[0].Address)

	f.Kill()
	_, err = launcher.Start(f.ctx, launcher.Config{DataDirectory: f.GetDataDirectory(), Binary: launchertest.Binary, KeyPrefix: "kb/"})
	require.ErrorContains(t, err, `has its data under "other/"`)
}

func (f *fixture) listRegions(arguments ...string) (regions []admin.Region) {
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCommand(append([]string{"regions", "--json"}, arguments...)...)), &regions))
	return regions
}

func TestSplitMoveDrainAndRemove(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	client := f.newClient()
	f.put(client, "z", "value")
	f.requireCommand("pause-scheduling", "1h")
	require.Contains(t, f.requireCommand("split", controlKeyText), "["+controlKeyText+", )")
	f.requireCommand("split", controlKeyText)
	require.Len(t, f.listRegions(), 2)

	regionID := fmt.Sprint(f.listRegions("z")[0].ID)
	var adapter admin.Adapter
	for _, status := range f.waitUntilHealthy().Adapters {
		adapter = status.Adapter
		f.requireCommand("move", regionID, adapter.Address)
		require.Equal(t, adapter.ID, f.listRegions("z")[0].OwnerID)
	}
	_, err := f.runCommand("move", regionID, "unknown:1")
	require.ErrorContains(t, err, `no adapter has the ID or address "unknown:1"`)

	f.requireCommand("drain", fmt.Sprint(adapter.ID))
	for _, region := range f.listRegions() {
		require.NotEqual(t, adapter.ID, region.OwnerID)
	}
	_, err = f.runCommand("move", regionID, adapter.Address)
	require.Error(t, err)
	f.requireCommand("drain", "--resume", adapter.Address)
	f.requireCommand("move", regionID, adapter.Address)

	_, err = f.runCommand("drain", "--remove", adapter.Address)
	require.ErrorContains(t, err, "still running")
	var removed *launcher.Node
	for _, node := range f.GetNodes(launcher.RoleAdapter) {
		if node.Address == adapter.Address {
			removed = node
		}
	}
	removed.Kill()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := f.runCommand("drain", "--remove", adapter.Address)
		assert.NoError(collect, err)
	}, timeout, pollInterval)
	require.Len(t, f.waitUntilHealthy().Adapters, 2)
	f.put(client, "z", "after the removal")

	// A process at a removed adapter's address joins as a new adapter.
	require.NoError(t, f.restartNode(removed))
	f.waitForStatus(func(collect *assert.CollectT, status admin.Status) { assert.Len(collect, status.Adapters, 3) })
	f.requireCommand("move", regionID, adapter.Address)
	f.put(client, "z", "on the new adapter")

	for _, region := range f.listRegions() {
		f.requireCommand("move", fmt.Sprint(region.ID), adapter.Address)
	}
	f.requireCommand("pause-scheduling", "0")
	f.waitForStatus(func(collect *assert.CollectT, status admin.Status) {
		for _, node := range status.Adapters {
			assert.LessOrEqual(collect, node.RegionCount, 1)
		}
	})
}

// moveFlagsToFile replaces a node's flags with a configuration file as a Windows editor saves it.
func moveFlagsToFile(t *testing.T, node *launcher.NodeInfo) {
	content := "\ufefflog-format = 'json'\r\n"
	for flags := node.Argv[2:]; len(flags) > 0; flags = flags[2:] {
		content += fmt.Sprintf("%s = %q\r\n", strings.TrimPrefix(flags[0], "--"), flags[1])
	}
	path := filepath.Join(t.TempDir(), node.Name+".toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	node.Argv = append(node.Argv[:2:2], "--config", path)
}

func TestEveryRoleRunsFromAConfigurationFileAndLogsJSON(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{EditNode: func(node *launcher.NodeInfo) { moveFlagsToFile(t, node) }})
	f.put(f.newClient(), "key", "value")
	f.Stop()
	for _, node := range f.Nodes {
		content, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotEmpty(t, content)
		for line := range bytes.Lines(content) {
			require.True(t, json.Valid(line), "%s logged %s", node.Name, line)
		}
	}

	path := filepath.Join(t.TempDir(), "invalid.toml")
	require.NoError(t, os.WriteFile(path, []byte("lisen = 'a:1'\nmax-procs = 'all'\n"), 0o600))
	for _, role := range []string{"log", "storage", "placement", "adapter", "cluster"} {
		_, err := runProgram(exec.CommandContext(f.ctx, launchertest.Binary, role, "--config", path))
		require.ErrorContains(t, err, `unknown setting "lisen"`)
		require.ErrorContains(t, err, `setting "max-procs" is invalid`)
	}
}
