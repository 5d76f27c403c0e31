package pdgrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/placement/routing"
)

// maxSplitRetryCount caps the retry limit of a request.
const maxSplitRetryCount = 10

// ScatterRegion spreads regions over the adapters before it returns.
func (s *pdService) ScatterRegion(ctx context.Context, request *pdpb.ScatterRegionRequest) (*pdpb.ScatterRegionResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router == nil {
		return &pdpb.ScatterRegionResponse{Header: header}, err
	}
	if len(request.RegionsId) > 0 {
		percentage, failedIDs, err := scatterRegions(ctx, router, request.RegionsId)
		return &pdpb.ScatterRegionResponse{Header: header, FinishedPercentage: percentage, FailedRegionsId: failedIDs}, err
	}
	err = router.ScatterRegions(ctx, []uint64{cmp.Or(request.RegionId, request.Region.GetId())})
	if errors.Is(err, routing.ErrRegionNotFound) {
		// PD does not fill in the placeholder.
		return &pdpb.ScatterRegionResponse{Header: s.newErrorHeader(pdpb.ErrorType_REGION_NOT_FOUND, "region %d not found")}, nil
	}
	return &pdpb.ScatterRegionResponse{Header: header, FinishedPercentage: 100}, convertError(err)
}

// scatterRegions fails, in PD's words, only if none of the regions exists.
func scatterRegions(ctx context.Context, router *termRouter, regionIDs []uint64) (percentage uint64, failedIDs []uint64, err error) {
	distinctIDs := slices.Compact(slices.Sorted(slices.Values(regionIDs)))
	if slices.ContainsFunc(distinctIDs, func(id uint64) bool { return router.Topology().GetRegion(id) == nil }) {
		if err := router.Refresh(ctx); err != nil {
			return 0, nil, convertError(err)
		}
	}
	var knownIDs []uint64
	for _, id := range distinctIDs {
		if _, exists := router.GetRegionByID(id); exists {
			knownIDs = append(knownIDs, id)
		} else {
			failedIDs = append(failedIDs, id)
		}
	}
	if len(knownIDs) == 0 && len(regionIDs) == 1 {
		return 0, nil, routing.ErrRegionNotFound
	} else if len(knownIDs) == 0 {
		return 0, nil, errors.New("empty region")
	}
	if router.ScatterRegions(ctx, knownIDs) != nil {
		// The error does not say which regions failed.
		for _, id := range knownIDs {
			if ctx.Err() != nil || router.ScatterRegions(ctx, []uint64{id}) != nil {
				failedIDs = append(failedIDs, id)
			}
		}
	}
	return computeFinishedPercentage(len(failedIDs), len(distinctIDs)), failedIDs, nil
}

// computeFinishedPercentage rounds up, and returns 0 for no work, as PD does.
func computeFinishedPercentage(failedCount, totalCount int) uint64 {
	if totalCount == 0 {
		return 0
	}
	return uint64(100 - 100*failedCount/totalCount)
}

// GetOperator finds no operator, because every operation ends within its own
// call. Clients that wait for a scatter take this answer as its completion.
func (s *pdService) GetOperator(ctx context.Context, request *pdpb.GetOperatorRequest) (*pdpb.GetOperatorResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router != nil {
		header = s.newErrorHeader(pdpb.ErrorType_REGION_NOT_FOUND, "Not Found")
	}
	return &pdpb.GetOperatorResponse{Header: header}, err
}

// SplitRegions splits at the given keys and returns the regions that start at them.
func (s *pdService) SplitRegions(ctx context.Context, request *pdpb.SplitRegionsRequest) (*pdpb.SplitRegionsResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router == nil {
		return &pdpb.SplitRegionsResponse{Header: header}, err
	}
	percentage, regionIDs := splitRegions(ctx, router, request.SplitKeys, request.RetryLimit)
	return &pdpb.SplitRegionsResponse{Header: header, FinishedPercentage: percentage, RegionsId: regionIDs}, nil
}

// SplitAndScatterRegions is SplitRegions followed by ScatterRegion.
func (s *pdService) SplitAndScatterRegions(
	ctx context.Context, request *pdpb.SplitAndScatterRegionsRequest,
) (*pdpb.SplitAndScatterRegionsResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	response := &pdpb.SplitAndScatterRegionsResponse{Header: header}
	if router == nil {
		return response, err
	}
	response.SplitFinishedPercentage, response.RegionsId = splitRegions(ctx, router, request.SplitKeys, request.RetryLimit)
	response.ScatterFinishedPercentage, _, err = scatterRegions(ctx, router, response.RegionsId)
	return response, err
}

// splitRegions counts a key that already starts a region as failed, as PD does.
func splitRegions(ctx context.Context, router *termRouter, keys [][]byte, retryLimit uint64) (percentage uint64, regionIDs []uint64) {
	locateKey := func(key []byte) (regionID uint64, isBoundary bool) {
		route, exists := router.GetRegion(key)
		return route.Region.GetId(), exists && bytes.Equal(route.Region.StartKey, key)
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	keyCount := len(keys)
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		_, isBoundary := locateKey(key)
		return isBoundary
	})
	for range 1 + min(retryLimit, maxSplitRetryCount) {
		keysByRegionID := make(map[uint64][][]byte)
		for _, key := range keys {
			if id, isBoundary := locateKey(key); !isBoundary {
				keysByRegionID[id] = append(keysByRegionID[id], key)
			}
		}
		for regionID, regionKeys := range keysByRegionID {
			// A failure shows in the percentage, which is all that PD reports.
			_, _ = router.SplitRegion(ctx, regionID, regionKeys)
		}
	}
	for _, key := range keys {
		if id, isBoundary := locateKey(key); isBoundary {
			regionIDs = append(regionIDs, id)
		}
	}
	return computeFinishedPercentage(keyCount-len(regionIDs), keyCount), regionIDs
}

// AllocID returns an ID from the sequence of region, peer and store IDs. It needs no adapter.
func (s *pdService) AllocID(ctx context.Context, request *pdpb.AllocIDRequest) (*pdpb.AllocIDResponse, error) {
	leadership, err := s.getLeadership(request.Header)
	if err != nil {
		return nil, err
	}
	router, err := leadership.GetRouter(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	id, err := router.AllocateID(ctx)
	return &pdpb.AllocIDResponse{Header: s.header, Id: id}, convertError(err)
}
