package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

// blockingStream completes a send only when the test takes its first request id.
type blockingStream struct {
	tikvpb.Tikv_BatchCommandsServer
	sentIDs chan uint64
}

func (s blockingStream) Send(message *tikvpb.BatchCommandsResponse) error {
	s.sentIDs <- message.RequestIds[0]
	return nil
}

func TestFlushReturnsWhileOtherResponsesKeepArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := blockingStream{sentIDs: make(chan uint64)}
		b := &batchStream{service: &service{}, stream: stream, ctx: t.Context(), replies: replybudget.NewAccount(nil), lastFeedback: time.Now()}
		defer b.service.workers.close()
		returned := make(chan uint64, 10)
		var returnedCounts []int
		for id := range uint64(4) {
			go func() {
				(&batchCall{stream: b, id: id}).complete(&tikvpb.BatchCommandsResponse_Response{})
				b.startSending()
				returned <- id
			}()
			if synctest.Wait(); id > 0 {
				require.Equal(t, id-1, <-stream.sentIDs)
			}
			synctest.Wait()
			returnedCounts = append(returnedCounts, len(returned))
		}
		require.EqualValues(t, 3, <-stream.sentIDs)
		require.Equal(t, []int{1, 2, 3, 4}, returnedCounts)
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
