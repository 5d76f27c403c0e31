package hugepages

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the kernel's flags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if flags, isFlags := strings.CutPrefix(line, "VmFlags:"); isFlags && isInside {
			return strings.Fields(flags)
		}
	}
	return nil
}

var allocated []byte

func TestLaterAllocationLiesInAdvisedMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	Enable(256 << 20)
	allocated = make([]byte, 64<<20)
	flags := readMappingFlags(t, uintptr(unsafe.Pointer(&allocated[32<<20])))
	require.True(t, slices.Contains(flags, "hg"), "flags are %v", flags)
}
