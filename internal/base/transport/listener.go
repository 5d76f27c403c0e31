package transport

import (
	"net"
	"net/netip"
	"sync"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// boundedListener stops accepting while its connections are at the bound, and
// closes those of a host that holds its share of it. Unlike
// netutil.LimitListener, its connections keep the methods of *net.TCPConn.
type boundedListener struct {
	*net.TCPListener
	slots     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once

	mutex  sync.Mutex
	budget fairshare.Budget
	hosts  map[netip.Addr]*fairshare.Share
}

func newBoundedListener(listener *net.TCPListener, maxConnections int) net.Listener {
	return &boundedListener{
		TCPListener: listener, slots: make(chan struct{}, maxConnections), closed: make(chan struct{}),
		budget: fairshare.Budget{Capacity: int64(maxConnections)}, hosts: map[netip.Addr]*fairshare.Share{},
	}
}

func (l *boundedListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			<-l.slots
			return nil, err
		}
		if host := connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); l.admitHost(host) {
			return &boundedConnection{TCPConn: connection, releaseSlot: sync.OnceFunc(func() { l.releaseHost(host) })}, nil
		}
		limitHits.WithLabelValues("host_connections").Inc()
		_ = connection.Close()
	}
}

func (l *boundedListener) admitHost(host netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hosts[host] == nil {
		l.hosts[host] = &fairshare.Share{}
	}
	return l.budget.TryAcquire(l.hosts[host], 1)
}

func (l *boundedListener) releaseHost(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.budget.Release(l.hosts[host], 1); l.hosts[host].GetUsed() == 0 {
		delete(l.hosts, host)
	}
	<-l.slots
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

// CloseDescriptor closes the file descriptor, for a caller that has duplicated it. The
// connection counts towards the listener's bounds until Close.
func (c *boundedConnection) CloseDescriptor() error { return c.TCPConn.Close() }
