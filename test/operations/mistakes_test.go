package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestMisconfiguredAdapterDoesNotRegister(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	arguments := slices.Concat(f.GetNodes(launcher.RoleAdapter)[0].Argv[1:], []string{"--listen=127.0.0.1:0", "--status-listen="})
	for flag, message := range map[string]string{
		"--key-prefix=other/": "the store does not hold cluster",
		"--max-entry-mib=500": "--max-entry-mib is 500",
		"--max-reply-mib=1":   "--max-reply-mib is 1",
		"--cache-mib=-1":      "--cache-mib is -1",
	} {
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		_, err := runProgram(exec.CommandContext(ctx, launchertest.Binary, append(arguments, flag)...))
		cancel()
		require.ErrorContains(t, err, message)
	}
	require.Len(t, f.waitUntilHealthy().Adapters, 1)
}

func TestCheckSelectsItsStoreAndKeys(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1, KeyPrefix: "other/"})
	client := f.newClient()
	for _, key := range []string{"a", "b", "c"} {
		f.put(client, key, "value")
	}
	require.Contains(t, f.requireCommand("check"), " keys=3 ")
	require.Contains(t, f.requireCommand("check", "--start-key", "b"), " keys=2 ")
	require.Contains(t, f.requireCommand("check", "--hex", "--end-key", "62"), " keys=1 ")
	_, err := f.runCommand("check", "--start-key", "b", "--end-key", "a")
	require.ErrorContains(t, err, "--start-key is not below --end-key")

	// One file serves the tools that use placement and those that use the store.
	path := filepath.Join(t.TempDir(), "operator.toml")
	content := fmt.Appendf(nil, "pd = [%q]\nlog-addresses = [%q]\nkey-prefix = 'other/'\n[security]\ncert-allowed-cn = ['tidb']\n",
		"http://"+f.GetPDAddresses()[0], f.GetNodes(launcher.RoleLog)[0].Address)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	runTool := func(arguments ...string) error {
		_, err := runProgram(exec.CommandContext(f.ctx, launchertest.Binary, append(arguments, "--config", path)...))
		return err
	}
	require.NoError(t, runTool("regions"))
	require.NoError(t, runTool("check"))
	require.ErrorContains(t, runTool("log"), `unknown setting "pd"`)
	require.ErrorContains(t, runTool("move"), "usage: kvbridge move REGION_ID ADAPTER")
	require.ErrorContains(t, runTool("split", ""), "KEY is empty")
	// A second run would succeed if the first had created the prefix.
	for range 2 {
		require.ErrorContains(t, runTool("check", "--key-prefix", "unused/"), "no kvbridge cluster uses the prefix")
	}
}
