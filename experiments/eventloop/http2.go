package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes   = 9
	messageHeaderBytes = 5
	readBufferBytes    = 64 << 10
	// maxFrameBytes, initialWindowBytes and headerTableBytes are HTTP/2's defaults.
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 1<<16 - 1
	headerTableBytes   = 4096
	receiveWindowBytes = 64 << 20
	batchCommandsPath  = "/tikvpb.Tikv/BatchCommands"
)

// connection is the server side of HTTP/2 for one BatchCommands call at a time, without I/O.
// It obeys the client's windows, but has no TLS, no limits and no CONTINUATION frames.
type connection struct {
	stream
	// write sends a prefix of data, and returns its length.
	write func(data []byte) int

	// These fields belong to the goroutine that reads.
	input               []byte
	hasPreface          bool
	frameInput          bytes.Reader
	decoder             *hpack.Decoder
	partialMessage      []byte
	unacknowledgedBytes uint32

	// stream.mutex guards the remaining fields and the framer's write methods.
	framer   *http2.Framer
	streamID uint32
	// unframed holds the gRPC messages that wait for a window, and output the frames that wait for the socket.
	unframed, output                                    bytes.Buffer
	connectionWindow, streamWindow, initialStreamWindow int
}

func newConnection(l *loop, write func([]byte) int, fail func()) *connection {
	c := &connection{write: write, input: make([]byte, 0, readBufferBytes), decoder: hpack.NewDecoder(headerTableBytes, nil),
		connectionWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes}
	c.loop, c.send, c.fail = l, c.sendMessage, fail
	c.framer = http2.NewFramer(&c.output, &c.frameInput)
	c.framer.SetReuseFrames()
	// Writes to a bytes.Buffer cannot fail.
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})
	_ = c.framer.WriteWindowUpdate(0, receiveWindowBytes)
	return c
}

func (c *connection) getReadBuffer() []byte { return c.input[len(c.input):cap(c.input)] }

// consumeInput handles the complete frames, after byteCount bytes were read into getReadBuffer.
func (c *connection) consumeInput(w *worker, byteCount int) error {
	data := c.input[:len(c.input)+byteCount]
	if !c.hasPreface && len(data) >= len(http2.ClientPreface) {
		if data, c.hasPreface = bytes.CutPrefix(data, []byte(http2.ClientPreface)); !c.hasPreface {
			return errors.New("connection does not start with the HTTP/2 preface")
		}
	}
	for c.hasPreface && len(data) >= frameHeaderBytes {
		length := frameHeaderBytes + int(binary.BigEndian.Uint32(data)>>8)
		if length > frameHeaderBytes+maxFrameBytes {
			return http2.ErrFrameTooLarge
		} else if len(data) < length {
			break
		}
		c.frameInput.Reset(data[:length])
		frame, err := c.framer.ReadFrame()
		if dataFrame, isData := frame.(*http2.DataFrame); isData {
			err = c.handleData(w, dataFrame)
		} else if err == nil {
			err = c.handleControlFrame(frame)
		}
		if err != nil {
			return err
		}
		data = data[length:]
	}
	c.input = c.input[:copy(c.input[:len(data)], data)]
	return nil
}

func (c *connection) handleData(w *worker, frame *http2.DataFrame) error {
	if c.unacknowledgedBytes += frame.Length; c.unacknowledgedBytes >= receiveWindowBytes/4 {
		c.mutex.Lock()
		_ = c.framer.WriteWindowUpdate(0, c.unacknowledgedBytes)
		_ = c.framer.WriteWindowUpdate(frame.StreamID, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
		c.flushOutput()
		c.mutex.Unlock()
	}
	if frame.StreamID != c.streamID {
		return nil
	}
	data, wasPartial := frame.Data(), len(c.partialMessage) > 0
	if wasPartial {
		c.partialMessage = append(c.partialMessage, data...)
		data = c.partialMessage
	}
	for len(data) >= messageHeaderBytes {
		length := messageHeaderBytes + int(binary.BigEndian.Uint32(data[1:]))
		if len(data) < length {
			break
		} else if err := w.receiveMessage(&c.stream, data[messageHeaderBytes:length]); err != nil {
			return err
		}
		data = data[length:]
	}
	if !wasPartial || len(data) < len(c.partialMessage) {
		c.partialMessage = append(c.partialMessage[:0], data...)
	}
	return nil
}

func (c *connection) handleControlFrame(frame http2.Frame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.flushOutput()
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if size, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
			c.streamWindow, c.initialStreamWindow = c.streamWindow+int(size)-c.initialStreamWindow, int(size)
		}
		if !frame.IsAck() {
			return c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.WindowUpdateFrame:
		switch frame.StreamID {
		case 0:
			c.connectionWindow += int(frame.Increment)
		case c.streamID:
			c.streamWindow += int(frame.Increment)
		}
	case *http2.HeadersFrame:
		return c.openStream(frame)
	}
	return nil
}

// openStream accepts the connection's first BatchCommands call, and answers any other with UNIMPLEMENTED.
func (c *connection) openStream(frame *http2.HeadersFrame) error {
	fields, err := c.decoder.DecodeFull(frame.HeaderBlockFragment())
	if err != nil {
		return fmt.Errorf("decode the headers of stream %d: %w", frame.StreamID, err)
	}
	isServed := c.streamID == 0 && slices.Contains(fields, hpack.HeaderField{Name: ":path", Value: batchCommandsPath})
	reply := []hpack.HeaderField{{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"}}
	if isServed {
		c.streamID, c.streamWindow = frame.StreamID, c.initialStreamWindow
	} else {
		reply = append(reply, hpack.HeaderField{Name: "grpc-status", Value: "12"})
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range reply {
		_ = encoder.WriteField(field)
	}
	return c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: frame.StreamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: !isServed})
}

// sendMessage requires the mutex.
func (c *connection) sendMessage(message []byte) {
	c.unframed.Write(binary.BigEndian.AppendUint32(append(c.unframed.AvailableBuffer(), 0), uint32(len(message))))
	c.unframed.Write(message)
	c.flushOutput()
}

// flushOutput requires the mutex.
func (c *connection) flushOutput() {
	for {
		length := min(c.unframed.Len(), maxFrameBytes, c.connectionWindow, c.streamWindow)
		if length <= 0 {
			break
		}
		_ = c.framer.WriteData(c.streamID, false, c.unframed.Next(length))
		c.connectionWindow, c.streamWindow = c.connectionWindow-length, c.streamWindow-length
	}
	if c.output.Len() > 0 {
		c.output.Next(c.write(c.output.Bytes()))
	}
}
