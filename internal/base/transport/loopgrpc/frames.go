package loopgrpc

import (
	"bytes"
	"fmt"
	"io"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// protocolError closes a connection with a GOAWAY frame.
type protocolError struct {
	code   http2.ErrCode
	reason string
}

func newProtocolError(code http2.ErrCode, format string, arguments ...any) error {
	return &protocolError{code: code, reason: fmt.Sprintf(format, arguments...)}
}

func (e *protocolError) Error() string { return e.reason }

// getFrameLength returns the length of the frame at the start of data, with its header.
// If data lacks a complete header, it returns the header's length.
func getFrameLength(data []byte) int {
	if len(data) < frameHeaderBytes {
		return frameHeaderBytes
	}
	return frameHeaderBytes + (int(data[0])<<16 | int(data[1])<<8 | int(data[2]))
}

// frameReader parses complete frames, so that its framer never waits for input.
type frameReader struct {
	framer *http2.Framer
	source bytes.Reader
}

func newFrameReader() *frameReader {
	r := &frameReader{}
	r.framer = http2.NewFramer(nil, &r.source)
	r.framer.SetReuseFrames()
	return r
}

// parseFrame returns a frame that is valid until the next call.
func (r *frameReader) parseFrame(encoded []byte) (http2.Frame, error) {
	r.source.Reset(encoded)
	frame, err := r.framer.ReadFrame()
	r.source.Reset(nil)
	switch err := err.(type) { //nolint:errorlint // The framer does not wrap its errors.
	case nil:
		return frame, nil
	case http2.ConnectionError:
		return nil, newProtocolError(http2.ErrCode(err), "invalid %v frame", http2.FrameType(encoded[3]))
	default:
		return nil, newProtocolError(http2.ErrCodeProtocol, "invalid %v frame: %v", http2.FrameType(encoded[3]), err)
	}
}

// trimBuffer frees an empty buffer that a burst has grown.
func trimBuffer(buffer *bytes.Buffer) {
	if buffer.Len() == 0 && buffer.Cap() > maxIdleBufferBytes {
		*buffer = bytes.Buffer{}
	}
}

// frameWriter appends frames to a buffer. Its writes cannot fail: the destination is
// memory, and stream IDs and lengths were validated on receipt.
type frameWriter struct {
	framer  *http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer
}

func newFrameWriter(destination io.Writer, tableBytes uint32) *frameWriter {
	w := &frameWriter{framer: http2.NewFramer(destination, nil)}
	w.encoder = hpack.NewEncoder(&w.block)
	w.encoder.SetMaxDynamicTableSizeLimit(tableBytes)
	return w
}

func (w *frameWriter) writeHeaders(streamID uint32, fields headerList, isEndOfStream bool) {
	w.block.Reset()
	for _, field := range fields {
		_ = w.encoder.WriteField(field)
	}
	fragment := w.block.Next(maxFrameBytes)
	_ = w.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndStream: isEndOfStream, EndHeaders: w.block.Len() == 0})
	for w.block.Len() > 0 {
		fragment = w.block.Next(maxFrameBytes)
		_ = w.framer.WriteContinuation(streamID, w.block.Len() == 0, fragment)
	}
}

func (w *frameWriter) writeData(streamID uint32, data []byte, isEndOfStream bool) {
	_ = w.framer.WriteData(streamID, isEndOfStream, data)
}

func (w *frameWriter) writeWindowUpdate(streamID uint32, byteCount int) {
	_ = w.framer.WriteWindowUpdate(streamID, uint32(byteCount))
}

func (w *frameWriter) writeReset(streamID uint32, code http2.ErrCode) {
	_ = w.framer.WriteRSTStream(streamID, code)
}

func (w *frameWriter) writePing(isAck bool, data [8]byte) { _ = w.framer.WritePing(isAck, data) }

func (w *frameWriter) writeSettings(settings ...http2.Setting) {
	_ = w.framer.WriteSettings(settings...)
}

func (w *frameWriter) writeSettingsAck() { _ = w.framer.WriteSettingsAck() }

func (w *frameWriter) writeGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	_ = w.framer.WriteGoAway(lastStreamID, code, []byte(reason))
}
