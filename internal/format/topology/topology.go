package topology

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const treeDegree = 32

// Topology is an immutable snapshot of all regions and adapters. Successive
// snapshots share structure, so a Change costs its own size. The regions cover
// the key space without gap or overlap from the first registration on.
type Topology struct {
	header header
	// storeVersion is a version at which the store held exactly this topology.
	storeVersion kv.Version
	byID         *btree.BTreeG[regionEntry]
	byStartKey   *btree.BTreeG[*Region]
	adapters     map[uint64]*Adapter
	counts       map[uint64]Counts
	superseded   chan struct{}
}

// regionEntry keeps the id in the tree node, to spare a pointer load per comparison.
type regionEntry struct {
	id     uint64
	region *Region
}

// Counts are the numbers of regions that an adapter owns and is a peer of.
type Counts struct {
	Owned, Peers int
}

func newEmptyTopology() *Topology {
	return &Topology{
		byID:       btree.NewG(treeDegree, func(a, b regionEntry) bool { return a.id < b.id }),
		byStartKey: btree.NewG(treeDegree, func(a, b *Region) bool { return bytes.Compare(a.StartKey, b.StartKey) < 0 }),
		adapters:   map[uint64]*Adapter{},
		counts:     map[uint64]Counts{},
		superseded: make(chan struct{}),
	}
}

// applyDeltas returns the topology after the deltas. Calls on snapshots that
// share trees must not run concurrently; readers may.
func (t *Topology) applyDeltas(deltas ...*delta) *Topology {
	next := &Topology{
		header: t.header, storeVersion: t.storeVersion,
		byID: t.byID.Clone(), byStartKey: t.byStartKey.Clone(),
		adapters: maps.Clone(t.adapters), counts: maps.Clone(t.counts),
		superseded: make(chan struct{}),
	}
	for _, d := range deltas {
		next.header = d.header
		for _, adapter := range d.adapters {
			next.adapters[adapter.StoreID] = adapter
		}
		// All removals come first, because a start key can pass to another region.
		for _, id := range d.deletedRegionIDs {
			if entry, found := next.byID.Delete(regionEntry{id: id}); found {
				next.byStartKey.Delete(entry.region)
				addCounts(next.counts, entry.region, -1)
			}
		}
		for _, region := range d.regions {
			if previous, found := next.byID.ReplaceOrInsert(regionEntry{region.ID, region}); found {
				if !bytes.Equal(previous.region.StartKey, region.StartKey) {
					next.byStartKey.Delete(previous.region)
				}
				addCounts(next.counts, previous.region, -1)
			}
		}
		for _, region := range d.regions {
			next.byStartKey.ReplaceOrInsert(region)
			addCounts(next.counts, region, 1)
		}
	}
	return next
}

func addCounts(countsByStore map[uint64]Counts, region *Region, increment int) {
	for _, peer := range region.Peers {
		counts := countsByStore[peer.StoreID]
		counts.Peers += increment
		if peer.StoreID == region.OwnerStoreID {
			counts.Owned += increment
		}
		countsByStore[peer.StoreID] = counts
	}
}

// Sequence returns the number of changes that the topology includes.
func (t *Topology) Sequence() uint64 { return t.header.sequence }

// StoreVersion returns a version at which the store held exactly this topology,
// and so the fence of every adapter that holds one here.
func (t *Topology) StoreVersion() kv.Version { return t.storeVersion }

// IsSchedulingPaused reports whether automatic splits, merges and moves are off.
func (t *Topology) IsSchedulingPaused() bool { return t.header.isSchedulingPaused }

// ClusterFormat returns the format in which adapters write.
func (t *Topology) ClusterFormat() uint64 { return uint64(t.header.clusterFormat) }

// HasFormat3 reports whether format 3 is active: no node of an older release can write any more.
// Once true, it stays true.
func (t *Topology) HasFormat3() bool { return t.ClusterFormat() >= mvcc.FormatVersion3 }

// HasFormat4 is HasFormat3 for format 4, which excludes release 0.5.0.
func (t *Topology) HasFormat4() bool { return t.ClusterFormat() >= mvcc.FormatVersion4 }

// Superseded returns a channel that is closed once the Catalog has a topology
// with a higher sequence number.
func (t *Topology) Superseded() <-chan struct{} { return t.superseded }

// RegionCount returns the number of regions.
func (t *Topology) RegionCount() int { return t.byID.Len() }

// AdapterCount returns the number of adapters, in any state.
func (t *Topology) AdapterCount() int { return len(t.adapters) }

// GetCounts returns the region counts of the adapter storeID.
func (t *Topology) GetCounts(storeID uint64) Counts { return t.counts[storeID] }

// GetRegion returns the region with the given id, or nil.
func (t *Topology) GetRegion(id uint64) *Region {
	entry, _ := t.byID.Get(regionEntry{id: id})
	return entry.region
}

// FindRegion returns the region that holds the memcomparable key. It returns
// nil only before the first registration.
func (t *Topology) FindRegion(key []byte) *Region {
	var found *Region
	t.byStartKey.DescendLessOrEqual(&Region{StartKey: key}, func(region *Region) bool {
		found = region
		return false
	})
	return found
}

// ScanRegions yields, in key order, the regions that overlap the memcomparable
// range [start, end). An empty end is unbounded.
func (t *Topology) ScanRegions(start, end []byte) iter.Seq[*Region] {
	return func(yield func(*Region) bool) {
		if first := t.FindRegion(start); first != nil {
			t.byStartKey.AscendGreaterOrEqual(first, func(region *Region) bool {
				return (len(end) == 0 || bytes.Compare(region.StartKey, end) < 0) && yield(region)
			})
		}
	}
}

// ScanRegionsBefore yields the regions to the left of from, nearest first.
func (t *Topology) ScanRegionsBefore(from *Region) iter.Seq[*Region] {
	return func(yield func(*Region) bool) {
		t.byStartKey.DescendLessOrEqual(from, func(region *Region) bool {
			return region.ID == from.ID || yield(region)
		})
	}
}

// ListOwnedRegions returns the regions of ScanRegions that storeID owns.
func (t *Topology) ListOwnedRegions(storeID uint64, start, end []byte) []*Region {
	var owned []*Region
	for region := range t.ScanRegions(start, end) {
		if len(owned) == t.counts[storeID].Owned {
			break
		}
		if region.OwnerStoreID == storeID {
			owned = append(owned, region)
		}
	}
	return owned
}

// GetAdapter returns the adapter with the given store id, or nil.
func (t *Topology) GetAdapter(storeID uint64) *Adapter { return t.adapters[storeID] }

// FindAdapter returns the adapter at address that is not removed, or nil. Data of
// format 2 can have two; the one with the higher store ID is valid.
func (t *Topology) FindAdapter(address string) (newest *Adapter) {
	for _, adapter := range t.adapters {
		if adapter.Address == address && adapter.State != AdapterRemoved && (newest == nil || adapter.StoreID > newest.StoreID) {
			newest = adapter
		}
	}
	return newest
}

// ListAdapters returns all adapters, removed ones too, ordered by store id.
func (t *Topology) ListAdapters() []*Adapter {
	return slices.SortedFunc(maps.Values(t.adapters), func(a, b *Adapter) int { return cmp.Compare(a.StoreID, b.StoreID) })
}

// IsFenceHeld reports whether incarnation holds the fence of storeID.
func (t *Topology) IsFenceHeld(storeID, incarnation uint64) bool {
	adapter := t.adapters[storeID]
	return adapter.HoldsFence() && adapter.Incarnation == incarnation
}

// IsIncarnationRevoked reports whether incarnation can never write again. It is
// false for an incarnation that registered after this snapshot.
func (t *Topology) IsIncarnationRevoked(incarnation uint64) bool {
	for _, adapter := range t.adapters {
		if adapter.Incarnation == incarnation {
			return !adapter.HoldsFence()
		}
	}
	return incarnation <= t.header.lastID
}
