package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// heldTransport sends nothing until the test lowers unsentBytes.
type heldTransport struct {
	batchTransport
	isPaused    bool
	unsentBytes int
}

func (h *heldTransport) Pause()                    { h.isPaused = true }
func (h *heldTransport) Resume()                   { h.isPaused = false }
func (h *heldTransport) BeginMessage() []byte      { return nil }
func (h *heldTransport) SendMessage(buffer []byte) { h.unsentBytes += len(buffer) }
func (h *heldTransport) GetUnsentBytes() int       { return h.unsentBytes }

func TestStreamIsPausedAtItsLimitsOnCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, transport := &commandLoop{Loop: scheduler.NewLoop()}, &heldTransport{}
		loop.Events.Attach(func() {})
		b := (&service{}).newBatchStream(t.Context(), loop, transport, replybudget.NewAccount(nil))
		b.output.lastFeedback = time.Now()
		addMessage := func(commandCount, byteCount int) {
			b.addMessage(&tikvpb.BatchCommandsRequest{
				RequestIds: make([]uint64, commandCount), Requests: slices.Repeat([]*tikvpb.BatchCommandsRequest_Request{{}}, commandCount),
			}, byteCount, time.Time{})
		}
		runUntilIdle := func() {
			for isIdle := false; !isIdle; isIdle = loop.Events.Park() {
				loop.Events.Poll(time.Now())
				loop.Events.Flush(time.Now())
				synctest.Wait()
			}
		}
		sendAll := func() {
			transport.unsentBytes = 0
			b.releaseSentMessages()
		}

		addMessage(1, maxUnstartedBytes)
		require.True(t, transport.isPaused)
		runUntilIdle()
		require.False(t, transport.isPaused)
		require.Equal(t, transport.unsentBytes, replybudget.GetReservedBytes(), "even a short reply is charged")
		sendAll()

		addMessage(maxUnansweredCommands+10, 1)
		require.Equal(t, maxUnstartedCommands, b.unansweredCount)
		runUntilIdle()
		require.Equal(t, maxUnansweredCommands, b.unansweredCount)
		transport.unsentBytes--
		b.releaseSentMessages()
		require.True(t, transport.isPaused, "no whole message has been sent")
		sendAll()
		require.False(t, transport.isPaused)
		runUntilIdle()
		require.Equal(t, time.Now(), loop.delay.oldestArrival, "the pause is no wait for execution")
		require.Equal(t, 10, b.unansweredCount)

		b.OnClose()
		require.Zero(t, replybudget.GetReservedBytes())
		loop.Close()
		runUntilIdle()
	})
}

func TestEncodedRepliesUpTo1KiBAreCharged(t *testing.T) {
	message, account := make(rawMessage, 1<<10), replybudget.NewAccount(nil)
	var unsent mem.BufferSlice
	for !account.IsOverShortShare() {
		buffers, err := codec{}.Marshal(chargedMessage{&message, account})
		require.NoError(t, err)
		unsent = append(unsent, buffers...)
		require.Less(t, len(unsent)*len(message), 64<<20)
	}
	require.False(t, replybudget.NewAccount(nil).IsOverShortShare())
	sender := &client{replies: account}
	require.Error(t, sender.admitUnaryRequest(t.Context(), &kvrpcpb.GetRequest{}))
	require.NoError(t, sender.admitUnaryRequest(t.Context(), &kvrpcpb.BatchRollbackRequest{}))
	require.NoError(t, sender.admitUnaryRequest(t.Context(), &kvrpcpb.PessimisticRollbackRequest{}))
	unsent.Free()
	require.False(t, account.IsOverShortShare())
}
