package routing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

const (
	// maxCountMovesPerRound bounds the idle regions that one round moves.
	maxCountMovesPerRound = 16384

	// countBalancingDelay lets clients find a new leader. Without timestamps, its first reports show every region as idle.
	countBalancingDelay = 5 * time.Second

	// A region that is too quiet to be reported still has clients, and each of them is
	// redirected after a move. Under load, moves are paced to keep the redirects near
	// maxRedirectShare of all requests. See journal/many-regions.md.
	maxRedirectShare = 0.02
	// redirectsPerRequest is the worst case: client-go distrusts a hint that names a
	// restarted adapter, and asks the other peer too.
	redirectsPerRequest = topology.PeerCount - 1
	// pacedStepInterval lets a whole report show the redirects of the previous step.
	pacedStepInterval = time.Second
	// minPacedMoves keeps redirects with another cause from stopping all progress.
	minPacedMoves = 64
)

// computeMoveLimit returns how many unreported regions may move now, given the
// adapters' loads and owned region counts by store id.
func (r *Router) computeMoveLimit(loads map[uint64]storeLoads, counts map[uint64]int) int {
	var totalRate, redirectRate, unreportedRate float64
	unreportedCount := 0
	for storeID, load := range loads {
		totalRate, redirectRate = totalRate+load.total.Requests, redirectRate+load.lastRedirectRate
		unreportedRate, unreportedCount = unreportedRate+load.total.Requests, unreportedCount+counts[storeID]-len(load.regions)
		for _, regionLoad := range load.regions {
			unreportedRate -= regionLoad.Requests
		}
	}
	if totalRate < r.config.MinBalancedLoad || unreportedRate*redirectsPerRequest <= maxRedirectShare*totalRate {
		return maxCountMovesPerRound
	}
	if time.Since(r.lastCountStepTime) < pacedStepInterval {
		return 0
	}
	movableShare := (maxRedirectShare*totalRate - redirectRate) / (redirectsPerRequest * unreportedRate)
	return min(max(int(movableShare*float64(unreportedCount)), minPacedMoves), maxCountMovesPerRound)
}

// balanceCounts evens out the number of owned regions by moving idle ones, so
// that it never undoes balanceLoads.
func (r *Router) balanceCounts(ctx context.Context) error {
	view := r.Topology()
	// Many idle regions together can saturate a slow adapter.
	candidates := slices.DeleteFunc(r.listBalancedAdapters(view), func(adapter *topology.Adapter) bool { return r.balancer.isSlow(adapter.StoreID) })
	counts, totalCount := map[uint64]int{}, 0
	for _, adapter := range candidates {
		counts[adapter.StoreID] = view.GetCounts(adapter.StoreID).Owned
		totalCount += counts[adapter.StoreID]
	}
	if len(counts) < 2 || time.Now().Before(r.countBalancingStart) || r.restrictions.IsStopped(rules.LeaderScheduleLimit) {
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
	nextIndex, moveLimit := 0, r.computeMoveLimit(loads, counts)
	for record := range view.ScanRegions(nil, nil) {
		owner := record.OwnerStoreID
		if len(surpluses) == 0 || len(destinations) == moveLimit {
			break
		}
		// The first region stays, because its owner holds the deadlock detector's state.
		if _, isBusy := loads[owner].regions[record.ID]; isBusy || surpluses[owner] == 0 || len(record.StartKey) == 0 || r.isPinned(record) {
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
	if len(destinations) == 0 {
		return nil
	}
	err := r.transferRegions(ctx, "count", destinations)
	r.lastCountStepTime = time.Now()
	return err
}
