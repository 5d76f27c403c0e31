package test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestFailedStartKeepsTheStoredSettings(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	launchertest.Start(t, launcher.Config{
		DataDirectory: directory, AdapterCount: 1, ExtraFlags: map[string][]string{launcher.RoleLog: {"--max-procs=2"}},
	}).Kill()
	_, err := launcher.Start(t.Context(), launcher.Config{
		DataDirectory: directory, Binary: launchertest.Binary, Security: transporttest.NewAuthority(t).Issue(t, "node"),
		ExtraFlags: map[string][]string{launcher.RoleLog: {"--unknown-flag"}},
	})
	require.ErrorContains(t, err, "unknown flag")
	argv := launchertest.Start(t, launcher.Config{DataDirectory: directory}).GetNodes(launcher.RoleLog)[0].Argv
	require.Contains(t, argv, "--max-procs=2")
	require.NotContains(t, argv, "--ca-path")
}

func TestFailedStartStoresNoStoreFlags(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), launchertest.ReservePorts(t, launcher.ClusterPortCount)
	failStart := func(config launcher.Config, failingRole string) {
		config.DataDirectory, config.Binary, config.BasePort = directory, launchertest.Binary, basePort
		config.ExtraFlags = map[string][]string{failingRole: {"--unknown-flag"}}
		_, err := launcher.Start(t.Context(), config)
		require.ErrorContains(t, err, "unknown flag")
	}
	failStart(launcher.Config{FDBClusterFile: filepath.Join(directory, "mistyped.cluster"), KeyPrefix: "mistyped/", AdapterCount: 9}, launcher.RolePlacement)
	require.False(t, launcher.HasCluster(directory))
	failStart(launcher.Config{StorageCount: 5}, launcher.RoleStorage)
	// The fourth storage node starts and can receive shards.
	failStart(launcher.Config{StorageCount: 4}, launcher.RolePlacement)

	cluster := launchertest.Start(t, launcher.Config{DataDirectory: directory})
	require.True(t, launcher.HasCluster(directory))
	require.Len(t, cluster.GetNodes(launcher.RoleStorage), 4)
	require.Len(t, cluster.GetNodes(launcher.RoleAdapter), 3)
	require.NotContains(t, strings.Join(cluster.GetNodes(launcher.RoleAdapter)[0].Argv, " "), "mistyped")
}

func TestInterruptedFirstStartKeepsItsStoreFlags(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), launchertest.ReservePorts(t, launcher.ClusterPortCount)
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	// The nodes exit before they open a store.
	getPlacementArgv := func(ctx context.Context, config launcher.Config) (argv string) {
		config.DataDirectory, config.Binary, config.BasePort = directory, launchertest.Binary, basePort
		config.EditNode = func(node *launcher.NodeInfo) {
			if node.Argv = append(node.Argv, "--unknown-flag"); node.Role == launcher.RolePlacement {
				argv = strings.Join(node.Argv, " ")
			}
		}
		_, err := launcher.Start(ctx, config)
		require.Error(t, err)
		require.NotEmpty(t, argv, "%v", err)
		return argv
	}
	getPlacementArgv(interrupted, launcher.Config{FDBClusterFile: filepath.Join(directory, "first.cluster"), KeyPrefix: "first/"})
	require.Contains(t, getPlacementArgv(t.Context(), launcher.Config{KeyPrefix: "refused/"}), "refused/")
	argv := getPlacementArgv(t.Context(), launcher.Config{})
	require.Contains(t, argv, "first.cluster")
	require.Contains(t, argv, "first/")
}
