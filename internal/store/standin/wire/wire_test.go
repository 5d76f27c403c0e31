package wire

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

type echoHandler struct{ conn *Conn }

func (h echoHandler) HandleFrame(frame Frame) error {
	h.conn.Enqueue(frame.Kind, frame.ID, frame.Payload)
	return nil
}

func (echoHandler) EndBatch() {}

func startEchoServer(t *testing.T) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go Serve(ctx, listener, func(conn *Conn) Handler { return echoHandler{conn} })
	return listener.Addr().String(), cancel
}

// The sizes straddle the socket buffer, so that inline writes are partial.
func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	address, _ := startEchoServer(t)
	endpoint := NewEndpoint(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			err = socket.(*net.TCPConn).SetWriteBuffer(64 << 10)
		}
		return socket, err
	}, address)
	defer endpoint.Close()
	var callers errgroup.Group
	for caller := range byte(8) {
		callers.Go(func() error {
			random := rand.NewChaCha8([32]byte{caller})
			for range 100 {
				payload := make([]byte, random.Uint64()%(1<<(random.Uint64()%20)))
				_, _ = random.Read(payload)
				if reply, err := endpoint.Call(t.Context(), 1, payload); err != nil {
					return err
				} else if !bytes.Equal(payload, reply.Payload) {
					return io.ErrShortWrite
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
}

func TestServerClosesConnectionOnForeignOversizedOrDamagedFrame(t *testing.T) {
	address, _ := startEchoServer(t)
	for _, input := range []string{"GET / HTTP/1.1\r\n\r\n", preamble + "\xff\xff\xff\xff\x01............", preamble + "\x01\x00\x00\x00\x01............x"} {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = io.WriteString(socket, input)
		require.NoError(t, err)
		output, _ := io.ReadAll(socket)
		require.Empty(t, output)
		require.NoError(t, socket.Close())
	}
}

func TestCallOnClosedConnectionIsNotSent(t *testing.T) {
	address, stop := startEchoServer(t)
	client, err := NewEndpoint(nil, address).Connect(t.Context())
	require.NoError(t, err)
	_, _, err = client.Call(t.Context(), 1, nil)
	require.NoError(t, err)
	stop()
	<-client.closed
	_, isSent, err := client.Call(t.Context(), 1, nil)
	require.ErrorIs(t, err, ErrClosed)
	require.False(t, isSent)
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, 1, 2, 2, [][]byte{[]byte("ab")}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, err := readFrame(bufio.NewReader(bytes.NewReader(input))); err == nil {
			require.Equal(t, input[headerBytes:headerBytes+len(frame.Payload)], frame.Payload)
		}
	})
}
