package transport

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListenerWaitsAtItsBound(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := newListener(socket, 1, nil)
	accepted := make(chan net.Conn)
	go func() {
		defer close(accepted)
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	for range 2 {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
	}
	first := <-accepted
	require.Implements(t, (*syscall.Conn)(nil), first)
	select {
	case <-accepted:
		t.Fatal("accepted a connection above the bound")
	case <-time.After(100 * time.Millisecond):
	}
	require.NoError(t, first.Close())
	second := <-accepted
	defer second.Close()

	require.NoError(t, listener.Close())
	require.Nil(t, <-accepted, "Close ends an Accept that waits for a slot")
}

func TestOneHostLeavesConnectionsForAnother(t *testing.T) {
	listener := newListener(nil, 3, nil)
	greedy, other := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")
	require.Equal(t, []bool{true, true, false, true},
		[]bool{listener.admitHost(greedy), listener.admitHost(greedy), listener.admitHost(greedy), listener.admitHost(other)})
}
