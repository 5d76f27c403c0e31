package log

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

func TestHandOverMustGainAClientAndLoseNone(t *testing.T) {
	leaderClients := clientTable{}
	leaderClients.recordPoll(protocol.DiscoverRequest{ClientID: 1})
	require.True(t, leaderClients.isStrictSubsetOf(map[uint64]bool{1: false, 2: true}))
	require.False(t, leaderClients.isStrictSubsetOf(map[uint64]bool{2: true, 3: true}), "client 1 reaches only the leader")
	require.False(t, leaderClients.isStrictSubsetOf(map[uint64]bool{1: true, 2: false}), "client 1 has recovered and client 2 has stopped")
	require.False(t, clientTable{}.isStrictSubsetOf(nil), "clients reach no log node")
}
