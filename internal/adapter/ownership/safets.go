package ownership

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// safeTSReadTimeout is the period at which client-go asks for the safe timestamp.
const safeTSReadTimeout = 2 * time.Second

// ReadSafeTS returns the cluster's safe timestamp, or 0 if the adapter is a peer
// of no region that overlaps the memcomparable keys.
func (m *Manager) ReadSafeTS(ctx context.Context, keys mvcc.Span) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, safeTSReadTimeout)
	defer cancel()
	for record := range m.Topology().ScanRegions(keys.Start, keys.End) {
		if record.HasPeer(m.StoreID()) {
			return topology.ReadClusterSafeTS(ctx, m.config.DB)
		}
	}
	return 0, nil
}

// RefreshTopology returns a topology with at least the given committed sequence number.
func (m *Manager) RefreshTopology(ctx context.Context, sequence uint64) (*topology.Topology, error) {
	return m.catalog.RefreshTo(ctx, sequence)
}
