package loopgrpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	loopMethod    = "/test.Test/Loop"
	relayedMethod = "/test.Test/Relayed"
	// testMessageBytes is the message limit of a harness.
	testMessageBytes = 4 << 20
)

// echoService serves loopMethod, unless the request has forwarding metadata.
type echoService struct {
	handlers   []*echoHandler
	onBatchEnd func()
}

func (s *echoService) OpenStream(stream *Stream, header Header) Handler {
	if header.Method != loopMethod || header.GetMetadata()["forwarded-host"] != nil {
		return nil
	}
	s.handlers = append(s.handlers, &echoHandler{stream: stream})
	return s.handlers[len(s.handlers)-1]
}

func (s *echoService) OnBatchEnd() {
	if s.onBatchEnd != nil {
		s.onBatchEnd()
	}
}

// echoHandler returns each request, except for a few that are commands.
type echoHandler struct {
	stream                                 *Stream
	messageCount, closeCount, arrivalCount int
}

func (h *echoHandler) OnMessage(message []byte) {
	h.messageCount++
	switch string(message) {
	case "pause":
		h.stream.Pause()
	case "panic":
		panic("requested by the test")
	case "fail":
		h.stream.Finish(status.Error(codes.NotFound, "100% absent: é\n"))
	default:
		if len(message) > MaxBorrowedBytes {
			h.stream.SendLongMessage(message)
		} else {
			h.stream.SendMessage(append(h.stream.BeginMessage(), message...))
		}
	}
}

func (h *echoHandler) OnLeave()         {}
func (h *echoHandler) OnArrive(Service) { h.arrivalCount++ }
func (h *echoHandler) OnHalfClose()     { h.stream.Finish(nil) }
func (h *echoHandler) OnClose()         { h.closeCount++ }

// receivedStream is what the client of a harness has received on one stream.
type receivedStream struct {
	data    []byte
	headers map[string]string
	isEnded bool
	resets  []http2.ErrCode
	// sendWindow and receiveWindow are the client's view.
	sendWindow, receiveWindow int
}

// harness drives one session in the order of a loop, as a client that checks flow control.
type harness struct {
	t       testing.TB
	session *session
	service *echoService
	posted  chan func()
	pipes   []*pipe
	// random, if set, cuts the client's bytes at arbitrary offsets.
	random *rand.Rand

	unsent    bytes.Buffer
	writer    *frameWriter
	framer    *http2.Framer
	isReading bool
	// isBudgetFull means that runUntilIdle must not wait for the memory of a message.
	isBudgetFull bool

	streams                   map[uint32]*receivedStream
	goAways                   []http2.GoAwayFrame
	pings                     []http2.PingFrame
	settingsAckCount          int
	sendWindow, receiveWindow int
}

func newSilentHarness(t testing.TB) *harness {
	h := &harness{
		t: t, service: &echoService{}, posted: make(chan func(), 1024), isReading: true,
		streams: map[uint32]*receivedStream{}, sendWindow: defaultWindowBytes, receiveWindow: defaultWindowBytes,
	}
	limits := transport.NewServerLimits()
	h.session = newSession(&environment{
		service: h.service, limits: limits, maxMessageBytes: testMessageBytes,
		offerPipe: func(p *pipe) bool { h.pipes = append(h.pipes, p); return true },
	}, h, Peer{RemoteAddress: &net.TCPAddr{}}, limits.NewConnection(&net.TCPAddr{}, func() { h.post(h.session.close) }))
	h.writer = newFrameWriter(&h.unsent, headerTableBytes)
	h.writer.framer.AllowIllegalWrites = true
	h.framer = http2.NewFramer(nil, &h.session.output)
	h.framer.SetMaxReadFrameSize(maxFrameBytes)
	h.framer.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	t.Cleanup(h.session.close)
	return h
}

func (h *harness) schedule()                 {}
func (h *harness) post(function func()) bool { h.posted <- function; return true }

// fillBudget lets another connection reserve messageCount messages of messageBytes, which must not have to wait.
func (h *harness) fillBudget(messageCount, messageBytes int) *transport.Connection {
	other := h.session.limits.NewConnection(&net.TCPAddr{}, func() {})
	for index := range uint32(messageCount) {
		wait, err := other.ReserveMessage(index, int64(messageBytes))
		require.NoError(h.t, err)
		require.Nil(h.t, wait)
	}
	return other
}

func (h *harness) requireUnusedBudget() {
	h.fillBudget(1, transport.MaxReceivingBytes).Close()
	h.fillBudget(64, 1<<20).Close()
}

func newHarness(t testing.TB) *harness {
	h := newSilentHarness(t)
	h.writer.writeSettings()
	h.runUntilIdle()
	return h
}

func makeRequestHeaders(method string, extra ...hpack.HeaderField) headerList {
	return append(headerList{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: method},
		{Name: ":authority", Value: "test"}, {Name: "content-type", Value: "application/grpc"},
	}, extra...)
}

func encodeMessage(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func (h *harness) getStream(id uint32) *receivedStream {
	if h.streams[id] == nil {
		h.streams[id] = &receivedStream{headers: map[string]string{}, sendWindow: streamWindowBytes, receiveWindow: defaultWindowBytes}
	}
	return h.streams[id]
}

func (h *harness) openStream(id uint32, method string, extra ...hpack.HeaderField) *receivedStream {
	h.writer.writeHeaders(id, makeRequestHeaders(method, extra...), false)
	h.runUntilIdle()
	return h.getStream(id)
}

// sendData sends as much as flow control allows, and returns the rest.
func (h *harness) sendData(id uint32, data []byte) []byte {
	for stream := h.getStream(id); ; h.runUntilIdle() {
		length := min(len(data), stream.sendWindow, h.sendWindow, maxFrameBytes)
		if length == 0 {
			return data
		}
		h.writer.writeData(id, data[:length], false)
		data, stream.sendWindow, h.sendWindow = data[length:], stream.sendWindow-length, h.sendWindow-length
	}
}

// grantWindow raises the window of a stream, or of the connection if id is 0.
func (h *harness) grantWindow(id uint32, byteCount int) {
	if id == 0 {
		h.receiveWindow += byteCount
	} else {
		h.getStream(id).receiveWindow += byteCount
	}
	h.writer.writeWindowUpdate(id, byteCount)
}

func (h *harness) isAllocating() bool { return h.session.waitingStreamCount > 0 && !h.isBudgetFull }

func (h *harness) runUntilIdle() {
	for {
		if h.unsent.Len() > 0 && h.session.canReceive() {
			length := 128 << 10
			if h.random != nil {
				length = 1 + h.random.IntN(1<<h.random.IntN(16))
			}
			chunk := h.unsent.Next(length)
			h.session.receive(chunk)
			clear(chunk) // A loop reuses its read buffer.
		}
		for len(h.posted) > 0 || h.isAllocating() {
			(<-h.posted)()
		}
		h.session.resumeInput()
		isAtLimit := h.session.produceOutput()
		if h.isReading {
			h.readOutput()
		}
		if (!isAtLimit || !h.isReading) && !h.isAllocating() && !h.session.canResumeInput() && (h.unsent.Len() == 0 || !h.session.canReceive()) {
			return
		}
	}
}

func (h *harness) advanceTicks(count int) (hasExpired bool) {
	for range count {
		hasExpired = h.session.advanceTick()
		h.runUntilIdle()
	}
	return hasExpired
}

func (h *harness) readOutput() {
	for h.session.output.Len() > 0 {
		frame, err := h.framer.ReadFrame()
		require.NoError(h.t, err)
		id := frame.Header().StreamID
		stream := h.getStream(id)
		switch frame := frame.(type) {
		case *http2.DataFrame:
			require.Equal(h.t, "200", stream.headers[":status"], "DATA before HEADERS on stream %d", id)
			require.False(h.t, stream.isEnded, "DATA after the trailers of stream %d", id)
			stream.data = append(stream.data, frame.Data()...)
			stream.receiveWindow -= int(frame.Length)
			h.receiveWindow -= int(frame.Length)
		case *http2.MetaHeadersFrame:
			for _, field := range frame.Fields {
				stream.headers[field.Name] = field.Value
			}
			stream.isEnded = frame.StreamEnded()
		case *http2.RSTStreamFrame:
			stream.resets = append(stream.resets, frame.ErrCode)
		case *http2.WindowUpdateFrame:
			if id == 0 {
				h.sendWindow += int(frame.Increment)
			} else {
				stream.sendWindow += int(frame.Increment)
			}
		case *http2.GoAwayFrame:
			h.goAways = append(h.goAways, *frame)
		case *http2.PingFrame:
			h.pings = append(h.pings, *frame)
		case *http2.SettingsFrame:
			if frame.IsAck() {
				h.settingsAckCount++
			}
		}
	}
}

// scriptedServer takes the place of gRPC-Go on a harness's pipe, on the test's goroutine.
type scriptedServer struct {
	*frameWriter
	pipe *pipe
}

func (h *harness) startScriptedServer(windowBytes uint32) *scriptedServer {
	require.Len(h.t, h.pipes, 1)
	server := &scriptedServer{frameWriter: newFrameWriter(h.pipes[0], 0), pipe: h.pipes[0]}
	server.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes})
	server.writeSettingsAck()
	h.runUntilIdle()
	return server
}

// readRequests returns the bytes that the relay has written since the last call.
func (s *scriptedServer) readRequests() []byte {
	data := make([]byte, s.pipe.requests.Len())
	_, _ = io.ReadFull(s.pipe, data)
	return slices.Clip(data)
}
