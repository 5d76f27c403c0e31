package transport

import (
	"crypto/tls"
	"net"
	"net/netip"
	"sync"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// Listener is the result of Security.Listen. It stops accepting while its connections
// are at the bound, and closes those of a host that holds its share of it. Unlike
// netutil.LimitListener, its plain connections keep the methods of *net.TCPConn.
type Listener struct {
	socket    *net.TCPListener
	tlsConfig *tls.Config
	usesRawIO bool
	slots     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once

	mutex  sync.Mutex
	budget fairshare.Budget
	hosts  map[netip.Addr]*fairshare.Share
}

func newListener(socket *net.TCPListener, maxConnections int, tlsConfig *tls.Config) *Listener {
	return &Listener{
		socket: socket, tlsConfig: tlsConfig, slots: make(chan struct{}, maxConnections), closed: make(chan struct{}),
		budget: fairshare.Budget{Capacity: int64(maxConnections)}, hosts: map[netip.Addr]*fairshare.Share{},
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.AcceptSocket()
	if err != nil {
		return nil, err
	} else if l.tlsConfig != nil {
		return tls.Server(socket, l.tlsConfig), nil
	}
	return socket, nil
}

// GetTLSConfig returns the configuration that the caller of AcceptSocket must apply, or nil.
func (l *Listener) GetTLSConfig() *tls.Config { return l.tlsConfig }

// AcceptSocket is Accept without TLS.
func (l *Listener) AcceptSocket() (*Socket, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	for {
		connection, err := l.socket.AcceptTCP()
		if err != nil {
			<-l.slots
			return nil, err
		}
		if host := connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); l.admitHost(host) {
			socket := &Socket{TCPConn: connection, releaseSlot: sync.OnceFunc(func() { l.releaseHost(host) })}
			if l.usesRawIO {
				socket.enableRawIO()
			}
			return socket, nil
		}
		limitHits.WithLabelValues("host_connections").Inc()
		_ = connection.Close()
	}
}

func (l *Listener) admitHost(host netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hosts[host] == nil {
		l.hosts[host] = &fairshare.Share{}
	}
	return l.budget.TryAcquire(l.hosts[host], 1)
}

func (l *Listener) releaseHost(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.budget.Release(l.hosts[host], 1); l.hosts[host].GetUsed() == 0 {
		delete(l.hosts, host)
	}
	<-l.slots
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.socket.Addr() }

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.socket.Close()
}

// Socket is a TCP connection that counts towards the bounds of its Listener.
type Socket struct {
	*net.TCPConn
	releaseSlot func()
	// rawReader and rawWriter are nil without raw I/O.
	rawReader, rawWriter *rawCall
}

// Close implements net.Conn.
func (c *Socket) Close() error {
	defer c.releaseSlot()
	return c.TCPConn.Close()
}

// CloseDescriptor closes the file descriptor, for a caller that has duplicated it. The
// connection counts towards the listener's bounds until Close.
func (c *Socket) CloseDescriptor() error { return c.TCPConn.Close() }
