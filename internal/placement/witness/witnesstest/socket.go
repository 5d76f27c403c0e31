package witnesstest

import (
	"bytes"
	"context"
	"net"
)

// sendBufferWriteCount is the number of writes after which a connection whose peer does not read blocks.
const sendBufferWriteCount = 16

// bufferedConnection gives a pipe the send buffer of a socket.
type bufferedConnection struct {
	net.Conn
	writes   chan []byte
	lifetime context.Context
	cancel   context.CancelFunc
}

func newBufferedConnection(pipe net.Conn) *bufferedConnection {
	c := &bufferedConnection{Conn: pipe, writes: make(chan []byte, sendBufferWriteCount)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case data := <-c.writes:
				_, _ = pipe.Write(data) // A read reports the end of the pipe.
			case <-c.lifetime.Done():
				return
			}
		}
	}()
	return c
}

func (c *bufferedConnection) Write(data []byte) (int, error) {
	select {
	case c.writes <- bytes.Clone(data):
		return len(data), nil
	case <-c.lifetime.Done():
		return 0, net.ErrClosed
	}
}

func (c *bufferedConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
