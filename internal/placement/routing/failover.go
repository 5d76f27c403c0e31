package routing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	detectionInterval = 50 * time.Millisecond
	// majorityDelayFactor lengthens the wait when most adapters are suspect,
	// which suggests a fault between them and the store.
	majorityDelayFactor = 3
)

// failureDetector revokes the fence of adapters whose heartbeats have stopped.
type failureDetector struct {
	router       *Router
	observations map[uint64]observation
	lastRoundEnd time.Time
	// issuedTS was issued after the last read of the heartbeats. It is 0 without Config.GetTimestamp.
	issuedTS uint64
	// isMajoritySuspect is set while most adapters are suspect.
	isMajoritySuspect bool
}

// observation is a heartbeat value and the time for which it has been unchanged.
//
// heartbeatAge never exceeds the time since the value was first read, which is what
// makes a revocation safe. It is less where the store was unavailable, so that
// a store outage revokes no fence.
type observation struct {
	adapter      *topology.Adapter
	heartbeat    []byte
	heartbeatAge time.Duration
	// leaseBound is at least the timestamp bound of the lease that heartbeat renewed.
	leaseBound uint64
	// hasSeenOutage is set once the adapter was given time to reconnect.
	hasSeenOutage bool
}

// isSuspect reports whether several heartbeats in a row are missing.
func (o observation) isSuspect() bool { return o.heartbeatAge >= o.adapter.LeaseDuration/3 }

// addHeartbeatAge accounts for a round that found the heartbeat unchanged, elapsed
// after the previous successful round.
func (o *observation) addHeartbeatAge(elapsed time.Duration) {
	if lease := o.adapter.LeaseDuration; elapsed >= max(lease*3/4, 4*detectionInterval) && !o.hasSeenOutage {
		// After an outage the adapter gets an extra lease duration to reconnect,
		// but only once, or a slow store would prevent every failover.
		o.heartbeatAge, o.hasSeenOutage = -lease, true
	} else {
		o.heartbeatAge += min(elapsed, lease/4)
	}
}

func newFailureDetector(router *Router) *failureDetector {
	return &failureDetector{router: router}
}

func (d *failureDetector) runRound(ctx context.Context) error {
	if err := d.observeHeartbeats(ctx); err != nil {
		return err
	}
	d.updateMajoritySuspicion()
	d.publishSuspects()
	healthy := d.listSuccessors()
	if len(healthy) == 0 {
		// No adapter could take the regions, so a revocation would only add delay.
		return nil
	}
	delayFactor := 1
	if d.isMajoritySuspect {
		delayFactor = majorityDelayFactor
	}
	var errs []error
	for _, adapter := range d.router.Topology().ListAdapters() {
		if observed, found := d.observations[adapter.StoreID]; found && observed.heartbeatAge >= time.Duration(delayFactor)*observed.adapter.RevocationDelay() && d.isPastLeaseBound(observed) {
			errs = append(errs, d.router.failOver(ctx, adapter.StoreID, &observed, healthy))
		} else if !adapter.HoldsFence() && d.router.Topology().GetCounts(adapter.StoreID).Owned > 0 {
			errs = append(errs, d.router.failOver(ctx, adapter.StoreID, nil, healthy))
		}
	}
	return errors.Join(errs...)
}

// isPastLeaseBound reports whether a successor's timestamps are beyond the reach of a paused adapter.
func (d *failureDetector) isPastLeaseBound(observed observation) bool {
	return d.router.config.GetTimestamp == nil || d.issuedTS > observed.leaseBound
}

// listSuccessors returns the healthy adapters that accept regions or, if there
// are none, the healthy ones that are drained.
func (d *failureDetector) listSuccessors() []*topology.Adapter {
	var accepting, drained []*topology.Adapter
	for _, observed := range d.observations {
		switch {
		case observed.isSuspect():
		case observed.adapter.AcceptsRegions():
			accepting = append(accepting, observed.adapter)
		case observed.adapter.State == topology.AdapterRunning:
			drained = append(drained, observed.adapter)
		}
	}
	if len(accepting) == 0 {
		return drained
	}
	return accepting
}

// publishSuspects names the adapters whose failover is likely to follow soon.
func (d *failureDetector) publishSuspects() {
	var storeIDs []uint64
	for storeID, observed := range d.observations {
		if observed.isSuspect() && !d.isMajoritySuspect {
			storeIDs = append(storeIDs, storeID)
		}
	}
	slices.Sort(storeIDs)
	d.router.suspects.Set(storeIDs)
}

// updateMajoritySuspicion stops counting while all adapters are suspect, as when the
// store serves reads but accepts no commit. When a fault that stopped the heartbeats of most
// adapters ends, it gives the last ones time to follow.
func (d *failureDetector) updateMajoritySuspicion() {
	suspectCount := 0
	for _, observed := range d.observations {
		if observed.isSuspect() {
			suspectCount++
		}
	}
	wasMajoritySuspect := d.isMajoritySuspect
	d.isMajoritySuspect = 2*suspectCount > len(d.observations)
	if suspectCount == len(d.observations) || wasMajoritySuspect && !d.isMajoritySuspect {
		for storeID, observed := range d.observations {
			observed.heartbeatAge = min(observed.heartbeatAge, observed.adapter.LeaseDuration/3)
			d.observations[storeID] = observed
		}
	}
}

func (d *failureDetector) observeHeartbeats(ctx context.Context) error {
	// The topology is taken first, so each of its incarnations has written a heartbeat.
	view := d.router.Topology()
	heartbeats, err := topology.ReadHeartbeats(ctx, d.router.config.DB)
	if err != nil {
		return err
	}
	if getTimestamp := d.router.config.GetTimestamp; getTimestamp != nil {
		if d.issuedTS, err = getTimestamp(ctx); err != nil {
			return err
		}
	}
	now := time.Now()
	observations := make(map[uint64]observation, len(heartbeats))
	for storeID, heartbeat := range heartbeats {
		adapter := view.GetAdapter(storeID)
		if !adapter.HoldsFence() || !bytes.HasPrefix(heartbeat, topology.FenceValue(adapter.Incarnation)) {
			continue
		}
		observed := d.observations[storeID]
		if observed.adapter = adapter; bytes.Equal(observed.heartbeat, heartbeat) {
			observed.addHeartbeatAge(now.Sub(d.lastRoundEnd))
		} else {
			observed = observation{adapter: adapter, heartbeat: heartbeat, leaseBound: adapter.ComputeLeaseBound(d.issuedTS)}
			d.router.stats.updateStore(storeID, func(store *storeStatistics) { store.heartbeatTime = now })
		}
		observations[storeID] = observed
	}
	d.observations, d.lastRoundEnd = observations, now
	return nil
}

// failOver reassigns the regions of storeID to the healthy adapters, busiest
// first. If expired is not nil, the first change also revokes its fence. One
// change moves about two thousand regions.
func (r *Router) failOver(ctx context.Context, storeID uint64, expired *observation, healthy []*topology.Adapter) error {
	startTime := time.Now()
	orphans := sortBusiestFirst(r.Topology().ListOwnedRegions(storeID, nil, nil), r.stats.getLoads(storeID).regions)
	destinations := r.planSuccessors(orphans, healthy)
	var oversizedErr error
	for expired != nil || len(orphans) > 0 {
		var handledCount, oversizedCount int
		_, err := r.catalog.Update(ctx, func(change *topology.Change) error {
			oversizedCount = 0
			if expired != nil && change.Base().IsFenceHeld(storeID, expired.adapter.Incarnation) {
				change.Revoke(storeID, expired.heartbeat)
			}
			if change.GetAdapter(storeID).HoldsFence() {
				// A new incarnation has registered and serves the remaining regions.
				return topology.ErrHeartbeatChanged
			}
			for handledCount = 0; handledCount < len(orphans) && !change.IsFull(); handledCount++ {
				id := orphans[handledCount].ID
				record, successor := change.GetRegion(id), change.GetAdapter(destinations[id])
				if record != nil && record.OwnerStoreID == storeID && successor != nil && successor.State == topology.AdapterRunning {
					if change.Transfer(id, destinations[id]) {
						change.RecordTakeover(successor.StoreID)
					} else {
						oversizedCount++
						oversizedErr = fmt.Errorf("record of region %d is too large for another owner; restart store %d and merge the region at its longer bound", id, storeID)
					}
				}
			}
			return nil
		})
		if errors.Is(err, topology.ErrHeartbeatChanged) {
			return nil
		} else if err != nil {
			return err
		}
		if expired != nil {
			revocations.Inc()
			r.config.Logger.Warn("adapter failed over", "store_id", storeID, "address", expired.adapter.Address, "region_count", len(orphans))
		}
		scheduledRegions.WithLabelValues("failover").Add(float64(handledCount - oversizedCount))
		expired, orphans = nil, orphans[handledCount:]
	}
	if oversizedErr != nil {
		return oversizedErr
	}
	r.config.Logger.Info("regions reassigned", "store_id", storeID, "duration", time.Since(startTime))
	r.stats.updateStore(storeID, func(store *storeStatistics) { store.loads = storeLoads{} })
	for _, adapter := range healthy {
		r.stats.restartLoads(adapter.StoreID)
	}
	return nil
}

// sortBusiestFirst returns the regions that have a load in descending order of
// cost, and then the others in their given order.
func sortBusiestFirst(regions []*topology.Region, loads map[uint64]topology.Load) []*topology.Region {
	var busy, idle []*topology.Region
	for _, record := range regions {
		if _, isBusy := loads[record.ID]; isBusy {
			busy = append(busy, record)
		} else {
			idle = append(idle, record)
		}
	}
	slices.SortFunc(busy, func(a, b *topology.Region) int {
		return cmp.Or(cmp.Compare(loads[b.ID].Cost(), loads[a.ID].Cost()), cmp.Compare(a.ID, b.ID))
	})
	return append(busy, idle...)
}

// planSuccessors returns a destination among candidates for each region. It evens out a cost made half of load and
// half of region count, relative to each candidate's capacity. A busy adapter's regions go to all candidates.
func (r *Router) planSuccessors(regions []*topology.Region, candidates []*topology.Adapter) map[uint64]uint64 {
	view := r.Topology()
	costs, totalCost := topology.NewSuccessorCosts(candidates), 1.0
	if len(costs) == 0 {
		// All candidates are drained.
		for _, adapter := range candidates {
			costs[adapter.StoreID] = 0
		}
	}
	loads := map[uint64]*adapterLoad{}
	for storeID := range costs {
		loads[storeID] = newAdapterLoad(storeID, r.stats.getLoads(storeID))
		totalCost += loads[storeID].cost
	}
	setTargets(slices.Collect(maps.Values(loads)))
	baseCost := totalCost / float64(view.RegionCount())
	for storeID, load := range loads {
		costs[storeID] = (load.cost + baseCost*float64(view.GetCounts(storeID).Owned)) / load.weight
	}
	destinations := make(map[uint64]uint64, len(regions))
	for _, record := range regions {
		successor, source := topology.ChooseSuccessor(record, costs), r.stats.getLoads(record.OwnerStoreID)
		if successor == 0 {
			continue
		}
		// A successor that is no peer costs each client a request to placement.
		if source.total.Cost() >= r.config.MinBalancedLoad {
			cheapest := topology.ChooseSuccessor(&topology.Region{OwnerStoreID: record.OwnerStoreID}, costs)
			if costs[successor] > costs[cheapest]*(1+loadTolerance) {
				successor = cheapest
			}
		}
		destinations[record.ID] = successor
		costs[successor] += (baseCost + source.regions[record.ID].Cost()) / loads[successor].weight
	}
	return destinations
}
