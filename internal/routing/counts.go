package routing

import (
	"context"
	"maps"
	"slices"
)

// maxCountMovesPerRound bounds the idle regions that one round moves.
const maxCountMovesPerRound = 16384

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
