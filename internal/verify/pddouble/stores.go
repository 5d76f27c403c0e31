package pddouble

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// storeTimeout is the heartbeat age from which a store gets no new peer or leader.
const storeTimeout = 20 * time.Second

// storeStatus is what a store has reported since this server started.
type storeStatus struct {
	heartbeatTime time.Time
	// heartbeatCount counts from the store's latest start. The second heartbeat
	// shows that the store has received the cluster version.
	heartbeatCount int
	minResolvedTS  uint64
	// commands is the send queue of the store's latest region heartbeat stream.
	commands chan *pdpb.RegionHeartbeatResponse
}

// getStoreStatus requires s.mutex.
func (s *Server) getStoreStatus(id uint64) *storeStatus {
	if s.stores[id] == nil {
		s.stores[id] = &storeStatus{}
	}
	return s.stores[id]
}

// listLiveStores returns identifiers in ascending order. It requires s.mutex.
func (s *Server) listLiveStores() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.stores)), func(id uint64) bool {
		return time.Since(s.stores[id].heartbeatTime) > storeTimeout
	})
}

// PutStore registers a store at each of its starts.
func (s *Server) PutStore(_ context.Context, request *pdpb.PutStoreRequest) (*pdpb.PutStoreResponse, error) {
	if request.Store == nil {
		return &pdpb.PutStoreResponse{Header: s.newErrorHeader(pdpb.ErrorType_UNKNOWN, "request has no store")}, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request.Store.NodeState = metapb.NodeState_Serving
	s.state.Stores[request.Store.Id] = request.Store
	s.getStoreStatus(request.Store.Id).heartbeatCount = 0
	return &pdpb.PutStoreResponse{Header: s.header}, s.saveState()
}

// GetStore returns one store. Clients match the text of its error.
func (s *Server) GetStore(_ context.Context, request *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	store := s.state.Stores[request.StoreId]
	if store == nil {
		return &pdpb.GetStoreResponse{Header: s.newErrorHeader(pdpb.ErrorType_UNKNOWN, "invalid store ID %d, not found", request.StoreId)}, nil
	}
	return &pdpb.GetStoreResponse{Header: s.header, Store: store}, nil
}

// GetAllStores returns the stores in the order of their identifiers.
func (s *Server) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pdpb.GetAllStoresResponse{Header: s.header}
	for _, id := range slices.Sorted(maps.Keys(s.state.Stores)) {
		response.Stores = append(response.Stores, s.state.Stores[id])
	}
	return response, nil
}

// StoreHeartbeat returns the store's own version as the cluster's, which opens
// TiKV's feature gates. All stores must therefore run one version.
func (s *Server) StoreHeartbeat(_ context.Context, request *pdpb.StoreHeartbeatRequest) (*pdpb.StoreHeartbeatResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := request.Stats.GetStoreId()
	status := s.getStoreStatus(id)
	status.heartbeatTime = time.Now()
	status.heartbeatCount++
	return &pdpb.StoreHeartbeatResponse{Header: s.header, ClusterVersion: s.state.Stores[id].GetVersion()}, nil
}

// ReportMinResolvedTS records a store's least resolved timestamp.
func (s *Server) ReportMinResolvedTS(_ context.Context, request *pdpb.ReportMinResolvedTsRequest) (*pdpb.ReportMinResolvedTsResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getStoreStatus(request.StoreId).minResolvedTS = request.MinResolvedTs
	return &pdpb.ReportMinResolvedTsResponse{Header: s.header}, nil
}
