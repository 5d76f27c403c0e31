package ownership

import (
	"context"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// RecordUnknownOutcome is topology.RecordUnknownOutcome with the store timeout.
func (m *Manager) RecordUnknownOutcome(ctx context.Context, startTS uint64) error {
	ctx, cancel := context.WithTimeout(ctx, m.config.Engine.StoreTimeout)
	defer cancel()
	return topology.RecordUnknownOutcome(ctx, m.config.DB, startTS)
}

// HasUnknownOutcome is topology.HasUnknownOutcome with the store timeout.
func (m *Manager) HasUnknownOutcome(ctx context.Context, startTS uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, m.config.Engine.StoreTimeout)
	defer cancel()
	return topology.HasUnknownOutcome(ctx, m.config.DB, startTS)
}
