package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// One read of a socket can open and reset hundreds of streams, each with its own limit on unstarted commands.
func TestClosedStreamsLeaveNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const closedStreamCount = 300
		loop := &commandLoop{Loop: scheduler.NewLoop()}
		loop.Events.Attach(func() {})
		defer loop.Events.Detach()
		defer loop.Close()
		openStream := func() *batchStream {
			b := (&service{}).newBatchStream(t.Context(), loop, &heldTransport{}, replybudget.NewAccount(nil))
			b.output.lastFeedback = time.Now()
			b.addMessage(&tikvpb.BatchCommandsRequest{
				RequestIds: make([]uint64, maxUnstartedCommands), Requests: slices.Repeat([]*tikvpb.BatchCommandsRequest_Request{{}}, maxUnstartedCommands),
			}, 1, time.Time{})
			return b
		}
		for range closedStreamCount {
			openStream().OnClose()
		}
		live := openStream()

		loop.Events.Poll(time.Now())
		loop.Events.Flush(time.Now())
		require.False(t, loop.HasBacklog())
		require.Zero(t, live.unstartedCount)
		live.OnClose()
		synctest.Wait()
	})
}
