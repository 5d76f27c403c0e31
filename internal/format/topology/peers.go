package topology

import "slices"

// AddPeer lists the adapter storeID, which must not be listed yet, as a peer,
// unless the region's record would exceed the store's value limit.
func (c *Change) AddPeer(regionID, storeID uint64) {
	c.tryRegionUpdate(regionID, c.isRecordTooLarge, func() { c.appendPeer(regionID, storeID) })
}

func (c *Change) appendPeer(regionID, storeID uint64) {
	c.updateRegion(regionID, func(region *Region) {
		region.Peers = append(region.Peers, Peer{ID: c.AllocateID(), StoreID: storeID})
		region.ConfVersion++
	})
}

// RemovePeer removes the peer on storeID, which must not be the owner.
func (c *Change) RemovePeer(regionID, storeID uint64) {
	c.updateRegion(regionID, func(region *Region) {
		region.Peers = slices.DeleteFunc(region.Peers, func(peer Peer) bool { return peer.StoreID == storeID })
		region.ConfVersion++
	})
}

// Transfer makes the adapter storeID the owner of the region. If the adapter is
// not a peer it replaces one. A record above the store's value limit loses its other
// peers, and then becomes compact. If it is still too large, Transfer changes nothing and returns false.
func (c *Change) Transfer(regionID, storeID uint64) bool {
	return c.tryRegionUpdate(regionID, c.isCompactRecordTooLarge, func() {
		c.setOwner(regionID, storeID)
		for _, peer := range c.GetRegion(regionID).Peers {
			if peer.StoreID != storeID && c.isRecordTooLarge(regionID) {
				c.RemovePeer(regionID, peer.StoreID)
			}
		}
	})
}

func (c *Change) setOwner(regionID, storeID uint64) {
	previous := c.GetRegion(regionID)
	if !previous.HasPeer(storeID) {
		c.appendPeer(regionID, storeID)
	}
	c.updateRegion(regionID, func(region *Region) {
		region.OwnerStoreID, region.OwnerSequence = storeID, c.header.sequence
		region.Term++
	})
	if len(c.GetRegion(regionID).Peers) > PeerCount {
		c.RemovePeer(regionID, c.choosePeerToRemove(previous))
	}
}

// choosePeerToRemove prefers a peer that accepts no regions, then the one that
// most regions list. It keeps a running owner, which redirects the clients.
func (c *Change) choosePeerToRemove(region *Region) uint64 {
	var chosen uint64
	for _, peer := range region.Peers {
		adapter := c.GetAdapter(peer.StoreID)
		switch {
		case peer.StoreID == region.OwnerStoreID && adapter.HoldsFence():
		case !adapter.AcceptsRegions():
			return peer.StoreID
		case chosen == 0 || c.counts[peer.StoreID].Peers > c.counts[chosen].Peers:
			chosen = peer.StoreID
		}
	}
	return chosen
}

// NewSuccessorCosts returns the initial candidates of ChooseSuccessor: the
// adapters that accept regions, without those warming up unless all are.
func NewSuccessorCosts(adapters []*Adapter) map[uint64]float64 {
	settled, accepting := map[uint64]float64{}, map[uint64]float64{}
	for _, adapter := range adapters {
		if adapter.AcceptsRegions() {
			if accepting[adapter.StoreID] = 0; !adapter.IsWarmingUp() {
				settled[adapter.StoreID] = 0
			}
		}
	}
	if len(settled) == 0 {
		return accepting
	}
	return settled
}

// ChooseSuccessor returns the adapter among candidates that should take the
// region from its owner, or 0 if there is none. It prefers the region's peers,
// which clients find without asking placement, and then the lowest cost.
func ChooseSuccessor(region *Region, candidates map[uint64]float64) uint64 {
	var chosen uint64
	compareCandidate := func(storeID uint64) {
		cost, isCandidate := candidates[storeID]
		if isCandidate && storeID != region.OwnerStoreID && (chosen == 0 || cost < candidates[chosen]) {
			chosen = storeID
		}
	}
	for _, peer := range region.Peers {
		compareCandidate(peer.StoreID)
	}
	if chosen == 0 {
		for storeID := range candidates {
			compareCandidate(storeID)
		}
	}
	return chosen
}
