//go:build linux && !race

package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parvane/kvbridge/internal/adapter/engine"
)

func TestRecordCacheFitsBesideHugePagesUnderADataLimit(t *testing.T) {
	const childVariable, limitBytes = "KVBRIDGE_TEST_DATA_LIMIT", 3072 * mebibyte
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%.500s", output)
		return
	}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}))
	enableHugePages()
	_, err := unix.Mmap(-1, 0, engine.DefaultConfig().CacheBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
}
