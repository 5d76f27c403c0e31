package launcher

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const firstEphemeralPort, lastEphemeralPort, disjointCount = 16384, 32767, 77
	ports := listBasePorts(firstEphemeralPort, lastEphemeralPort)
	require.Len(t, ports, 111)
	for index, port := range ports {
		overlaps := port <= lastEphemeralPort && port+portBlockSize > firstEphemeralPort
		require.Equal(t, index >= disjointCount, overlaps, "base port %d", port)
	}
}
