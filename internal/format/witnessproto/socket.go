package witnessproto

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// Append can have a connection of its own. Its sender then writes to the socket itself, where
// gRPC-Go would wake two goroutines in each direction. See journal/witness-server.md.
//
// The client starts with Preface. A frame is a big-endian uint32 with its length, and an
// encoded Message. With errorFlag it has the text of the error that ends the call.

const (
	// Preface starts a connection for ServeSocket. An HTTP server refuses it at once.
	Preface = "KVB-WITNESS/1\r\n\r\n"

	headerBytes = 4
	errorFlag   = 1 << 31
	// maxFrameBytes exceeds all entries that an incarnation may leave to the witnesses.
	maxFrameBytes = 4 << 20
	// socketTimeout bounds the wait for the preface, and the write of an error.
	socketTimeout = 10 * time.Second
)

type socketStream struct {
	ctx        context.Context
	connection net.Conn
	reader     *bufio.Reader
	// received holds the last frame.
	received bytes.Buffer
}

func newSocketStream(ctx context.Context, connection net.Conn) *socketStream {
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return &socketStream{ctx: ctx, connection: connection, reader: bufio.NewReader(connection)}
}

// OpenSocket starts a call of Append on connection, and closes that when ctx ends.
func OpenSocket(ctx context.Context, connection net.Conn) (Stream, error) {
	stream := newSocketStream(ctx, connection)
	_, err := io.WriteString(connection, Preface)
	return stream, err
}

// ServeSocket runs server.Append on a connection that starts with Preface, and closes it. It ends with ctx.
func ServeSocket(ctx context.Context, connection net.Conn, server Server) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, preface := newSocketStream(ctx, connection), make([]byte, len(Preface))
	_ = connection.SetDeadline(time.Now().Add(socketTimeout))
	if _, err := io.ReadFull(stream.reader, preface); err != nil || string(preface) != Preface {
		return
	}
	_ = connection.SetDeadline(time.Time{})
	if err := server.Append(stream); err != nil {
		_ = connection.SetDeadline(time.Now().Add(socketTimeout))
		_ = stream.writeFrame(errorFlag, []byte(err.Error()))
	}
}

// Context implements Stream.
func (s *socketStream) Context() context.Context { return s.ctx }

// Send implements Stream.
func (s *socketStream) Send(message Message) error { return s.writeFrame(0, message.Encode()) }

func (s *socketStream) writeFrame(flags uint32, payload []byte) error {
	header := binary.BigEndian.AppendUint32(make([]byte, 0, headerBytes+len(payload)), flags|uint32(len(payload)))
	_, err := s.connection.Write(append(header, payload...))
	return err
}

// Receive implements Stream.
func (s *socketStream) Receive() (Message, error) {
	encoded, err := s.reader.Peek(headerBytes)
	if err != nil {
		return Message{}, err
	}
	header := binary.BigEndian.Uint32(encoded)
	length := header &^ errorFlag
	if length > maxFrameBytes {
		return Message{}, fmt.Errorf("%w: frame of %d bytes, limit %d", ErrInvalidEncoding, length, maxFrameBytes)
	}
	_, _ = s.reader.Discard(headerBytes) // The bytes are buffered.
	// The buffer grows with the bytes that arrive, not with the announced length.
	s.received.Reset()
	if _, err := io.CopyN(&s.received, s.reader, int64(length)); err != nil {
		return Message{}, err
	} else if header&errorFlag != 0 {
		return Message{}, errors.New(s.received.String())
	}
	return DecodeMessage(s.received.Bytes())
}
