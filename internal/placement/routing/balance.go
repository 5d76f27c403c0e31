package routing

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

const (
	// loadTolerance is the deviation from its target, as a share of the target,
	// that an adapter may keep.
	loadTolerance = 0.08
	// maxToleratedUtilization ends the tolerance early for an adapter whose target is below it: near
	// saturation, a few percent of load make a queue. An excess over it counts saturationFactor times.
	maxToleratedUtilization = 0.95
	saturationFactor        = 4
	// A step is taken when the integral of a deviation beyond the
	// tolerance reaches stepThreshold seconds. The deviation counts up to
	// maxCountedDeviation, so the largest takes 0.7 s, and one of 13% about 5 s.
	// Inside the tolerance the integral decays with a time constant of a second.
	stepThreshold       = 0.2
	maxCountedDeviation = 0.3
	// After stepBurst steps, further ones need throttledFactor times the threshold,
	// until no integral has reached the threshold for stablePeriod. Load that moves
	// faster than it can be balanced, such as a table scan, is then left alone.
	stepBurst       = 5
	throttledFactor = 12
	stablePeriod    = 8 * time.Second

	// minMeasuredUtilization is the utilization below which fixed costs hide
	// an adapter's capacity.
	minMeasuredUtilization = 0.3
	// Adapters that serve the mean cost below sufficientUtilization count as equal. Their measured
	// capacities follow the noise of their hosts, and each move empties a cache.
	sufficientUtilization = 0.4
	// These bound an adapter's capacity relative to the mean. See journal/bugs/starved-adapter-keeps-half-its-load.md.
	minCapacityRatio, maxCapacityRatio = 1.0 / 8, 2
	// An adapter below slowCapacityRatio gets no idle regions, and no limit on steps delays the relief of its queue.
	slowCapacityRatio = 0.5
	// capacityDoublingTime is how fast the capacity of a relieved adapter recovers while it is too idle to be measured.
	capacityDoublingTime = 30 * time.Second
	// maxQueueDelay halves an adapter's capacity. Saturated adapters all serve what they can, so only
	// their queues show which of them is offered the most. See journal/failover-load.md.
	maxQueueDelay = 200 * time.Millisecond
	// minQueueWeight is the part of that effect that remains at full utilization.
	minQueueWeight = 0.1
	// minUrgentQueueShare is the queue, as a share of maxQueueDelay, from which the relief of a slow adapter is urgent.
	minUrgentQueueShare = 0.25
)

// loadBalancer is the state of balancing between rounds. Router.operationLock guards it.
type loadBalancer struct {
	// integrals holds each adapter's signed integral of deviation, by store id.
	integrals     map[uint64]float64
	lastRoundTime time.Time
	// stepCount counts the steps since the load was stable or the adapters changed.
	stepCount int
	// lastUnstableTime is when an integral was last at the threshold.
	lastUnstableTime time.Time
	// capacityRatios holds the last adapterLoad.capacityRatio, by store id.
	capacityRatios map[uint64]float64
}

// adapterLoad is the load of an adapter in units of region.Load.Cost.
type adapterLoad struct {
	storeID uint64
	// target is the adapter's share of the total cost, in proportion to its capacity.
	cost, target float64
	// maxCost is the cost at maxToleratedUtilization, or 0 for an adapter that is too idle to be measured.
	maxCost float64
	// weight is the capacity, and about 1 on average.
	weight, utilization, queueShare float64
	// capacityRatio is the capacity relative to the mean, without the queue. Before
	// setTargets, it bounds that of an adapter that is too idle to be measured, unless it is 0.
	capacityRatio float64
}

func newAdapterLoad(storeID uint64, measured storeLoads) *adapterLoad {
	load := &adapterLoad{storeID: storeID, cost: measured.total.Cost(), utilization: measured.utilization, queueShare: measured.queueShare}
	if load.utilization >= minMeasuredUtilization {
		load.maxCost = load.cost / load.utilization * maxToleratedUtilization
	}
	return load
}

func (l *adapterLoad) getExcess() float64 { return l.cost - l.target }

// getHeadroom returns how far the target and its noise are below maxCost.
func (l *adapterLoad) getHeadroom() float64 { return l.maxCost - l.target - math.Sqrt(l.target) }

// getDeviation returns the signed share of the target by which the cost lies
// outside the tolerance, or 0.
func (l *adapterLoad) getDeviation() float64 {
	// The square root is the standard deviation of a second's request count.
	outside := math.Abs(l.getExcess()) - loadTolerance*l.target - math.Sqrt(l.target)
	if l.getHeadroom() > 0 && l.cost > l.maxCost {
		outside = max(outside, saturationFactor*(l.cost-l.maxCost))
	}
	if outside <= 0 {
		return 0
	}
	return math.Copysign(outside/l.target, l.getExcess())
}

// setTargets divides the total cost among the adapters. Capacity is cost per
// utilization, so a slower machine or a costlier mix of requests gets less. So does an adapter with a queue.
func setTargets(loads []*adapterLoad) {
	capacities := estimateCapacities(loads)
	var totalCost, totalCapacity, totalWeight float64
	for index, load := range loads {
		totalCost, totalCapacity = totalCost+load.cost, totalCapacity+capacities[index]
	}
	for index, load := range loads {
		load.capacityRatio = min(max(capacities[index]*float64(len(loads))/totalCapacity, minCapacityRatio), maxCapacityRatio)
		load.weight, totalWeight = load.capacityRatio, totalWeight+load.capacityRatio
	}
	for _, load := range loads {
		load.target = load.weight * totalCost / totalWeight
	}
	relieveQueues(loads, totalCost)
}

// relieveQueues lowers the targets of the adapters with a queue, as far as that saturates no other adapter.
func relieveQueues(loads []*adapterLoad, totalCost float64) {
	var totalWeight float64
	for _, load := range loads {
		// The utilization already lowers the share of a saturated adapter. Counting its queue in full would move that queue to the next.
		load.weight /= 1 + load.queueShare*max(1-load.utilization, minQueueWeight)
		totalWeight += load.weight
	}
	getIncrease := func(load *adapterLoad) float64 { return load.weight*totalCost/totalWeight - load.target }
	share := 1.0
	for _, load := range loads {
		if increase := getIncrease(load); increase > 0 && load.getHeadroom() > 0 {
			share = min(share, load.getHeadroom()/2/increase)
		}
	}
	for _, load := range loads {
		load.target += share * getIncrease(load)
	}
}

func (l *adapterLoad) isMeasured() bool { return l.utilization >= minMeasuredUtilization && l.cost > 0 }

// estimateCapacities returns positive capacities in the order of loads. An adapter that is too idle to be measured has
// the mean of the others, or more if it already serves more than that allows. A saturated adapter keeps all others idle.
func estimateCapacities(loads []*adapterLoad) []float64 {
	var measuredCount, measuredCapacity, totalCost, totalCapacity float64
	for _, load := range loads {
		if totalCost += load.cost; load.isMeasured() {
			measuredCount, measuredCapacity = measuredCount+1, measuredCapacity+load.cost/load.utilization
		}
	}
	count := float64(len(loads))
	capacities, sufficientCapacity := make([]float64, len(loads)), cmp.Or(totalCost/count/sufficientUtilization, 1)
	for index, load := range loads {
		if capacities[index] = sufficientCapacity; load.isMeasured() {
			capacities[index] = min(load.cost/load.utilization, sufficientCapacity)
		} else if measuredCount > 0 {
			capacities[index] = min(max(measuredCapacity/measuredCount, load.cost/minMeasuredUtilization), sufficientCapacity)
		}
		totalCapacity += capacities[index]
	}
	// A slow adapter is idle because it was relieved. With the mean capacity it would be saturated again at once.
	for index, load := range loads {
		if !load.isMeasured() && load.capacityRatio > 0 && load.capacityRatio < 1 && load.utilization > 0 {
			limit := load.capacityRatio * (totalCapacity - capacities[index]) / (count - load.capacityRatio)
			capacities[index] = min(capacities[index], max(limit, load.cost/load.utilization))
		}
	}
	return capacities
}

// updateTargets is setTargets with the capacities of the previous round.
func (b *loadBalancer) updateTargets(loads []*adapterLoad, now time.Time) {
	growth := math.Exp2(min(now.Sub(b.lastRoundTime).Seconds()/capacityDoublingTime.Seconds(), 1/minCapacityRatio))
	for _, load := range loads {
		load.capacityRatio = b.capacityRatios[load.storeID] * growth
	}
	setTargets(loads)
	b.capacityRatios = make(map[uint64]float64, len(loads))
	for _, load := range loads {
		b.capacityRatios[load.storeID] = load.capacityRatio
	}
}

func (b *loadBalancer) isSlow(storeID uint64) bool {
	ratio, isKnown := b.capacityRatios[storeID]
	return isKnown && ratio < slowCapacityRatio
}

// isStepDue integrates the deviations up to now, and reports whether one has
// lasted long enough to act on.
func (b *loadBalancer) isStepDue(loads []*adapterLoad, now time.Time, maxElapsed time.Duration) bool {
	seconds := min(now.Sub(b.lastRoundTime), maxElapsed).Seconds()
	integrals := make(map[uint64]float64, len(loads))
	var lowest, highest float64
	isUrgent := false
	for _, load := range loads {
		previous, isKnown := b.integrals[load.storeID]
		if !isKnown || len(loads) != len(b.integrals) || now.Sub(b.lastUnstableTime) > stablePeriod {
			b.stepCount = 0
		}
		deviation := min(max(load.getDeviation(), -maxCountedDeviation), maxCountedDeviation)
		if deviation*previous < 0 {
			previous = 0
		} else if deviation == 0 {
			previous *= math.Exp(-seconds)
		}
		integrals[load.storeID] = previous + deviation*seconds
		lowest, highest = min(lowest, integrals[load.storeID]), max(highest, integrals[load.storeID])
		isUrgent = isUrgent || integrals[load.storeID] >= stepThreshold && b.isSlow(load.storeID) && load.queueShare >= minUrgentQueueShare
	}
	b.integrals, b.lastRoundTime = integrals, now
	if max(highest, -lowest) < stepThreshold {
		return false
	}
	// A scan leaves each adapter below its target for longer than above it.
	if b.lastUnstableTime = now; !isUrgent && b.stepCount >= stepBurst && max(highest, -lowest/3) < throttledFactor*stepThreshold {
		return false
	}
	for storeID := range integrals {
		integrals[storeID] = 0
	}
	return true
}

// listBalancedAdapters returns the candidates, without those warming up unless all are.
func (r *Router) listBalancedAdapters(view *topology.Topology) []*topology.Adapter {
	candidates := r.listCandidates(view)
	settled := topology.NewSuccessorCosts(candidates)
	return slices.DeleteFunc(candidates, func(adapter *topology.Adapter) bool {
		_, isSettled := settled[adapter.StoreID]
		return !isSettled
	})
}

// balanceLoads moves busy regions from all adapters above their targets to
// those below, in one step.
func (r *Router) balanceLoads(ctx context.Context) error {
	if r.restrictions.IsStopped(rules.LeaderScheduleLimit) || r.restrictions.IsStopped(rules.HotRegionScheduleLimit) {
		r.balancer.capacityRatios = nil
		return nil
	}
	var loads []*adapterLoad
	for _, adapter := range r.listBalancedAdapters(r.Topology()) {
		measured := r.stats.getLoads(adapter.StoreID)
		if measured.reportCount < 1 {
			return nil
		}
		loads = append(loads, newAdapterLoad(adapter.StoreID, measured))
	}
	r.balancer.updateTargets(loads, time.Now())
	if !r.balancer.isStepDue(loads, time.Now(), r.config.ScheduleInterval) {
		return nil
	}
	// The average lags behind a queue that has just formed. A step of its size would leave a
	// remainder close to the tolerance, which takes seconds to become due.
	for _, load := range loads {
		lastShares := r.stats.getLoads(load.storeID).lastQueueShares
		load.queueShare = max(load.queueShare, min(lastShares[0], lastShares[1]))
	}
	setTargets(loads)
	slices.SortStableFunc(loads, func(a, b *adapterLoad) int { return cmp.Compare(b.getExcess(), a.getExcess()) })
	highestPercent := math.Round(100 * loads[0].cost / loads[0].target)
	plan := &loadPlan{loads: loads, destinations: map[uint64]uint64{}}
	var errs []error
	var changedStoreIDs []uint64
	for _, source := range loads {
		if source.cost < r.config.MinBalancedLoad || !plan.needsMove(source) {
			continue
		}
		plannedCount := len(plan.destinations)
		errs = append(errs, r.planRelief(ctx, plan, source))
		if len(plan.destinations) > plannedCount {
			changedStoreIDs = append(changedStoreIDs, source.storeID)
		}
	}
	if len(plan.destinations) > 0 {
		r.balancer.stepCount++
		r.config.Logger.Info("balancing load", "region_count", len(plan.destinations), "highest_load_percent", highestPercent)
		errs = append(errs, r.transferRegions(ctx, "load", plan.destinations))
		r.stats.restartLoads(slices.AppendSeq(changedStoreIDs, maps.Values(plan.destinations))...)
	}
	return errors.Join(errs...)
}

// planRelief adds the regions that source gives up to plan. It splits a region
// only when whole regions do not suffice, because every additional region costs
// a transaction more requests.
func (r *Router) planRelief(ctx context.Context, plan *loadPlan, source *adapterLoad) error {
	view, measured := r.Topology(), r.stats.getLoads(source.storeID)
	costs := map[uint64]float64{}
	for id, load := range measured.regions {
		// The average lags behind a load that has just begun or is ending, as around a scan.
		cost, lastCost := load.Cost(), measured.lastReported[id].Cost()
		if noise := cost/4 + 4*math.Sqrt(cost); lastCost < cost-noise {
			source.cost -= cost
			continue
		} else if lastCost > cost+noise {
			source.cost, cost = source.cost+lastCost-cost, lastCost
		}
		if record := view.GetRegion(id); lastCost > 0 && record != nil && record.OwnerStoreID == source.storeID && !r.isPinned(record) {
			costs[id] = cost
		}
	}
	// A region above the whole target must be split in any case, and its parts may suffice.
	if ids := sortByCost(costs); len(ids) > 0 && costs[ids[0]] <= source.target {
		plan.moveFittingRegions(source, costs)
	}
	var err error
	if plan.needsMove(source) {
		var partCosts map[uint64]float64
		partCosts, err = r.splitByLoad(ctx, costs, plan.getPartCost(source), source.getExcess())
		plan.moveFittingRegions(source, partCosts)
		maps.Copy(costs, partCosts)
	}
	if plan.needsMove(source) {
		plan.moveFittingRegions(source, costs)
	}
	if plan.needsMove(source) {
		plan.moveOversizedRegion(source, costs)
	}
	return err
}

// splitByLoad cuts parts of partCost, about totalCost in all, from the busiest
// region that can be divided. It removes that region from costs, and returns the
// costs of its parts by region id.
func (r *Router) splitByLoad(ctx context.Context, costs map[uint64]float64, partCost, totalCost float64) (map[uint64]float64, error) {
	// maxSplitAttempts bounds the regions tried when the busiest hold single hot keys.
	const maxSplitAttempts = 3
	ids := sortByCost(costs)
	for _, id := range ids[:min(len(ids), maxSplitAttempts)] {
		record := r.Topology().GetRegion(id)
		if record == nil || costs[id] <= partCost {
			continue
		}
		result, err := r.splitRegion(ctx, "load", record, topology.SplitOperation{
			LoadFraction: partCost / costs[id], LoadPartCount: int(math.Round(min(totalCost, costs[id]) / partCost)),
		})
		if errors.Is(err, ErrInvalidOperation) {
			continue
		} else if err != nil {
			return nil, err
		}
		partCosts := map[uint64]float64{}
		for index, fraction := range result.LoadFractions {
			partCosts[result.RegionIDs[index]] = fraction * costs[id]
		}
		delete(costs, id)
		return partCosts, nil
	}
	return nil, nil
}
