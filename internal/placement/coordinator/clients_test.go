package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderResignsOnlyIfAllRequestsAreForwarded(t *testing.T) {
	var routes clientRoutes
	for range 100 {
		require.Empty(t, routes.endRound(), "without requests")
	}
	for round := range 100 {
		if routes.recordRequest("follower"); round%3 == 0 {
			routes.recordRequest("")
		}
		require.Empty(t, routes.endRound(), "beside a direct client")
	}
	for round := 1; round <= minForwardedRoundCount; round++ {
		routes.recordRequest("follower")
		require.Equal(t, round == minForwardedRoundCount, routes.endRound() == "follower")
	}
}
