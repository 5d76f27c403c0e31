package ownership

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// FindOpenRegion is the part of Lookup that never waits. It returns nil unless the
// region is open and the request passes every check. It does not count the request.
func (m *Manager) FindOpenRegion(request *kvrpcpb.Context) *Region {
	current := m.current.Load()
	found := current.getOpenRegion(request.GetRegionId())
	if found == nil || !isCurrentRequest(found, current.storeID, request) || !current.lease.isProbablyValid() {
		return nil
	}
	return found
}

// RecordRequest adds a request to the load of the region, by which it is split and moved.
func (m *Manager) RecordRequest(region *Region, options LookupOptions) {
	region.usage.recordRequest(options.Key, options.WriteBytes, options.WriteKeyCount)
	m.monitor.markActive(region)
}
