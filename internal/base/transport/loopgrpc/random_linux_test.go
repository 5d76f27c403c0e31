package loopgrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// callEcho is a unary call, as gRPC-Go's generated clients make it.
func callEcho(ctx context.Context, client *grpc.ClientConn, request []byte) error {
	var reply []byte
	if err := client.Invoke(ctx, relayedMethod, &request, &reply); err != nil || bytes.Equal(request, reply) {
		return err
	}
	return fmt.Errorf("reply of %d bytes differs from the request of %d bytes", len(reply), len(request))
}

// gatedConnection reads nothing while its mutex is held, so its client renews no window.
type gatedConnection struct {
	net.Conn
	mutex *sync.Mutex
}

func (c gatedConnection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	c.mutex.Unlock() //nolint:staticcheck // It only waits.
	return c.Conn.Read(buffer)
}

func TestCallsArriveWhileRepliesWaitForTheConnectionWindow(t *testing.T) {
	const callCount = 600
	f := newFixture(t, transport.Security{})
	var gate sync.Mutex
	client := f.dial(grpc.WithStaticConnWindowSize(defaultWindowBytes), grpc.WithStaticStreamWindowSize(4<<20),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
			return gatedConnection{socket, &gate}, err
		}))
	require.NoError(t, callEcho(f.ctx, client, nil))
	openGate := sync.OnceFunc(gate.Unlock)
	defer openGate()
	gate.Lock()
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { return callEcho(f.ctx, client, make([]byte, 16<<10)) })
	}
	// The client's window bounds what it can send unacknowledged, and this is below it.
	f.waitOnLoop(func(loop *Loop) bool {
		for _, c := range loop.connections {
			return c.session.lastAcceptedID > 2*callCount
		}
		return false
	})
	openGate()
	require.NoError(t, calls.Wait())
}

// The same calls must get the same results from this server and from gRPC-Go's alone.
func TestRandomWindowsCancellationsAndSlowReadersMatchGRPCGo(t *testing.T) {
	f := newFixture(t, transport.Security{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	reference := grpc.NewServer(grpc.ForceServerCodec(BytesCodec{}), grpc.UnknownServiceHandler(f.serveRelayed))
	go func() { _ = reference.Serve(listener) }()
	defer reference.Stop()
	for seed := range uint64(6) {
		for _, address := range []net.Addr{listener.Addr(), f.server.Addr()} {
			random := rand.New(rand.NewPCG(seed, 3))
			options := []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return (&net.Dialer{}).DialContext(ctx, "tcp", address.String())
			})}
			if seed%3 != 0 {
				options = append(options, grpc.WithStaticConnWindowSize(defaultWindowBytes<<random.IntN(5)), grpc.WithStaticStreamWindowSize(defaultWindowBytes<<random.IntN(7)))
			}
			require.NoError(t, runRandomCalls(f, f.dial(options...), random), "seed %d at %v", seed, address)
		}
	}
}

// runRandomCalls returns nil if every call that it did not cancel was echoed. Its slow streams read last.
func runRandomCalls(f *fixture, client *grpc.ClientConn, random *rand.Rand) error {
	var slowCalls, calls errgroup.Group
	othersDone := make(chan struct{})
	for index := range 400 {
		request := makeRandomBytes(random, 20+random.IntN(1<<random.IntN(19)))
		method := []string{relayedMethod, loopMethod}[random.IntN(2)]
		switch {
		case index%40 == 0:
			stream := f.openStream(client, method)
			slowCalls.Go(func() error {
				var reply []byte
				err := stream.SendMsg(&request)
				<-othersDone
				if err = errors.Join(err, stream.RecvMsg(&reply), stream.CloseSend()); err == nil && !bytes.Equal(request, reply) {
					err = errors.New("the reply of a slow reader differs from its request")
				}
				return err
			})
		case random.IntN(5) == 0:
			calls.Go(func() error {
				ctx, cancel := context.WithCancel(f.ctx)
				defer cancel()
				stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
				if err != nil {
					return err
				}
				return stream.SendMsg(&request)
			})
		default:
			calls.Go(func() error { return callEcho(f.ctx, client, request) })
		}
	}
	err := calls.Wait()
	close(othersDone)
	return errors.Join(err, slowCalls.Wait())
}
