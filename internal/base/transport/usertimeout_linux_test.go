package transport_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

func TestGRPCConnectionWithTLSHasAUserTimeout(t *testing.T) {
	security := transporttest.NewAuthority(t).Issue(t, "node")
	listener, err := security.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := security.DialGRPC(listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	client.Connect()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	// gRPC does not expose its socket, so it is found among the process's descriptors.
	var timeouts []int
	for descriptor := range 1024 {
		if address, _ := unix.Getsockname(descriptor); address != nil {
			if address, isIPv4 := address.(*unix.SockaddrInet4); isIPv4 && address.Port == accepted.RemoteAddr().(*net.TCPAddr).Port {
				timeout, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
				require.NoError(t, err)
				timeouts = append(timeouts, timeout)
			}
		}
	}
	require.Equal(t, []int{3000}, timeouts)
}
