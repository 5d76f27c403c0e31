package ownership

import (
	"context"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// ReadSafeTSRecords returns the stored safe timestamps. Topology is afterwards at
// least as recent as each of their reports.
func (m *Manager) ReadSafeTSRecords(ctx context.Context) (topology.SafeTSRecords, error) {
	records, err := topology.ReadSafeTSRecords(ctx, m.config.DB)
	if err == nil {
		_, err = m.RefreshTopology(ctx, records.GetSequence())
	}
	return records, err
}

// RefreshTopology returns a topology with at least the given committed sequence number.
func (m *Manager) RefreshTopology(ctx context.Context, sequence uint64) (*topology.Topology, error) {
	return m.catalog.RefreshTo(ctx, sequence)
}
