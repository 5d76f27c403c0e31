package routing

import "github.com/parvane/kvbridge/internal/format/topology"

// getCapacityShare divides the store's disks among the adapters that are not tombstones,
// because PD's clients add up the stores' capacities.
func (r *Router) getCapacityShare(view *topology.Topology, adapter *topology.Adapter) (totalBytes, availableBytes uint64) {
	if r.config.GetCapacity == nil || isTombstone(adapter) {
		return 0, 0
	}
	var adapterCount uint64
	for _, other := range view.ListAdapters() {
		if !isTombstone(other) {
			adapterCount++
		}
	}
	totalBytes, availableBytes = r.config.GetCapacity()
	return totalBytes / adapterCount, availableBytes / adapterCount
}
