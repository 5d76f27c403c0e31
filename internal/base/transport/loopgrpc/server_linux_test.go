package loopgrpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

const (
	testTimeout  = time.Minute
	pollInterval = time.Millisecond
)

// BytesCodec passes a *[]byte unchanged.
type BytesCodec struct{}

func (BytesCodec) Name() string                        { return "proto" }
func (BytesCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (BytesCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = bytes.Clone(data)
	return nil
}

// fixture is a server whose first loop has service, and a gRPC-Go server behind it.
type fixture struct {
	t        testing.TB
	ctx      context.Context
	security transport.Security
	server   *Server
	grpc     *grpc.Server
	service  *echoService
	// blocked receives the context of each RPC of "/test.Test/Block", which reads nothing.
	blocked chan context.Context
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Run("plain", func(t *testing.T) { test(t, newFixture(t, transport.Security{})) })
	t.Run("tls", func(t *testing.T) { test(t, newFixture(t, transporttest.NewAuthority(t).Issue(t, "node"))) })
}

func startServer(t testing.TB, security transport.Security, config Config) *Server {
	listener, err := security.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server, err := Start(listener, config)
	require.NoError(t, err)
	return server
}

func newFixture(t testing.TB, security transport.Security) *fixture {
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(testTimeout, cancel) // A deadline would send every stream to gRPC-Go.
	f := &fixture{t: t, ctx: ctx, security: security, service: &echoService{}, blocked: make(chan context.Context, 16)}
	limits := transport.NewServerLimits()
	f.server = startServer(t, security, Config{Limits: limits, LoopCount: 2, NewService: func(loop *Loop) Service {
		if loop.balancer == nil {
			return &echoService{}
		}
		loop.balancer = nil // Only a test moves connections.
		return f.service
	}})
	f.grpc = grpc.NewServer(append(limits.GetGRPCOptions(), grpc.ForceServerCodec(BytesCodec{}), grpc.UnknownServiceHandler(f.serveRelayed))...)
	go func() { _ = f.grpc.Serve(f.server) }()
	t.Cleanup(func() {
		f.grpc.Stop()
		require.ErrorIs(t, f.server.Shutdown(ctx), context.Canceled)
	})
	return f
}

// serveRelayed echoes, and describes what it knows of the RPC in the response's metadata.
func (f *fixture) serveRelayed(_ any, stream grpc.ServerStream) error {
	ctx := stream.Context()
	if method, _ := grpc.Method(ctx); method == "/test.Test/Block" {
		f.blocked <- ctx
		<-ctx.Done()
		return ctx.Err()
	}
	client, _ := peer.FromContext(ctx)
	description := metadata.MD{"address": {client.Addr.String()}, "copy-bin": metadata.ValueFromIncomingContext(ctx, "key-bin")}
	for stream.SetTrailer(description); ; {
		var message []byte
		if err := stream.RecvMsg(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.SendMsg(&message); err != nil {
			return err
		}
	}
}

// dial returns a client with gRPC-Go's default windows.
func (f *fixture) dial(options ...grpc.DialOption) *grpc.ClientConn {
	client, err := grpc.NewClient(f.server.Addr().String(), append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), f.security.GRPCDialer(),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(BytesCodec{}), grpc.MaxCallRecvMsgSize(transport.MaxMessageSize)),
	}, options...)...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fixture) openStream(client *grpc.ClientConn, method string) grpc.ClientStream {
	stream, err := client.NewStream(f.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	require.NoError(f.t, err)
	return stream
}

func checkEcho(stream grpc.ClientStream, request []byte) error {
	var reply []byte
	if err := errors.Join(stream.SendMsg(&request), stream.RecvMsg(&reply)); err != nil || bytes.Equal(request, reply) {
		return err
	}
	return fmt.Errorf("reply of %d bytes differs from the request of %d bytes", len(reply), len(request))
}

func readOnLoop[T any](f *fixture, read func(*Loop) T) T {
	result := make(chan T)
	require.True(f.t, f.server.loops[0].Post(func() { result <- read(f.server.loops[0]) }))
	return <-result
}

func (f *fixture) waitOnLoop(isReached func(*Loop) bool) {
	require.Eventually(f.t, func() bool { return readOnLoop(f, isReached) }, testTimeout, pollInterval)
}

// choppedConnection writes in small parts, which cut TLS records and frames anywhere.
type choppedConnection struct {
	net.Conn
	random *rand.Rand
}

func (c choppedConnection) Write(data []byte) (int, error) {
	for rest := bytes.NewBuffer(data); rest.Len() > 0; {
		if _, err := c.Conn.Write(rest.Next(1 + c.random.IntN(1<<c.random.IntN(17)))); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (f *fixture) wrapTLS(socket net.Conn) net.Conn {
	config, err := f.security.ClientTLS()
	if require.NoError(f.t, err); config == nil {
		return socket
	}
	config.ServerName = "localhost"
	return tls.Client(socket, config)
}

func TestBothKindsOfStreamShareOneConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.dial(grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
			socket, err := net.Dial("tcp", address)
			return f.wrapTLS(choppedConnection{socket, rand.New(rand.NewPCG(1, 1))}), err
		}))
		var group errgroup.Group
		for index, method := range slices.Repeat([]string{loopMethod, relayedMethod}, 3) {
			stream, random := f.openStream(client, method), rand.New(rand.NewPCG(uint64(index), 2))
			group.Go(func() error {
				for count := range 100 {
					length := random.IntN(1 << random.IntN(19))
					if count == 50 {
						length = 12 << 20
					}
					if err := checkEcho(stream, makeRandomBytes(random, length)); err != nil {
						return err
					}
				}
				if err := errors.Join(stream.CloseSend(), stream.RecvMsg(new([]byte))); !errors.Is(err, io.EOF) {
					return fmt.Errorf("stream ended with %w, expected io.EOF", err)
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		require.Equal(t, []int{1, 3}, readOnLoop(f, func(l *Loop) []int { return []int{len(l.connections), len(f.service.handlers)} }))
	})
}

func TestRelayedCallKeepsPeerMetadataAndCompression(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.dial()
		require.NoError(t, checkEcho(f.openStream(client, loopMethod), nil))
		var trailer metadata.MD
		var local peer.Peer
		request, reply := bytes.Repeat([]byte("compressible"), 1<<20), []byte(nil)
		ctx := metadata.AppendToOutgoingContext(f.ctx, "key-bin", "\x00\xff")
		require.NoError(t, client.Invoke(ctx, loopMethod, &request, &reply, grpc.UseCompressor("gzip"), grpc.Trailer(&trailer), grpc.Peer(&local)))
		require.True(t, bytes.Equal(request, reply))
		require.Equal(t, []string{"\x00\xff"}, trailer["copy-bin"])
		require.Equal(t, []string{local.LocalAddr.String()}, trailer["address"])
		loopPeer := readOnLoop(f, func(*Loop) Peer { return *f.service.handlers[0].stream.GetPeer() })
		require.Equal(t, local.LocalAddr.String(), loopPeer.RemoteAddress.String())
	})
}

func TestRelayedCallKeepsDeadlineAndCancellation(t *testing.T) {
	f := newFixture(t, transport.Security{})
	ctx, cancel := context.WithTimeout(f.ctx, time.Hour)
	defer cancel()
	_, err := f.dial().NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/test.Test/Block")
	require.NoError(t, err)
	serverContext := <-f.blocked
	expected, _ := ctx.Deadline()
	actual, _ := serverContext.Deadline()
	require.WithinDuration(t, expected, actual, testTimeout)
	cancel()
	<-serverContext.Done()
	require.ErrorIs(t, serverContext.Err(), context.Canceled)
}

func TestStatusOfLoopStreamReachesClient(t *testing.T) {
	f := newFixture(t, transport.Security{})
	actual, _ := errors.AsType[interface {
		error
		GRPCStatus() *status.Status
	}](checkEcho(f.openStream(f.dial(), loopMethod), []byte("fail")))
	require.Equal(t, codes.NotFound, actual.GRPCStatus().Code())
	require.Equal(t, "100% absent: é\n", actual.GRPCStatus().Message())
}

func TestSlowStreamsBlockNoOthers(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.dial()
		// The server does not read the first stream, and the client does not read the others.
		for _, method := range []string{"/test.Test/Block", relayedMethod, loopMethod} {
			stream, message := f.openStream(client, method), make([]byte, 500_000)
			go func() {
				for stream.SendMsg(&message) == nil {
				}
			}()
		}
		f.waitOnLoop(func(*Loop) bool {
			return len(f.service.handlers) > 0 && f.service.handlers[0].stream.GetUnsentBytes() >= maxUnsentBytes
		})
		for _, method := range []string{loopMethod, relayedMethod} {
			require.NoError(t, checkEcho(f.openStream(client, method), make([]byte, 3<<20)))
		}
	})
}

// dialRaw sends the preface and opens stream 1 with unlimited windows, in one write.
func (f *fixture) dialRaw(firstMessage []byte) (net.Conn, *http2.Framer) {
	socket, err := net.Dial("tcp", f.server.Addr().String())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.Close() })
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	socket = f.wrapTLS(socket)
	start := bytes.NewBufferString(http2.ClientPreface)
	writer := newFrameWriter(start, headerTableBytes)
	writer.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	writer.writeWindowUpdate(0, 1<<30)
	writer.writeHeaders(1, makeRequestHeaders(loopMethod), false)
	writer.writeData(1, encodeMessage(firstMessage), false)
	_, err = socket.Write(start.Bytes())
	require.NoError(f.t, err)
	return socket, http2.NewFramer(socket, socket)
}

func readData(t testing.TB, framer *http2.Framer, byteCount int) (data []byte) {
	for len(data) < byteCount {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		if frame, isData := frame.(*http2.DataFrame); isData {
			data = append(data, frame.Data()...)
		}
	}
	return data
}

func TestSmallMessageTakesOneReadAndOneWrite(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		// With TLS the first message is in the record of the preface, so no event announces it.
		_, framer := f.dialRaw([]byte("a"))
		require.Equal(t, encodeMessage([]byte("a")), readData(t, framer, 6))
		before := readOnLoop(f, (*Loop).GetCounters)
		for range 500 {
			require.NoError(t, framer.WriteData(1, false, encodeMessage([]byte("b"))))
			readData(t, framer, 6)
		}
		after := readOnLoop(f, (*Loop).GetCounters)
		require.Equal(t, []int64{500, 500}, []int64{after.Reads - before.Reads, after.Writes - before.Writes})
	})
}

func TestFullSocketBlocksOnlyItsConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		_, framer := f.dialRaw(nil)
		readData(t, framer, messageHeaderBytes)
		reply := makeRandomBytes(rand.New(rand.NewPCG(3, 3)), 40<<20)
		readOnLoop(f, func(*Loop) bool {
			stream := f.service.handlers[0].stream
			stream.SendMessage(append(stream.BeginMessage(), reply...))
			return true
		})
		f.waitOnLoop(func(l *Loop) bool {
			c := getOnlyConnection(l)
			return c.isWriteBlocked && c.session.getUnwrittenBytes() < 2*maxOutputDataBytes &&
				(c.records == nil || c.session.heldOutputBytes == c.records.output.Len())
		})
		require.NoError(t, checkEcho(f.openStream(f.dial(), loopMethod), []byte("a")))
		require.True(t, bytes.Equal(encodeMessage(reply), readData(t, framer, messageHeaderBytes+len(reply))))
	})
}

func getOnlyConnection(l *Loop) *connection { return slices.Collect(maps.Values(l.connections))[0] }

func TestSocketIsNotReadWhileItsAcknowledgementsAreUnread(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		socket, framer := f.dialRaw(nil)
		readData(t, framer, messageHeaderBytes)
		var pings bytes.Buffer
		newFrameWriter(&pings, 0).writePing(false, [8]byte{})
		go func() {
			for chunk, err := bytes.Repeat(pings.Bytes(), 10_000), error(nil); err == nil; {
				_, err = socket.Write(chunk)
			}
		}()
		f.waitOnLoop(func(l *Loop) bool { return getOnlyConnection(l).interest == unix.EPOLLOUT })
		require.Less(t, readOnLoop(f, func(l *Loop) int { return getOnlyConnection(l).session.getUnwrittenBytes() }), 2*maxOutputBytes)
		_, err := io.CopyN(io.Discard, socket, 12<<20)
		require.NoError(t, err, "reading resumes with the client's")
	})
}

func TestResumeAtBatchEndNeedsNoSocketEvent(t *testing.T) {
	f := newFixture(t, transport.Security{})
	_, framer := f.dialRaw(nil)
	readData(t, framer, messageHeaderBytes)
	readOnLoop(f, func(*Loop) bool {
		stream := f.service.handlers[0].stream
		f.service.onBatchEnd = func() {
			if stream.isPaused {
				stream.Resume()
			}
		}
		return true
	})
	// Ticks alone would deliver fewer than these within the test's timeout.
	require.NoError(t, framer.WriteData(1, false, append(bytes.Repeat(encodeMessage([]byte("pause")), 1000), encodeMessage(nil)...)))
	readData(t, framer, messageHeaderBytes)
}

func TestClientThatStillWritesReceivesTheGoAway(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		socket, framer := f.dialRaw(nil)
		readData(t, framer, messageHeaderBytes)
		_, err := socket.Write(bytes.Repeat([]byte{0xff}, 32<<20))
		require.NoError(t, err)
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, http2.ErrCodeFrameSize, frame.(*http2.GoAwayFrame).ErrCode)
		_, err = framer.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestPostedFunctionsShareOneWakeUp(t *testing.T) {
	f := newFixture(t, transport.Security{})
	loop := f.server.loops[0]
	var order []int
	entered, release := make(chan Counters), make(chan struct{})
	loop.Post(func() {
		entered <- loop.GetCounters()
		<-release
	})
	before := <-entered
	for index := range 1000 {
		loop.Post(func() { order = append(order, index) })
	}
	loop.Post(func() { entered <- loop.GetCounters() })
	close(release)
	after := <-entered
	require.Equal(t, []int64{0, 1}, []int64{after.WakeUps - before.WakeUps, after.Iterations - before.Iterations})
	require.Len(t, order, 1000)
	require.True(t, slices.IsSorted(order))

	// No wake-up is lost. The tick would hide one, but not thousands within the test's timeout.
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for count := 0; count < 5000 && f.ctx.Err() == nil; count++ {
				readOnLoop(f, (*Loop).GetCounters)
			}
		})
	}
	group.Wait()
	require.NoError(t, f.ctx.Err())
}

func TestGracefulStopWaitsForBothKindsOfStream(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.dial()
		streams := []grpc.ClientStream{f.openStream(client, relayedMethod), f.openStream(client, loopMethod)}
		require.NoError(t, checkEcho(streams[0], nil))
		result := make(chan error, 1)
		go func() {
			f.grpc.GracefulStop()
			result <- f.server.Shutdown(f.ctx)
		}()
		f.waitOnLoop(func(*Loop) bool { return f.service.handlers[0].stream.session.state == stateDraining })
		for _, stream := range streams {
			require.NoError(t, checkEcho(stream, make([]byte, 2<<20)))
			require.Empty(t, result)
			require.NoError(t, stream.CloseSend())
			require.ErrorIs(t, stream.RecvMsg(new([]byte)), io.EOF)
		}
		require.NoError(t, <-result)
		require.False(t, f.server.loops[0].Post(func() {}))
	})
}

func TestClosedSocketEndsBothKindsOfStream(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.dial()
		require.NoError(t, checkEcho(f.openStream(client, loopMethod), nil))
		f.openStream(client, "/test.Test/Block")
		serverContext := <-f.blocked
		require.NoError(t, client.Close())
		<-serverContext.Done()
		f.waitOnLoop(func(l *Loop) bool { return len(l.connections) == 0 && f.service.handlers[0].closeCount == 1 })
		require.Error(t, transport.GetConnection(serverContext).Context().Err())
	})
}

func TestBothKindsOfStreamShareTheirConnectionsLimits(t *testing.T) {
	f := newFixture(t, transport.Security{})
	client := f.dial()
	const messageBytes = 100_000
	stream := f.openStream(client, loopMethod)
	require.NoError(t, checkEcho(stream, make([]byte, messageBytes)))
	require.NoError(t, checkEcho(f.openStream(client, relayedMethod), make([]byte, messageBytes)))
	f.openStream(client, "/test.Test/Block")
	connection := transport.GetConnection(<-f.blocked)
	require.Same(t, connection, readOnLoop(f, func(*Loop) *transport.Connection { return f.service.handlers[0].stream.GetConnection() }))
	require.InEpsilon(t, 2*messageBytes, connection.GetReceivedBytes(), 0.01)
	require.InEpsilon(t, 2*messageBytes, connection.GetSentBytes(), 0.01)
	connection.Evict("unread_replies")
	require.Equal(t, codes.Unavailable, status.Code(stream.RecvMsg(new([]byte))))
}

// The tick would hide a lost wake-up, but not thousands within the test's timeout.
func TestDeadlineAndWakeEndTheSleep(t *testing.T) {
	f := newFixture(t, transport.Security{})
	loop, iterations := f.server.loops[0], make(chan struct{})
	for _, requestIteration := range []func(){
		func() { loop.SetDeadline(time.Now().Add(50 * time.Microsecond)) }, func() { go loop.Wake() }, loop.Wake, loop.ReportBacklog,
	} {
		remainingCount := 2000
		loop.Post(func() {
			f.service.onBatchEnd = func() {
				if remainingCount--; remainingCount > 0 {
					requestIteration()
				} else {
					f.service.onBatchEnd = nil
					iterations <- struct{}{}
				}
			}
		})
		select {
		case <-iterations:
		case <-f.ctx.Done():
			t.Fatal("the loop has missed wake-ups")
		}
	}
}

func TestPacedLoopNeedsNoWakeUp(t *testing.T) {
	f := newFixture(t, transport.Security{})
	stream, loop := f.openStream(f.dial(), loopMethod), f.server.loops[0]
	loop.Post(func() { loop.pacer = pacer{interval: maxPacingInterval, windowStart: time.Now().Add(time.Hour)} })
	before := readOnLoop(f, (*Loop).GetCounters)
	for range 20 {
		require.NoError(t, checkEcho(stream, nil))
		require.Equal(t, before.WakeUps, readOnLoop(f, (*Loop).GetCounters).WakeUps)
	}
}

func TestHandshakeChecksNamesAndReadsRotatedFiles(t *testing.T) {
	authority, successor := transporttest.NewAuthority(t), transporttest.NewAuthority(t)
	security := authority.Issue(t, "node")
	security.AllowedCommonNames = []string{"tidb"}
	f := newFixture(t, security)
	call := func(clientSecurity transport.Security) error {
		f.security = clientSecurity
		return f.dial().Invoke(f.ctx, loopMethod, new([]byte), new([]byte))
	}
	require.Equal(t, codes.Unavailable, status.Code(call(transport.Security{})))
	require.Equal(t, codes.Unavailable, status.Code(call(authority.Issue(t, "other"))))
	require.Equal(t, codes.Unavailable, status.Code(call(successor.Issue(t, "tidb"))))
	require.NoError(t, call(authority.Issue(t, "tidb")))
	open := f.openStream(f.dial(), loopMethod)
	require.NoError(t, checkEcho(open, nil))

	rotated := successor.Issue(t, "node")
	require.NoError(t, errors.Join(os.Rename(rotated.CertPath, security.CertPath), os.Rename(rotated.KeyPath, security.KeyPath)))
	content, err := os.ReadFile(rotated.CAPath)
	require.NoError(t, errors.Join(err, os.WriteFile(security.CAPath, content, 0o600)))
	require.NoError(t, call(successor.Issue(t, "tidb")))
	require.Equal(t, codes.Unavailable, status.Code(call(authority.Issue(t, "tidb"))))
	require.NoError(t, checkEcho(open, nil))
}

func TestOtherProtocolsReachAcceptUnchanged(t *testing.T) {
	server := startServer(t, transport.Security{}, Config{NewService: func(*Loop) Service { return &echoService{} }})
	defer func() { require.NoError(t, server.Shutdown(t.Context())) }()
	for _, request := range []string{"G", "PRI * HTTP/1.1\r\nHost: longer than the preface\r\n\r\n"} {
		client, err := net.Dial("tcp", server.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(client, request)
		require.NoError(t, err)
		accepted, err := server.Accept()
		require.NoError(t, errors.Join(err, client.Close()))
		received, err := io.ReadAll(accepted)
		require.NoError(t, errors.Join(err, accepted.Close()))
		require.Equal(t, request, string(received))
	}
}
