package loopgrpc

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

// BenchmarkMessage measures an echo of 200 bytes without system calls. With TLS, the client's encryption is not timed.
func BenchmarkMessage(b *testing.B) {
	prepare := func(b *testing.B) (*session, []byte) {
		h := newHarness(b)
		h.openStream(1, loopMethod)
		h.session.sendWindow, h.session.streams[0].sendWindow = 1<<62, 1<<62
		h.writer.writeData(1, encodeMessage(make([]byte, 200)), false)
		return h.session, h.unsent.Bytes()
	}
	b.Run("plain", func(b *testing.B) {
		s, frame := prepare(b)
		for b.Loop() {
			s.receive(frame)
			s.resumeInput()
			s.produceOutput()
			s.output.Reset()
		}
	})
	b.Run("tls", func(b *testing.B) {
		s, frame := prepare(b)
		f := &fixture{t: b, security: transporttest.NewAuthority(b).Issue(b, "node")}
		config, err := f.security.ServerTLS()
		require.NoError(b, err)
		clientEnd, serverEnd := net.Pipe()
		clientRecords := &recordBuffer{Conn: clientEnd}
		client := f.wrapTLS(clientRecords)
		c := &connection{loop: &Loop{plaintextBuffer: make([]byte, maxRecordBytes)}, session: s, records: &recordBuffer{Conn: serverEnd}}
		c.tls = tls.Server(c.records, config)
		result := make(chan error)
		go func() { result <- c.tls.Handshake() }()
		require.NoError(b, client.(*tls.Conn).Handshake())
		require.NoError(b, <-result)
		c.records.isDetached, clientRecords.isDetached = true, true
		for range b.N {
			_, _ = client.Write(frame)
		}
		recordBytes := clientRecords.output.Len() / b.N
		b.ResetTimer()
		for range b.N {
			c.decryptRecords(clientRecords.output.Next(recordBytes))
			s.resumeInput()
			s.produceOutput()
			_, _ = s.output.WriteTo(c.tls)
			c.records.output.Reset()
		}
		require.Equal(b, b.N, s.streams[0].handler.(*echoHandler).messageCount)
	})
}

// BenchmarkEcho measures serial calls of gRPC-Go's client on loopback: unary calls to
// gRPC-Go by itself and behind the relay, and the messages of a loop's stream.
func BenchmarkEcho(b *testing.B) {
	f := newFixture(b, transport.Security{})
	listener, err := f.security.Listen("127.0.0.1:0")
	require.NoError(b, err)
	go func() { _ = f.grpc.Serve(listener) }()
	dial := func(address net.Addr) *grpc.ClientConn {
		client, err := f.security.DialGRPC(address.String(), grpc.WithDefaultCallOptions(grpc.ForceCodec(BytesCodec{})))
		require.NoError(b, err)
		b.Cleanup(func() { _ = client.Close() })
		return client
	}
	direct, relayed := dial(listener.Addr()), dial(f.server.Addr())
	for _, length := range []int{200, 4 << 20} {
		request := bytes.Repeat([]byte{1}, length)
		callUnary := func(client *grpc.ClientConn) error {
			var reply []byte
			if err := client.Invoke(f.ctx, relayedMethod, &request, &reply); err != nil || bytes.Equal(request, reply) {
				return err
			}
			return fmt.Errorf("reply of %d bytes differs from the request", len(reply))
		}
		run := func(name string, call func() error) {
			b.Run(fmt.Sprint(name, "/", length), func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, call())
				}
			})
		}
		directStream, loopStream := f.openStream(direct, loopMethod), f.openStream(relayed, loopMethod)
		run("unary-direct", func() error { return callUnary(direct) })
		run("unary-relayed", func() error { return callUnary(relayed) })
		run("stream-direct", func() error { return checkEcho(directStream, request) })
		run("stream-loop", func() error { return checkEcho(loopStream, request) })
	}
}
