package loopgrpc

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

const serverWindowBytes = 8 << 20

func TestRelayedHeadersDecodeWithoutTheLoopsHeaders(t *testing.T) {
	h := newHarness(t)
	field := hpack.HeaderField{Name: "indexed-by-the-loop-stream", Value: "value"}
	h.openStream(1, loopMethod, field)
	h.openStream(3, relayedMethod, field)
	requests, _ := bytes.CutPrefix(h.startScriptedServer(serverWindowBytes).readRequests(), []byte(http2.ClientPreface))
	framer := http2.NewFramer(nil, bytes.NewReader(requests))
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	for {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders {
			require.EqualValues(t, 3, headers.StreamID)
			require.EqualValues(t, makeRequestHeaders(relayedMethod, field), headers.Fields)
			return
		}
	}
}

func TestRelayedRepliesAreExactUnderAnyCutsAndWindows(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := newHarness(t)
		h.writer.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
		served, relayed := h.openStream(1, loopMethod), h.openStream(3, relayedMethod)
		server := h.startScriptedServer(serverWindowBytes)
		var script bytes.Buffer
		writer := newFrameWriter(&script, 0)
		writer.writeHeaders(3, responseHeaders, false)
		reply := makeRandomBytes(random, random.IntN(400_000))
		for rest := bytes.NewBuffer(reply); rest.Len() > 0; {
			writer.writeData(3, rest.Next(random.IntN(maxFrameBytes+1)), false)
		}
		longValue := strings.Repeat("~", random.IntN(60_000))
		writer.writeHeaders(3, headerList{{Name: "grpc-status", Value: "0"}, {Name: "long", Value: longValue}}, true)

		var echoed []byte
		for stepCount := 0; !relayed.isEnded || len(served.data) < len(echoed); stepCount++ {
			require.Less(t, stepCount, 100_000, "seed %d makes no progress", seed)
			switch random.IntN(3) {
			case 0:
				_, err := server.pipe.Write(script.Next(min(random.IntN(1<<random.IntN(17)), maxPipeBytes-server.pipe.replies.Len())))
				require.NoError(t, err)
			case 1:
				h.grantWindow(0, 1+random.IntN(1<<random.IntN(17)))
			case 2:
				message := encodeMessage(makeRandomBytes(random, 20+random.IntN(500)))
				echoed = append(echoed, message...)
				h.sendData(1, message)
			}
			h.runUntilIdle()
			require.GreaterOrEqual(t, h.receiveWindow, 0, "seed %d", seed)
		}
		require.True(t, bytes.Equal(reply, relayed.data) && bytes.Equal(echoed, served.data), "seed %d", seed)
		require.Equal(t, longValue, relayed.headers["long"])
		require.Equal(t, 1, h.session.countStreams())
	}
}

func TestRelayedStreamGetsTheServersWindow(t *testing.T) {
	h := newHarness(t)
	early := h.openStream(1, relayedMethod)
	h.startScriptedServer(serverWindowBytes)
	late := h.openStream(3, relayedMethod)
	h.sendData(1, []byte("ab"))
	h.sendData(3, []byte("a"))
	h.sendData(3, []byte("b"))
	require.Equal(t, []int{serverWindowBytes - 2, serverWindowBytes - 2}, []int{early.sendWindow, late.sendWindow})
}

func TestSmallServerWindowIsAnError(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, relayedMethod)
	h.startScriptedServer(defaultWindowBytes)
	require.Equal(t, http2.ErrCodeInternal, h.goAways[0].ErrCode)
}

func TestSettingsAreAcknowledgedAfterTheServerAppliedThem(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	h.writer.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	h.runUntilIdle()
	require.Equal(t, 1, h.settingsAckCount)
	server.writeSettingsAck()
	h.runUntilIdle()
	require.Equal(t, 2, h.settingsAckCount)
}

func TestServerThatDoesNotReadStopsTheInput(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	h.sendData(1, make([]byte, 2<<20))
	require.InDelta(t, maxPipeBytes, server.pipe.requests.Len(), frameHeaderBytes+maxFrameBytes)
	require.False(t, h.session.canReceive())
	require.False(t, h.advanceTicks(3*keepaliveTicks), "the client's silence was not observed")
	byteCount := len(server.readRequests())
	require.Len(t, h.posted, 1, "the reader wakes the loop")
	h.runUntilIdle()
	for ; server.pipe.requests.Len() > 0; h.runUntilIdle() {
		byteCount += len(server.readRequests())
	}
	require.Greater(t, byteCount, 2<<20)
	require.Zero(t, h.unsent.Len())
}

func TestClosedPipeClosesTheConnectionOfAClientThatDoesNotRead(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	h.openStream(3, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	server.writeHeaders(3, responseHeaders, false)
	for range 8 {
		server.writeData(3, make([]byte, maxFrameBytes), false)
	}
	require.NoError(t, server.pipe.Close())
	h.runUntilIdle()
	require.Equal(t, stateClosed, h.session.state)
	require.Equal(t, 1, h.service.handlers[0].closeCount)
}

func TestServersGracefulStopKeepsTheLoopsStreams(t *testing.T) {
	h := newHarness(t)
	served, answered, unseen := h.openStream(1, loopMethod), h.openStream(3, relayedMethod), h.openStream(5, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	server.writeGoAway(math.MaxInt32, http2.ErrCodeNo, "")
	server.writeGoAway(3, http2.ErrCodeNo, "")
	server.writeHeaders(3, headerList{{Name: "grpc-status", Value: "0"}}, true)
	require.NoError(t, server.pipe.Close())
	h.runUntilIdle()
	requireStatus(t, codes.OK, answered)
	require.Equal(t, []http2.ErrCode{http2.ErrCodeRefusedStream}, unseen.resets)
	require.Equal(t, []http2.ErrCode{http2.ErrCodeRefusedStream}, h.openStream(7, relayedMethod).resets)
	require.Len(t, h.goAways, 1)
	h.sendData(1, encodeMessage(nil))
	require.Len(t, served.data, messageHeaderBytes)
}

func TestRelayAnswersPingsAndRenewsItsWindow(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	server.readRequests()
	h.session.relay.unacknowledgedBytes = relayWindowBytes/2 - 1
	server.writePing(false, [8]byte{7})
	server.writeHeaders(1, responseHeaders, false)
	server.writeData(1, []byte("a"), false)
	h.runUntilIdle()
	var expected bytes.Buffer
	writer := newFrameWriter(&expected, 0)
	writer.writePing(true, [8]byte{7})
	writer.writeWindowUpdate(0, relayWindowBytes/2)
	require.Equal(t, expected.Bytes(), server.readRequests())
	require.Empty(t, h.pings)
}

func TestRepliesOfCancelledStreamHoldBackNoOthers(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, relayedMethod)
	other := h.openStream(3, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	server.writeHeaders(1, responseHeaders, false)
	for range 8 {
		server.writeData(1, make([]byte, maxFrameBytes), false)
	}
	server.writeHeaders(3, headerList{{Name: "grpc-status", Value: "0"}}, true)
	h.runUntilIdle()
	require.False(t, other.isEnded, "the connection window is exhausted")
	h.writer.writeReset(1, http2.ErrCodeCancel)
	h.runUntilIdle()
	requireStatus(t, codes.OK, other)
}
