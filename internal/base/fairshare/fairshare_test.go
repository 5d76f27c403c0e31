package fairshare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGreedyClientsLeaveRoomForAnother(t *testing.T) {
	for _, clientCount := range []int{1, 4, 160} {
		budget, shares := Budget{Capacity: 100_000}, make([]Share, clientCount)
		for attempt := range 2 * int(budget.Capacity) {
			budget.TryAcquire(&shares[attempt%clientCount], 1)
		}
		require.InDelta(t, budget.Capacity/int64(2*clientCount+1), budget.Capacity-budget.GetUsed(), 1)
		require.False(t, budget.TryAcquire(&shares[0], 1))
		require.True(t, budget.TryAcquire(&Share{}, 1))
	}
}

func TestOneRequestMayCrossTheCapacity(t *testing.T) {
	budget := Budget{Capacity: 10}
	require.True(t, budget.TryAcquire(nil, 11))
	require.False(t, budget.TryAcquire(nil, 1))
	budget.Release(nil, 11)
	require.Zero(t, budget.GetUsed())
}
