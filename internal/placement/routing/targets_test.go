package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const adapterCapacity = 2200

func newLoads(firstQueueShare float64, costs ...float64) (loads []*adapterLoad) {
	for _, cost := range costs {
		utilization := cost / adapterCapacity
		loads = append(loads, &adapterLoad{cost: cost, utilization: utilization, maxCost: adapterCapacity * maxToleratedUtilization})
	}
	loads[0].queueShare = firstQueueShare
	setTargets(loads)
	return loads
}

func TestToleranceEndsBeforeSaturation(t *testing.T) {
	require.Positive(t, newLoads(0, 2190, 1905, 1905)[0].getDeviation(), "the others have room")
	require.Zero(t, newLoads(0, 1095, 952, 952)[0].getDeviation(), "the same imbalance is far from saturation")
	require.Zero(t, newLoads(0, 2190, 2100, 2100)[0].getDeviation(), "no adapter has room")
}

// Relief lowers the adapter's utilization, which raises the weight of its queue.
func TestQueueReliefGivesNoAdapterASaturatingTarget(t *testing.T) {
	for _, cost := range []float64{2000, 1800, 1600} {
		loads := newLoads(1, cost, 3000-cost/2, 3000-cost/2)
		require.Less(t, loads[0].target, 2000.0)
		require.Less(t, loads[1].target, loads[1].maxCost)
	}
	require.InDelta(t, 2062, newLoads(1, 2200, 2200, 2200)[0].target, 1, "among saturated adapters the queue decides")
}
