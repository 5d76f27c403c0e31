package launcher

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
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

// heldPort is a listener that accepts nothing.
type heldPort struct{ *net.TCPListener }

func holdPort(address string) (io.Closer, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return heldPort{listener.(*net.TCPListener)}, nil
}

// Close frees the port at once, although a child process between fork and exec shares the socket.
func (p heldPort) Close() error {
	if socket, err := p.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return p.TCPListener.Close()
}

// ReservePorts returns the first port of a free block, if possible outside the ephemeral ports: an outgoing
// connection can take one of those while its node is down. It checks the first portCount ports, at most
// ClusterPortCount. Until reservation is closed, no other caller and no cluster with AnyBasePort takes the block.
func ReservePorts(portCount int) (basePort int, reservation io.Closer, err error) {
	// A running cluster holds the last port, and a reservation the one before it.
	offsets := []int{portBlockSize - 1}
	for offset := range portCount {
		offsets = append(offsets, offset)
	}
	for _, basePort = range listBasePorts(readEphemeralPortRange()) {
		if reservation, err = (layout{BasePort: basePort}).reserveOffsets(portBlockSize-2, offsets); err == nil {
			break
		}
	}
	return basePort, reservation, err
}
