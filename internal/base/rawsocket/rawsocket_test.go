package rawsocket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return Wrap(dialed), Wrap(accepted)
}

func TestPartialWritesDeliverEveryByteInOrder(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	remainder := expected
	for count := -1; count != 0; remainder = remainder[count:] {
		count = client.TryWrite(remainder)
	}
	require.NotEmpty(t, remainder, "TryWrite must stop at a full socket")
	writeErrors := make(chan error, 1)
	go func() {
		_, err := client.Write(remainder)
		writeErrors <- err
		_ = client.Close()
	}()
	actual, err := io.ReadAll(server)
	require.NoError(t, err)
	require.NoError(t, <-writeErrors)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDeadlinesAndCloseEndBlockedCalls(t *testing.T) {
	client, _ := connectPair(t)
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Millisecond)))
	_, err := client.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, client.SetDeadline(time.Time{}))
	time.AfterFunc(20*time.Millisecond, func() { _ = client.Close() })
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestResetIsReportedAsError(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, server.SetLinger(0))
	require.NoError(t, server.Close())
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}
