package transport

import (
	"net"
	"sync"
)

// boundedListener stops accepting while its connections are at the bound. Unlike
// netutil.LimitListener, its connections keep the methods of *net.TCPConn.
type boundedListener struct {
	*net.TCPListener
	slots     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once
}

func newBoundedListener(listener *net.TCPListener, maxConnections int) net.Listener {
	return &boundedListener{TCPListener: listener, slots: make(chan struct{}, maxConnections), closed: make(chan struct{})}
}

func (l *boundedListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	connection, err := l.AcceptTCP()
	if err != nil {
		<-l.slots
		return nil, err
	}
	return &boundedConnection{TCPConn: connection, releaseSlot: sync.OnceFunc(func() { <-l.slots })}, nil
}

func (l *boundedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.TCPListener.Close()
}

type boundedConnection struct {
	*net.TCPConn
	releaseSlot func()
}

func (c *boundedConnection) Close() error {
	defer c.releaseSlot()
	return c.TCPConn.Close()
}
