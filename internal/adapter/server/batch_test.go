package server

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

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
