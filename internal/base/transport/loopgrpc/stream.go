package loopgrpc

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"runtime/debug"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// Stream is one RPC that a loop serves. Only the loop's goroutine may use it. After
// Finish or Handler.OnClose its methods do nothing, so a late completion needs no check.
type Stream struct {
	session *session
	handler Handler
	id      uint32
	// releaseCount removes the stream from the server's count of RPCs.
	releaseCount func()
	onSent       func()

	// input holds the undelivered requests and output the unsent replies, with their length prefixes.
	input                     bytes.Buffer
	output                    outputQueue
	sendWindow, receiveWindow int
	// reservedLength is the length of input's only message while that is incomplete and in the receive budget.
	reservedLength int
	// isWaiting is set while a goroutine obtains the memory for that message.
	isWaiting bool
	// trailers is set by Finish.
	trailers headerList

	isPaused, hasSentHeaders, isClosed bool
	// isDeliveryDeferred is set when back-pressure has stopped the delivery of input.
	isDeliveryDeferred bool
	// hasEndOfStream is set by the client's last frame, and isHalfClosed once the handler knows.
	hasEndOfStream, isHalfClosed bool
}

// GetPeer returns the stream's client. The pointer is the same for all streams of a connection.
func (s *Stream) GetPeer() *Peer { return &s.session.peer }

// GetConnection returns the limits that the stream shares with all others of its connection.
func (s *Stream) GetConnection() *transport.Connection { return s.session.connection }

// Post is Loop.Post for the loop that serves the stream when function runs. Any goroutine may call it.
func (s *Stream) Post(function func()) (isQueued bool) { return s.session.post(function) }

// BeginMessage returns a buffer to which the caller appends one encoded reply. The next
// call on the stream must be SendMessage with the result.
func (s *Stream) BeginMessage() []byte {
	s.output.tail.Grow(messageHeaderBytes)
	return append(s.output.tail.AvailableBuffer(), 0, 0, 0, 0, 0)
}

// SendMessage queues a buffer from BeginMessage for the iteration's write. It never blocks;
// instead the stream delivers no request while maxUnsentBytes are queued.
func (s *Stream) SendMessage(buffer []byte) {
	if !s.isEnded() {
		binary.BigEndian.PutUint32(buffer[1:], uint32(len(buffer)-messageHeaderBytes))
		s.output.tail.Write(buffer)
		s.session.schedule()
	}
}

// SendLongMessage is SendMessage for a reply that another goroutine has encoded. It keeps message instead of copying it.
func (s *Stream) SendLongMessage(message []byte) {
	if !s.isEnded() {
		s.output.tail.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))))
		s.output.addPart(message)
		s.session.schedule()
	}
}

// GetUnsentBytes returns the length of the replies, with their prefixes of 5 bytes, that flow control or the socket holds back.
func (s *Stream) GetUnsentBytes() int { return s.output.getLength() }

// SetSentCallback makes the loop call onSent whenever GetUnsentBytes has fallen.
func (s *Stream) SetSentCallback(onSent func()) { s.onSent = onSent }

// Pause stops the delivery of requests, and through flow control the client's sending on this stream.
func (s *Stream) Pause() { s.isPaused = true }

// Resume ends a Pause. It does not call the handler itself.
func (s *Stream) Resume() {
	s.isPaused = false
	s.session.schedule()
}

// Finish ends the RPC with the status of err, which may be nil, after the queued replies.
func (s *Stream) Finish(err error) {
	if s.isEnded() {
		return
	}
	s.trailers = makeTrailers(status.Convert(err))
	s.session.schedule()
}

func (s *Stream) isEnded() bool { return s.trailers != nil || s.isClosed }

func (s *Stream) canDeliver() bool {
	return !s.isPaused && s.output.getLength() < maxUnsentBytes && !s.isEnded()
}

func (s *Stream) canResumeInput() bool { return s.isDeliveryDeferred && s.canDeliver() }

func (s *Stream) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		if s.hasEndOfStream {
			return newProtocolError(http2.ErrCodeStreamClosed, "DATA frame after the end of stream %d", s.id)
		}
		if s.receiveWindow -= int(frame.Length); s.receiveWindow < 0 {
			return newProtocolError(http2.ErrCodeFlowControl, "DATA frame exceeds the window of stream %d by %d bytes", s.id, -s.receiveWindow)
		}
		data := frame.Data()
		if s.input.Len() == 0 {
			data = data[s.deliverMessages(data):]
		}
		s.input.Write(data)
		s.hasEndOfStream = frame.StreamEnded()
		s.deliverBuffered()
	case *http2.WindowUpdateFrame:
		return growWindow(&s.sendWindow, int(frame.Increment))
	case *http2.RSTStreamFrame:
		s.close()
	}
	return nil
}

// getMessageLength returns the length of the message at the start of data, with its
// prefix. If data lacks a complete prefix, it returns the prefix's length.
func getMessageLength(data []byte) int {
	if len(data) < messageHeaderBytes {
		return messageHeaderBytes
	}
	return messageHeaderBytes + int(binary.BigEndian.Uint32(data[1:]))
}

func (s *Stream) deliverMessages(data []byte) (consumedBytes int) {
	defer s.recoverPanic()
	for len(data)-consumedBytes >= messageHeaderBytes && s.canDeliver() {
		rest := data[consumedBytes:]
		switch length := getMessageLength(rest); {
		case length-messageHeaderBytes > s.session.maxMessageBytes:
			s.Finish(status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", length-messageHeaderBytes, s.session.maxMessageBytes))
		case rest[0] != 0:
			s.Finish(status.Errorf(codes.Internal, "message has compression flag %d on a stream without grpc-encoding", rest[0]))
		case length > len(rest):
			return consumedBytes
		default:
			consumedBytes += length
			s.handler.OnMessage(rest[messageHeaderBytes:length:length])
		}
	}
	return consumedBytes
}

func (s *Stream) recoverPanic() {
	if reason := recover(); reason != nil {
		slog.Error("stream handler panicked", "reason", reason, "stack", string(debug.Stack()))
		s.Finish(status.Error(codes.Internal, "internal error in the stream's handler"))
	}
}

// deliverBuffered delivers the complete messages of input, and lets the client replace them.
func (s *Stream) deliverBuffered() {
	if s.input.Len() >= s.reservedLength {
		s.releaseReservation()
	}
	consumedBytes := s.deliverMessages(s.input.Bytes())
	s.input.Next(consumedBytes)
	if s.isEnded() {
		s.discardInput()
		return
	}
	if consumedBytes > streamWindowBytes {
		s.input = bytes.Buffer{} // It held one message, which the handler keeps.
	}
	if s.isDeliveryDeferred = !s.canDeliver(); s.isDeliveryDeferred && s.reservedLength == 0 {
		return
	}
	if !s.hasEndOfStream {
		s.renewWindow()
	} else if s.input.Len() > 0 {
		s.Finish(status.Errorf(codes.Internal, "stream ended after %d bytes of an incomplete message", s.input.Len()))
	} else if !s.isHalfClosed {
		s.deliverHalfClose()
	}
}

func (s *Stream) deliverHalfClose() {
	defer s.recoverPanic()
	s.isHalfClosed = true
	s.handler.OnHalfClose()
}

// renewWindow keeps input.Len() + receiveWindow at most streamWindowBytes, or the
// reserved length. It requires that input holds no complete message.
func (s *Stream) renewWindow() {
	length := getMessageLength(s.input.Bytes())
	if s.input.Len() >= messageHeaderBytes && s.reservedLength == 0 && !s.isWaiting {
		s.reserveMessage(length)
	}
	if s.isWaiting || s.isEnded() {
		return
	}
	limit := max(streamWindowBytes, length)
	allowedBytes := s.input.Len() + s.receiveWindow
	if increment := limit - allowedBytes; increment >= streamWindowBytes/4 || allowedBytes < length {
		s.receiveWindow += increment
		s.session.writer.writeWindowUpdate(s.id, increment)
	}
}

// reserveMessage takes the length of input's message from the receive budget. A wait
// stops the whole connection, whose other frames would otherwise have to be buffered.
func (s *Stream) reserveMessage(length int) {
	session := s.session
	wait, err := session.connection.ReserveMessage(s.id, int64(length-messageHeaderBytes))
	if err == nil && wait == nil && length <= streamWindowBytes {
		s.reservedLength = length
		s.input.Grow(length - s.input.Len())
		return
	}
	s.isWaiting = true
	session.waitingStreamCount++
	go func() {
		if wait != nil {
			err = wait()
		}
		if err != nil {
			session.connection.Close()
			return
		}
		// Clearing this memory, and the collector's work for it, can take longer than many iterations.
		buffer := make([]byte, 0, length)
		session.post(func() {
			s.isWaiting, s.reservedLength, s.input = false, length, *bytes.NewBuffer(append(buffer, s.input.Bytes()...))
			if session.waitingStreamCount--; s.isEnded() {
				s.discardInput()
			}
			session.schedule()
		})
	}()
}

// produceFrame writes the stream's next frame, if flow control allows one.
func (s *Stream) produceFrame() (hasWritten bool) {
	writer := s.session.writer
	switch length := min(s.output.getLength(), s.sendWindow, s.session.sendWindow, maxFrameBytes); {
	case s.output.getLength() > 0 && !s.hasSentHeaders:
		s.hasSentHeaders = true
		writer.writeHeaders(s.id, responseHeaders, false)
	case length > 0:
		data := s.output.takeBytes(length)
		s.sendWindow -= len(data)
		s.session.sendWindow -= len(data)
		if writer.writeData(s.id, data, false); s.onSent != nil {
			s.onSent()
		}
	case s.output.getLength() == 0 && s.trailers != nil:
		if !s.hasSentHeaders {
			s.trailers = slices.Concat(responseHeaders, s.trailers)
		}
		writer.writeHeaders(s.id, s.trailers, true)
		if !s.hasEndOfStream {
			writer.writeReset(s.id, http2.ErrCodeNo)
		}
		s.close()
	default:
		return false
	}
	return true
}

func (s *Stream) releaseReservation() {
	if s.reservedLength > 0 {
		s.session.connection.ReleaseMessage(s.id)
		s.reservedLength = 0
	}
}

func (s *Stream) discardInput() {
	s.releaseReservation()
	s.input = bytes.Buffer{}
}

func (s *Stream) close() {
	s.isClosed, s.output = true, outputQueue{}
	s.releaseCount()
	s.discardInput()
	s.session.streams = slices.DeleteFunc(s.session.streams, func(other *Stream) bool { return other == s })
	s.handler.OnClose()
}
