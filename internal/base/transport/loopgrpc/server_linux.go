package loopgrpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	// handshakeTimeout bounds the TLS handshake and the client's preface.
	handshakeTimeout = 10 * time.Second
	// acceptRetryInterval follows a failed accept, such as one at the limit of open files.
	acceptRetryInterval = 100 * time.Millisecond
)

// Server serves one port. As a net.Listener it returns what its loops do not serve: an
// in-memory HTTP/2 connection for the other streams of each client connection, and
// the connections of other protocols. The gRPC server on it needs a static stream
// window of at least 1 MiB, which transport.ServerLimits sets.
type Server struct {
	listener *transport.Listener
	loops    []*Loop
	offered  chan net.Conn

	// accepting ends at Close.
	accepting     context.Context
	stopAccepting context.CancelFunc
	// connections counts acceptConnections, the handshakes and the loops' connections.
	connections, runningLoops sync.WaitGroup
}

// Start takes over a listener from transport.Security.Listen. For any other listener, and
// on other systems than Linux, it returns errors.ErrUnsupported.
func Start(listener net.Listener, config Config) (*Server, error) {
	sockets, isSupported := listener.(*transport.Listener)
	if !isSupported {
		return nil, errors.ErrUnsupported
	}
	s := &Server{listener: sockets, offered: make(chan net.Conn)}
	s.accepting, s.stopAccepting = context.WithCancel(context.Background())
	for range max(config.LoopCount, 1) {
		loop, err := newLoop()
		if err != nil {
			for _, earlier := range s.loops {
				earlier.poller.close()
			}
			return nil, err
		}
		loop.limits, loop.maxMessageBytes, loop.offerPipe = config.Limits, cmp.Or(config.MaxMessageBytes, transport.MaxMessageSize), s.offerPipe
		loop.recordBusyTime = config.RecordBusyTime
		s.loops = append(s.loops, loop)
	}
	s.loops[0].balancer = &balancer{loops: s.loops, windowStart: time.Now()}
	for _, loop := range s.loops {
		loop.service = config.NewService(loop)
		s.runningLoops.Go(loop.runIterations)
		scheduleTick(loop)
	}
	s.connections.Go(s.acceptConnections)
	return s, nil
}

func scheduleTick(loop *Loop) {
	time.AfterFunc(tickInterval, func() {
		loop.Post(func() {
			loop.advanceTick()
			scheduleTick(loop)
		})
	})
}

func (s *Server) acceptConnections() {
	for {
		socket, err := s.listener.AcceptSocket()
		if errors.Is(err, net.ErrClosed) {
			s.stopAccepting()
			return
		} else if err != nil {
			slog.Warn("accept failed", "address", s.Addr().String(), "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		s.connections.Go(func() {
			if err := s.completeHandshake(socket); err != nil {
				slog.Debug("handshake failed", "client", socket.RemoteAddr().String(), "error", err)
				_ = socket.Close()
			}
		})
	}
}

// completeHandshake gives an HTTP/2 connection to a loop, and any other to Accept.
func (s *Server) completeHandshake(socket *transport.Socket) error {
	c, stream := &connection{}, net.Conn(socket)
	if config := s.listener.GetTLSConfig(); config != nil {
		c.records = &recordBuffer{Conn: socket}
		c.tls = tls.Server(c.records, config)
		stream = c.tls
	}
	ctx, cancel := context.WithTimeout(s.accepting, handshakeTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, func() { _ = socket.Close() })
	prefix, err := readPreface(stream)
	if !stopTimeout() || err != nil {
		return errors.Join(err, ctx.Err())
	}
	if prefix != http2.ClientPreface {
		s.offerConnection(&prefixedConnection{Conn: stream, reader: io.MultiReader(strings.NewReader(prefix), stream)})
		return nil
	}
	peer := Peer{LocalAddress: socket.LocalAddr(), RemoteAddress: socket.RemoteAddr()}
	if c.tls != nil {
		c.records.isDetached = true
	}
	if c.descriptor, err = detachDescriptor(socket); err != nil {
		return err
	}
	c.loop = s.loops[0]
	c.owner.Store(c.loop)
	c.loop.connectionCount.Add(1)
	s.connections.Add(1)
	c.onClose = func() {
		_ = socket.Close()
		c.loop.connectionCount.Add(-1)
		s.connections.Done()
	}
	if !c.loop.Post(func() { c.register(peer) }) {
		_ = unix.Close(c.descriptor)
		c.onClose()
	}
	return nil
}

// readPreface reads until it has HTTP/2's preface or a byte that differs from it.
func readPreface(stream io.Reader) (string, error) {
	buffer := make([]byte, len(http2.ClientPreface))
	length := 0
	for length < len(buffer) && string(buffer[:length]) == http2.ClientPreface[:length] {
		count, err := stream.Read(buffer[length:])
		if length += count; err != nil {
			return "", err
		}
	}
	return string(buffer[:length]), nil
}

// detachDescriptor takes the socket out of Go's own poller, which would wake a thread for each packet.
func detachDescriptor(socket *transport.Socket) (descriptor int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return 0, fmt.Errorf("duplicate the socket: %w", err)
	}
	_ = socket.CloseDescriptor()
	return descriptor, nil
}

// prefixedConnection returns the bytes of readPreface again.
type prefixedConnection struct {
	net.Conn
	reader io.Reader
}

// Read implements net.Conn.
func (c *prefixedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (s *Server) offerPipe(p *pipe) bool {
	if s.accepting.Err() != nil {
		return false
	}
	go s.offerConnection(p)
	return true
}

func (s *Server) offerConnection(connection net.Conn) {
	select {
	case s.offered <- connection:
	case <-s.accepting.Done():
		_ = connection.Close()
	}
}

// Accept implements net.Listener.
func (s *Server) Accept() (net.Conn, error) {
	select {
	case connection := <-s.offered:
		return connection, nil
	case <-s.accepting.Done():
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (s *Server) Addr() net.Addr { return s.listener.Addr() }

// Close implements net.Listener. It closes the port and sends GOAWAY on every connection.
// Open streams continue until they end, or until Shutdown ends them.
func (s *Server) Close() error {
	s.stopAccepting()
	for _, loop := range s.loops {
		loop.Post(loop.startDrain)
	}
	return s.listener.Close()
}

// Shutdown calls Close and waits until all connections have ended or ctx has. It then calls
// Stop and returns ctx.Err(). It must not be called on a loop.
func (s *Server) Shutdown(ctx context.Context) error {
	_ = s.Close() // The gRPC server may have closed the listener already.
	defer context.AfterFunc(ctx, s.Stop)()
	s.connections.Wait()
	s.Stop()
	return ctx.Err()
}

// Stop closes the port and all connections at once, and waits for the loops to end. It must not be called on a loop.
func (s *Server) Stop() {
	s.stopAccepting()
	_ = s.listener.Close()
	for _, loop := range s.loops {
		loop.Post(func() { loop.isStopRequested = true })
	}
	s.runningLoops.Wait()
}
