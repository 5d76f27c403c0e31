package transport_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

// startRawEcho returns the address of a server that repeats byteCount bytes and then closes the connection.
func startRawEcho(t *testing.T, security transport.Security, byteCount int) string {
	listener, err := security.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	listener.(*transport.Listener).EnableRawIO()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			data := make([]byte, byteCount)
			if _, err := io.ReadFull(connection, data); err == nil {
				_, _ = connection.Write(data)
			}
		}
	}()
	return listener.Addr().String()
}

func TestRawIOKeepsTheContractOfAConnection(t *testing.T) {
	// The data exceeds the sockets' buffers, so writes are short.
	data := bytes.Repeat([]byte("0123456789abcde"), 1<<20)
	for _, security := range []transport.Security{{}, transporttest.NewAuthority(t).Issue(t, "node")} {
		connection, err := security.DialRaw(t.Context(), startRawEcho(t, security, len(data)))
		require.NoError(t, err)
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, connection.SetReadDeadline(time.Time{}))

		count, err := connection.Write(data)
		require.NoError(t, err)
		require.Equal(t, len(data), count)
		echoed, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, echoed))

		_ = connection.Close()
		_, err = connection.Write(data)
		require.ErrorIs(t, err, net.ErrClosed)
	}
}

func TestDialRawVerifiesTheServersCertificate(t *testing.T) {
	server, client := transporttest.NewAuthority(t).Issue(t, "node"), transporttest.NewAuthority(t).Issue(t, "node")
	_, err := client.DialRaw(t.Context(), startRawEcho(t, server, 1))
	require.ErrorContains(t, err, "certificate")
}
