// Package test runs the kvbridge executable as users do.
package test

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const commandTimeout = 5 * time.Minute

func TestMain(m *testing.M) {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(launchertest.Main(m))
}

// runCommand runs kvbridge and returns its standard output and error together.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, launchertest.Binary, arguments...).CombinedOutput()
	return string(output), err
}

// requireCleanLoad runs a command that must succeed and end with the summary line.
func requireCleanLoad(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runCommand(t, arguments...)
	require.NoError(t, err, output)
	require.Regexp(t, `(?:^|\n)tps=[0-9.]+ p50_ms=[0-9.]+ p99_ms=[0-9.]+ errors=0 violations=0 .*\n$`, output)
	return output
}

// requireFailure runs a command that must exit with status 1 and print expected.
func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	output, err := runCommand(t, arguments...)
	var exit *exec.ExitError
	require.ErrorAs(t, err, &exit, output)
	require.Equal(t, 1, exit.ExitCode(), output)
	require.Contains(t, output, expected)
}
