package adapter

import (
	"context"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
)

// idleRegionsPerInterval bounds the store reads that opening idle regions causes.
const idleRegionsPerInterval = 50

// listMaintainedRegions returns the open regions, after opening some that no
// command has used. Only an open region has a safe timestamp, and one adapter
// without any would hold the cluster's minimum at 0. It opens none beyond
// regionsPerInterval, so that many idle regions stay free of cost.
func (n *Node) listMaintainedRegions(ctx context.Context) []*ownership.Region {
	regions := n.regions.ListOpenRegions()
	limit := min(len(regions)+idleRegionsPerInterval, regionsPerInterval, n.regions.Topology().GetCounts(n.regions.StoreID()).Owned)
	if len(regions) >= limit {
		return regions
	}
	isOpen := make(map[uint64]bool, len(regions))
	for _, open := range regions {
		isOpen[open.ID] = true
	}
	for _, record := range n.regions.ListOwnedRegions(nil, nil) {
		if len(regions) == limit {
			break
		}
		if isOpen[record.ID] {
			continue
		}
		if open, regionError := n.regions.OpenRegion(ctx, record.ID); regionError == nil {
			regions = append(regions, open)
		}
	}
	return regions
}
