package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

type eventRecorder struct{ events []string }

func (r *eventRecorder) onMessageStart(streamID uint32, length int64) error {
	r.events = append(r.events, fmt.Sprintf("start %d %d", streamID, length))
	return nil
}

func (r *eventRecorder) onMessageEnd(streamID uint32) {
	r.events = append(r.events, fmt.Sprintf("end %d", streamID))
}

func encodeMessage(length int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(length)), make([]byte, length)...)
}

func encodeSampleFrames(t testing.TB) []byte {
	var encoded bytes.Buffer
	framer, message := http2.NewFramer(&encoded, nil), encodeMessage(100)
	for _, err := range []error{
		framer.WriteSettings(),
		framer.WriteData(1, false, slices.Concat(encodeMessage(7), encodeMessage(0), message[:2])),
		framer.WriteData(3, false, encodeMessage(50)[:20]),
		framer.WritePing(false, [8]byte{}),
		framer.WriteDataPadded(1, false, message[2:30], make([]byte, 9)),
		framer.WriteWindowUpdate(1, 1),
		framer.WriteRSTStream(3, http2.ErrCodeCancel),
		framer.WriteData(1, false, slices.Concat(message[30:], encodeMessage(9)[:6])),
		framer.WriteData(1, true, nil),
	} {
		require.NoError(t, err)
	}
	return encoded.Bytes()
}

func scanInChunks(t *testing.T, frames []byte, chunkLength int) (*frameScanner, []string) {
	var recorder eventRecorder
	scanner := newFrameScanner(&recorder)
	for chunk := range slices.Chunk(append([]byte(http2.ClientPreface), frames...), chunkLength) {
		require.NoError(t, scanner.scan(chunk))
	}
	return scanner, recorder.events
}

func TestScannerReportsMessagesThatSpanFrames(t *testing.T) {
	for chunkLength := 1; chunkLength < 400; chunkLength++ {
		scanner, events := scanInChunks(t, encodeSampleFrames(t), chunkLength)
		require.Equal(t, []string{"start 3 50", "start 1 100", "end 3", "end 1", "start 1 9", "end 1"}, events)
		require.Empty(t, scanner.messages)
	}
}

func FuzzScanFrames(f *testing.F) {
	f.Add(encodeSampleFrames(f), uint8(3))
	f.Fuzz(func(t *testing.T, frames []byte, chunkLength uint8) {
		_, expected := scanInChunks(t, frames, 1<<30)
		_, actual := scanInChunks(t, frames, int(chunkLength)+1)
		require.Equal(t, expected, actual)
	})
}

// budgetClient sends frames to a connection that is read until it fails.
type budgetClient struct {
	*http2.Framer
	readError  chan error
	connection *scannedSocket
}

func connectToBudget(t *testing.T, budget *receiveBudget) budgetClient {
	clientSide, serverSide := net.Pipe()
	connection, _, err := budget.ServerHandshake(serverSide)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	client := budgetClient{http2.NewFramer(clientSide, clientSide), make(chan error, 1), connection.(*scannedSocket)}
	go func() {
		_, err := io.Copy(io.Discard, connection)
		client.readError <- err
	}()
	_, err = io.WriteString(clientSide, http2.ClientPreface)
	require.NoError(t, err)
	return client
}

func TestBudgetDelaysOtherConnectionsAndClosesOneThatCannotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, message := newReceiveBudget(100), encodeMessage(60)
		first, second := connectToBudget(t, budget), connectToBudget(t, budget)
		require.NoError(t, first.WriteData(1, false, message[:10]))
		synctest.Wait()
		require.NoError(t, second.WriteData(1, false, message[:10]))
		written := make(chan error, 1)
		go func() { written <- second.WriteData(1, false, message[10:]) }()
		synctest.Wait()
		require.Empty(t, written)

		require.NoError(t, first.WriteData(3, false, message[:10]))
		require.ErrorIs(t, <-first.readError, errReceiveBudget)
		require.NoError(t, <-written)

		require.NoError(t, second.WriteData(3, false, message[:10]))
		start := time.Now()
		require.Error(t, <-second.readError)
		require.Equal(t, messageTimeout, time.Since(start))
		require.True(t, budget.large.bytes.TryAcquire(100))
	})
}

func TestStalledMessageDelaysOnlyLargeOnesAndOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 100 * smallMessageDivisor
		budget := newReceiveBudget(capacityBytes)
		stalled, other := connectToBudget(t, budget), connectToBudget(t, budget)
		require.NoError(t, stalled.WriteData(1, false, encodeMessage(capacityBytes)[:10]))
		synctest.Wait()
		measureDelay := func(message []byte) time.Duration {
			start := time.Now()
			require.NoError(t, other.WriteData(1, false, message[:10]))
			require.NoError(t, other.WriteData(1, false, message[10:]))
			return time.Since(start)
		}
		require.Zero(t, measureDelay(encodeMessage(100)))
		require.Equal(t, stallPeriod, measureDelay(encodeMessage(101)))
		require.Error(t, <-stalled.readError)
	})
}

func TestStreamLimitLeavesRoomForAnotherConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewServerLimits()
		limits.streams.Capacity = 3
		admit := func(ctx context.Context, connection *Connection) codes.Code {
			_, err := limits.admitStream(peer.NewContext(ctx, &peer.Peer{AuthInfo: connectionInfo{connection}}), &tap.Info{})
			return status.Code(err)
		}
		greedy := &Connection{}
		ctx, cancel := context.WithCancel(t.Context())
		require.Equal(t, []codes.Code{codes.OK, codes.OK, codes.ResourceExhausted}, []codes.Code{admit(ctx, greedy), admit(ctx, greedy), admit(ctx, greedy)})
		require.Equal(t, codes.OK, admit(t.Context(), &Connection{}))
		require.Equal(t, codes.ResourceExhausted, admit(t.Context(), &Connection{}))
		cancel()
		synctest.Wait()
		require.Equal(t, codes.OK, admit(t.Context(), greedy))
	})
}

func TestMessageOfAResetStreamHoldsNoReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, prefix := newReceiveBudget(100), encodeMessage(40)[:10]
		client := connectToBudget(t, budget)
		resetStream := func(streamID uint32) {
			go func() { _, _ = client.ReadFrame() }()
			require.NoError(t, http2.NewFramer(client.connection, nil).WriteRSTStream(streamID, http2.ErrCodeNo))
			synctest.Wait()
		}
		for index := range uint32(MaxConcurrentStreams) {
			require.NoError(t, client.WriteData(4*index+1, false, prefix))
			synctest.Wait()
			resetStream(4*index + 1)
			// This frame was in flight when the server refused its stream.
			resetStream(4*index + 3)
			require.NoError(t, client.WriteData(4*index+3, false, prefix))
		}
		time.Sleep(2 * messageTimeout)
		synctest.Wait()
		require.Empty(t, client.readError)
		require.True(t, budget.large.bytes.TryAcquire(100))
		require.LessOrEqual(t, len(client.connection.scanner.messages), MaxConcurrentStreams)
	})
}

func FuzzScanResets(f *testing.F) {
	scanResets := func(frames []byte, chunkLength int) (streamIDs []uint32) {
		var scanner resetScanner
		for chunk := range slices.Chunk(frames, chunkLength) {
			scanner.scan(chunk, func(streamID uint32) { streamIDs = append(streamIDs, streamID) })
		}
		return streamIDs
	}
	require.Equal(f, []uint32{3}, scanResets(encodeSampleFrames(f), 1))
	f.Add(encodeSampleFrames(f), uint8(3))
	f.Fuzz(func(t *testing.T, frames []byte, chunkLength uint8) {
		require.Equal(t, scanResets(frames, 1<<30), scanResets(frames, int(chunkLength)+1))
	})
}
