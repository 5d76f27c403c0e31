package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

func TestCopyAsksTheReplacedReplicaLast(t *testing.T) {
	shard := protocol.Shard{Replicas: [protocol.ReplicaCount]protocol.NodeID{1, 2, 3}, Move: protocol.Move{Source: 2, Target: 4}}
	orders := map[[protocol.ReplicaCount]protocol.NodeID]bool{}
	for range 100 {
		orders[[protocol.ReplicaCount]protocol.NodeID(orderSources(shard))] = true
	}
	require.Equal(t, map[[protocol.ReplicaCount]protocol.NodeID]bool{{1, 3, 2}: true, {3, 1, 2}: true}, orders)
}
