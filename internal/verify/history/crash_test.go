package history

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestPipelinedClientDoesNotCrashOnceItsCommitWasSent(t *testing.T) {
	r := &round{transactions: map[uint64]*transactionRecord{
		1: {mode: pipelined, remainingWriteCount: 1},
		2: {mode: pipelined},
		3: {mode: optimistic, remainingWriteCount: 1},
	}}
	isBlocked := func(startTS uint64) bool {
		return r.applyClientFaults(&kvrpcpb.CommitRequest{StartVersion: startTS}) != nil
	}
	require.Equal(t, []bool{false, false}, []bool{isBlocked(1), isBlocked(1)})
	require.True(t, isBlocked(2))
	require.Equal(t, []bool{false, true}, []bool{isBlocked(3), isBlocked(3)})
}
