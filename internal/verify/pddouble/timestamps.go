package pddouble

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

const (
	maxLogical = 1 << 18
	// gcWorkerService always has a safe point, which never expires.
	gcWorkerService = "gc_worker"
)

// timestampOracle follows the wall clock. Across a restart it relies on that clock
// not stepping back.
type timestampOracle struct {
	mutex             sync.Mutex
	physical, logical int64
}

// allocateTimestamps returns the last of count timestamps with one physical time.
func (o *timestampOracle) allocateTimestamps(count int64) *pdpb.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if now := time.Now().UnixMilli(); now > o.physical || o.logical+count >= maxLogical {
		o.physical, o.logical = max(now, o.physical+1), 0
	}
	o.logical += count
	return &pdpb.Timestamp{Physical: o.physical, Logical: o.logical}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Tso answers a stream of timestamp requests.
func (s *Server) Tso(stream pdpb.PD_TsoServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return ignoreEOF(err)
		} else if request.Count == 0 || request.Count >= maxLogical {
			return fmt.Errorf("timestamp count is %d, expected 1 to %d", request.Count, maxLogical-1)
		}
		timestamp := s.oracle.allocateTimestamps(int64(request.Count))
		if err := stream.Send(&pdpb.TsoResponse{Header: s.header, Count: request.Count, Timestamp: timestamp}); err != nil {
			return err
		}
	}
}

// GetMinTS returns a fresh timestamp.
func (s *Server) GetMinTS(context.Context, *pdpb.GetMinTSRequest) (*pdpb.GetMinTSResponse, error) {
	return &pdpb.GetMinTSResponse{Header: s.header, Timestamp: s.oracle.allocateTimestamps(1)}, nil
}

// GetGCSafePoint returns the GC safe point.
func (s *Server) GetGCSafePoint(context.Context, *pdpb.GetGCSafePointRequest) (*pdpb.GetGCSafePointResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pdpb.GetGCSafePointResponse{Header: s.header, SafePoint: s.state.GCSafePoint}, nil
}

// UpdateGCSafePoint raises the GC safe point and returns the value in force.
func (s *Server) UpdateGCSafePoint(_ context.Context, request *pdpb.UpdateGCSafePointRequest) (*pdpb.UpdateGCSafePointResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.GCSafePoint = max(s.state.GCSafePoint, request.SafePoint)
	return &pdpb.UpdateGCSafePointResponse{Header: s.header, NewSafePoint: s.state.GCSafePoint}, s.saveState()
}

type serviceSafePoint struct {
	SafePoint uint64
	// ExpiryTime is in Unix seconds.
	ExpiryTime int64
}

func (p *persistentState) findMinService() string {
	minID := gcWorkerService
	for id, service := range p.ServiceSafePoints {
		if service.SafePoint < p.ServiceSafePoints[minID].SafePoint {
			minID = id
		}
	}
	return minID
}

// UpdateServiceGCSafePoint sets a service's safe point unless it is below the
// minimum, or removes it if the TTL is not positive. It returns the new minimum.
func (s *Server) UpdateServiceGCSafePoint(
	_ context.Context, request *pdpb.UpdateServiceGCSafePointRequest,
) (*pdpb.UpdateServiceGCSafePointResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, now, services := string(request.ServiceId), time.Now().Unix(), s.state.ServiceSafePoints
	if id == gcWorkerService && request.TTL < math.MaxInt64-now {
		return nil, fmt.Errorf("TTL of %s is %d, expected infinity", id, request.TTL)
	}
	maps.DeleteFunc(services, func(other string, service serviceSafePoint) bool {
		return service.ExpiryTime < now || (other == id && request.TTL <= 0)
	})
	services[gcWorkerService] = serviceSafePoint{services[gcWorkerService].SafePoint, math.MaxInt64}
	if request.TTL > 0 && request.SafePoint >= services[s.state.findMinService()].SafePoint {
		services[id] = serviceSafePoint{request.SafePoint, now + min(request.TTL, math.MaxInt64-now)}
	}
	minID := s.state.findMinService()
	return &pdpb.UpdateServiceGCSafePointResponse{
		Header: s.header, ServiceId: []byte(minID), TTL: services[minID].ExpiryTime - now, MinSafePoint: services[minID].SafePoint,
	}, s.saveState()
}
