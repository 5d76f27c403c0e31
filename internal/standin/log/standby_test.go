package log

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerThatAcknowledgesLaterIsStandby(t *testing.T) {
	node := &Node{memberIndex: 1}
	for stepIndex, step := range []struct {
		message         raftpb.Message
		expectedStandby uint64
	}{
		{raftpb.Message{From: 1, Term: 2, Index: 10}, 3},
		{raftpb.Message{From: 3, Term: 2, Index: 10}, 3},
		{raftpb.Message{From: 3, Term: 2, Index: 20, Reject: true}, 3},
		{raftpb.Message{From: 3, Term: 2, Index: 11}, 1},
		{raftpb.Message{From: 1, Term: 1, Index: 50}, 1},
		{raftpb.Message{From: 1, Term: 3, Index: 5}, 3},
	} {
		step.message.Type = raftpb.MsgAppResp
		node.observeAcknowledgement(&step.message)
		require.Equal(t, step.expectedStandby, node.standby.raftID, "step %d", stepIndex)
	}
}
