package routing

import (
	"context"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

// peerPlan says which adapters regions should list. Peers hold no data, so the
// router changes them without the owner.
type peerPlan struct {
	candidates []*topology.Adapter
	// retired holds the adapters that are removed, draining or long down.
	retired map[uint64]bool
	// peerLimit is the peer count above which an adapter is replaced, so that
	// the regions of a failed adapter spread over many others.
	peerLimit int
}

// repairPeers commits one batch of peer changes, if any are due.
func (r *Router) repairPeers(ctx context.Context) error {
	view := r.Topology()
	plan := peerPlan{candidates: r.listCandidates(view), retired: map[uint64]bool{}}
	if len(plan.candidates) == 0 || r.restrictions.IsStopped(rules.ReplicaScheduleLimit) {
		return nil
	}
	plan.peerLimit = view.RegionCount()*topology.PeerCount*3/(2*len(plan.candidates)) + 16
	if r.restrictions.IsStopped(rules.RegionScheduleLimit) {
		plan.peerLimit = math.MaxInt
	}
	isDue, peerCount := false, 0
	for _, adapter := range view.ListAdapters() {
		storeID, counts := adapter.StoreID, view.GetCounts(adapter.StoreID)
		plan.retired[storeID] = isTombstone(adapter) || adapter.IsDraining ||
			!adapter.HoldsFence() && r.stats.getHeartbeatAge(storeID) >= r.config.DownPeerTimeout
		isDue = isDue || counts.Peers > counts.Owned && (plan.retired[storeID] || counts.Peers > plan.peerLimit)
		peerCount += counts.Peers
	}
	if !isDue && peerCount >= view.RegionCount()*min(topology.PeerCount, len(plan.candidates)) {
		return nil
	}
	_, err := r.catalog.Update(ctx, func(change *topology.Change) error {
		for record := range change.Base().ScanRegions(nil, nil) {
			if change.IsFull() {
				break
			}
			plan.repairRegion(change, record, r.isPinned(record))
		}
		return nil
	})
	return err
}

// repairRegion replaces even a pinned region's retired peers, because an import must reach every peer.
func (p *peerPlan) repairRegion(change *topology.Change, record *topology.Region, isPinned bool) {
	peerCount := len(record.Peers)
	for _, peer := range record.Peers {
		isOverListed := !isPinned && change.GetCounts(peer.StoreID).Peers > p.peerLimit && len(p.candidates) > topology.PeerCount
		if peer.StoreID != record.OwnerStoreID && (p.retired[peer.StoreID] || isOverListed) {
			change.RemovePeer(record.ID, peer.StoreID)
			peerCount--
		}
	}
	for ; peerCount < topology.PeerCount; peerCount++ {
		current := change.GetRegion(record.ID)
		unlisted := slices.DeleteFunc(slices.Clone(p.candidates), func(adapter *topology.Adapter) bool {
			return current.HasPeer(adapter.StoreID) || !change.GetAdapter(adapter.StoreID).AcceptsRegions()
		})
		if len(unlisted) == 0 {
			return
		}
		change.AddPeer(record.ID, slices.MinFunc(unlisted, func(a, b *topology.Adapter) int {
			return change.GetCounts(a.StoreID).Peers - change.GetCounts(b.StoreID).Peers
		}).StoreID)
	}
}
