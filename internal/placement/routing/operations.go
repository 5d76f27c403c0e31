package routing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// maxConcurrentOperations bounds the adapters that compete for the next
	// sequence number, since the regions of the losers stay blocked.
	maxConcurrentOperations = 2
	// maxTransferRegions bounds the size of one transfer request.
	maxTransferRegions = 8192
)

var (
	// ErrRegionNotFound means that no region has the given id.
	ErrRegionNotFound = errors.New("region not found")
	// ErrStoreNotFound means that no adapter has the given store id.
	ErrStoreNotFound = errors.New("store not found")
	// ErrInvalidOperation means that the operation is impossible in the current
	// topology and was not applied.
	ErrInvalidOperation = errors.New("invalid operation")
)

// runOperation runs an explicit operation on a fresh topology, between rounds
// of automatic scheduling.
func (r *Router) runOperation(ctx context.Context, operation func(*topology.Topology) error) error {
	if err := r.operationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.operationLock.Release(1)
	view, err := r.catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	return operation(view)
}

func findRegion(view *topology.Topology, id uint64) (*topology.Region, error) {
	if record := view.GetRegion(id); record != nil {
		return record, nil
	}
	return nil, fmt.Errorf("%w: %d", ErrRegionNotFound, id)
}

func findAdapter(view *topology.Topology, storeID uint64) (*topology.Adapter, error) {
	if adapter := view.GetAdapter(storeID); adapter != nil && !isTombstone(adapter) {
		return adapter, nil
	}
	return nil, fmt.Errorf("%w: %d", ErrStoreNotFound, storeID)
}

// TransferLeader makes the adapter storeID the region's owner, and a peer if it is none.
func (r *Router) TransferLeader(ctx context.Context, regionID, storeID uint64) error {
	return r.runOperation(ctx, func(view *topology.Topology) error {
		if _, err := findRegion(view, regionID); err != nil {
			return err
		}
		if _, err := findAdapter(view, storeID); err != nil {
			return err
		}
		if r.stats.copyStore(storeID).isUnreachable {
			return fmt.Errorf("%w: placement cannot reach store %d", ErrInvalidOperation, storeID)
		}
		return r.transferRegions(ctx, "manual", map[uint64]uint64{regionID: storeID})
	})
}

// transferRegions asks the owners to hand each region to its destination store,
// and fails unless all did.
func (r *Router) transferRegions(ctx context.Context, reason string, destinations map[uint64]uint64) error {
	view := r.Topology()
	idsByOwner := map[uint64][]uint64{}
	for id, storeID := range destinations {
		if record := view.GetRegion(id); record != nil && record.OwnerStoreID != storeID {
			idsByOwner[record.OwnerStoreID] = append(idsByOwner[record.OwnerStoreID], id)
		}
	}
	var transfers errgroup.Group
	transfers.SetLimit(maxConcurrentOperations)
	for owner, ids := range idsByOwner {
		transfers.Go(func() error {
			for batch := range slices.Chunk(ids, maxTransferRegions) {
				if err := r.transferBatch(ctx, owner, batch, destinations); err != nil {
					return err
				}
				scheduledRegions.WithLabelValues(reason).Add(float64(len(batch)))
			}
			return nil
		})
	}
	return transfers.Wait()
}

func (r *Router) transferBatch(ctx context.Context, owner uint64, ids []uint64, destinations map[uint64]uint64) error {
	transfer := &topology.TransferOperation{Destinations: make(map[uint64]uint64, len(ids)), Sequence: r.Topology().Sequence()}
	for _, id := range ids {
		transfer.Destinations[id] = destinations[id]
	}
	if _, err := r.execute(ctx, owner, &topology.Operation{Transfer: transfer}); err != nil {
		return err
	}
	view := r.Topology()
	for _, id := range ids {
		if record := view.GetRegion(id); record != nil && record.OwnerStoreID != destinations[id] {
			return fmt.Errorf("%w: region %d changed owner, or store %d is not running or is draining", ErrInvalidOperation, id, destinations[id])
		}
	}
	return nil
}

// SplitRegion splits the region at the memcomparable keys, or in half if there
// are none. It returns the parts from left to right.
func (r *Router) SplitRegion(ctx context.Context, regionID uint64, keys [][]byte) (routes []Route, err error) {
	err = r.runOperation(ctx, func(view *topology.Topology) error {
		record, err := findRegion(view, regionID)
		if err != nil {
			return err
		}
		result, err := r.splitRegion(ctx, "manual", record, topology.SplitOperation{Keys: keys})
		if err != nil {
			return err
		}
		for _, id := range result.RegionIDs {
			if route, found := r.GetRegionByID(id); found {
				routes = append(routes, route)
			}
		}
		return nil
	})
	return routes, err
}

func (r *Router) splitRegion(ctx context.Context, reason string, record *topology.Region, split topology.SplitOperation) (*topology.OperationResult, error) {
	split.RegionID, split.Version = record.ID, record.Version
	result, err := r.execute(ctx, record.OwnerStoreID, &topology.Operation{Split: &split})
	if err == nil && len(result.RegionIDs) > 0 {
		scheduledRegions.WithLabelValues(reason + "_split").Inc()
	}
	return result, err
}

// MergeRegions merges the source region into its neighbor, the target.
func (r *Router) MergeRegions(ctx context.Context, sourceID, targetID uint64) error {
	return r.runOperation(ctx, func(view *topology.Topology) error {
		source, sourceErr := findRegion(view, sourceID)
		target, targetErr := findRegion(view, targetID)
		if err := errors.Join(sourceErr, targetErr); err != nil {
			return err
		}
		return r.mergeRegions(ctx, source, target)
	})
}

func (r *Router) mergeRegions(ctx context.Context, source, target *topology.Region) error {
	if err := topology.CheckMerge(source, target); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOperation, err)
	}
	if err := r.transferRegions(ctx, "merge_transfer", map[uint64]uint64{source.ID: target.OwnerStoreID}); err != nil {
		return err
	}
	_, err := r.execute(ctx, target.OwnerStoreID, &topology.Operation{Merge: &topology.MergeOperation{SourceID: source.ID, TargetID: target.ID}})
	if err == nil {
		scheduledRegions.WithLabelValues("merge").Inc()
	}
	return err
}

// ScatterRegions assigns the regions to the adapters in turn. The rotation
// continues across calls, because client-go scatters one region at a time.
func (r *Router) ScatterRegions(ctx context.Context, regionIDs []uint64) error {
	if err := r.operationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.operationLock.Release(1)
	// Any owner is a valid result, so only a refusal needs a fresh topology.
	err := r.scatterRegions(ctx, r.Topology(), regionIDs)
	if !errors.Is(err, ErrRegionNotFound) && !errors.Is(err, ErrInvalidOperation) {
		return err
	}
	view, err := r.catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	return r.scatterRegions(ctx, view, regionIDs)
}

func (r *Router) scatterRegions(ctx context.Context, view *topology.Topology, regionIDs []uint64) error {
	candidates := r.listCandidates(view)
	if len(candidates) == 0 {
		return fmt.Errorf("%w: no store accepts regions", ErrInvalidOperation)
	}
	destinations := make(map[uint64]uint64, len(regionIDs))
	for index, id := range regionIDs {
		if _, err := findRegion(view, id); err != nil {
			return err
		}
		destinations[id] = candidates[(r.scatterIndex+index+1)%len(candidates)].StoreID
	}
	r.scatterIndex = (r.scatterIndex + len(regionIDs)) % len(candidates)
	return r.transferRegions(ctx, "scatter", destinations)
}

// DrainStore moves all regions off the adapter, which receives none until
// ResumeStore, even across restarts. It refuses to drain the last adapter.
func (r *Router) DrainStore(ctx context.Context, storeID uint64) error {
	return r.runOperation(ctx, func(*topology.Topology) error {
		err := r.updateAdapter(ctx, storeID, func(view *topology.Topology, adapter *topology.Adapter) error {
			if !slices.ContainsFunc(view.ListAdapters(), func(other *topology.Adapter) bool {
				return other.StoreID != storeID && other.AcceptsRegions()
			}) {
				return fmt.Errorf("%w: no store other than %d accepts regions", ErrInvalidOperation, storeID)
			}
			adapter.IsDraining = true
			return nil
		})
		for err == nil && r.Topology().GetCounts(storeID).Owned > 0 {
			if err = r.evictRegions(ctx, storeID); err == nil {
				// The regions of a failed adapter move by failover.
				err = clock.Sleep(ctx, detectionInterval)
			}
		}
		return err
	})
}

// evictRegions asks a running adapter to hand over all regions that it owns now.
func (r *Router) evictRegions(ctx context.Context, storeID uint64) error {
	view := r.Topology()
	candidates := r.listCandidates(view)
	if len(candidates) == 0 {
		return fmt.Errorf("%w: no store can take the regions of store %d", ErrInvalidOperation, storeID)
	}
	if !view.GetAdapter(storeID).HoldsFence() {
		return nil
	}
	destinations := r.planSuccessors(view.ListOwnedRegions(storeID, nil, nil), candidates)
	defer r.stats.restartLoads(slices.Compact(slices.Sorted(maps.Values(destinations)))...)
	return r.transferRegions(ctx, "drain", destinations)
}

// ResumeStore lets a drained adapter receive regions again.
func (r *Router) ResumeStore(ctx context.Context, storeID uint64) error {
	return r.updateAdapter(ctx, storeID, func(_ *topology.Topology, adapter *topology.Adapter) error {
		adapter.IsDraining = false
		return nil
	})
}

// RemoveStore turns a stopped adapter that owns no region into a tombstone.
func (r *Router) RemoveStore(ctx context.Context, storeID uint64) error {
	return r.updateAdapter(ctx, storeID, func(view *topology.Topology, adapter *topology.Adapter) error {
		if adapter.HoldsFence() || view.GetCounts(storeID).Owned > 0 {
			return fmt.Errorf("%w: store %d is running or owns regions; stop it first", ErrInvalidOperation, storeID)
		}
		adapter.State = topology.AdapterRemoved
		return nil
	})
}

func (r *Router) updateAdapter(ctx context.Context, storeID uint64, update func(*topology.Topology, *topology.Adapter) error) error {
	_, err := r.catalog.Update(ctx, func(change *topology.Change) error {
		_, err := findAdapter(change.Base(), storeID)
		if err == nil {
			change.UpdateAdapter(storeID, func(adapter *topology.Adapter) { err = update(change.Base(), adapter) })
		}
		return err
	})
	return err
}

// SetSchedulingPaused durably turns automatic splits, merges, moves and peer
// changes off or on. It waits for the round in progress. Failover, draining and
// explicit operations continue while paused.
func (r *Router) SetSchedulingPaused(ctx context.Context, isPaused bool) error {
	return r.runOperation(ctx, func(*topology.Topology) error {
		_, err := r.catalog.Update(ctx, func(change *topology.Change) error {
			change.SetSchedulingPaused(isPaused)
			return nil
		})
		return err
	})
}

// AllocateID returns an id that nothing in the cluster has had.
func (r *Router) AllocateID(ctx context.Context) (id uint64, err error) {
	_, err = r.catalog.Update(ctx, func(change *topology.Change) error {
		id = change.AllocateID()
		return nil
	})
	return id, err
}
