package loopgrpc

import (
	"crypto/tls"
	"errors"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// connection joins a non-blocking socket to its session. It belongs to one loop at a time.
type connection struct {
	loop       *Loop
	descriptor int
	session    *session
	// tls and records are nil in plain text.
	tls     *tls.Conn
	records *recordBuffer
	onClose func()
	// owner is loop for other goroutines. While isInTransit is set, it is the loop that has yet to run arriveAt.
	owner       atomic.Pointer[Loop]
	isInTransit atomic.Bool

	interest                           uint32
	isScheduled, isWriteShut, isClosed bool
	// isWriteBlocked is set from a short write until EPOLLOUT.
	isWriteBlocked bool
}

// register runs on the loop.
func (c *connection) register(peer Peer) {
	c.session = newSession(&c.loop.environment, c, peer, c.loop.limits.NewConnection(peer.RemoteAddress, func() { c.post(c.close) }))
	c.interest = unix.EPOLLIN
	if c.joinLoop(); c.tls != nil && !c.isClosed {
		// The handshake's reads may have taken later records, for which there will be no event.
		c.decryptRecords(nil)
	}
}

func (c *connection) joinLoop() {
	c.loop.connections[int32(c.descriptor)] = c
	if c.loop.poller.setInterest(unix.EPOLL_CTL_ADD, c.descriptor, c.interest) != nil {
		c.close()
	} else if c.schedule(); c.loop.isDraining {
		c.session.startDrain()
	}
}

func (c *connection) schedule() {
	if !c.isScheduled && !c.isClosed {
		c.isScheduled = true
		c.loop.scheduled = append(c.loop.scheduled, c)
	}
}

func (c *connection) post(function func()) (isQueued bool) {
	loop := c.owner.Load()
	return loop.Post(func() {
		if c.owner.Load() == loop && !c.isInTransit.Load() {
			function()
		} else {
			c.post(function)
		}
	})
}

func (c *connection) handleEvents(events uint32) {
	c.schedule()
	if events&unix.EPOLLOUT != 0 {
		c.isWriteBlocked = false
	}
	if events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 && events&unix.EPOLLIN == 0 {
		c.close()
	} else if events&unix.EPOLLIN != 0 {
		c.readSocket()
	}
}

func (c *connection) readSocket() {
	c.loop.counters.Reads++
	count, err := readDescriptor(c.descriptor, c.loop.readBuffer)
	if c.session.connection.AddReceivedBytes(count); count == len(c.loop.readBuffer) {
		c.loop.ReportBacklog()
	}
	switch {
	case errors.Is(err, errWouldBlock):
	case count == 0:
		c.close()
	case c.session.state == stateClosed:
	case c.tls == nil:
		c.session.receive(c.loop.readBuffer[:count])
	default:
		c.decryptRecords(c.loop.readBuffer[:count])
	}
}

// decryptRecords leaves at most an incomplete record in c.tls. So no plaintext waits
// there for a socket event, and only the session holds input under back-pressure.
func (c *connection) decryptRecords(ciphertext []byte) {
	c.records.input = ciphertext
	for {
		count, err := c.tls.Read(c.loop.plaintextBuffer)
		if count > 0 {
			c.session.receive(c.loop.plaintextBuffer[:count])
		}
		if errors.Is(err, errWouldBlock) {
			break
		} else if err != nil {
			c.session.close()
			break
		}
	}
	c.records.input = nil
	c.session.heldOutputBytes = c.records.output.Len()
}

// flushOutput writes to the socket at most once, and sets the events to wait for.
func (c *connection) flushOutput() {
	c.isScheduled = false
	if c.isClosed {
		return
	}
	isAtLimit := c.session.produceOutput()
	if err := c.writeSocket(); err != nil {
		c.close()
		return
	}
	var interest uint32
	if c.isWriteBlocked {
		interest = unix.EPOLLOUT
	}
	if c.session.canReceive() {
		interest |= unix.EPOLLIN
	}
	if interest != c.interest {
		if c.interest = interest; c.loop.poller.setInterest(unix.EPOLL_CTL_MOD, c.descriptor, interest) != nil {
			c.close()
			return
		}
	}
	if isAtLimit && !c.isWriteBlocked || c.session.canResumeInput() {
		c.schedule()
	}
}

func (c *connection) writeSocket() error {
	if c.isWriteShut || c.isWriteBlocked {
		return nil
	}
	output := &c.session.output
	if c.tls != nil {
		if output.Len() > 0 {
			if _, err := output.WriteTo(c.tls); err != nil {
				return err
			}
		}
		if c.session.state == stateClosed {
			_ = c.tls.CloseWrite() // It queues close_notify once, and fails only after another alert.
		}
		output = &c.records.output
	}
	if output.Len() > 0 {
		c.loop.counters.Writes++
		count, err := writeDescriptor(c.descriptor, output.Bytes())
		if err != nil && !errors.Is(err, errWouldBlock) {
			return err
		}
		output.Next(count)
		c.session.connection.AddSentBytes(count)
	}
	if c.tls != nil {
		c.session.heldOutputBytes = output.Len()
	}
	if c.isWriteBlocked = output.Len() > 0; !c.isWriteBlocked && c.session.state == stateClosed {
		// Closing a socket with unread input would reset it, and discard the last replies.
		c.isWriteShut = true
		return unix.Shutdown(c.descriptor, unix.SHUT_WR)
	}
	return nil
}

func (c *connection) advanceTick() {
	if c.session.advanceTick() {
		c.close()
	} else if c.schedule(); c.records != nil {
		trimBuffer(&c.records.output)
	}
}

func (c *connection) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	delete(c.loop.connections, int32(c.descriptor))
	// A child process between fork and exec shares the socket, which would keep it registered.
	_ = c.loop.poller.setInterest(unix.EPOLL_CTL_DEL, c.descriptor, 0)
	_ = unix.Close(c.descriptor)
	c.session.close()
	c.session.connection.Close()
	c.onClose()
}
