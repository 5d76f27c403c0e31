package routing

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/region"
)

const (
	// loadTolerance is the difference between two adapters, as a share of the
	// mean load, that is left alone.
	loadTolerance = 0.25
	// maxLoadMovesPerPair bounds the busy regions that one step blocks together.
	maxLoadMovesPerPair = 256
	// maxSplitAttempts bounds the regions tried when the busiest hold single hot keys.
	maxSplitAttempts = 3
	// maxCountMovesPerRound bounds the idle regions that one round moves.
	maxCountMovesPerRound = 16384
)

// adapterLoad is the load of an adapter as a cost.
type adapterLoad struct {
	storeID uint64
	cost    float64
}

// loadMove asks to shift cost from one adapter to another.
type loadMove struct {
	source, destination uint64
	cost                float64
}

func (r *Router) listBalancedAdapters(topology *region.Topology) []*region.Adapter {
	return slices.DeleteFunc(r.listCandidates(topology), (*region.Adapter).IsWarmingUp)
}

// balanceLoads moves busy regions from the busiest adapters to the least busy.
// It splits a region only when no set of whole regions fits, because every
// additional region costs a transaction more requests.
func (r *Router) balanceLoads(ctx context.Context) error {
	var loads []adapterLoad
	for _, adapter := range r.listBalancedAdapters(r.Topology()) {
		measured := r.stats.getLoads(adapter.StoreID)
		if measured.reportCount < minReportCount {
			return nil
		}
		loads = append(loads, adapterLoad{adapter.StoreID, measured.total.Cost()})
	}
	var errs []error
	for _, move := range planLoadMoves(loads, r.config.MinBalancedLoad) {
		errs = append(errs, r.shiftLoad(ctx, move))
		r.stats.restartLoads(move.source, move.destination)
	}
	return errors.Join(errs...)
}

// planLoadMoves pairs the busiest adapter with the least busy, the second
// busiest with the second least busy, and so on while they differ enough.
func planLoadMoves(loads []adapterLoad, minCost float64) []loadMove {
	slices.SortStableFunc(loads, func(a, b adapterLoad) int { return cmp.Compare(b.cost, a.cost) })
	var mean float64
	for _, load := range loads {
		mean += load.cost / float64(len(loads))
	}
	var moves []loadMove
	for index := range len(loads) / 2 {
		high, low := loads[index], loads[len(loads)-1-index]
		difference := high.cost - low.cost
		// The square root is the standard deviation of a second's request count.
		if high.cost < minCost || difference <= loadTolerance*mean+4*math.Sqrt(high.cost) {
			break
		}
		cost := max(min(high.cost-mean, mean-low.cost), difference/4)
		if high.cost > 4*mean {
			// Halving reaches n adapters in log n rounds.
			cost = difference / 2
		}
		moves = append(moves, loadMove{source: high.storeID, destination: low.storeID, cost: cost})
	}
	return moves
}

func (r *Router) shiftLoad(ctx context.Context, move loadMove) error {
	topology := r.Topology()
	costs := map[uint64]float64{}
	for id, load := range r.stats.getLoads(move.source).regions {
		if record := topology.GetRegion(id); record != nil && record.OwnerStoreID == move.source {
			costs[id] = load.Cost()
		}
	}
	chosen, tooBusy, remainingCost := chooseRegions(costs, move.cost)
	if remainingCost > move.cost/2 && len(chosen) < maxLoadMovesPerPair {
		partID, err := r.splitByLoad(ctx, tooBusy, costs, remainingCost)
		if err != nil {
			return err
		}
		if partID != 0 {
			chosen = append(chosen, partID)
		}
	}
	destinations := map[uint64]uint64{}
	for _, id := range chosen {
		destinations[id] = move.destination
	}
	return r.transferRegions(ctx, "load", destinations)
}

// chooseRegions picks the busiest regions that add up to about targetCost. It
// also returns, busiest first, those that were too busy, and the cost not reached.
func chooseRegions(costs map[uint64]float64, targetCost float64) (chosen, tooBusy []uint64, remainingCost float64) {
	remainingCost = targetCost
	for _, id := range slices.SortedFunc(maps.Keys(costs), func(a, b uint64) int { return cmp.Compare(costs[b], costs[a]) }) {
		if remainingCost < targetCost/8 || len(chosen) == maxLoadMovesPerPair || costs[id] < targetCost/(8*maxLoadMovesPerPair) {
			break
		}
		if costs[id] > remainingCost+targetCost/4 {
			tooBusy = append(tooBusy, id)
			continue
		}
		chosen, remainingCost = append(chosen, id), remainingCost-costs[id]
	}
	return chosen, tooBusy, remainingCost
}

// splitByLoad cuts about targetCost from one of the regions and returns the id
// of that part, or 0 if moving no part would reduce the imbalance.
func (r *Router) splitByLoad(ctx context.Context, regionIDs []uint64, costs map[uint64]float64, targetCost float64) (uint64, error) {
	for _, id := range regionIDs[:min(len(regionIDs), maxSplitAttempts)] {
		record := r.Topology().GetRegion(id)
		if record == nil {
			continue
		}
		result, err := r.splitRegion(ctx, "load", record, region.SplitOperation{LoadFraction: targetCost / costs[id]})
		if errors.Is(err, ErrInvalidOperation) {
			continue
		} else if err != nil {
			return 0, err
		}
		partID, partCost := result.RegionIDs[0], costs[id]*result.LeftLoadFraction
		if rightCost := costs[id] - partCost; math.Abs(rightCost-targetCost) < math.Abs(partCost-targetCost) {
			partID, partCost = id, rightCost
		}
		if partCost > targetCost*3/2 {
			return 0, nil
		}
		return partID, nil
	}
	return 0, nil
}

// balanceCounts evens out the number of owned regions by moving idle ones, so
// that it never undoes balanceLoads.
func (r *Router) balanceCounts(ctx context.Context) error {
	topology := r.Topology()
	candidates := r.listBalancedAdapters(topology)
	counts, totalCount := map[uint64]int{}, 0
	for _, adapter := range candidates {
		counts[adapter.StoreID] = topology.GetCounts(adapter.StoreID).Owned
		totalCount += counts[adapter.StoreID]
	}
	if len(counts) < 2 {
		return nil
	}
	meanCount := totalCount / len(counts)
	ascending := slices.Sorted(maps.Values(counts))
	if ascending[len(ascending)-1]-ascending[0] <= 1+meanCount/10 {
		return nil
	}
	// An adapter has a surplus of at most its idle regions.
	surpluses, loads := map[uint64]int{}, map[uint64]storeLoads{}
	for storeID, count := range counts {
		loads[storeID] = r.stats.getLoads(storeID)
		if surplus := min(count-meanCount, count-len(loads[storeID].regions)); surplus > 0 && loads[storeID].reportCount >= minReportCount {
			surpluses[storeID] = surplus
		}
	}
	destinations := map[uint64]uint64{}
	nextIndex := 0
	for record := range topology.ScanRegions(nil, nil) {
		owner := record.OwnerStoreID
		if len(surpluses) == 0 || len(destinations) == maxCountMovesPerRound {
			break
		}
		// The first region stays, because its owner holds the deadlock detector's state.
		if _, isBusy := loads[owner].regions[record.ID]; isBusy || surpluses[owner] == 0 || len(record.StartKey) == 0 {
			continue
		}
		// Neighbors go to different adapters, so that a later burst on a key range spreads.
		destination := uint64(0)
		for range candidates {
			nextIndex = (nextIndex + 1) % len(candidates)
			if storeID := candidates[nextIndex].StoreID; counts[storeID] <= meanCount && counts[storeID]+1 < counts[owner] {
				destination = storeID
				break
			}
		}
		if destination != 0 {
			destinations[record.ID] = destination
			counts[destination]++
			counts[owner]--
		}
		if surpluses[owner]--; surpluses[owner] == 0 || destination == 0 {
			delete(surpluses, owner)
		}
	}
	return r.transferRegions(ctx, "count", destinations)
}
