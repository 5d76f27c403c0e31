package standintest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// Network maps process names to loopback ports, so that a restarted process keeps
// its address without a fixed port. It can isolate processes.
type Network struct {
	mutex sync.RWMutex
	// ports maps a name to the address of its open listener.
	ports    map[string]string
	isolated map[string]bool
	// faults is keyed by the dialing and the listening process.
	faults map[[2]string]LinkFault
	// linkBytesPerSecond limits each direction of new connections; 0 is unlimited.
	linkBytesPerSecond int
}

func newNetwork() *Network {
	return &Network{ports: map[string]string{}, isolated: map[string]bool{}, faults: map[[2]string]LinkFault{}}
}

// SetIsolated holds back all traffic of a process, without closing connections.
func (n *Network) SetIsolated(address string, isIsolated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated[address] = isIsolated
}

// LinkFault affects the connections that one process opens to another.
type LinkFault struct {
	IsBlocked bool
	// BytesPerSecond, if set, replaces Options.LinkBytesPerSecond.
	BytesPerSecond int
}

// SetLinkFault applies fault to the present and future connections from source to target.
func (n *Network) SetLinkFault(source, target string, fault LinkFault) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faults[[2]string{source, target}] = fault
}

func (n *Network) getFault(source, target string) LinkFault {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	fault := n.faults[[2]string{source, target}]
	return LinkFault{IsBlocked: fault.IsBlocked || n.isolated[source] || n.isolated[target], BytesPerSecond: cmp.Or(fault.BytesPerSecond, n.linkBytesPerSecond)}
}

type namedListener struct {
	net.Listener
	unregister func()
}

// Close removes the name first, because another test can get the port.
func (l namedListener) Close() error {
	l.unregister()
	return l.Listener.Close()
}

func (n *Network) listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ports[address] = listener.Addr().String()
	return namedListener{listener, sync.OnceFunc(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.ports, address)
	})}, nil
}

// NewDialer returns the dial function of the process at source.
func (n *Network) NewDialer(source string) wire.DialFunc {
	return func(ctx context.Context, target string) (net.Conn, error) {
		n.mutex.RLock()
		defer n.mutex.RUnlock()
		port, isListening := n.ports[target]
		if !isListening {
			return nil, fmt.Errorf("no process listens at %s", target)
		}
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", port)
		if err != nil {
			return nil, err
		}
		return &link{Conn: socket, getFault: func() LinkFault { return n.getFault(source, target) }}, nil
	}
}

// link is the dialing side of a connection. It delays both directions while blocked.
type link struct {
	net.Conn
	getFault func() LinkFault
	isClosed atomic.Bool

	// These are the times at which the link has carried what it was given.
	readEndTime, writeEndTime time.Time
}

func (l *link) waitForBandwidth(endTime *time.Time, byteCount int) {
	bytesPerSecond := l.getFault().BytesPerSecond
	if bytesPerSecond == 0 {
		return
	}
	// The allowance compensates for oversleeping.
	if earliest := time.Now().Add(-2 * time.Millisecond); endTime.Before(earliest) {
		*endTime = earliest
	}
	*endTime = endTime.Add(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
	time.Sleep(time.Until(*endTime))
}

func (l *link) waitUntilUnblocked() error {
	for l.getFault().IsBlocked {
		if l.isClosed.Load() {
			return net.ErrClosed
		}
		time.Sleep(2 * time.Millisecond)
	}
	return nil
}

// Read implements net.Conn.
func (l *link) Read(buffer []byte) (int, error) {
	count, err := l.Conn.Read(buffer)
	l.waitForBandwidth(&l.readEndTime, count)
	if blockError := l.waitUntilUnblocked(); blockError != nil {
		return 0, blockError
	}
	return count, err
}

// Write implements net.Conn.
func (l *link) Write(buffer []byte) (int, error) {
	if err := l.waitUntilUnblocked(); err != nil {
		return 0, err
	}
	l.waitForBandwidth(&l.writeEndTime, len(buffer))
	return l.Conn.Write(buffer)
}

// Close implements net.Conn.
func (l *link) Close() error {
	l.isClosed.Store(true)
	return l.Conn.Close()
}
