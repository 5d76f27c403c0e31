// The race detector touches memory of its own for each allocation.

//go:build !race

package hugepages

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readPeakResidentBytes(t *testing.T) (byteCount int) {
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &byteCount)
	require.NoError(t, err)
	return byteCount << 10
}

// The runtime clears a whole allocation if its first page was used before, which depends on the
// layout of the heap. One process in ten showed that.
func TestEnableTouchesLittleAfterACollection(t *testing.T) {
	const childVariable, processCount = "KVBRIDGE_TEST_CHILD", 60
	if os.Getenv(childVariable) == "" {
		for range processCount {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
			child.Env = append(os.Environ(), childVariable+"=1")
			output, err := child.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		return
	}
	allocated = make([]byte, 32<<20)
	allocated = nil
	runtime.GC()
	before := readPeakResidentBytes(t)
	Enable(2 << 30)
	require.Less(t, readPeakResidentBytes(t)-before, 1<<30)
}
