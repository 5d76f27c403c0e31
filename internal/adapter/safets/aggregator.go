package safets

import (
	"context"
	"math"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Aggregator combines the adapters' reports into the cluster's safe timestamp.
// Several may run at once, since each stores only true bounds.
type Aggregator struct {
	DB kv.DB
	// RefreshTopology returns a topology with at least the given sequence number.
	RefreshTopology func(ctx context.Context, sequence uint64) (*topology.Topology, error)

	bounds keyBounds
}

// keyBounds assigns a safe timestamp to every key.
type keyBounds struct {
	// moved holds, in key order, the regions that their owner's report did not cover.
	moved []topology.HeldSpan
	// otherSafeTS applies to all other keys.
	otherSafeTS uint64
}

// Aggregate raises the stored safe timestamp. Calls must not overlap.
func (a *Aggregator) Aggregate(ctx context.Context) error {
	records, err := topology.ReadSafeTSRecords(ctx, a.DB)
	if err != nil || len(records.Reports) == 0 {
		return err
	}
	view, err := a.RefreshTopology(ctx, records.GetSequence())
	if err != nil {
		return err
	}
	return topology.RaiseClusterSafeTS(ctx, a.DB, a.applyReports(view, records.Reports))
}

// applyReports updates a.bounds and returns their minimum. A region that has moved
// since its owner's report keeps its bound from the previous call, so a steady
// stream of moves delays the result by a round and does not stop it.
func (a *Aggregator) applyReports(view *topology.Topology, reports map[uint64]topology.SafeTSReport) uint64 {
	next := keyBounds{otherSafeTS: math.MaxUint64}
	movedSafeTS := uint64(math.MaxUint64)
	for region := range view.ScanRegions(nil, nil) {
		if report := reports[region.OwnerStoreID]; report.Covers(region) {
			next.otherSafeTS = min(next.otherSafeTS, report.SafeTS)
			continue
		}
		safeTS := topology.GetOverlappingSafeTS(a.bounds.moved, a.bounds.otherSafeTS, region)
		next.moved = append(next.moved, topology.HeldSpan{StartKey: region.StartKey, EndKey: region.EndKey, SafeTS: safeTS})
		movedSafeTS = min(movedSafeTS, safeTS)
	}
	a.bounds = next
	return min(next.otherSafeTS, movedSafeTS)
}
