package transport

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestDecodingBudgetIsSharedUntilMessagesAreCollected(t *testing.T) {
	budget, emptyMutations := newDecodingBudget(1<<20), bytes.Repeat([]byte{0x12, 0}, 6000)
	first := &kvrpcpb.PrewriteRequest{}
	require.NoError(t, budget.admitMessage(first, emptyMutations))
	require.ErrorContains(t, budget.admitMessage(&kvrpcpb.PrewriteRequest{}, emptyMutations), "decoding budget")

	ordinary := &kvrpcpb.PrewriteRequest{}
	for range 6000 {
		ordinary.Mutations = append(ordinary.Mutations, &kvrpcpb.Mutation{Key: []byte("row-0001")})
	}
	data, err := ordinary.Marshal()
	require.NoError(t, err)
	require.NoError(t, budget.admitMessage(ordinary, data))
	runtime.KeepAlive(first)
	require.Eventually(t, func() bool { return budget.admitMessage(&kvrpcpb.PrewriteRequest{}, emptyMutations) == nil }, time.Minute, time.Millisecond)
}
