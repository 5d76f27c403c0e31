package loopgrpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func requireStatus(t *testing.T, expected codes.Code, stream *receivedStream) {
	t.Helper()
	require.True(t, stream.isEnded)
	require.Equal(t, strconv.Itoa(int(expected)), stream.headers["grpc-status"], stream.headers["grpc-message"])
}

func makeRandomBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	return data
}

func TestEchoIsExactUnderAnyCutsFramesWindowsAndPauses(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHarness(t)
		h.random = random
		sent, unsent := map[uint32][]byte{}, map[uint32][]byte{}
		streamCount := 1 + random.IntN(maxLoopStreams)
		for index := range streamCount {
			id := uint32(1 + 2*index)
			h.openStream(id, loopMethod, hpack.HeaderField{Name: "filler", Value: strings.Repeat("~", random.IntN(40000))})
			for range random.IntN(12) {
				sent[id] = append(sent[id], encodeMessage(makeRandomBytes(random, random.IntN(1<<random.IntN(22))))...)
			}
			unsent[id] = sent[id]
		}
		for stepCount := 0; len(h.session.streams) > 0; stepCount++ {
			require.Less(t, stepCount, 200000, "seed %d makes no progress", seed)
			index := random.IntN(streamCount)
			id, serverStream := uint32(1+2*index), h.service.handlers[index].stream
			stream := h.getStream(id)
			switch rest, isOpen := unsent[id]; random.IntN(8) {
			case 0:
				h.grantWindow(id, 1+random.IntN(1<<random.IntN(19)))
			case 1:
				h.grantWindow(0, 1+random.IntN(1<<random.IntN(19)))
			case 2:
				if random.IntN(4) == 0 {
					serverStream.Pause()
				} else {
					serverStream.Resume()
				}
			default:
				padding := make([]byte, random.IntN(256))
				length := min(len(rest), stream.sendWindow, maxFrameBytes, 1+random.IntN(1<<random.IntN(24)))
				frameBytes := length + 1 + len(padding)
				if random.IntN(2) == 0 || frameBytes > min(stream.sendWindow, maxFrameBytes) {
					padding, frameBytes = nil, length
				}
				if isOpen {
					isLast := length == len(rest) && random.IntN(2) == 0
					require.NoError(t, h.writer.framer.WriteDataPadded(id, isLast, rest[:length], padding))
					if unsent[id], stream.sendWindow = rest[length:], stream.sendWindow-frameBytes; isLast {
						delete(unsent, id)
					}
				}
			}
			h.runUntilIdle()
			if min(stream.receiveWindow, h.receiveWindow) < 0 || serverStream.input.Len() > max(streamWindowBytes, getMessageLength(serverStream.input.Bytes())) {
				t.Fatalf("seed %d: stream window %d, connection window %d, buffered input %d", seed, stream.receiveWindow, h.receiveWindow, serverStream.input.Len())
			}
		}
		require.Empty(t, h.goAways, "seed %d", seed)
		for index, handler := range h.service.handlers {
			id := uint32(1 + 2*index)
			require.True(t, bytes.Equal(sent[id], h.streams[id].data), "seed %d, stream %d", seed, id)
			requireStatus(t, codes.OK, h.streams[id])
			require.Equal(t, 1, handler.closeCount)
		}
		h.requireUnusedBudget()
	}
}

func TestProtocolViolationClosesConnection(t *testing.T) {
	for name, test := range map[string]struct {
		code  http2.ErrCode
		write func(w *frameWriter)
	}{
		"even stream ID":      {http2.ErrCodeProtocol, func(w *frameWriter) { w.writeHeaders(4, responseHeaders, false) }},
		"reused stream ID":    {http2.ErrCodeProtocol, func(w *frameWriter) { w.writeHeaders(1, responseHeaders, false) }},
		"DATA on idle stream": {http2.ErrCodeProtocol, func(w *frameWriter) { w.writeData(3, nil, false) }},
		"DATA after the end": {http2.ErrCodeStreamClosed, func(w *frameWriter) {
			w.writeData(1, nil, true)
			w.writeData(1, nil, false)
		}},
		"long frame":                 {http2.ErrCodeFrameSize, func(w *frameWriter) { w.writeData(1, make([]byte, maxFrameBytes+1), false) }},
		"connection window overflow": {http2.ErrCodeFlowControl, func(w *frameWriter) { w.writeWindowUpdate(0, maxWindowBytes) }},
		"stream window overflow":     {http2.ErrCodeFlowControl, func(w *frameWriter) { w.writeWindowUpdate(1, maxWindowBytes) }},
		"zero increment":             {http2.ErrCodeProtocol, func(w *frameWriter) { w.writeWindowUpdate(1, 0) }},
		"invalid setting":            {http2.ErrCodeProtocol, func(w *frameWriter) { w.writeSettings(http2.Setting{ID: http2.SettingEnablePush, Val: 2}) }},
		"stray CONTINUATION":         {http2.ErrCodeProtocol, func(w *frameWriter) { _ = w.framer.WriteContinuation(1, true, nil) }},
		"invalid HPACK index": {http2.ErrCodeCompression, func(w *frameWriter) {
			_ = w.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte{0xfe}, EndHeaders: true})
		}},
		"endless CONTINUATION": {http2.ErrCodeEnhanceYourCalm, func(w *frameWriter) {
			_ = w.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3})
			for range maxHeaderBlockBytes / frameHeaderBytes {
				_ = w.framer.WriteContinuation(3, false, nil)
			}
		}},
		"DATA beyond the window": {http2.ErrCodeFlowControl, func(w *frameWriter) {
			w.writeData(1, encodeMessage([]byte("pause")), false)
			for range streamWindowBytes / maxFrameBytes {
				w.writeData(1, make([]byte, maxFrameBytes), false)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.openStream(1, loopMethod)
			test.write(h.writer)
			h.runUntilIdle()
			require.Len(t, h.goAways, 1)
			require.Equal(t, test.code, h.goAways[0].ErrCode)
			require.EqualValues(t, 1, h.goAways[0].LastStreamID)
			require.Equal(t, 1, h.service.handlers[0].closeCount)
			require.False(t, h.advanceTicks(lingerTicks-1))
			require.True(t, h.advanceTicks(1))
		})
	}
}

func TestInvalidMessageEndsOnlyItsStream(t *testing.T) {
	for name, test := range map[string]struct {
		data []byte
		code codes.Code
	}{
		"above the limit": {encodeMessage(make([]byte, testMessageBytes+1))[:messageHeaderBytes], codes.ResourceExhausted},
		"compressed":      {[]byte{1, 0, 0, 0, 0}, codes.Internal},
		"truncated":       {[]byte{0, 0, 0, 0, 2, 'a'}, codes.Internal},
		"handler panic":   {encodeMessage([]byte("panic")), codes.Internal},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			failing, other := h.openStream(1, loopMethod), h.openStream(3, loopMethod)
			h.writer.writeData(1, test.data, true)
			h.sendData(3, encodeMessage([]byte("a")))
			requireStatus(t, test.code, failing)
			require.Equal(t, encodeMessage([]byte("a")), other.data)
		})
	}
}

func TestResetDropsRepliesAndIgnoresLateCalls(t *testing.T) {
	h := newHarness(t)
	received := h.openStream(1, loopMethod)
	h.sendData(1, encodeMessage(make([]byte, 2*defaultWindowBytes)))
	h.writer.writeReset(1, http2.ErrCodeCancel)
	h.grantWindow(0, 1<<20)
	h.grantWindow(1, 1<<20)
	h.sendData(1, encodeMessage(nil))
	handler := h.service.handlers[0]
	handler.stream.SendMessage(handler.stream.BeginMessage())
	handler.stream.Finish(nil)
	h.runUntilIdle()
	require.Equal(t, []int{1, 1, 0}, []int{handler.messageCount, handler.closeCount, handler.stream.GetUnsentBytes()})
	require.Len(t, received.data, defaultWindowBytes)
	require.False(t, received.isEnded)
	require.Empty(t, h.goAways)
}

func TestSmallerInitialWindowAppliesToOpenStreams(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream(1, loopMethod)
	h.sendData(1, encodeMessage(make([]byte, 95)))
	h.writer.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 40})
	h.grantWindow(1, 70)
	h.sendData(1, encodeMessage(make([]byte, 95)))
	require.Len(t, stream.data, 110)
}

func TestPausedStreamHoldsOneWindowAndBlocksNoOther(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	other := h.openStream(3, loopMethod)
	requests := slices.Concat(encodeMessage([]byte("pause")), bytes.Repeat(encodeMessage(make([]byte, 1019)), 4096))
	rest := h.sendData(1, requests)
	require.Equal(t, streamWindowBytes, len(requests)-len(rest))
	h.sendData(3, encodeMessage(nil))
	require.Len(t, other.data, messageHeaderBytes)

	handler := h.service.handlers[0]
	require.Equal(t, 1, handler.messageCount)
	handler.stream.Resume()
	require.True(t, h.session.canResumeInput())
	h.runUntilIdle()
	require.Empty(t, h.sendData(1, rest))
	require.Equal(t, 4097, handler.messageCount)
}

func TestClientThatDoesNotReadIsNotServedFurther(t *testing.T) {
	h := newHarness(t)
	stream := h.openStream(1, loopMethod)
	message := encodeMessage(make([]byte, 100_000))
	requests := bytes.Repeat(message, 400)
	rest := h.sendData(1, requests)
	require.NotEmpty(t, rest)
	require.InDelta(t, maxUnsentBytes, h.service.handlers[0].stream.GetUnsentBytes(), float64(len(message)))
	h.grantWindow(0, len(requests))
	h.grantWindow(1, len(requests))
	h.runUntilIdle()
	require.Empty(t, h.sendData(1, rest))
	require.Equal(t, len(requests), len(stream.data))
}

func TestUnreadControlFramesAreBounded(t *testing.T) {
	const pingCount = 200_000
	h := newHarness(t)
	h.isReading = false
	for range pingCount {
		h.writer.writePing(false, [8]byte{})
	}
	h.runUntilIdle()
	require.False(t, h.session.canReceive())
	require.InDelta(t, maxOutputBytes, h.session.output.Len(), 17)
	// A client that reads slowly does not make the input grow.
	for range 20 {
		h.session.output.Next(17 * 100)
		h.runUntilIdle()
		require.LessOrEqual(t, h.session.input.Len(), 128<<10+17)
	}
	h.isReading = true
	h.runUntilIdle()
	require.Len(t, h.pings, pingCount-20*100)
}

func TestStreamsShareTheConnectionWindow(t *testing.T) {
	h := newHarness(t)
	h.writer.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	first, second := h.openStream(1, loopMethod), h.openStream(3, loopMethod)
	h.sendData(1, encodeMessage(make([]byte, 500_000)))
	h.sendData(3, encodeMessage(make([]byte, 500_000)))
	for range 100 {
		h.grantWindow(0, 10)
		h.runUntilIdle()
	}
	require.Equal(t, []int{defaultWindowBytes + 500, 500}, []int{len(first.data), len(second.data)})
}

func TestKeepaliveClosesSilentClient(t *testing.T) {
	h := newHarness(t)
	require.False(t, h.advanceTicks(2*keepaliveTicks-1))
	require.Len(t, h.pings, 1)
	h.writer.writePing(true, h.pings[0].Data)
	h.runUntilIdle()
	require.False(t, h.advanceTicks(2*keepaliveTicks-1))
	require.True(t, h.advanceTicks(1))
}

func TestDrainAcceptsStreamsInFlightAndRefusesLaterOnes(t *testing.T) {
	for _, answersPing := range []bool{true, false} {
		h := newHarness(t)
		h.session.startDrain()
		accepted := h.openStream(1, loopMethod)
		require.EqualValues(t, math.MaxInt32, h.goAways[0].LastStreamID)
		if answersPing {
			h.writer.writePing(true, h.pings[0].Data)
		} else {
			h.advanceTicks(drainTicks)
		}
		require.Equal(t, []http2.ErrCode{http2.ErrCodeRefusedStream}, h.openStream(3, loopMethod).resets)
		require.EqualValues(t, 1, h.goAways[1].LastStreamID)
		require.Equal(t, stateDraining, h.session.state)
		h.writer.writeData(1, encodeMessage([]byte("a")), true)
		h.runUntilIdle()
		requireStatus(t, codes.OK, accepted)
		require.Equal(t, stateClosed, h.session.state)
	}
}

func TestStreamAndHeaderLimits(t *testing.T) {
	h := newHarness(t)
	long := h.openStream(1, loopMethod, hpack.HeaderField{Name: "filler", Value: strings.Repeat("a", maxHeaderListBytes)})
	require.Equal(t, []http2.ErrCode{http2.ErrCodeFrameSize}, long.resets)
	for index := range uint32(transport.MaxConcurrentStreams) {
		require.Empty(t, h.openStream(3+2*index, loopMethod).resets)
	}
	require.Len(t, h.service.handlers, maxLoopStreams)
	require.Equal(t, []http2.ErrCode{http2.ErrCodeRefusedStream}, h.openStream(100_001, relayedMethod).resets)
	h.writer.writeReset(101, http2.ErrCodeCancel)
	require.Empty(t, h.openStream(100_003, relayedMethod).resets)
}

func TestIncompleteMessageStopsItsConnectionUntilTheBudgetHasRoom(t *testing.T) {
	for _, test := range []struct{ messageBytes, heldCount, heldBytes int }{{2 * maxFrameBytes, 64, 1 << 20}, {testMessageBytes, 1, transport.MaxReceivingBytes}} {
		h := newHarness(t)
		h.openStream(1, loopMethod)
		holder, message := h.fillBudget(test.heldCount, test.heldBytes), encodeMessage(make([]byte, test.messageBytes))
		h.isBudgetFull = true
		rest := h.sendData(1, message)
		require.Equal(t, maxFrameBytes, h.session.streams[0].input.Len())
		require.False(t, h.session.canReceive())
		require.False(t, h.advanceTicks(3*keepaliveTicks), "the client is not silent")

		holder.Close()
		h.isBudgetFull = false
		h.runUntilIdle()
		require.Empty(t, h.sendData(1, rest))
		require.Equal(t, 1, h.service.handlers[0].messageCount)
		h.requireUnusedBudget()
	}
}

func TestStreamThatEndsDuringItsWaitHoldsNoBudget(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	holder := h.fillBudget(1, transport.MaxReceivingBytes)
	h.isBudgetFull = true
	h.sendData(1, encodeMessage(make([]byte, testMessageBytes))[:100])
	h.service.handlers[0].stream.Finish(nil)
	h.runUntilIdle()
	holder.Close()
	h.isBudgetFull = false
	h.runUntilIdle()
	h.requireUnusedBudget()
}

func TestPausedStreamCompletesItsReservedMessage(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	holder, message := h.fillBudget(1, transport.MaxReceivingBytes), encodeMessage(make([]byte, testMessageBytes))
	h.isBudgetFull = true
	h.sendData(1, message[:100])
	h.service.handlers[0].stream.Pause()
	holder.Close()
	h.isBudgetFull = false
	h.runUntilIdle()
	require.Empty(t, h.sendData(1, message[100:]))
	require.Zero(t, h.service.handlers[0].messageCount)
	h.requireUnusedBudget()
}

func TestLoopStreamsCountTowardsTheServersLimit(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	h.openStream(3, loopMethod, hpack.HeaderField{Name: "forwarded-host", Value: "a"})
	h.openStream(5, loopMethod)
	h.writer.writeReset(5, http2.ErrCodeCancel)
	h.runUntilIdle()
	count := 1
	for h.session.limits.AcquireStream(h.session.connection, loopMethod) != nil {
		count++
	}
	require.Equal(t, transport.MaxServerStreams*2/3+1, count)
	h.openStream(7, loopMethod)
	require.Contains(t, h.session.relay.streams, uint32(7), "gRPC-Go refuses it")
}

func TestWindowEstimationIsAnsweredOnceForEachTick(t *testing.T) {
	h := newHarness(t)
	h.writer.writePing(false, estimationPing)
	h.openStream(1, loopMethod)
	require.Len(t, h.pings, 1, "the connection had no loop stream")
	h.writer.writePing(false, estimationPing)
	h.runUntilIdle()
	require.Len(t, h.pings, 1)
	h.advanceTicks(2)
	require.Len(t, h.pings, 2)
	require.Equal(t, estimationPing, h.pings[1].Data)
}

func TestSmallMessageAllocatesNothing(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	h.grantWindow(0, 1<<30)
	h.grantWindow(1, 1<<30)
	h.runUntilIdle()
	message := make([]byte, 300)
	// AllocsPerRun rounds down, so one run has many messages.
	require.Zero(t, testing.AllocsPerRun(1, func() {
		for index := range 10_000 {
			length := index * 7 % (len(message) - messageHeaderBytes)
			binary.BigEndian.PutUint32(message[1:], uint32(length))
			h.unsent.Reset()
			h.writer.writeData(1, message[:messageHeaderBytes+length], false)
			h.session.receive(h.unsent.Bytes())
			h.session.produceOutput()
			h.session.output.Reset()
		}
	}))
	require.Equal(t, 20_000, h.service.handlers[0].messageCount)
}

func TestOnlyPlainRequestsReachTheService(t *testing.T) {
	for _, field := range []hpack.HeaderField{
		{Name: "grpc-timeout", Value: "1S"}, {Name: "grpc-encoding", Value: "gzip"}, {Name: "forwarded-host", Value: "a"},
		{Name: "content-type", Value: "application/grpc+json"}, {Name: ":method", Value: "POST"}, {Name: "a", Value: "\n"},
	} {
		t.Run(fmt.Sprint(field), func(t *testing.T) {
			h := newHarness(t)
			h.openStream(1, loopMethod, field)
			require.Empty(t, h.service.handlers)
			require.Len(t, h.pipes, 1)
		})
	}
}

func TestIncompleteMessageClosesItsConnectionAfterOneMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.openStream(1, loopMethod)
		h.sendData(1, encodeMessage(make([]byte, 1000))[:100])
		startTime := time.Now()
		(<-h.posted)()
		require.Equal(t, time.Minute, time.Since(startTime))
		require.Equal(t, stateClosed, h.session.state)
	})
}

func TestMessagesNearTheWindowAreDelivered(t *testing.T) {
	for _, length := range []int{streamWindowBytes - 100, streamWindowBytes - messageHeaderBytes, streamWindowBytes} {
		h := newHarness(t)
		h.openStream(1, loopMethod)
		require.Empty(t, h.sendData(1, slices.Concat(encodeMessage(make([]byte, 1000)), encodeMessage(make([]byte, length)))))
		require.Equal(t, 2, h.service.handlers[0].messageCount)
	}
}
