package simulation

import (
	"context"
	"fmt"
	"net"
	"sync"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// partition blocks the traffic of one process. The zero value blocks nothing.
type partition struct {
	mutex sync.Mutex
	// activeCount counts the calls of begin that have not been healed. healed is closed when it reaches 0.
	activeCount int
	healed      chan struct{}
}

func (p *partition) begin() (heal func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.activeCount++; p.activeCount == 1 {
		p.healed = make(chan struct{})
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.activeCount--; p.activeCount == 0 {
			close(p.healed)
		}
	}
}

func (p *partition) waitUntilHealed(ctx context.Context) error {
	p.mutex.Lock()
	healed := p.healed
	p.mutex.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// network connects gRPC clients and servers by in-memory pipes. It opens no socket.
type network struct {
	// listeners maps an address to its newest *listener.
	listeners sync.Map
}

func (n *network) listen(address string) *listener {
	l := &listener{address: address, connections: make(chan net.Conn)}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	n.listeners.Store(address, l)
	return l
}

// dialGRPC returns a client with the production options.
func (n *network) dialGRPC(address string) (*grpc.ClientConn, error) {
	return transport.Security{}.DialGRPC(address, grpc.WithContextDialer(n.dialPipe))
}

func (n *network) dialPipe(ctx context.Context, address string) (net.Conn, error) {
	value, _ := n.listeners.Load(address)
	l, isListening := value.(*listener)
	if !isListening {
		return nil, fmt.Errorf("nothing listens on %s", address)
	}
	client, server := net.Pipe()
	select {
	case l.connections <- &serverConnection{server, l}:
		return client, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// listener implements net.Listener. After Close, its connections pass no more data.
type listener struct {
	address     string
	connections chan net.Conn
	// accepted is the set of net.Conn that Accept has returned since resetConnections.
	accepted  sync.Map
	partition partition
	lifetime  context.Context
	cancel    context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		l.accepted.Store(connection, nil)
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) resetConnections() {
	for connection := range l.accepted.Range {
		l.accepted.Delete(connection)
		_ = connection.(net.Conn).Close() // Closing a pipe cannot fail.
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: l.address} }

// serverConnection delays its data in both directions while its listener is partitioned.
type serverConnection struct {
	net.Conn
	listener *listener
}

func (c *serverConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.listener.partition.waitUntilHealed(c.listener.lifetime) != nil {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *serverConnection) Write(data []byte) (int, error) {
	if c.listener.partition.waitUntilHealed(c.listener.lifetime) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}
