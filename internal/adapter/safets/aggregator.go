package safets

import (
	"bytes"
	"context"
	"math"
	"sort"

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
	moved []movedRegion
	// otherSafeTS applies to all other keys.
	otherSafeTS uint64
}

type movedRegion struct {
	*topology.Region
	safeTS uint64
}

// getSafeTS returns the minimum over the keys of region.
func (b *keyBounds) getSafeTS(region *topology.Region) uint64 {
	first := sort.Search(len(b.moved), func(index int) bool {
		end := b.moved[index].EndKey
		return len(end) == 0 || bytes.Compare(end, region.StartKey) > 0
	})
	safeTS := b.otherSafeTS
	for _, moved := range b.moved[first:] {
		if len(region.EndKey) > 0 && bytes.Compare(moved.StartKey, region.EndKey) >= 0 {
			break
		}
		safeTS = min(safeTS, moved.safeTS)
	}
	return safeTS
}

// Aggregate raises the stored safe timestamp. Calls must not overlap.
func (a *Aggregator) Aggregate(ctx context.Context) error {
	reports, err := topology.ReadSafeTSReports(ctx, a.DB)
	if err != nil || len(reports) == 0 {
		return err
	}
	var sequence uint64
	for _, report := range reports {
		sequence = max(sequence, report.Sequence)
	}
	view, err := a.RefreshTopology(ctx, sequence)
	if err != nil {
		return err
	}
	return topology.RaiseClusterSafeTS(ctx, a.DB, a.applyReports(view, reports))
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
		moved := movedRegion{region, a.bounds.getSafeTS(region)}
		next.moved, movedSafeTS = append(next.moved, moved), min(movedSafeTS, moved.safeTS)
	}
	a.bounds = next
	return min(next.otherSafeTS, movedSafeTS)
}
