package deadlock

import (
	"testing"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/stretchr/testify/require"
)

func TestGraphForgetsExpiredEdges(t *testing.T) {
	graph, now := newWaitGraph(), time.Now()
	forward := &deadlockpb.DeadlockRequest{Entry: deadlockpb.WaitForEntry{Txn: 1, WaitForTxn: 2, KeyHash: 1}}
	backward := &deadlockpb.DeadlockRequest{Entry: deadlockpb.WaitForEntry{Txn: 2, WaitForTxn: 1, KeyHash: 2}}
	require.Empty(t, graph.apply(forward, nil, now))
	require.Len(t, graph.apply(backward, nil, now), 1)
	require.Empty(t, graph.apply(backward, nil, now.Add(EdgeLifetime)))
	require.Equal(t, 1, graph.edgeCount)
	require.Len(t, graph.locks, 1)
}
