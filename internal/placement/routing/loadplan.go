package routing

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// planSlack is the share of its target by which a move may take an adapter
	// past that target.
	planSlack = loadTolerance / 2
	// maxLoadMovesPerPass bounds the busy regions that one adapter blocks together.
	maxLoadMovesPerPass = 128
)

// loadPlan collects the moves of one balancing step. Its loads are those that
// the adapters will have after the moves.
type loadPlan struct {
	loads []*adapterLoad
	// destinations maps a region id to a store id.
	destinations map[uint64]uint64
}

// sortByCost returns the region ids, busiest first.
func sortByCost(costs map[uint64]float64) []uint64 {
	return slices.SortedFunc(maps.Keys(costs), func(a, b uint64) int { return cmp.Or(cmp.Compare(costs[b], costs[a]), cmp.Compare(a, b)) })
}

// getReceiver returns the adapter that is furthest below its target.
func (p *loadPlan) getReceiver() *adapterLoad {
	return slices.MinFunc(p.loads, func(a, b *adapterLoad) int { return cmp.Compare(a.getExcess(), b.getExcess()) })
}

// needsMove reports whether source has an excess, and it or the receiver is
// outside the tolerance.
func (p *loadPlan) needsMove(source *adapterLoad) bool {
	return source.getExcess() > 0 && (source.getDeviation() > 0 || p.getReceiver().getDeviation() < 0)
}

// getMovableCost returns the cost that is best moved from source to the receiver.
func (p *loadPlan) getMovableCost(source *adapterLoad) float64 {
	return max(min(source.getExcess(), -p.getReceiver().getExcess()), planSlack*source.target)
}

// getPartCost divides the excess of source into equal parts of at most about getMovableCost. Parts of
// that whole cost would fit only the first receiver, and leave the rest of the excess to a later step.
func (p *loadPlan) getPartCost(source *adapterLoad) float64 {
	slack, excess := planSlack*source.target, source.getExcess()
	return max(excess/max(math.Ceil((excess-slack)/p.getMovableCost(source)), 1), slack)
}

// moveRegion plans the move of region id to the receiver and removes it from costs.
func (p *loadPlan) moveRegion(source *adapterLoad, id uint64, costs map[uint64]float64) {
	receiver := p.getReceiver()
	p.destinations[id] = receiver.storeID
	source.cost, receiver.cost = source.cost-costs[id], receiver.cost+costs[id]
	delete(costs, id)
}

// moveFittingRegions moves the busiest regions that take neither side past its
// target and slack. Busy regions go first, since each move empties a cache.
func (p *loadPlan) moveFittingRegions(source *adapterLoad, costs map[uint64]float64) {
	movedCount := 0
	for _, id := range sortByCost(costs) {
		receiver, slack := p.getReceiver(), planSlack*source.target
		gap := source.getExcess() - receiver.getExcess()
		if gap <= slack || source.getExcess() <= 0 || movedCount == maxLoadMovesPerPass {
			return
		}
		if costs[id] <= min(source.getExcess()+slack, planSlack*receiver.target-receiver.getExcess()) && costs[id] < gap {
			p.moveRegion(source, id, costs)
			movedCount++
		}
	}
}

// moveOversizedRegion moves the least busy region that is too busy to fit, if
// that still halves the gap to the receiver. A later step can move smaller regions back.
func (p *loadPlan) moveOversizedRegion(source *adapterLoad, costs map[uint64]float64) {
	gap := source.getExcess() - p.getReceiver().getExcess()
	for _, id := range slices.Backward(sortByCost(costs)) {
		if costs[id] > p.getMovableCost(source) && costs[id] <= gap*3/4 {
			p.moveRegion(source, id, costs)
			return
		}
	}
}
