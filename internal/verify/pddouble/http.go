package pddouble

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	maxBodyBytes         = 1 << 16
	operatorPollInterval = 2 * time.Millisecond
)

// jsonHandler answers with its result as JSON, or with status 500 and the error's text.
type jsonHandler func(*http.Request) (any, error)

func (h jsonHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	result, err := h(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(result) // The client has disconnected.
}

func (s *Server) buildHTTPHandlers() map[string]http.Handler {
	return map[string]http.Handler{
		"GET /ready":                     jsonHandler(func(*http.Request) (any, error) { return "ready", nil }),
		"GET " + ClusterReadyPath:        jsonHandler(func(*http.Request) (any, error) { return "ready", s.checkCluster() }),
		"GET /pd/api/v1/min-resolved-ts": jsonHandler(s.getMinResolvedTS),
		"POST /pd/api/v1/operators":      jsonHandler(s.runOperator),
	}
}

// ClusterReadyPath answers with status 200 once ReplicaCount stores have opened
// their feature gates and every key has a leader and ReplicaCount voters.
const ClusterReadyPath = "/cluster-ready"

func (s *Server) checkCluster() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	readyCount := 0
	for _, id := range s.listLiveStores() {
		if s.stores[id].heartbeatCount >= 2 {
			readyCount++
		}
	}
	if readyCount < ReplicaCount {
		return fmt.Errorf("%d of %d stores have the cluster version", readyCount, ReplicaCount)
	}
	var end []byte
	for _, r := range s.regions.scanRegions(nil, nil, 0) {
		if !bytes.Equal(r.Region.StartKey, end) {
			break
		} else if !r.isFullyReplicated() {
			return fmt.Errorf("region %d has no leader or fewer than %d current voters", r.Region.Id, ReplicaCount)
		} else if end = r.Region.EndKey; len(end) == 0 {
			return nil
		}
	}
	return errors.New("the reported regions do not cover all keys")
}

func (s *Server) getMinResolvedTS(*http.Request) (any, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var minTS uint64
	for index, id := range s.listLiveStores() {
		if ts := s.stores[id].minResolvedTS; index == 0 || ts < minTS {
			minTS = ts
		}
	}
	return map[string]any{"is_real_time": true, "min_resolved_ts": minTS}, nil
}

type operatorRequest struct {
	Name           string `json:"name"`
	RegionID       uint64 `json:"region_id"`
	ToStoreID      uint64 `json:"to_store_id"`
	SourceRegionID uint64 `json:"source_region_id"`
	TargetRegionID uint64 `json:"target_region_id"`
}

func (s *Server) startRequestedOperator(request operatorRequest) (*operator, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch request.Name {
	case "transfer-leader":
		return s.startLeaderTransfer(request.RegionID, request.ToStoreID)
	case "merge-region":
		return s.startMerge(request.SourceRegionID, request.TargetRegionID)
	}
	return nil, fmt.Errorf("operator is %q, expected transfer-leader or merge-region", request.Name)
}

// runOperator returns when the operator has finished, as placement does. PD returns at once.
func (s *Server) runOperator(request *http.Request) (any, error) {
	var body operatorRequest
	if err := json.NewDecoder(io.LimitReader(request.Body, maxBodyBytes)).Decode(&body); err != nil {
		return nil, fmt.Errorf("decode the operator: %w", err)
	}
	o, err := s.startRequestedOperator(body)
	for ; err == nil; err = clock.Sleep(request.Context(), operatorPollInterval) {
		s.mutex.Lock()
		isFinished, isRunning := s.isFinished(o), s.getOperator(o.source) == o
		s.mutex.Unlock()
		if isFinished {
			return "The operator is finished.", nil
		} else if !isRunning {
			return nil, fmt.Errorf("operator %s was replaced or did not finish in %s", body.Name, operatorTimeout)
		}
	}
	return nil, err
}
