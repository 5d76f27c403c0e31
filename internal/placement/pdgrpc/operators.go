package pdgrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
		percentage, failedIDs := scatterRegions(ctx, router, request.RegionsId)
		return &pdpb.ScatterRegionResponse{Header: header, FinishedPercentage: percentage, FailedRegionsId: failedIDs}, nil
	}
	regionID := request.RegionId
	err = router.ScatterRegions(ctx, []uint64{regionID})
	if errors.Is(err, routing.ErrRegionNotFound) {
		header = s.newErrorHeader(pdpb.ErrorType_REGION_NOT_FOUND, fmt.Sprintf("region %d not found", regionID))
		return &pdpb.ScatterRegionResponse{Header: header}, nil
	}
	return &pdpb.ScatterRegionResponse{Header: header, FinishedPercentage: 100}, convertError(err)
}

func scatterRegions(ctx context.Context, router *termRouter, regionIDs []uint64) (percentage uint64, failedIDs []uint64) {
	if router.ScatterRegions(ctx, regionIDs) != nil {
		// The error does not say which regions failed.
		for _, id := range regionIDs {
			if ctx.Err() != nil || router.ScatterRegions(ctx, []uint64{id}) != nil {
				failedIDs = append(failedIDs, id)
			}
		}
	}
	return computePercentage(len(regionIDs)-len(failedIDs), len(regionIDs)), failedIDs
}

func computePercentage(finishedCount, totalCount int) uint64 {
	if totalCount == 0 {
		return 100
	}
	return uint64(100 * finishedCount / totalCount)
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
	response.ScatterFinishedPercentage, _ = scatterRegions(ctx, router, response.RegionsId)
	return response, nil
}

func splitRegions(ctx context.Context, router *termRouter, keys [][]byte, retryLimit uint64) (percentage uint64, regionIDs []uint64) {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	for range 1 + min(retryLimit, maxSplitRetryCount) {
		keysByRegionID := make(map[uint64][][]byte)
		for _, key := range keys {
			if route, exists := router.GetRegion(key); exists && !bytes.Equal(route.Region.StartKey, key) {
				keysByRegionID[route.Region.Id] = append(keysByRegionID[route.Region.Id], key)
			}
		}
		for regionID, regionKeys := range keysByRegionID {
			// A failure shows in the percentage, which is all that PD reports.
			_, _ = router.SplitRegion(ctx, regionID, regionKeys)
		}
	}
	for _, key := range keys {
		if route, exists := router.GetRegion(key); exists && bytes.Equal(route.Region.StartKey, key) {
			regionIDs = append(regionIDs, route.Region.Id)
		}
	}
	return computePercentage(len(regionIDs), len(keys)), regionIDs
}

// AllocID returns an ID from the sequence of region, peer and store IDs.
func (s *pdService) AllocID(ctx context.Context, request *pdpb.AllocIDRequest) (*pdpb.AllocIDResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router == nil {
		return &pdpb.AllocIDResponse{Header: header}, err
	}
	id, err := router.AllocateID(ctx)
	return &pdpb.AllocIDResponse{Header: header, Id: id}, convertError(err)
}
