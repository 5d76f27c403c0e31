package pdgrpc

import (
	"bytes"
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

// termRouter is the routing table of one term.
type termRouter struct {
	*routing.Router
	term *election.Term
}

// confirmRead follows a read of regions. A table that was read after its term
// may be ahead of the successor's, whose answers would then go back in epoch.
func (r *termRouter) confirmRead(ctx context.Context) error {
	return convertError(r.term.ConfirmLease(ctx))
}

// getRouter checks a request and returns the routing table with the response's
// header. The table is nil if the header or the error reports a failure.
func (s *pdService) getRouter(ctx context.Context, header *pdpb.RequestHeader) (*termRouter, *pdpb.ResponseHeader, error) {
	leadership, err := s.getLeadership(header)
	if err != nil {
		return nil, nil, err
	}
	router, err := leadership.GetRouter(ctx)
	if err != nil {
		return nil, nil, convertError(err)
	}
	if !router.IsBootstrapped() {
		return nil, s.newErrorHeader(pdpb.ErrorType_NOT_BOOTSTRAPPED, "cluster is not bootstrapped"), nil
	}
	return &termRouter{Router: router, term: leadership.Term}, s.header, nil
}

// IsBootstrapped reports whether an adapter has created the first region.
func (s *pdService) IsBootstrapped(ctx context.Context, request *pdpb.IsBootstrappedRequest) (*pdpb.IsBootstrappedResponse, error) {
	router, _, err := s.getRouter(ctx, request.Header)
	return &pdpb.IsBootstrappedResponse{Header: s.header, Bootstrapped: router != nil}, err
}

// GetClusterConfig returns the cluster ID and the peer count of a region.
func (s *pdService) GetClusterConfig(ctx context.Context, request *pdpb.GetClusterConfigRequest) (*pdpb.GetClusterConfigResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router == nil {
		return &pdpb.GetClusterConfigResponse{Header: header}, err
	}
	cluster := &metapb.Cluster{Id: s.node.ClusterID, MaxPeerCount: coordinator.PeerCount}
	return &pdpb.GetClusterConfigResponse{Header: header, Cluster: cluster}, nil
}

// GetStore describes one adapter. client-go matches the text of the error.
func (s *pdService) GetStore(ctx context.Context, request *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router == nil {
		return &pdpb.GetStoreResponse{Header: header}, err
	}
	store, exists, err := coordinator.FindCurrent(ctx, router.Router, func() (routing.StoreStatus, bool) { return router.GetStore(request.StoreId) })
	if err != nil {
		return nil, convertError(err)
	}
	if !exists {
		header = s.newErrorHeader(pdpb.ErrorType_UNKNOWN, fmt.Sprintf("invalid store ID %d, not found", request.StoreId))
	}
	return &pdpb.GetStoreResponse{Header: header, Store: store.Meta, Stats: store.Stats}, nil
}

// GetAllStores lists the adapters.
func (s *pdService) GetAllStores(ctx context.Context, request *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	response := &pdpb.GetAllStoresResponse{Header: header}
	if router == nil {
		return response, err
	}
	for _, store := range router.ListStores() {
		if !request.ExcludeTombstoneStores || store.Meta.State != metapb.StoreState_Tombstone {
			response.Stores = append(response.Stores, store.Meta)
		}
	}
	return response, nil
}

// findRegion answers with a nil region, not an error, if find has no result.
func (s *pdService) findRegion(
	ctx context.Context, requestHeader *pdpb.RequestHeader, find func(*routing.Router) (routing.Route, bool),
) (*pdpb.GetRegionResponse, error) {
	router, header, err := s.getRouter(ctx, requestHeader)
	if router == nil {
		return &pdpb.GetRegionResponse{Header: header}, err
	}
	route, _, err := coordinator.FindCurrent(ctx, router.Router, func() (routing.Route, bool) { return find(router.Router) })
	if err != nil {
		return nil, convertError(err)
	}
	return &pdpb.GetRegionResponse{Header: header, Region: route.Region, Leader: route.Leader, DownPeers: route.DownPeers}, router.confirmRead(ctx)
}

// GetRegion returns the region that holds a key.
func (s *pdService) GetRegion(ctx context.Context, request *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return s.findRegion(ctx, request.Header, func(router *routing.Router) (routing.Route, bool) {
		return router.GetRegion(request.RegionKey)
	})
}

// GetPrevRegion returns the region before the one that holds a key.
func (s *pdService) GetPrevRegion(ctx context.Context, request *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return s.findRegion(ctx, request.Header, func(router *routing.Router) (routing.Route, bool) {
		return router.GetPrevRegion(request.RegionKey)
	})
}

// GetRegionByID returns the region with an ID.
func (s *pdService) GetRegionByID(ctx context.Context, request *pdpb.GetRegionByIDRequest) (*pdpb.GetRegionResponse, error) {
	return s.findRegion(ctx, request.Header, func(router *routing.Router) (routing.Route, bool) {
		return router.GetRegionByID(request.RegionId)
	})
}

func convertRoute(route routing.Route) *pdpb.Region {
	converted := &pdpb.Region{Region: route.Region, Leader: route.Leader, DownPeers: route.DownPeers}
	if converted.Leader == nil {
		converted.Leader = &metapb.Peer{}
	}
	return converted
}

// ScanRegions returns the regions of one range, in the current and the legacy fields.
func (s *pdService) ScanRegions(ctx context.Context, request *pdpb.ScanRegionsRequest) (*pdpb.ScanRegionsResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	response := &pdpb.ScanRegionsResponse{Header: header}
	if router == nil {
		return response, err
	}
	for _, route := range router.ScanRegions(request.StartKey, request.EndKey, int(request.Limit)) {
		converted := convertRoute(route)
		response.Regions = append(response.Regions, converted)
		response.RegionMetas = append(response.RegionMetas, converted.Region)
		response.Leaders = append(response.Leaders, converted.Leader)
	}
	return response, router.confirmRead(ctx)
}

// BatchScanRegions returns the regions of several ascending ranges, each once.
// The routing table has no gaps, so ContainAllKeyRange always holds.
func (s *pdService) BatchScanRegions(ctx context.Context, request *pdpb.BatchScanRegionsRequest) (*pdpb.BatchScanRegionsResponse, error) {
	router, header, err := s.getRouter(ctx, request.Header)
	if router == nil {
		return &pdpb.BatchScanRegionsResponse{Header: header}, err
	}
	if problem := validateRanges(request.Ranges); problem != "" {
		return &pdpb.BatchScanRegionsResponse{Header: s.newErrorHeader(pdpb.ErrorType_UNKNOWN, problem)}, nil
	}
	response := &pdpb.BatchScanRegionsResponse{Header: header}
	for _, route := range scanRanges(router, request.Ranges, int(request.Limit)) {
		response.Regions = append(response.Regions, convertRoute(route))
	}
	return response, router.confirmRead(ctx)
}

// validateRanges returns PD's message for ranges that are not ascending, or "".
func validateRanges(ranges []*pdpb.KeyRange) string {
	for index, keys := range ranges {
		if index > 0 && bytes.Compare(keys.StartKey, ranges[index-1].EndKey) < 0 {
			return "invalid key range, ranges overlapped"
		}
		if len(keys.EndKey) > 0 && bytes.Compare(keys.StartKey, keys.EndKey) > 0 {
			return "invalid key range, start key > end key"
		}
	}
	return ""
}

// scanRanges returns disjoint ascending regions; a limit of 0 or less means all.
func scanRanges(router *termRouter, ranges []*pdpb.KeyRange, limit int) []routing.Route {
	var routes []routing.Route
	// coveredEnd is the end key of the last region in routes.
	var coveredEnd []byte
	for _, keys := range ranges {
		startKey := keys.StartKey
		if bytes.Compare(startKey, coveredEnd) < 0 {
			startKey = coveredEnd
			if len(keys.EndKey) > 0 && bytes.Compare(keys.EndKey, startKey) <= 0 {
				continue
			}
		}
		found := router.ScanRegions(startKey, keys.EndKey, limit-len(routes))
		if len(found) == 0 {
			continue
		}
		// A merge between two scans makes the new region overlap earlier results.
		for len(routes) > 0 && bytes.Compare(routes[len(routes)-1].Region.EndKey, found[0].Region.StartKey) > 0 {
			routes = routes[:len(routes)-1]
		}
		routes = append(routes, found...)
		coveredEnd = routes[len(routes)-1].Region.EndKey
		if len(coveredEnd) == 0 || len(routes) == limit {
			break
		}
	}
	return routes
}
