package launcher

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
)

// readEphemeralPortRange returns IANA's range on systems other than Linux.
func readEphemeralPortRange() (firstPort, lastPort int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &firstPort, &lastPort); err != nil {
		return 49152, math.MaxUint16
	}
	return firstPort, lastPort
}

// listBasePorts returns the first port of each block in random order, except that the
// blocks that overlap the ephemeral range come last.
func listBasePorts(firstEphemeralPort, lastEphemeralPort int) []int {
	const firstPort = 10000
	var disjoint, overlapping []int
	for _, index := range rand.Perm((math.MaxUint16 + 1 - firstPort) / portBlockSize) {
		if port := firstPort + index*portBlockSize; port+portBlockSize <= firstEphemeralPort || port > lastEphemeralPort {
			disjoint = append(disjoint, port)
		} else {
			overlapping = append(overlapping, port)
		}
	}
	return append(disjoint, overlapping...)
}

// ReservePorts returns the first of portCount free consecutive ports, which must be fewer than 500. No
// cluster and no other caller takes them until reservation is closed.
func ReservePorts(portCount int) (basePort int, reservation io.Closer, err error) {
	offsets := make([]int, portCount)
	for index := range offsets {
		offsets[index] = index
	}
	for _, basePort = range listBasePorts(readEphemeralPortRange()) {
		if reservation, err = (layout{BasePort: basePort}).reserveOffsets(offsets); err == nil {
			break
		}
	}
	return basePort, reservation, err
}
