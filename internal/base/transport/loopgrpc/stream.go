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
)

// Stream is one RPC that a loop serves. Only the loop's goroutine may use it. After
// Finish or Handler.OnClose its methods do nothing, so a late completion needs no check.
type Stream struct {
	session *session
	handler Handler
	id      uint32

	// input holds the undelivered requests and output the unsent replies, with their length prefixes.
	input, output             bytes.Buffer
	sendWindow, receiveWindow int
	// reservation belongs to the first message of input, if that exceeds streamWindowBytes.
	reservation *reservation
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

// BeginMessage returns a buffer to which the caller appends one encoded reply. The next
// call on the stream must be SendMessage with the result.
func (s *Stream) BeginMessage() []byte {
	s.output.Grow(messageHeaderBytes)
	return append(s.output.AvailableBuffer(), 0, 0, 0, 0, 0)
}

// SendMessage queues a buffer from BeginMessage for the iteration's write. It never blocks;
// instead the stream delivers no request while maxUnsentBytes are queued.
func (s *Stream) SendMessage(buffer []byte) {
	if s.isEnded() {
		return
	}
	binary.BigEndian.PutUint32(buffer[1:], uint32(len(buffer)-messageHeaderBytes))
	s.output.Write(buffer)
	s.session.schedule()
}

// GetUnsentBytes returns the length of the replies that flow control or the socket holds back.
func (s *Stream) GetUnsentBytes() int { return s.output.Len() }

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

// Evict closes the stream's connection, for a client that holds a budget and does not read.
func (s *Stream) Evict() {
	s.session.post(func() {
		s.session.close()
		s.session.schedule()
	})
}

func (s *Stream) isEnded() bool { return s.trailers != nil || s.isClosed }

func (s *Stream) canDeliver() bool {
	return !s.isPaused && s.output.Len() < maxUnsentBytes && !s.isEnded()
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
	consumedBytes := s.deliverMessages(s.input.Bytes())
	s.input.Next(consumedBytes)
	if s.isEnded() {
		s.discardInput()
		return
	}
	if consumedBytes > 0 && s.reservation != nil {
		s.releaseReservation()
		s.input = *bytes.NewBuffer(bytes.Clone(s.input.Bytes()))
	}
	if s.isDeliveryDeferred = !s.canDeliver(); s.isDeliveryDeferred {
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
	limit, length := streamWindowBytes, getMessageLength(s.input.Bytes())
	if length > streamWindowBytes {
		if s.reservation == nil {
			s.reservation = s.session.budget.reserveBytes(length-messageHeaderBytes, s.session.post, s.session.schedule)
		}
		if !s.reservation.isGranted {
			return
		}
		limit = length
		s.input.Grow(length - s.input.Len())
	}
	allowedBytes := s.input.Len() + s.receiveWindow
	if increment := limit - allowedBytes; increment >= streamWindowBytes/4 || allowedBytes < length {
		s.receiveWindow += increment
		s.session.writer.writeWindowUpdate(s.id, increment)
	}
}

// produceFrame writes the stream's next frame, if flow control allows one.
func (s *Stream) produceFrame() (hasWritten bool) {
	writer := s.session.writer
	switch length := min(s.output.Len(), s.sendWindow, s.session.sendWindow, maxFrameBytes); {
	case s.output.Len() > 0 && !s.hasSentHeaders:
		s.hasSentHeaders = true
		writer.writeHeaders(s.id, responseHeaders, false)
	case length > 0:
		s.sendWindow -= length
		s.session.sendWindow -= length
		writer.writeData(s.id, s.output.Next(length), false)
	case s.output.Len() == 0 && s.trailers != nil:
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

func (s *Stream) advanceTick() {
	if s.reservation != nil && !s.isPaused && s.reservation.advanceTick(s.input.Len()) {
		s.Finish(status.Errorf(codes.ResourceExhausted, "message of %d bytes stalled after %d bytes while it held the receive budget", s.reservation.byteCount, s.input.Len()))
		s.discardInput()
	}
	trimBuffer(&s.input)
	trimBuffer(&s.output)
}

func (s *Stream) releaseReservation() {
	if s.reservation != nil {
		s.reservation.release()
		s.reservation = nil
	}
}

func (s *Stream) discardInput() {
	s.releaseReservation()
	s.input = bytes.Buffer{}
}

func (s *Stream) close() {
	s.isClosed, s.output = true, bytes.Buffer{}
	s.discardInput()
	s.session.streams = slices.DeleteFunc(s.session.streams, func(other *Stream) bool { return other == s })
	s.handler.OnClose()
}
