package ownershiptest

import (
	"context"
	"net"
)

// pipeListener accepts in-memory connections. gRPC's bufconn is not used because
// its zero-duration timers crash the race detector's runtime in simulated time.
type pipeListener struct {
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newPipeListener() *pipeListener {
	lifetime, cancel := context.WithCancel(context.Background())
	return &pipeListener{connections: make(chan net.Conn), lifetime: lifetime, cancel: cancel}
}

func (l *pipeListener) dial(ctx context.Context) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case l.connections <- server:
		return client, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }
