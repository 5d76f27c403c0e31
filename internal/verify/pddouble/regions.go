package pddouble

import (
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

const (
	// commandQueueLength bounds a store's unsent commands. Further ones are dropped and repeated later.
	commandQueueLength = 4096
	maxSplitCount      = 1 << 20
)

// RegionHeartbeat receives the regions that a store leads, and sends it commands.
func (s *Server) RegionHeartbeat(stream pdpb.PD_RegionHeartbeatServer) error {
	commands, result := make(chan *pdpb.RegionHeartbeatResponse, commandQueueLength), make(chan error, 1)
	go func() { result <- s.receiveHeartbeats(stream, commands) }()
	for {
		select {
		case err := <-result:
			return ignoreEOF(err)
		case command := <-commands:
			if err := stream.Send(command); err != nil {
				return err
			}
		}
	}
}

func (s *Server) receiveHeartbeats(stream pdpb.PD_RegionHeartbeatServer, commands chan *pdpb.RegionHeartbeatResponse) error {
	for {
		heartbeat, err := stream.Recv()
		if err != nil {
			return err
		} else if heartbeat.Region == nil || heartbeat.Leader == nil {
			return fmt.Errorf("heartbeat of region %d has no region or no leader", heartbeat.Region.GetId())
		}
		s.mutex.Lock()
		s.getStoreStatus(heartbeat.Leader.StoreId).commands = commands
		if r := s.regions.update(heartbeat); r != nil {
			s.sendCommand(r)
		}
		s.mutex.Unlock()
	}
}

// ReportBuckets discards its stream.
func (s *Server) ReportBuckets(stream pdpb.PD_ReportBucketsServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return stream.SendAndClose(&pdpb.ReportBucketsResponse{Header: s.header})
		}
	}
}

// AskBatchSplit allocates the identifiers of the new regions and their peers.
func (s *Server) AskBatchSplit(_ context.Context, request *pdpb.AskBatchSplitRequest) (*pdpb.AskBatchSplitResponse, error) {
	if request.SplitCount > maxSplitCount {
		return nil, fmt.Errorf("split count is %d, expected at most %d", request.SplitCount, maxSplitCount)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pdpb.AskBatchSplitResponse{Header: s.header}
	for range request.SplitCount {
		ids := &pdpb.SplitID{NewRegionId: s.state.allocateID()}
		for range request.Region.GetPeers() {
			ids.NewPeerIds = append(ids.NewPeerIds, s.state.allocateID())
		}
		response.Ids = append(response.Ids, ids)
	}
	return response, nil
}

// ReportBatchSplit has no effect. As in PD, new regions appear with their first heartbeat.
func (s *Server) ReportBatchSplit(context.Context, *pdpb.ReportBatchSplitRequest) (*pdpb.ReportBatchSplitResponse, error) {
	return &pdpb.ReportBatchSplitResponse{Header: s.header}, nil
}

func (s *Server) buildRegionResponse(r *region) *pdpb.GetRegionResponse {
	if r == nil {
		return &pdpb.GetRegionResponse{Header: s.header}
	}
	return &pdpb.GetRegionResponse{Header: s.header, Region: r.Region, Leader: r.Leader, DownPeers: r.DownPeers, PendingPeers: r.PendingPeers}
}

// GetRegion returns the region of a key.
func (s *Server) GetRegion(_ context.Context, request *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildRegionResponse(s.regions.findRegion(request.RegionKey)), nil
}

// GetPrevRegion returns the left neighbor of a key's region.
func (s *Server) GetPrevRegion(_ context.Context, request *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildRegionResponse(s.regions.findPrevious(s.regions.findRegion(request.RegionKey))), nil
}

// GetRegionByID returns one region.
func (s *Server) GetRegionByID(_ context.Context, request *pdpb.GetRegionByIDRequest) (*pdpb.GetRegionResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildRegionResponse(s.regions.byID[request.RegionId]), nil
}

// ScanRegions returns the regions of one key range.
func (s *Server) ScanRegions(_ context.Context, request *pdpb.ScanRegionsRequest) (*pdpb.ScanRegionsResponse, error) {
	ranges := []*pdpb.KeyRange{{StartKey: request.StartKey, EndKey: request.EndKey}}
	return &pdpb.ScanRegionsResponse{Header: s.header, Regions: s.scanRanges(ranges, int(request.Limit))}, nil
}

// BatchScanRegions returns the regions of several key ranges. Clients detect a gap themselves.
func (s *Server) BatchScanRegions(_ context.Context, request *pdpb.BatchScanRegionsRequest) (*pdpb.BatchScanRegionsResponse, error) {
	return &pdpb.BatchScanRegionsResponse{Header: s.header, Regions: s.scanRanges(request.Ranges, int(request.Limit))}, nil
}

func (s *Server) scanRanges(ranges []*pdpb.KeyRange, limit int) (regions []*pdpb.Region) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, keys := range ranges {
		for _, r := range s.regions.scanRegions(keys.GetStartKey(), keys.GetEndKey(), limit) {
			if len(regions) == 0 || regions[len(regions)-1].Region != r.Region {
				regions = append(regions, &pdpb.Region{Region: r.Region, Leader: r.Leader, DownPeers: r.DownPeers, PendingPeers: r.PendingPeers})
			}
			if len(regions) == limit {
				return regions
			}
		}
	}
	return regions
}
