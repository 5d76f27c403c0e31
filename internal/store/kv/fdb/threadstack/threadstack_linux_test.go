package threadstack_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The program needs cgo, but not FoundationDB's client library.
func TestNewThreadsHaveStacksOf1MiB(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "run", "-tags=fdb", "./testdata/stacksize")
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=1"), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	require.Equal(t, "1048576\n", string(output))
}
