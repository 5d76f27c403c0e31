package loopgrpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// The server's writer must never wait in the pipe, because its reader would soon stop too.
func TestServersWholeWindowFitsBesideAnEmptyClientWindow(t *testing.T) {
	for _, isReading := range []bool{true, false} {
		h := newHarness(t)
		h.openStream(1, relayedMethod)
		uploading := h.openStream(3, relayedMethod)
		server := h.startScriptedServer(serverWindowBytes)
		if h.isReading = isReading; !isReading {
			h.grantWindow(0, 1<<30)
		}
		server.writeHeaders(1, responseHeaders, false)
		for range (defaultWindowBytes + relayWindowBytes) / maxFrameBytes {
			server.writeData(1, make([]byte, maxFrameBytes), false)
			h.runUntilIdle()
			require.Zero(t, server.pipe.replies.Len())
		}
		previousWindow := uploading.sendWindow
		server.writeWindowUpdate(3, 7)
		h.runUntilIdle()
		h.readOutput()
		require.Equal(t, previousWindow+7, uploading.sendWindow, "the window of a request waits for no reply")
		require.True(t, h.session.canReceive())
	}
}

func TestFramesThatWaitForTheClientsWindowAreBounded(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	server.writeHeaders(1, responseHeaders, false)
	for server.pipe.replies.Len() == 0 {
		server.writeData(1, make([]byte, maxFrameBytes), false)
		h.runUntilIdle()
		require.Less(t, h.session.relay.queued.Len(), maxQueuedReplyBytes+maxPipeBytes)
	}
}

func TestFramesOfAStreamThatWasCancelledBeforeItsHeadersAreIgnored(t *testing.T) {
	h := newHarness(t)
	served := h.openStream(1, loopMethod)
	h.writer.writeWindowUpdate(3, 1)
	h.writer.writeReset(3, http2.ErrCodeCancel)
	h.sendData(1, encodeMessage(nil))
	require.Empty(t, h.goAways)
	require.Len(t, served.data, messageHeaderBytes)
}

func TestLoopStreamUsesARaisedWindowOnlyAfterItsAcknowledgement(t *testing.T) {
	h := newHarness(t)
	served := h.openStream(1, loopMethod)
	h.openStream(3, relayedMethod)
	server := h.startScriptedServer(serverWindowBytes)
	h.grantWindow(0, 1<<20)
	message := encodeMessage(make([]byte, 3*defaultWindowBytes))
	h.sendData(1, message)
	h.writer.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	later := h.openStream(5, loopMethod)
	h.sendData(5, message)
	require.Equal(t, []int{1, defaultWindowBytes, defaultWindowBytes}, []int{h.settingsAckCount, len(served.data), len(later.data)})
	server.writeSettingsAck()
	h.runUntilIdle()
	require.Equal(t, []int{2, len(message), len(message)}, []int{h.settingsAckCount, len(served.data), len(later.data)})
}

func TestWindowEstimationIsAnsweredAfterALargeReply(t *testing.T) {
	h := newHarness(t)
	h.openStream(1, loopMethod)
	h.writer.writePing(false, estimationPing)
	h.sendData(1, encodeMessage(make([]byte, 1000)))
	require.Empty(t, h.pings)
	h.sendData(1, encodeMessage(make([]byte, defaultWindowBytes/2)))
	require.Len(t, h.pings, 1)
	h.advanceTicks(2)
	require.Len(t, h.pings, 1)
}
