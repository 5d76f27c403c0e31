package test

import (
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
