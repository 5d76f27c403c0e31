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

// The duplicate stands for the descriptor of a child process between fork and exec.
func TestClosedPortIsFreeWhileItsSocketIsShared(t *testing.T) {
	basePort, reservation, err := ReservePorts(1)
	require.NoError(t, err)
	defer reservation.Close()
	address := layout{BasePort: basePort}.getAddress(0)
	held, err := holdPort(address)
	require.NoError(t, err)
	duplicate, err := held.(heldPort).File()
	require.NoError(t, err)
	defer duplicate.Close()
	require.NoError(t, held.Close())
	held, err = holdPort(address)
	require.NoError(t, err)
	require.NoError(t, held.Close())
}
