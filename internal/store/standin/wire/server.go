package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// serverIdleTimeout closes the connection of a client that stopped sending pings.
	serverIdleTimeout = 30 * time.Second
	// maxConnectionCount bounds a server's connections. Further ones wait in the backlog.
	maxConnectionCount  = 16384
	acceptRetryInterval = 50 * time.Millisecond
)

// Handler processes the frames of one connection on that connection's goroutine.
type Handler interface {
	// HandleFrame processes one request. An error closes the connection.
	HandleFrame(frame Frame) error
	// EndBatch is called when no further frame is buffered. The connection is
	// flushed afterwards.
	EndBatch()
}

// Serve accepts connections until ctx ends, then closes them and the listener
// and waits for their handlers.
func Serve(ctx context.Context, listener net.Listener, newHandler func(*Conn) Handler) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer func() { _ = listener.Close() }()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	slots := make(chan struct{}, maxConnectionCount)
	warnings := rate.Sometimes{Interval: time.Second}
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			if clock.Sleep(ctx, acceptRetryInterval) == nil {
				slog.Warn("cannot accept a connection", "error", err)
			}
			continue
		}
		slots <- struct{}{}
		conn := newConn(socket)
		handler := newHandler(conn)
		handlers.Go(func() {
			defer func() { <-slots }()
			defer context.AfterFunc(ctx, conn.Close)()
			defer conn.Close()
			go conn.closeWhenIdle(serverIdleTimeout, false)
			if err := serveConn(conn, handler); err != nil {
				warnings.Do(func() { slog.Warn("closing a connection", "remote", socket.RemoteAddr().String(), "error", err) })
			}
		})
	}
}

// serveConn returns nil when the peer disconnects, and otherwise the protocol error.
func serveConn(conn *Conn, handler Handler) error {
	defer handler.EndBatch()
	received := make([]byte, len(preamble))
	if _, err := io.ReadFull(conn.reader, received); err != nil {
		return ignoreDisconnect(err)
	}
	if string(received) != preamble {
		return fmt.Errorf("peer does not use version 1 of the stand-in store protocol: it sent %q, expected %q", received, preamble)
	}
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return ignoreDisconnect(err)
		}
		if frame.IsPing() {
			conn.Enqueue(kindPing, 0)
		} else if err := handler.HandleFrame(frame); err != nil {
			return err
		}
		if !conn.HasBufferedFrame() {
			handler.EndBatch()
			conn.Flush()
		}
	}
}

func ignoreDisconnect(err error) error {
	var networkError net.Error
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, &networkError) {
		return nil
	}
	return err
}
