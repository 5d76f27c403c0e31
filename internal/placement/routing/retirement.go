package routing

import (
	"context"
	"slices"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// finishRetirements sets AdapterRemoved on the adapters that an earlier release's
// identity reset left revoked. A release of format 1 lists those as live stores.
func (r *Router) finishRetirements(ctx context.Context) error {
	isUnfinished := func(adapter *topology.Adapter) bool {
		return adapter.IsRetired() && adapter.State != topology.AdapterRemoved
	}
	if !slices.ContainsFunc(r.Topology().ListAdapters(), isUnfinished) {
		return nil
	}
	_, err := r.catalog.Update(ctx, func(change *topology.Change) error {
		for _, adapter := range change.Base().ListAdapters() {
			if isUnfinished(adapter) {
				change.Retire(adapter.StoreID)
			}
		}
		return nil
	})
	return err
}
