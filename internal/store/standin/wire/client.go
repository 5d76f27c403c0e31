package wire

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// preamble opens every connection. Its last byte is the protocol version.
	preamble = "kvbstore\x01"

	pingInterval = 500 * time.Millisecond
	// clientIdleTimeout closes a connection on which even pings get no reply.
	clientIdleTimeout = 3 * time.Second
	dialTimeout       = time.Second
	redialInterval    = 20 * time.Millisecond
)

// DialFunc opens a connection to address. A nil DialFunc uses plain TCP.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Dial opens a framed connection. The caller must read its frames.
func Dial(ctx context.Context, dial DialFunc, address string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := newConn(socket)
	conn.queue = append(conn.queue, preamble...)
	go conn.closeWhenIdle(clientIdleTimeout, true)
	return conn, nil
}

// IsPing reports whether the frame is a keep-alive, which readers ignore.
func (f Frame) IsPing() bool { return f.Kind == kindPing }

// closeWhenIdle counts ticks instead of measuring time, so that a pause of this
// process does not close its connections.
func (c *Conn) closeWhenIdle(timeout time.Duration, sendsPings bool) {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	var lastReceived uint64
	for idle := time.Duration(0); idle < timeout; {
		select {
		case <-ticker.C:
		case <-c.closed:
			return
		}
		idle += pingInterval
		if received := c.ReceivedBytes(); received != lastReceived {
			idle, lastReceived = 0, received
		}
		if sendsPings {
			c.Send(kindPing, 0)
		}
	}
	c.Close()
}

// Reply is the outcome of one request. Err is set if the connection failed, in
// which case the server may have executed the request.
type Reply struct {
	Frame
	// Tag is the value that was passed to Start.
	Tag int
	Err error
}

type pendingCall struct {
	replies chan<- Reply
	tag     int
}

// Client multiplexes requests on one connection.
type Client struct {
	*Conn
	coalescer coalescer

	callMutex sync.Mutex
	lastID    uint64
	// calls is nil after the connection failed.
	calls map[uint64]pendingCall
}

func newClient(conn *Conn) *Client {
	client := &Client{Conn: conn, calls: map[uint64]pendingCall{}}
	client.coalescer.meanInterval = 8 * busyRequestInterval
	go client.dispatchReplies()
	return client
}

func (c *Client) dispatchReplies() {
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			c.failCalls(fmt.Errorf("%w: %w", ErrClosed, err))
			return
		}
		if call, ok := c.removeCall(frame.ID); ok {
			call.replies <- Reply{Frame: frame, Tag: call.tag}
		}
	}
}

func (c *Client) removeCall(id uint64) (pendingCall, bool) {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	call, ok := c.calls[id]
	delete(c.calls, id)
	return call, ok
}

func (c *Client) failCalls(err error) {
	c.Close()
	c.callMutex.Lock()
	calls := c.calls
	c.calls = nil
	c.callMutex.Unlock()
	for _, call := range calls {
		call.replies <- Reply{Tag: call.tag, Err: err}
	}
}

// Start enqueues a request, which the caller must flush. Its Reply is sent to
// replies, which must have capacity for it. An error means that nothing was sent.
func (c *Client) Start(kind Kind, payload []byte, replies chan<- Reply, tag int) (uint64, error) {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	c.lastID++
	if c.calls == nil || !c.Enqueue(kind, c.lastID, payload) {
		return 0, ErrClosed
	}
	c.calls[c.lastID] = pendingCall{replies: replies, tag: tag}
	return c.lastID, nil
}

// Abandon forgets a request. Its Reply may still be delivered concurrently.
func (c *Client) Abandon(id uint64) {
	c.removeCall(id)
}

// Call sends a request and waits for its reply. isSent is false only if the
// request cannot have reached the server.
func (c *Client) Call(ctx context.Context, kind Kind, payload []byte) (frame Frame, isSent bool, err error) {
	replies := make(chan Reply, 1)
	id, err := c.Start(kind, payload, replies, 0)
	if err != nil {
		return Frame{}, false, err
	}
	c.Flush()
	select {
	case reply := <-replies:
		return reply.Frame, true, reply.Err
	case <-ctx.Done():
		c.Abandon(id)
		return Frame{}, true, ctx.Err()
	}
}

// Endpoint keeps one Client connected to an address, and dials on demand.
type Endpoint struct {
	address string
	dial    DialFunc
	client  atomic.Pointer[Client]

	mutex    sync.Mutex
	attempt  *dialAttempt
	isClosed bool
}

type dialAttempt struct {
	done      chan struct{}
	err       error
	startTime time.Time
}

// NewEndpoint returns an Endpoint that is not yet connected.
func NewEndpoint(dial DialFunc, address string) *Endpoint {
	return &Endpoint{address: address, dial: dial}
}

// Address returns the address that the endpoint dials.
func (e *Endpoint) Address() string { return e.address }

// TryConnect returns the connected client. Otherwise it starts dialing in the
// background and returns nil.
func (e *Endpoint) TryConnect() *Client {
	if client := e.client.Load(); client != nil && !client.IsClosed() {
		return client
	}
	e.startDial()
	return nil
}

// Connect returns the connected client, after at most one dial attempt.
func (e *Endpoint) Connect(ctx context.Context) (*Client, error) {
	if client := e.client.Load(); client != nil && !client.IsClosed() {
		return client, nil
	}
	attempt := e.startDial()
	select {
	case <-attempt.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if attempt.err != nil {
		return nil, attempt.err
	}
	return e.client.Load(), nil
}

// Call connects if necessary, sends a request and waits for its reply.
func (e *Endpoint) Call(ctx context.Context, kind Kind, payload []byte) (Frame, error) {
	client, err := e.Connect(ctx)
	if err != nil {
		return Frame{}, err
	}
	frame, _, err := client.Call(ctx, kind, payload)
	return frame, err
}

// startDial returns the current attempt if it is running, recent or still connected.
func (e *Endpoint) startDial() *dialAttempt {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.attempt != nil {
		select {
		case <-e.attempt.done:
			isConnected := e.attempt.err == nil && !e.client.Load().IsClosed()
			if isConnected || time.Since(e.attempt.startTime) < redialInterval {
				return e.attempt
			}
		default:
			return e.attempt
		}
	}
	e.attempt = &dialAttempt{done: make(chan struct{}), startTime: time.Now()}
	if e.isClosed {
		e.attempt.err = ErrClosed
		close(e.attempt.done)
	} else {
		go e.runDial(e.attempt)
	}
	return e.attempt
}

func (e *Endpoint) runDial(attempt *dialAttempt) {
	conn, err := Dial(context.Background(), e.dial, e.address)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err == nil {
		e.client.Store(newClient(conn))
		if e.isClosed {
			conn.Close()
		}
	}
	attempt.err = err
	close(attempt.done)
}

// Close fails pending requests and prevents further connections.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	if client := e.client.Load(); client != nil {
		client.Close()
	}
}
