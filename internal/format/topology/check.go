package topology

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// CheckReport is the result of Check.
type CheckReport struct {
	RegionCount, AdapterCount int
	// Problems describes each violated invariant. It holds no row keys.
	Problems []string
}

// Check verifies the stored topology: the regions cover the key space exactly
// with valid bounds, ids are unique, owners and peers exist, and the fence keys
// agree with the adapter records. The cluster may be running. An error means
// that the check could not be made.
func Check(ctx context.Context, db kv.DB) (CheckReport, error) {
	var snapshot *delta
	var fences []kv.Pair
	err := retryTransient(ctx, func() (err error) {
		var version kv.Version
		if snapshot, version, err = readSnapshot(ctx, db); err == nil {
			fences, err = readRange(ctx, db, version, makePrefixRange(fencePrefix), 0)
		}
		return err
	})
	if errors.Is(err, ErrCorrupt) {
		return CheckReport{Problems: []string{err.Error()}}, nil
	} else if err != nil {
		return CheckReport{}, err
	}
	checker := checker{header: snapshot.header, adapters: map[uint64]*Adapter{}, usedIDs: map[uint64]bool{}}
	checker.checkAdapters(snapshot.adapters, fences)
	checker.checkRegions(snapshot.regions)
	return CheckReport{RegionCount: len(snapshot.regions), AdapterCount: len(snapshot.adapters), Problems: checker.problems}, nil
}

type checker struct {
	header   header
	adapters map[uint64]*Adapter
	usedIDs  map[uint64]bool
	problems []string
}

func (c *checker) addProblem(format string, arguments ...any) {
	c.problems = append(c.problems, fmt.Sprintf(format, arguments...))
}

func (c *checker) checkID(kind string, id uint64) {
	if id == 0 || id > c.header.lastID || c.usedIDs[id] {
		c.addProblem("%s id %d is zero, used twice or above the last allocated id %d", kind, id, c.header.lastID)
	}
	c.usedIDs[id] = true
}

func (c *checker) checkAdapters(adapters []*Adapter, fences []kv.Pair) {
	fenceValues := map[uint64][]byte{}
	for _, fence := range fences {
		fenceValues[parseKeyNumber(fence.Key)] = fence.Value
	}
	addresses := map[string]bool{}
	for _, adapter := range adapters {
		c.adapters[adapter.StoreID] = adapter
		c.checkID("store", adapter.StoreID)
		c.checkID("incarnation", adapter.Incarnation)
		if adapter.State != AdapterRemoved {
			if addresses[adapter.Address] {
				c.addProblem("address %s has two store ids", adapter.Address)
			}
			addresses[adapter.Address] = true
		}
		if adapter.HoldsFence() {
			if !bytes.Equal(fenceValues[adapter.StoreID], FenceValue(adapter.Incarnation)) {
				c.addProblem("fence of store %d does not hold incarnation %d", adapter.StoreID, adapter.Incarnation)
			}
			delete(fenceValues, adapter.StoreID)
		}
	}
	for storeID := range fenceValues {
		c.addProblem("store %d is revoked or unknown but has a fence", storeID)
	}
}

func (c *checker) checkRegions(regions []*Region) {
	if len(regions) == 0 {
		if len(c.adapters) > 0 {
			c.addProblem("adapters are registered but there is no region")
		}
		return
	}
	slices.SortFunc(regions, func(a, b *Region) int {
		return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), cmp.Compare(a.ID, b.ID))
	})
	if len(regions[0].StartKey) > 0 || len(regions[len(regions)-1].EndKey) > 0 {
		c.addProblem("the regions do not reach both ends of the key space")
	}
	for index, region := range regions {
		if index > 0 && !isLeftNeighbor(regions[index-1], region) {
			c.addProblem("regions %d and %d leave a gap or overlap", regions[index-1].ID, region.ID)
		}
		c.checkRegion(region)
	}
}

func (c *checker) checkRegion(region *Region) {
	c.checkID("region", region.ID)
	if _, _, err := region.DecodeBounds(); err != nil {
		c.addProblem("%v", err)
	}
	if !region.Contains(region.StartKey) {
		c.addProblem("region %d is empty", region.ID)
	}
	if region.Version == 0 || region.ConfVersion == 0 || region.OwnerSequence > c.header.sequence {
		c.addProblem("region %d has a zero epoch or an owner from a future change", region.ID)
	}
	if owner := c.adapters[region.OwnerStoreID]; !region.HasPeer(region.OwnerStoreID) || owner == nil ||
		owner.State == AdapterRemoved && !owner.IsRetired() {
		c.addProblem("owner %d of region %d is not a peer, unknown or removed", region.OwnerStoreID, region.ID)
	}
	if len(region.Peers) > PeerCount {
		c.addProblem("region %d has %d peers", region.ID, len(region.Peers))
	}
	for _, peer := range region.Peers {
		c.checkID("peer", peer.ID)
		if first, _ := region.FindPeer(peer.StoreID); first != peer || c.adapters[peer.StoreID] == nil {
			c.addProblem("peer %d of region %d repeats a store or has an unknown one", peer.ID, region.ID)
		}
	}
}
