package operations

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestMigrateNeedsOnlyAddressesAndFailsOnADifference(t *testing.T) {
	t.Parallel()
	f, target := startCluster(t, launcher.Config{AdapterCount: 1}), testcluster.Start(t, testcluster.Options{AdapterCount: 1})
	runMigrate := func(subcommand string) (string, error) {
		return runProgram(exec.CommandContext(f.ctx, launchertest.Binary, "migrate", subcommand,
			"--from-pd", strings.Join(f.GetPDAddresses(), ","), "--to-pd", target.PlacementAddresses()[0]))
	}
	f.put(f.newClient(), controlKey, "value")
	_, err := runMigrate("compare")
	require.ErrorContains(t, err, "is missing on the target: "+controlKeyText)
	_, err = runMigrate("copy")
	require.NoError(t, err)
	output, err := runMigrate("compare")
	require.NoError(t, err)
	require.Contains(t, output, " source_keys=1 target_keys=1 ")
	f.put(target.NewClient(), controlKey, "other")
	_, err = runMigrate("compare")
	require.ErrorContains(t, err, "has another value on the target: "+controlKeyText)
}

func TestMigrateAndReturnOverTLS(t *testing.T) {
	t.Parallel()
	config := launcher.Config{AdapterCount: 1, Security: transporttest.NewAuthority(t).Issue(t, "kvbridge")}
	source, target := startCluster(t, config), startCluster(t, config)
	for range 2 {
		source.requireCleanLoad()
		for _, subcommand := range []string{"copy", "compare"} {
			arguments := []string{"migrate", subcommand, "--from-pd", source.GetPDAddresses()[0], "--to-pd", target.GetPDAddresses()[0]}
			_, err := runProgram(exec.CommandContext(source.ctx, launchertest.Binary, append(arguments, config.Security.FormatFlags()...)...))
			require.NoError(t, err)
		}
		source, target = target, source
	}
	require.Contains(t, source.requireCommand("locks", "--resolve"), "0 locks")
}
