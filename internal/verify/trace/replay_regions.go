package trace

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/verify/model"
)

// refreshRegions loads the section's regions from PD. It first splits them off
// from all other keys, so that region-wide commands touch no other data.
func (r *run) refreshRegions(ctx context.Context) error {
	return r.retry(ctx, func() error { return r.loadRegions(ctx) })
}

var errSplitNotListed = errors.New("PD does not list the split yet")

// loadRegions looks again right after a split of its own. A backoff in between
// could give the cluster time to merge the new regions again, every time.
func (r *run) loadRegions(ctx context.Context) error {
	err := r.loadOrSplitRegions(ctx)
	splitBackoff := retry.Backoff{InitialDelay: time.Millisecond, MaxDelay: 8 * time.Millisecond}
	for attempt := 0; attempt < 4 && errors.Is(err, errSplitNotListed) && splitBackoff.Sleep(ctx, attempt) == nil; attempt++ {
		err = r.loadOrSplitRegions(ctx)
	}
	return err
}

func (r *run) loadOrSplitRegions(ctx context.Context) error {
	start, end := model.EncodeKey(r.prefix), model.EncodeKey(r.getPrefixEnd())
	regions, err := r.cluster.ScanRegions(ctx, start, end)
	if err != nil {
		return err
	}
	for index, region := range regions {
		if region.Leader.GetId() == 0 || (index > 0 && !bytes.Equal(regions[index-1].Meta.EndKey, region.Meta.StartKey)) {
			return fmt.Errorf("region %d has no leader or does not adjoin its neighbour", region.Meta.Id)
		}
	}
	if len(regions) == 0 {
		return errors.New("PD lists no region for the key range")
	}
	for _, region := range regions {
		split := &kvrpcpb.SplitRegionRequest{}
		for _, bound := range [][]byte{r.prefix, r.getPrefixEnd()} {
			if encoded := model.EncodeKey(bound); region.Contains(encoded) && !bytes.Equal(encoded, region.Meta.StartKey) {
				split.SplitKeys = append(split.SplitKeys, bound)
			}
		}
		if len(split.SplitKeys) > 0 {
			return errors.Join(errSplitNotListed, r.sendToRegion(ctx, split, region))
		}
	}
	if !bytes.Equal(regions[0].Meta.StartKey, start) || !bytes.Equal(regions[len(regions)-1].Meta.EndKey, end) {
		return errors.New("PD's regions do not cover the key range")
	}
	r.regions = regions
	for _, candidate := range r.candidates {
		candidate.SetRegions(regions)
	}
	return nil
}

// sendToRegion sends a request of the replayer's own, which must succeed.
func (r *run) sendToRegion(ctx context.Context, request proto.Message, region model.Region) error {
	call := newCall(request, region, "")
	return r.sendToStore(ctx, call.Request, call.StoreID)
}

func (r *run) sendToStore(ctx context.Context, request proto.Message, storeID uint64) error {
	response, err := r.cluster.Send(ctx, storeID, request, TransportUnary)
	if err == nil && hasError(response) {
		return fmt.Errorf("%T: %s", request, encodeMessage(response))
	}
	return err
}

// awaitSplit waits until PD lists a region that starts at each new bound.
func (r *run) awaitSplit(ctx context.Context, response *kvrpcpb.SplitRegionResponse) error {
	return r.retry(ctx, func() error {
		if err := r.loadRegions(ctx); err != nil {
			return err
		}
		for _, part := range response.Regions {
			if findRegion(r.regions, part.StartKey).Meta.RegionEpoch.Version < part.GetRegionEpoch().GetVersion() {
				return fmt.Errorf("PD does not list the new region %d", part.Id)
			}
		}
		return nil
	})
}

func (r *run) transferLeader(ctx context.Context, step Step) error {
	key := r.mapRouteKey(step)
	old := findRegion(r.regions, key)
	if len(old.Meta.Peers) < 2 || r.candidates[0].IsInFlashback(old.Meta.Id) {
		return nil
	}
	r.Stats.MoveCount++
	return r.retry(ctx, func() error {
		current := findRegion(r.regions, key)
		// PD refuses a second operator while the first one runs.
		startErr := r.cluster.TransferLeader(ctx, current.Meta.Id, getNextPeer(current).StoreId)
		if err := r.loadRegions(ctx); err != nil || findRegion(r.regions, key).Leader.StoreId != old.Leader.StoreId {
			return err
		}
		return errors.Join(fmt.Errorf("the leader of region %d has not moved", current.Meta.Id), startErr)
	})
}

// regionMerger is a Cluster that can merge regions. On any other, merge_region does nothing.
type regionMerger interface {
	// MergeRegions only has to start the merge.
	MergeRegions(ctx context.Context, sourceID, targetID uint64) error
}

// mergeRegion ends when the bound between the routed region and its target is gone.
func (r *run) mergeRegion(ctx context.Context, step Step) error {
	merger, canMerge := r.cluster.(regionMerger)
	if !canMerge || len(r.regions) < 2 || slices.ContainsFunc(r.regions, func(region model.Region) bool { return r.candidates[0].IsInFlashback(region.Meta.Id) }) {
		return nil
	}
	r.Stats.MergeCount++
	source := findRegion(r.regions, r.mapRouteKey(step))
	sourceKey, targetKey := source.Meta.StartKey, findMergeTarget(r.regions, source).Meta.StartKey
	return r.retry(ctx, func() error {
		err := r.loadRegions(ctx)
		sourceID, targetID := findRegion(r.regions, sourceKey).Meta.Id, findRegion(r.regions, targetKey).Meta.Id
		if err != nil || sourceID == targetID {
			return err
		}
		return errors.Join(fmt.Errorf("region %d has not merged into region %d", sourceID, targetID), merger.MergeRegions(ctx, sourceID, targetID))
	})
}

// maxRawBoundBytes is TiKV's max-key-size, which applies to the bounds of a RawDeleteRange.
const maxRawBoundBytes = 8192

// deleteData removes the section's keys, whose locks would otherwise hold back
// garbage collection. The empty regions are left for the cluster to merge.
func (r *run) deleteData(ctx context.Context) error {
	var rawFamilies []string
	hasFlashback := false
	for _, step := range r.section {
		if request, isRaw := step.Request.(interface{ GetCf() string }); isRaw && slices.Contains([]string{"", "default", "lock", "write"}, request.GetCf()) {
			rawFamilies = append(rawFamilies, request.GetCf())
		}
		hasFlashback = hasFlashback || step.Op == "prepare_flashback"
	}
	slices.Sort(rawFamilies)
	rawFamilies = slices.Compact(rawFamilies)
	err := r.retry(ctx, func() error {
		err := r.loadRegions(ctx)
		if err != nil {
			return err
		}
		for _, region := range r.regions {
			if hasFlashback {
				// No key has changed since the highest version, so this only clears the mark.
				request := &kvrpcpb.FlashbackToVersionRequest{StartKey: decodeStartKey(region), Version: model.MaxTimestamp, CommitTs: 1}
				err = errors.Join(err, r.sendToRegion(ctx, request, region))
			}
			if max(len(region.Meta.StartKey), len(region.Meta.EndKey)) > maxRawBoundBytes {
				continue // No raw deletion can name this region's bounds. Raw rows hold nothing back.
			}
			for _, family := range rawFamilies {
				request := &kvrpcpb.RawDeleteRangeRequest{StartKey: region.Meta.StartKey, EndKey: region.Meta.EndKey, Cf: family}
				err = errors.Join(err, r.sendToRegion(ctx, request, region))
			}
		}
		_, destroyErr := r.broadcast(ctx, &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: r.prefix, EndKey: r.getPrefixEnd()})
		return errors.Join(err, destroyErr)
	})
	if err != nil {
		return fmt.Errorf("delete the keys with the prefix %x: %w", r.prefix, err)
	}
	return nil
}

// decodeStartKey returns the raw key at which a region starts.
func decodeStartKey(region model.Region) []byte {
	var key []byte
	for group := range slices.Chunk(region.Meta.StartKey, prefixBytes+1) {
		key = append(key, group[:max(0, len(group)-1-int(0xff-group[len(group)-1]))]...)
	}
	return key
}

// awaitFlashbackMark gives the leader up to a second to show the model's mark,
// because TiKV replies to a flashback command before its readers see the change.
func (r *run) awaitFlashbackMark(ctx context.Context, region model.Region) {
	call := newCall(&kvrpcpb.MvccGetByKeyRequest{Key: decodeStartKey(region)}, region, "")
	for backoff := newBackoff(time.Second); ; {
		response, _ := r.cluster.Send(ctx, call.StoreID, call.Request, TransportUnary)
		if isMarked := getRegionError(response).GetFlashbackInProgress() != nil; isMarked == r.candidates[0].IsInFlashback(region.Meta.Id) || !backoff.wait(ctx) {
			return
		}
	}
}

// awaitFollowers sends each follower a replica read, which waits until it has applied
// all writes. UnsafeDestroyRange bypasses Raft, so a write applied later would survive it.
func (r *run) awaitFollowers(ctx context.Context) {
	for _, region := range r.regions {
		for _, peer := range region.Meta.Peers {
			read := &kvrpcpb.BatchGetRequest{Context: &kvrpcpb.Context{ReplicaRead: true}, Version: 1}
			for backoff := newBackoff(time.Second); peer.Id != region.Leader.Id && backoff.wait(ctx); {
				if r.sendToRegion(ctx, read, model.Region{Meta: region.Meta, Leader: peer}) == nil {
					break
				}
			}
		}
	}
}

// broadcast sends UnsafeDestroyRange to every store, as client-go does.
func (r *run) broadcast(ctx context.Context, request proto.Message) (proto.Message, error) {
	storeIDs, err := r.cluster.ListStores(ctx)
	for _, storeID := range storeIDs {
		err = errors.Join(err, r.sendToStore(ctx, request, storeID))
	}
	return &kvrpcpb.UnsafeDestroyRangeResponse{}, err
}
