package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestMistypedSubcommandFails(t *testing.T) {
	for group, subcommand := range map[string]string{"identity": "rest", "migrate": "cutover"} {
		_, err := runProgram(exec.CommandContext(t.Context(), launchertest.Binary, group, subcommand))
		require.ErrorContains(t, err, `unknown command "`+subcommand)
		output, err := runProgram(exec.CommandContext(t.Context(), launchertest.Binary, group))
		require.NoError(t, err)
		require.Contains(t, output, "Available Commands")
	}
}

func TestToolsAcceptEverySharedSetting(t *testing.T) {
	path := filepath.Join(t.TempDir(), "operator.toml")
	require.NoError(t, os.WriteFile(path, []byte(`pd = ["placement:2379"]
fdb-cluster-file = "fdb.cluster"
fdb-client-threads = 2
key-prefix = "kb/"
[security]
ca-path = "ca.pem"
cert-path = "operator.pem"
key-path = "operator-key.pem"
cert-allowed-cn = ["kvbridge"]
insecure = false
`), 0o600))
	for _, command := range []string{"version", "tidb-init-sql"} {
		_, err := runProgram(exec.CommandContext(t.Context(), launchertest.Binary, command, "--config", path))
		require.NoError(t, err)
	}
}
