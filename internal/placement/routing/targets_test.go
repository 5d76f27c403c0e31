package routing

import (
	"testing"
	"time"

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

// newMeasuredLoads takes each adapter's cost and utilization.
func newMeasuredLoads(measurements ...[2]float64) (loads []*adapterLoad) {
	for index, measurement := range measurements {
		loads = append(loads, &adapterLoad{storeID: uint64(index), cost: measurement[0], utilization: measurement[1]})
	}
	return loads
}

func TestLightlyLoadedAdaptersHaveEqualTargets(t *testing.T) {
	loads := newMeasuredLoads([2]float64{1000, 0.39}, [2]float64{1000, 0.31}, [2]float64{1000, 0.2})
	setTargets(loads)
	for _, load := range loads {
		require.InDelta(t, 1000, load.target, 1)
	}
}

func TestRelievedAdapterRegainsItsTargetGradually(t *testing.T) {
	b := loadBalancer{lastRoundTime: time.Now()}
	getFirstTarget := func(elapsed time.Duration, cost, utilization float64) float64 {
		otherLoad := [2]float64{(4000 - cost) / 3, 0.2}
		loads, now := newMeasuredLoads([2]float64{cost, utilization}, otherLoad, otherLoad, otherLoad), b.lastRoundTime.Add(elapsed)
		b.updateTargets(loads, now)
		b.lastRoundTime = now
		return loads[0].target
	}
	require.InDelta(t, 200, getFirstTarget(0, 400, 1), 10)
	require.InDelta(t, 200, getFirstTarget(0, 100, 0.25), 10)
	require.InDelta(t, 400, getFirstTarget(capacityDoublingTime, 100, 0.25), 20)
	require.InDelta(t, 1000, getFirstTarget(0, 100, 0.02), 10, "a low utilization proves the recovery")
}

func TestLimitOnStepsSparesOnlyASlowAdapterWithAQueue(t *testing.T) {
	for _, test := range []struct {
		utilization, queueShare float64
		isExpectedDue           bool
	}{{1, 1, true}, {1, 0, false}, {0.4, 1, false}} {
		now := time.Now()
		b := loadBalancer{integrals: map[uint64]float64{0: 0, 1: 0, 2: 0}, stepCount: stepBurst, lastUnstableTime: now, lastRoundTime: now}
		loads := newMeasuredLoads([2]float64{700, test.utilization}, [2]float64{1000, 0.2}, [2]float64{1000, 0.2})
		loads[0].queueShare = test.queueShare
		b.updateTargets(loads, now)
		require.Equal(t, test.isExpectedDue, b.isStepDue(loads, now.Add(time.Second), time.Second), "%+v", test)
	}
}

func TestOneStepRelievesTheSourceAlthoughTheReceiversDiffer(t *testing.T) {
	for _, receiverCosts := range [][2]float64{{2000, 2000}, {2220, 2018}, {2099, 1954}, {2150, 1900}} {
		source := &adapterLoad{storeID: 1, cost: 6000 - receiverCosts[0] - receiverCosts[1], target: 1200}
		plan := &loadPlan{destinations: map[uint64]uint64{}, loads: []*adapterLoad{source,
			{storeID: 2, cost: receiverCosts[0], target: 2400}, {storeID: 3, cost: receiverCosts[1], target: 2400}}}
		partCost := plan.getPartCost(source)
		costs := map[uint64]float64{1: partCost, 2: partCost, 3: source.cost - 2*partCost}
		if plan.moveFittingRegions(source, costs); plan.needsMove(source) {
			plan.moveOversizedRegion(source, costs)
		}
		require.Zero(t, source.getDeviation(), "receivers at %v leave the source at %v", receiverCosts, source.cost)
	}
}
