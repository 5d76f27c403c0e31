package loopgrpc

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// runFuzzOperation takes a client's frame, a call of the service or an event of the server from script.
func runFuzzOperation(h *harness, script *bytes.Buffer) {
	var operands [4]byte
	_, _ = script.Read(operands[:])
	id, value, flag := uint32(operands[1]%12)*2+1, binary.BigEndian.Uint16(operands[2:]), operands[1]&0x80 != 0
	switch operands[0] % 16 {
	case 0:
		h.unsent.Write(script.Next(int(value % 64)))
	case 1:
		_ = h.writer.framer.WriteRawFrame(http2.FrameType(operands[2]%11), http2.Flags(operands[3]), uint32(operands[1]%8), script.Next(int(operands[1]/8)))
	case 2:
		h.writer.writeHeaders((h.session.lastOpenedID+1)|1, makeRequestHeaders(loopMethod), flag)
	case 3:
		h.writer.writeHeaders(id, makeRequestHeaders(relayedMethod), flag)
	case 4:
		h.writer.writeData(id, encodeMessage(make([]byte, value%16000)), flag)
	case 5:
		h.writer.writeData(id, script.Next(int(value%32)), flag)
	case 6:
		h.writer.writeData(id, binary.BigEndian.AppendUint32([]byte{0}, uint32(value)<<7), flag)
	case 7:
		h.writer.writeWindowUpdate(id*uint32(operands[1]>>7), int(value))
	case 8:
		h.writer.writeReset(id, http2.ErrCodeCancel)
	case 9:
		h.writer.writeSettings(http2.Setting{ID: http2.SettingID(operands[1] % 8), Val: uint32(value) << (operands[1] >> 4)})
	case 10:
		h.writer.writePing(flag, drainPing)
	case 11:
		h.advanceTicks(int(value % 8))
	case 12:
		h.isReading = flag
	case 13:
		h.session.startDrain()
	case 14:
		if count := len(h.service.handlers); count > 0 {
			stream := h.service.handlers[int(operands[1])%count].stream
			[]func(){stream.Pause, stream.Resume, stream.GetConnection().Close, func() { stream.Finish(nil) }}[value%4]()
		}
	case 15:
		if len(h.pipes) > 0 && h.pipes[0].replies.Len() < maxPipeBytes/2 {
			server := newFrameWriter(h.pipes[0], 0)
			[]func(){
				func() {
					server.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: serverWindowBytes})
				},
				func() { server.writeGoAway(id, http2.ErrCodeNo, "") },
				func() { server.writeReset(id, http2.ErrCodeCancel) },
				func() { server.writeWindowUpdate(id, int(value)+1) },
				func() { _ = h.pipes[0].Close() },
			}[value%5]()
		}
	}
	h.runUntilIdle()
}

// FuzzSession checks that the output stays valid HTTP/2 (in readOutput), that all
// buffers keep their bounds, and that closing releases every handler and reservation.
func FuzzSession(f *testing.F) {
	previous := slog.Default()
	slog.SetDefault(slog.New(slog.DiscardHandler))
	f.Cleanup(func() { slog.SetDefault(previous) })
	f.Add([]byte{2, 0, 0, 0, 3, 1, 0, 0, 15, 0, 0, 0, 4, 0, 0, 9, 6, 0, 0x40, 0, 13, 0, 0, 0, 10, 0x80, 0, 0, 8, 0, 0, 0})
	for seed := range uint64(200) {
		f.Add(append([]byte{2, 0, 0, 0, 2, 0, 0, 0, 3, 11, 0, 0}, makeRandomBytes(rand.New(rand.NewPCG(seed, seed)), 80)...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		h := newHarness(t)
		h.random = rand.New(rand.NewPCG(uint64(len(input)), 0))
		for script := bytes.NewBuffer(input); script.Len() > 0; {
			runFuzzOperation(h, script)
			require.LessOrEqual(t, h.session.output.Len(), 2*maxOutputBytes)
			require.LessOrEqual(t, h.session.input.Len(), 64<<10)
			require.LessOrEqual(t, len(h.session.streams), maxLoopStreams)
			require.GreaterOrEqual(t, h.session.sendWindow, 0)
			for _, stream := range h.session.streams {
				require.LessOrEqual(t, stream.input.Len()+stream.receiveWindow, max(streamWindowBytes, stream.reservedLength))
			}
		}
		h.session.close()
		h.readOutput()
		for _, handler := range h.service.handlers {
			require.Equal(t, 1, handler.closeCount)
		}
		for _, p := range h.pipes {
			require.True(t, p.isClosed.Load())
		}
		h.requireUnusedBudget()
	})
}
