package ownership

import (
	"context"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// ReadCurrentTopology returns a topology that includes every change committed before the call.
func (m *Manager) ReadCurrentTopology(ctx context.Context) (*topology.Topology, error) {
	return m.catalog.Refresh(ctx)
}
