package pddouble

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// The unexported methods in this file require Server.mutex.

const (
	// TiKV does not answer commands, so each is repeated until a heartbeat shows its result.
	commandRetryInterval = 200 * time.Millisecond
	operatorTimeout      = 8 * time.Second
)

// operator moves a region's leader to leaderStoreID, or else merges source into
// target. Both regions of a merge refer to it.
type operator struct {
	source, target *region
	leaderStoreID  uint64
	deadline       time.Time
}

func (s *Server) startOperator(o operator) *operator {
	o.deadline = time.Now().Add(operatorTimeout)
	if o.source.operator, o.source.commandTime = &o, (time.Time{}); o.target != nil {
		o.target.operator = &o
	}
	s.sendCommand(o.source)
	return &o
}

func (s *Server) isFinished(o *operator) bool {
	if o.target != nil {
		return s.regions.byID[o.source.Region.Id] != o.source
	}
	return o.source.Leader.GetStoreId() == o.leaderStoreID
}

// getOperator returns the running operator of r, or nil.
func (s *Server) getOperator(r *region) *operator {
	if o := r.operator; o != nil && (s.isFinished(o) || time.Now().After(o.deadline)) {
		r.operator = nil
	}
	return r.operator
}

func (s *Server) startLeaderTransfer(regionID, storeID uint64) (*operator, error) {
	r := s.regions.byID[regionID]
	if r == nil || r.findPeer(storeID) == nil {
		return nil, fmt.Errorf("region %d has no peer on store %d", regionID, storeID)
	}
	return s.startOperator(operator{source: r, leaderStoreID: storeID}), nil
}

func (s *Server) startMerge(sourceID, targetID uint64) (*operator, error) {
	source, target := s.regions.byID[sourceID], s.regions.byID[targetID]
	if source == nil || target == nil || (s.regions.findPrevious(source) != target && s.regions.findPrevious(target) != source) {
		return nil, fmt.Errorf("regions %d and %d are not adjacent", sourceID, targetID)
	}
	return s.startOperator(operator{source: source, target: target}), nil
}

// sendCommand sends the leader of r the next step toward its replica count, or else of its operator.
func (s *Server) sendCommand(r *region) {
	if r.Leader == nil || time.Since(r.commandTime) < commandRetryInterval {
		return
	}
	change, o := s.planPeerChange(r), s.getOperator(r)
	if change == nil && (o == nil || o.source != r) {
		return
	}
	command := &pdpb.RegionHeartbeatResponse{Header: s.header, RegionId: r.Region.Id, RegionEpoch: r.Region.RegionEpoch, TargetPeer: r.Leader}
	switch {
	case change != nil:
		command.ChangePeer = change
	case o.target != nil:
		command.Merge = &pdpb.Merge{Target: o.target.Region}
	default:
		command.TransferLeader = &pdpb.TransferLeader{Peer: r.findPeer(o.leaderStoreID)}
	}
	select {
	case s.getStoreStatus(r.Leader.StoreId).commands <- command:
		r.commandTime = time.Now()
	default:
	}
}

func isLearner(peer *metapb.Peer) bool { return peer.Role == metapb.PeerRole_Learner }

// planPeerChange adds one learner at a time, and promotes it once it has caught up.
func (s *Server) planPeerChange(r *region) *pdpb.ChangePeer {
	peers := r.Region.Peers
	if index := slices.IndexFunc(peers, isLearner); index >= 0 {
		if len(r.PendingPeers) > 0 {
			return nil
		}
		return &pdpb.ChangePeer{ChangeType: eraftpb.ConfChangeType_AddNode, Peer: &metapb.Peer{Id: peers[index].Id, StoreId: peers[index].StoreId}}
	}
	if len(peers) < ReplicaCount {
		for _, storeID := range s.listLiveStores() {
			if r.findPeer(storeID) == nil {
				learner := &metapb.Peer{Id: s.state.allocateID(), StoreId: storeID, Role: metapb.PeerRole_Learner}
				return &pdpb.ChangePeer{ChangeType: eraftpb.ConfChangeType_AddLearnerNode, Peer: learner}
			}
		}
	}
	return nil
}

// ScatterRegion assigns the leaders of successive regions to the stores in rotation. It moves no peer.
func (s *Server) ScatterRegion(_ context.Context, request *pdpb.ScatterRegionRequest) (*pdpb.ScatterRegionResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	regionIDs, storeIDs := request.RegionsId, s.listLiveStores()
	if len(regionIDs) == 0 {
		regionIDs = []uint64{request.RegionId}
	}
	for _, id := range regionIDs {
		if s.regions.byID[id] == nil || len(storeIDs) == 0 {
			return &pdpb.ScatterRegionResponse{Header: s.newErrorHeader(pdpb.ErrorType_REGION_NOT_FOUND, "region %d not found", id)}, nil
		}
		if _, err := s.startLeaderTransfer(id, storeIDs[s.scatterCount%len(storeIDs)]); err != nil {
			return &pdpb.ScatterRegionResponse{Header: s.newErrorHeader(pdpb.ErrorType_UNKNOWN, "%v", err)}, nil
		}
		s.scatterCount++
	}
	return &pdpb.ScatterRegionResponse{Header: s.header, FinishedPercentage: 100}, nil
}

// GetOperator reports any running operator as a scatter, the only kind that clients wait for.
func (s *Server) GetOperator(_ context.Context, request *pdpb.GetOperatorRequest) (*pdpb.GetOperatorResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pdpb.GetOperatorResponse{Header: s.header, RegionId: request.RegionId, Desc: []byte("scatter-region")}
	if r := s.regions.byID[request.RegionId]; r != nil && s.getOperator(r) != nil {
		response.Status = pdpb.OperatorStatus_RUNNING
	}
	return response, nil
}
