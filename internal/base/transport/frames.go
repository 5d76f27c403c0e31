package transport

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	// messagePrefixBytes is gRPC's compression flag and 32-bit length.
	messagePrefixBytes = 5
)

type frameHeader [frameHeaderBytes]byte

func (h *frameHeader) decode() http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(h[:]) >> 8, Type: http2.FrameType(h[3]), Flags: http2.Flags(h[4]),
		StreamID: binary.BigEndian.Uint32(h[5:]) &^ (1 << 31),
	}
}

// messageObserver learns of each gRPC message that spans several DATA frames.
type messageObserver interface {
	// onMessageStart may block. Its error ends the scan.
	onMessageStart(streamID uint32, length int64) error
	onMessageEnd(streamID uint32)
}

// partialMessage is a message whose end has not arrived.
type partialMessage struct {
	prefix         [messagePrefixBytes]byte
	prefixLength   int
	remainingBytes int64
	isReported     bool
}

// frameScanner follows the HTTP/2 frames that a gRPC client sends. It copies no
// payload and validates nothing: the server reads the same bytes and does that.
type frameScanner struct {
	observer messageObserver
	// skippedBytes are the next bytes that hold no message: the preface, padding
	// or another frame's payload. They follow dataBytes bytes of messages.
	skippedBytes, dataBytes int
	header                  frameHeader
	headerLength            int
	isPadLengthNext         bool

	// streamID and message belong to the current frame, and messages to the other streams.
	streamID    uint32
	isLastFrame bool
	message     partialMessage
	messages    map[uint32]partialMessage
}

func newFrameScanner(observer messageObserver) *frameScanner {
	return &frameScanner{observer: observer, skippedBytes: len(http2.ClientPreface), messages: map[uint32]partialMessage{}}
}

// scan takes the next bytes of the connection.
func (s *frameScanner) scan(data []byte) error {
	for len(data) > 0 {
		count := 1
		switch {
		case s.isPadLengthNext:
			s.isPadLengthNext, s.skippedBytes = false, min(int(data[0]), s.dataBytes)
			s.dataBytes -= s.skippedBytes
			s.endFrameIfDone()
		case s.dataBytes > 0:
			var err error
			if count, err = s.scanMessage(data[:min(len(data), s.dataBytes)]); err != nil {
				return err
			}
			s.endFrameIfDone()
		case s.skippedBytes > 0:
			count = min(len(data), s.skippedBytes)
			s.skippedBytes -= count
		default:
			count = copy(s.header[s.headerLength:], data)
			if s.headerLength += count; s.headerLength == frameHeaderBytes {
				s.startFrame()
			}
		}
		data = data[count:]
	}
	return nil
}

func (s *frameScanner) startFrame() {
	header := s.header.decode()
	length, frameType, flags := int(header.Length), header.Type, header.Flags
	s.headerLength, s.streamID = 0, header.StreamID
	s.message = s.messages[s.streamID]
	delete(s.messages, s.streamID)
	s.isLastFrame = frameType == http2.FrameRSTStream || frameType == http2.FrameData && flags.Has(http2.FlagDataEndStream)
	switch {
	case frameType != http2.FrameData:
		s.skippedBytes = length
	case flags.Has(http2.FlagDataPadded) && length > 0:
		s.isPadLengthNext, s.dataBytes = true, length-1
		return
	default:
		s.dataBytes = length
	}
	s.endFrameIfDone()
}

func (s *frameScanner) endFrameIfDone() {
	switch {
	case s.dataBytes > 0 || s.message.prefixLength == 0:
	case s.isLastFrame:
		s.endMessage()
	default:
		s.messages[s.streamID] = s.message
	}
}

// scanMessage consumes the start of data, which lies in one frame, and returns its length.
func (s *frameScanner) scanMessage(data []byte) (count int, err error) {
	message := &s.message
	if message.prefixLength < messagePrefixBytes {
		count = copy(message.prefix[message.prefixLength:], data)
		message.prefixLength += count
		message.remainingBytes = int64(binary.BigEndian.Uint32(message.prefix[1:]))
	} else {
		count = int(min(int64(len(data)), message.remainingBytes))
		message.remainingBytes -= int64(count)
	}
	s.dataBytes -= count
	switch {
	case message.prefixLength < messagePrefixBytes:
	case message.remainingBytes == 0:
		s.endMessage()
	case !message.isReported && message.remainingBytes > int64(s.dataBytes):
		message.isReported = true
		err = s.observer.onMessageStart(s.streamID, message.remainingBytes)
	}
	return count, err
}

func (s *frameScanner) endMessage() {
	if s.message.isReported {
		s.observer.onMessageEnd(s.streamID)
	}
	s.message = partialMessage{}
}
