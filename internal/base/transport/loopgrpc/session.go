package loopgrpc

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"slices"

	"golang.org/x/net/http2"

	"github.com/parvane/kvbridge/internal/base/transport"
)

var (
	keepalivePing = [8]byte{'k'}
	drainPing     = [8]byte{'d'}
	// estimationPing is the payload with which gRPC-Go's client measures the window that it needs.
	estimationPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
)

// environment is what a session needs from its loop and its server.
type environment struct {
	service         Service
	limits          *transport.ServerLimits
	maxMessageBytes int
	// offerPipe gives a connection to gRPC-Go, unless the server no longer accepts any.
	offerPipe func(*pipe) bool
}

// driver runs a session.
type driver interface {
	// schedule requests resumeInput and produceOutput.
	schedule()
	// post runs a function on the session's loop. Any goroutine may call it.
	post(func()) (isQueued bool)
}

type sessionState int

const (
	stateAwaitingSettings sessionState = iota
	stateOpen
	// stateAnnounced follows the first GOAWAY. Streams that were in flight are still accepted.
	stateAnnounced
	// stateDraining follows the second GOAWAY, which names the last accepted stream.
	stateDraining
	// stateClosed has no streams and discards its input. Its output may still be unwritten.
	stateClosed
)

// session is the server's side of one HTTP/2 connection, after the client's preface. Its
// caller passes bytes to receive, calls resumeInput and produceOutput after each call
// of schedule, and writes output to the socket. A protocol violation closes the session.
type session struct {
	*environment
	driver
	peer       Peer
	connection *transport.Connection
	state      sessionState

	// input holds an incomplete frame, or the frames that arrived while isInputBlocked.
	input, output bytes.Buffer
	// heldOutputBytes is the output that the caller has taken and not yet written.
	heldOutputBytes int
	reader          *frameReader
	headers         *headerReader
	// writer uses no dynamic HPACK table, and neither does gRPC-Go behind relay, so
	// their header blocks are valid in any order.
	writer *frameWriter

	streams []*Stream
	// relay is nil until the first stream for gRPC-Go.
	relay *relay
	// lastOpenedID is the highest stream ID received, and lastAcceptedID the highest not refused.
	lastOpenedID, lastAcceptedID uint32
	// nextSender rotates over streams and relay, which share sendWindow.
	nextSender int

	sendWindow, initialStreamWindow int
	// loopStreamWindow is the initial window of the loop's streams. It follows an increase of
	// initialStreamWindow only at the acknowledgement, before which gRPC's C core refuses the DATA.
	loopStreamWindow int
	// bytesSincePing is the DATA sent since the unanswered estimationPing.
	bytesSincePing                      int
	clientHeaderListBytes               uint32
	unacknowledgedBytes                 int
	idleTicks, stateTicks               int
	isDrainRequested, hasUnansweredPing bool
	// waitingStreamCount counts the streams that wait for the memory of their next message.
	waitingStreamCount int
}

func newSession(environment *environment, driver driver, peer Peer, connection *transport.Connection) *session {
	s := &session{
		environment: environment, driver: driver, peer: peer, connection: connection, reader: newFrameReader(), headers: newHeaderReader(),
		sendWindow: defaultWindowBytes, initialStreamWindow: defaultWindowBytes, loopStreamWindow: defaultWindowBytes,
		clientHeaderListBytes: math.MaxUint32,
	}
	s.writer = newFrameWriter(&s.output, 0)
	s.writer.writeSettings(
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: transport.MaxConcurrentStreams},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListBytes})
	s.writer.writeWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	return s
}

func (s *session) getUnwrittenBytes() int { return s.output.Len() + s.heldOutputBytes }

// isInputBlocked reports whether frames must wait, because what they produce has no room.
func (s *session) isInputBlocked() bool {
	return s.state != stateClosed && (s.getUnwrittenBytes() >= maxOutputBytes || s.isWaitingForServer())
}

// isWaitingForServer reports whether input is blocked for a reason that the client does not control.
func (s *session) isWaitingForServer() bool {
	return s.waitingStreamCount > 0 || s.relay != nil && s.relay.pipe.isFull.Load()
}

// receive takes the next bytes of the connection, and keeps no reference to them.
func (s *session) receive(data []byte) {
	s.idleTicks = 0
	if s.input.Len() == 0 {
		s.input.Write(data[s.handleFrames(data):])
	} else {
		s.input.Write(data)
		s.input.Next(s.handleFrames(s.input.Bytes()))
	}
}

// resumeInput handles the frames and messages that back-pressure has held.
func (s *session) resumeInput() {
	for _, stream := range s.streams {
		stream.deliverBuffered()
	}
	s.input.Next(s.handleFrames(s.input.Bytes()))
}

// canResumeInput reports whether resumeInput would make progress.
func (s *session) canResumeInput() bool {
	return s.hasBufferedFrame() && !s.isInputBlocked() || slices.ContainsFunc(s.streams, (*Stream).canResumeInput)
}

// canReceive reports whether the caller may read the socket. That bounds input by one read and one frame.
func (s *session) canReceive() bool { return !s.isInputBlocked() && !s.hasBufferedFrame() }

func (s *session) hasBufferedFrame() bool { return s.input.Len() >= getFrameLength(s.input.Bytes()) }

func (s *session) handleFrames(data []byte) (consumedBytes int) {
	for s.state != stateClosed {
		rest := data[consumedBytes:]
		length := getFrameLength(rest)
		if length > frameHeaderBytes+maxFrameBytes {
			s.closeWithError(newProtocolError(http2.ErrCodeFrameSize, "frame of %d bytes exceeds the limit of %d", length-frameHeaderBytes, maxFrameBytes))
		} else if length > len(rest) || s.isInputBlocked() {
			return consumedBytes
		} else if err := s.handleFrame(rest[:length]); err != nil {
			s.closeWithError(err)
		}
		consumedBytes += length
	}
	return len(data)
}

func (s *session) handleFrame(encoded []byte) error {
	frame, err := s.reader.parseFrame(encoded)
	if err != nil {
		return err
	}
	if _, isSettings := frame.(*http2.SettingsFrame); !isSettings && s.state == stateAwaitingSettings {
		return newProtocolError(http2.ErrCodeProtocol, "first frame is %v, expected SETTINGS", frame.Header().Type)
	}
	switch frame := frame.(type) {
	case *http2.DataFrame:
		if s.unacknowledgedBytes += int(frame.Length); s.unacknowledgedBytes >= connectionWindowBytes/4 {
			s.writer.writeWindowUpdate(0, s.unacknowledgedBytes)
			s.unacknowledgedBytes = 0
		}
		return s.handleStreamFrame(frame, encoded)
	case *http2.RSTStreamFrame:
		return s.handleStreamFrame(frame, encoded)
	case *http2.WindowUpdateFrame:
		if frame.StreamID != 0 {
			return s.handleStreamFrame(frame, encoded)
		}
		return growWindow(&s.sendWindow, int(frame.Increment))
	case *http2.HeadersFrame:
		if frame.StreamID%2 == 0 || frame.StreamID <= s.lastOpenedID {
			return newProtocolError(http2.ErrCodeProtocol, "HEADERS frame has stream ID %d, expected an odd ID above %d", frame.StreamID, s.lastOpenedID)
		}
		s.lastOpenedID = frame.StreamID
		s.headers.beginList(frame.StreamEnded())
		return s.handleHeaderFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return s.handleHeaderFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.SettingsFrame:
		return s.handleSettings(frame)
	case *http2.PingFrame:
		s.handlePing(frame)
	case *http2.PushPromiseFrame:
		return newProtocolError(http2.ErrCodeProtocol, "a client cannot send PUSH_PROMISE")
	}
	return nil
}

// handlePing leaves an estimationPing unanswered until the next tick or estimationReplyBytes of replies. Once it has
// the answer, the client sends another after the next reply, which would double the packets of a stream of small messages.
func (s *session) handlePing(frame *http2.PingFrame) {
	switch {
	case frame.IsAck():
		if frame.Data == drainPing && s.state == stateAnnounced {
			s.stopAcceptingStreams()
		}
	case frame.Data == estimationPing && len(s.streams) > 0 && !s.hasUnansweredPing:
		s.hasUnansweredPing, s.bytesSincePing = true, 0
	default:
		s.writer.writePing(true, frame.Data)
	}
}

func (s *session) answerEstimationPing() {
	if s.hasUnansweredPing && s.state != stateClosed {
		s.hasUnansweredPing = false
		s.writer.writePing(true, estimationPing)
	}
}

func growWindow(window *int, increment int) error {
	if *window += increment; *window > maxWindowBytes {
		return newProtocolError(http2.ErrCodeFlowControl, "flow-control window of %d bytes exceeds %d", *window, maxWindowBytes)
	}
	return nil
}

// handleStreamFrame ignores a frame of a closed stream, which may have crossed the server's last.
// Like gRPC's servers, it also ignores the control frames of a stream whose headers a client has dropped.
func (s *session) handleStreamFrame(frame http2.Frame, encoded []byte) error {
	header := frame.Header()
	if header.StreamID > s.lastOpenedID && header.Type == http2.FrameData {
		return newProtocolError(http2.ErrCodeProtocol, "%v frame on stream %d, which was never opened", header.Type, header.StreamID)
	}
	for _, stream := range s.streams {
		if stream.id == header.StreamID {
			return stream.handleFrame(frame)
		}
	}
	if s.relay != nil {
		s.relay.forwardFrame(header, encoded)
	}
	return nil
}

func (s *session) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			s.initialStreamWindow = int(setting.Val)
		case http2.SettingMaxHeaderListSize:
			s.clientHeaderListBytes = setting.Val
		}
		return setting.Valid()
	})
	if err != nil {
		return newProtocolError(http2.ErrCodeProtocol, "invalid setting: %v", err)
	}
	isRelayed, window := s.relay != nil && !s.relay.isEnded, s.initialStreamWindow
	if isRelayed {
		window = min(window, s.loopStreamWindow)
	}
	if err := s.setLoopStreamWindow(window); err != nil {
		return err
	}
	if isRelayed {
		s.relay.forwardSettings()
	} else {
		s.writer.writeSettingsAck()
	}
	if s.state == stateAwaitingSettings {
		if s.setState(stateOpen); s.isDrainRequested {
			s.startDrain()
		}
	}
	return nil
}

func (s *session) setLoopStreamWindow(window int) error {
	for _, stream := range s.streams {
		if err := growWindow(&stream.sendWindow, window-s.loopStreamWindow); err != nil {
			return err
		}
	}
	s.loopStreamWindow = window
	return nil
}

func (s *session) handleHeaderFragment(fragment []byte, isLast bool) error {
	if err := s.headers.addFragment(fragment, isLast); err != nil || !isLast {
		return err
	}
	switch id := s.lastOpenedID; {
	case s.headers.isTooLong():
		s.writer.writeReset(id, http2.ErrCodeFrameSize)
	case s.state != stateDraining && s.countStreams() < transport.MaxConcurrentStreams && (s.openLoopStream(id) || s.openRelayedStream(id)):
		s.lastAcceptedID = id
	default:
		s.writer.writeReset(id, http2.ErrCodeRefusedStream)
	}
	return nil
}

func (s *session) countStreams() int {
	if s.relay == nil {
		return len(s.streams)
	}
	return len(s.streams) + len(s.relay.streams)
}

func (s *session) openLoopStream(id uint32) (isOpened bool) {
	method, isEligible := s.headers.fields.findLoopMethod()
	if !isEligible || len(s.streams) == maxLoopStreams {
		return false
	}
	release := s.limits.AcquireStream(s.connection, method)
	if release == nil {
		return false // gRPC-Go refuses it.
	}
	stream := &Stream{session: s, id: id, releaseCount: release, sendWindow: s.loopStreamWindow, receiveWindow: streamWindowBytes, hasEndOfStream: s.headers.isEndOfStream}
	if stream.handler = s.service.OpenStream(stream, Header{Method: method, fields: s.headers.fields}); stream.handler == nil {
		release()
		return false
	}
	s.streams = append(s.streams, stream)
	stream.deliverBuffered()
	return true
}

func (s *session) openRelayedStream(id uint32) (isOpened bool) {
	if s.relay == nil {
		s.relay = startRelay(s)
	}
	return s.relay != nil && s.relay.openStream(id, s.headers.fields, s.headers.isEndOfStream)
}

// produceOutput frames the waiting replies, one frame of each sender in turn. It
// reports whether it stopped at maxOutputDataBytes.
func (s *session) produceOutput() (isAtLimit bool) {
	if s.relay != nil {
		s.relay.takeReplies()
	}
	previousWindow := s.sendWindow
	for idleCount := 0; idleCount <= len(s.streams) && s.state != stateClosed; {
		if isAtLimit = s.getUnwrittenBytes() >= maxOutputDataBytes; isAtLimit {
			break
		}
		streamCount := len(s.streams)
		s.nextSender = (s.nextSender + 1) % (streamCount + 1)
		if s.nextSender < streamCount && s.streams[s.nextSender].produceFrame() ||
			s.nextSender == streamCount && s.relay != nil && s.relay.produceFrame() {
			idleCount = 0
		} else {
			idleCount++
		}
	}
	if s.bytesSincePing += previousWindow - s.sendWindow; s.bytesSincePing >= estimationReplyBytes {
		s.answerEstimationPing()
	}
	if s.relay != nil && s.relay.hasFailed() || s.state == stateDraining && s.countStreams() == 0 {
		s.close()
	}
	return isAtLimit
}

func (s *session) setState(state sessionState) { s.state, s.stateTicks = state, 0 }

// startDrain begins a graceful stop. The session closes when its streams have ended.
func (s *session) startDrain() {
	if s.isDrainRequested = true; s.state == stateOpen {
		s.setState(stateAnnounced)
		s.writer.writeGoAway(math.MaxInt32, http2.ErrCodeNo, "")
		s.writer.writePing(false, drainPing)
	}
}

func (s *session) stopAcceptingStreams() {
	s.setState(stateDraining)
	s.writer.writeGoAway(s.lastAcceptedID, http2.ErrCodeNo, "")
}

// advanceTick runs the timeouts, and reports whether the caller must close the socket.
func (s *session) advanceTick() (hasExpired bool) {
	s.stateTicks++
	s.answerEstimationPing()
	// While the socket is not read, the client's silence cannot be observed.
	if !s.isWaitingForServer() && s.state != stateClosed {
		if s.idleTicks++; s.idleTicks == keepaliveTicks {
			s.writer.writePing(false, keepalivePing)
		}
	}
	if s.state == stateAnnounced && s.stateTicks >= drainTicks {
		s.stopAcceptingStreams()
	}
	for _, stream := range s.streams {
		trimBuffer(&stream.input)
		trimBuffer(&stream.output.tail)
	}
	if s.relay != nil {
		trimBuffer(&s.relay.replies)
		trimBuffer(&s.relay.queued)
		s.relay.pipe.trimBuffers()
	}
	trimBuffer(&s.input)
	trimBuffer(&s.output)
	return s.idleTicks >= 2*keepaliveTicks || s.state == stateClosed && s.stateTicks >= lingerTicks
}

func (s *session) closeWithError(err error) {
	code := http2.ErrCodeInternal
	if violation, isViolation := errors.AsType[*protocolError](err); isViolation {
		code = violation.code
	}
	slog.Debug("closing a connection", "client", s.peer.RemoteAddress, "reason", err)
	s.writer.writeGoAway(s.lastAcceptedID, code, err.Error())
	s.close()
}

// close ends all streams without further frames.
func (s *session) close() {
	if s.state == stateClosed {
		return
	}
	s.setState(stateClosed)
	for len(s.streams) > 0 {
		s.streams[0].close()
	}
	if s.relay != nil {
		_ = s.relay.pipe.Close()
		s.relay = nil
	}
}
