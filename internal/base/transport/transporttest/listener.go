package transporttest

import (
	"context"
	"net"
)

// PipeListener accepts in-memory connections. gRPC's bufconn is not used because
// its zero-duration timers crash the race detector's runtime in simulated time.
type PipeListener struct {
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

// NewPipeListener returns a listener that accepts connections until Close.
func NewPipeListener() *PipeListener {
	lifetime, cancel := context.WithCancel(context.Background())
	return &PipeListener{connections: make(chan net.Conn), lifetime: lifetime, cancel: cancel}
}

// DialContext returns the client's end of a connection once Accept has taken the other.
func (l *PipeListener) DialContext(ctx context.Context) (net.Conn, error) {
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

// Accept implements net.Listener.
func (l *PipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *PipeListener) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (l *PipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }
