package loopgrpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"

	"golang.org/x/net/http2"
)

const (
	// relayWindowBytes is the connection window that gRPC-Go gets, and so bounds the DATA that waits for the client.
	relayWindowBytes = 1 << 20
	// maxQueuedReplyBytes bounds all frames that wait for the client. Only one that keeps cancelling
	// calls, or sending SETTINGS, while it grants no window reaches it.
	maxQueuedReplyBytes = 16 << 20
)

// relay carries the streams that the loop does not serve to gRPC-Go, frame by frame and
// with their own IDs, on one pipe for each connection.
//
// Stream windows are end to end, so a slow stream waits in gRPC-Go or in the client and
// never in the pipe. Connection windows, PING and GOAWAY belong to each hop. Request
// headers are encoded again, since the client's HPACK table also covers the loop's streams.
//
// The pipe's replies are taken whatever the client does. If gRPC-Go's writer waited in the pipe, its
// reader would stop too, and with it the socket that carries the client's WINDOW_UPDATE.
type relay struct {
	session *session
	pipe    *pipe
	writer  *frameWriter
	reader  *frameReader
	// streams maps each open stream to whether it has received extraWindowBytes.
	streams map[uint32]bool
	// extraWindowBytes is gRPC-Go's stream window less streamWindowBytes, or -1 before its SETTINGS.
	extraWindowBytes int
	// unacknowledgedSettings counts the client's SETTINGS frames that gRPC-Go has not applied.
	unacknowledgedSettings int
	hasOwnSettingsAck      bool
	unacknowledgedBytes    int

	// replies holds an incomplete frame or header block, and queued the complete ones that keep their order.
	replies, queued bytes.Buffer
	// data is the part of a DATA frame that waits for the client's connection window.
	data       []byte
	dataHeader http2.FrameHeader

	// isStopping follows gRPC-Go's first GOAWAY, and isEnded the last frame of its closed pipe.
	isStopping, isEnded bool
}

// startRelay returns nil if the server no longer accepts connections.
func startRelay(session *session) *relay {
	r := &relay{session: session, reader: newFrameReader(), streams: map[uint32]bool{}, extraWindowBytes: -1}
	r.pipe = newPipe(&session.peer, session.connection, func() { session.post(session.schedule) })
	r.writer = newFrameWriter(requestWriter{r.pipe}, headerTableBytes)
	_, _ = io.WriteString(requestWriter{r.pipe}, http2.ClientPreface)
	r.writeSettings()
	r.writer.writeWindowUpdate(0, relayWindowBytes)
	if !session.offerPipe(r.pipe) {
		return nil
	}
	return r
}

func (r *relay) writeSettings() {
	r.writer.writeSettings(
		http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(r.session.initialStreamWindow)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: r.session.clientHeaderListBytes})
}

// forwardSettings leaves the acknowledgement to gRPC-Go. It then follows
// the DATA frames that were written under the previous window.
func (r *relay) forwardSettings() {
	r.unacknowledgedSettings++
	r.writeSettings()
}

func (r *relay) openStream(id uint32, fields headerList, isEndOfStream bool) (isOpened bool) {
	if r.isStopping || r.isEnded {
		return false
	}
	r.streams[id] = false
	r.writer.writeHeaders(id, fields, isEndOfStream)
	return true
}

// forwardFrame takes a DATA, WINDOW_UPDATE or RST_STREAM frame of the client.
func (r *relay) forwardFrame(header http2.FrameHeader, encoded []byte) {
	if _, isOpen := r.streams[header.StreamID]; !isOpen {
		return
	}
	_, _ = requestWriter{r.pipe}.Write(encoded)
	if header.Type == http2.FrameRSTStream {
		delete(r.streams, header.StreamID)
	} else if header.Type == http2.FrameData && !header.Flags.Has(http2.FlagDataEndStream) {
		r.extendWindow(header.StreamID)
	}
}

// extendWindow raises the client's window to the one that gRPC-Go assumes. A request
// of one frame does not need it, and saves the write.
func (r *relay) extendWindow(streamID uint32) {
	if r.extraWindowBytes > 0 && !r.streams[streamID] {
		r.streams[streamID] = true
		r.session.writer.writeWindowUpdate(streamID, r.extraWindowBytes)
	}
}

// hasFailed reports whether gRPC-Go has closed the pipe other than by a complete graceful stop.
func (r *relay) hasFailed() bool {
	return r.pipe.isClosed.Load() && !r.isStopping || r.isEnded && len(r.streams) > 0
}

// takeReplies empties the pipe. The frames that serve the direction of the requests pass the queue.
func (r *relay) takeReplies() (hasTaken bool) {
	if r.queued.Len() >= maxQueuedReplyBytes || !r.pipe.takeReplies(&r.replies) {
		return false
	}
	for length := getUnitLength(r.replies.Bytes()); length > 0; length = getUnitLength(r.replies.Bytes()) {
		switch unit := r.replies.Next(length); http2.FrameType(unit[3]) {
		case http2.FrameWindowUpdate:
			if _, isOpen := r.streams[binary.BigEndian.Uint32(unit[5:])]; isOpen {
				r.session.output.Write(unit)
			}
		case http2.FramePing:
			if !http2.Flags(unit[4]).Has(http2.FlagPingAck) {
				r.writer.writePing(true, [8]byte(unit[frameHeaderBytes:]))
			}
		default:
			r.queued.Write(unit)
		}
	}
	return true
}

// produceFrame handles gRPC-Go's next queued frame, if flow control allows it.
func (r *relay) produceFrame() (hasProgressed bool) {
	if len(r.data) > 0 {
		return r.produceData()
	}
	length := getUnitLength(r.queued.Bytes())
	if length == 0 {
		isClosed := r.pipe.isClosed.Load()
		if hasProgressed = r.takeReplies(); isClosed && !hasProgressed {
			for r.isEnded = true; r.unacknowledgedSettings > 0; {
				r.acknowledgeSettings()
			}
		}
		return hasProgressed
	}
	if err := r.handleReply(r.queued.Next(length)); err != nil {
		slog.Error("gRPC server behind the event loop is misconfigured or failed", "error", err)
		r.session.closeWithError(err)
	}
	return true
}

// acknowledgeSettings answers the client's oldest SETTINGS frame.
func (r *relay) acknowledgeSettings() {
	r.session.writer.writeSettingsAck()
	if r.unacknowledgedSettings--; r.unacknowledgedSettings == 0 {
		if err := r.session.setLoopStreamWindow(r.session.initialStreamWindow); err != nil {
			r.session.closeWithError(err)
		}
	}
}

// getUnitLength returns the length of the first frame of data, or of the first header
// block, which no other frame may interrupt. It returns 0 if that is incomplete.
func getUnitLength(data []byte) (length int) {
	for {
		frame := data[length:]
		if length += getFrameLength(frame); length > len(data) {
			return 0
		}
		frameType, flags := http2.FrameType(frame[3]), http2.Flags(frame[4])
		if frameType != http2.FrameHeaders && frameType != http2.FrameContinuation || flags.Has(http2.FlagHeadersEndHeaders) {
			return length
		}
	}
}

func (r *relay) produceData() (hasProgressed bool) {
	id := r.dataHeader.StreamID
	if _, isOpen := r.streams[id]; !isOpen {
		r.data = nil
		return true
	}
	length := min(len(r.data), r.session.sendWindow)
	if length == 0 && len(r.data) > 0 {
		return false
	}
	isEndOfStream := length == len(r.data) && r.dataHeader.Flags.Has(http2.FlagDataEndStream)
	r.session.writer.writeData(id, r.data[:length], isEndOfStream)
	r.session.sendWindow -= length
	if r.data = r.data[length:]; isEndOfStream {
		delete(r.streams, id)
	}
	return true
}

func (r *relay) handleReply(unit []byte) error {
	for rest := unit; len(rest) > 0; rest = rest[getFrameLength(rest):] {
		encoded := rest[:getFrameLength(rest)]
		frame, err := r.reader.parseFrame(encoded)
		if err == nil {
			err = r.handleReplyFrame(frame, encoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relay) handleReplyFrame(frame http2.Frame, encoded []byte) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		if r.unacknowledgedBytes += int(frame.Length); r.unacknowledgedBytes >= relayWindowBytes/2 {
			r.writer.writeWindowUpdate(0, r.unacknowledgedBytes)
			r.unacknowledgedBytes = 0
		}
		r.data, r.dataHeader = frame.Data(), frame.FrameHeader
		r.produceData()
	case *http2.HeadersFrame:
		// The block of a cancelled stream is sent too, because the first one sets the table's size.
		if r.session.output.Write(encoded); frame.StreamEnded() {
			delete(r.streams, frame.StreamID)
		}
	case *http2.ContinuationFrame:
		r.session.output.Write(encoded)
	case *http2.RSTStreamFrame:
		r.session.output.Write(encoded)
		delete(r.streams, frame.StreamID)
	case *http2.SettingsFrame:
		return r.handleSettings(frame)
	case *http2.GoAwayFrame:
		r.handleGoAway(frame)
	}
	return nil
}

func (r *relay) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		if r.hasOwnSettingsAck {
			r.acknowledgeSettings()
		}
		r.hasOwnSettingsAck = true
		return nil
	}
	window, _ := frame.Value(http2.SettingInitialWindowSize)
	if r.extraWindowBytes >= 0 || window < streamWindowBytes {
		return fmt.Errorf("gRPC server sets a stream window of %d bytes, expected one static window of at least %d", window, streamWindowBytes)
	}
	r.extraWindowBytes = int(window) - streamWindowBytes
	r.writer.writeSettingsAck()
	for id := range r.streams {
		r.extendWindow(id)
	}
	return nil
}

// handleGoAway turns gRPC-Go's graceful stop into that of the whole connection.
func (r *relay) handleGoAway(frame *http2.GoAwayFrame) {
	if frame.ErrCode != http2.ErrCodeNo {
		r.session.closeWithError(newProtocolError(frame.ErrCode, "%s", frame.DebugData()))
		return
	}
	r.isStopping = true
	r.session.startDrain()
	for id := range r.streams {
		if id > frame.LastStreamID {
			r.session.writer.writeReset(id, http2.ErrCodeRefusedStream)
			delete(r.streams, id)
		}
	}
}
