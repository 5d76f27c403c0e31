package routing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

const (
	// maxSplitsPerRound and maxMergesPerRound bound the time for which a round
	// delays explicit operations.
	maxSplitsPerRound = 4
	maxMergesPerRound = 4
	// mergeScanLength is the number of regions that one round examines.
	mergeScanLength = 256
)

// runSchedulingRound takes one step of each automatic policy. Without work to
// do, its cost does not depend on the region count.
func (r *Router) runSchedulingRound(ctx context.Context) error {
	if err := r.operationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.operationLock.Release(1)
	err := r.continueDrains(ctx)
	if r.IsSchedulingPaused() || !r.IsBootstrapped() {
		return err
	}
	if refreshErr := r.restrictions.Refresh(ctx, r.config.DB, time.Now()); refreshErr != nil {
		return errors.Join(err, refreshErr)
	}
	return errors.Join(err, r.balanceLoads(ctx), r.splitLargeRegions(ctx), r.balanceCounts(ctx), r.repairPeers(ctx), r.mergeSmallRegions(ctx))
}

// listCandidates returns the adapters that accept regions and show no sign of failure.
func (r *Router) listCandidates(view *topology.Topology) []*topology.Adapter {
	return slices.DeleteFunc(view.ListAdapters(), func(adapter *topology.Adapter) bool {
		return !adapter.AcceptsRegions() || r.stats.copyStore(adapter.StoreID).isFailing(adapter)
	})
}

// continueDrains finishes the drains that an error or a leader change interrupted.
// A drained adapter keeps the regions that failed over to it until another accepts them.
func (r *Router) continueDrains(ctx context.Context) error {
	view := r.Topology()
	var errs []error
	for _, adapter := range view.ListAdapters() {
		if adapter.IsDraining && view.GetCounts(adapter.StoreID).Owned > 0 && len(r.listCandidates(view)) > 0 {
			errs = append(errs, r.evictRegions(ctx, adapter.StoreID))
		}
	}
	return errors.Join(errs...)
}

// splitLargeRegions tries each oversized region once per size report.
func (r *Router) splitLargeRegions(ctx context.Context) error {
	var errs []error
	for _, record := range r.stats.listOversized(r.config.SplitBytes*3/2, maxSplitsPerRound) {
		_, err := r.splitRegion(ctx, "size", record, topology.SplitOperation{PartBytes: r.config.SplitBytes})
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// mergeSmallRegions examines the next few pairs of neighbors.
func (r *Router) mergeSmallRegions(ctx context.Context) error {
	if time.Since(r.stats.startTime) < r.config.MergeDelay || r.restrictions.IsStopped(rules.MergeScheduleLimit) || r.restrictions.IsStopped(rules.MaxMergeRegionSize) {
		return nil
	}
	var left *topology.Region
	scannedCount, mergedCount := 0, 0
	for right := range r.Topology().ScanRegions(r.mergeCursor, nil) {
		if r.mergeCursor = right.StartKey; len(right.EndKey) == 0 {
			r.mergeCursor = nil
		}
		if source, target := r.chooseMerge(left, right); source != nil {
			if err := r.mergeRegions(ctx, source, target); err != nil {
				return err
			}
			right, mergedCount = nil, mergedCount+1
		}
		if left, scannedCount = right, scannedCount+1; scannedCount == mergeScanLength || mergedCount == maxMergesPerRound {
			break
		}
	}
	return nil
}

// chooseMerge returns the smaller and the larger of two neighbors if they should merge.
func (r *Router) chooseMerge(left, right *topology.Region) (source, target *topology.Region) {
	if left == nil || topology.CheckMerge(left, right) != nil {
		return nil, nil
	}
	leftBytes, isLeftMergeable := r.getMergeableSize(left)
	rightBytes, isRightMergeable := r.getMergeableSize(right)
	switch {
	case !isLeftMergeable || !isRightMergeable || min(leftBytes, rightBytes) > r.config.MergeBytes || leftBytes+rightBytes > r.config.SplitBytes:
		return nil, nil
	case r.isMergeDenied(left) || r.isMergeDenied(right):
		return nil, nil
	case leftBytes <= rightBytes:
		return left, right
	}
	return right, left
}

// getMergeableSize returns the size of a region that is old and quiet enough to
// merge. A busy region may have been split for its load.
func (r *Router) getMergeableSize(record *topology.Region) (int64, bool) {
	entry, loads := r.stats.getRegion(record.ID), r.stats.getLoads(record.OwnerStoreID)
	isQuiet := loads.reportCount >= minReportCount && loads.regions[record.ID].Cost() < r.config.MinBalancedLoad/20
	return entry.size.Bytes, isQuiet && entry.size.Version == record.Version && time.Since(entry.boundsTime) >= r.config.MergeDelay
}
