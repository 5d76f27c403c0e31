package loopgrpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFurtherLoopsAreUsedOnlyAtSaturation(t *testing.T) {
	for name, test := range map[string]struct {
		utilizations []float64
		expected     move
	}{
		"one loop suffices":      {[]float64{0.85}, move{}},
		"one saturated loop":     {[]float64{1}, move{0, 1, 0.5}},
		"its halves stay apart":  {[]float64{0.5, 0.5}, move{}},
		"another loop has room":  {[]float64{0.5, 1}, move{1, 0, 0.25}},
		"no other loop has room": {[]float64{1, 0.8}, move{0, 2, 0.5}},
		"all loops are used":     {[]float64{1, 1, 1}, move{}},
		"the first loop remains": {[]float64{0.1, 0.5}, move{1, 0, 1}},
		"two loops suffice":      {[]float64{0.8, 0.3, 0.2}, move{2, 1, 1}},
	} {
		loads := make([]loopLoad, 3)
		for index, utilization := range test.utilizations {
			loads[index] = loopLoad{utilization: utilization, isUsed: true}
		}
		require.Equal(t, test.expected, planMove(loads), name)
	}
}

func TestLoopsMergeOnlyAfterConsecutiveIdleWindows(t *testing.T) {
	var planner movePlanner
	idle, busy := []loopLoad{{0.3, true}, {0.3, true}}, []loopLoad{{0.5, true}, {0.5, true}}
	for range mergeDelay/balancingWindow - 1 {
		require.Zero(t, planner.planWindow(idle, balancingWindow))
	}
	require.Zero(t, planner.planWindow(busy, balancingWindow))
	for range mergeDelay/balancingWindow - 1 {
		require.Zero(t, planner.planWindow(idle, balancingWindow))
	}
	require.Equal(t, move{1, 0, 1}, planner.planWindow(idle, balancingWindow))
}
