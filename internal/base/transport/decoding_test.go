package transport

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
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

func TestManyRowRangesNeedNoDecodingBudget(t *testing.T) {
	const rowKeyBytes, rangeCount = 19, 500_000
	encodeRanges := func(keyBytes int) []byte {
		data, err := (&coprocessor.Request{Ranges: []*coprocessor.KeyRange{{Start: make([]byte, keyBytes), End: make([]byte, keyBytes)}}}).Marshal()
		require.NoError(t, err)
		return bytes.Repeat(data, rangeCount)
	}
	budget := newDecodingBudget(1 << 20)
	require.NoError(t, budget.admitMessage(&coprocessor.Request{}, encodeRanges(rowKeyBytes)))
	require.ErrorContains(t, budget.admitMessage(&coprocessor.Request{}, encodeRanges(1)), "decoding budget")
}
