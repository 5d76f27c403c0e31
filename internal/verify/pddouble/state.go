package pddouble

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

const (
	stateFileName = "state.json"
	// idsPerStart is the number of identifiers that one run of the server may allocate.
	idsPerStart = 1 << 32
)

// persistentState survives a restart. Regions do not: TiKV reports them again.
type persistentState struct {
	ClusterID         uint64
	IsBootstrapped    bool
	Stores            map[uint64]*metapb.Store
	GCSafePoint       uint64
	ServiceSafePoints map[string]serviceSafePoint
	// StartCount is the number of runs of the server so far.
	StartCount uint64

	lastID uint64
}

func (s *Server) loadState() error {
	s.state = persistentState{
		ClusterID: rand.Uint64()>>1 | 1, Stores: map[uint64]*metapb.Store{}, ServiceSafePoints: map[string]serviceSafePoint{}}
	path := filepath.Join(s.directory.Path, stateFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &s.state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	s.state.lastID = s.state.StartCount * idsPerStart
	s.state.StartCount++
	return s.saveState()
}

// saveState requires s.mutex.
func (s *Server) saveState() error {
	encoded, err := json.Marshal(s.state)
	if err != nil {
		return err
	}
	return datadir.WriteFileAtomically(filepath.Join(s.directory.Path, stateFileName), encoded)
}

func (p *persistentState) allocateID() uint64 {
	p.lastID++
	return p.lastID
}

// AllocID returns a new identifier for a store, a region or a peer.
func (s *Server) AllocID(context.Context, *pdpb.AllocIDRequest) (*pdpb.AllocIDResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pdpb.AllocIDResponse{Header: s.header, Id: s.state.allocateID()}, nil
}

// IsBootstrapped reports whether the first region exists.
func (s *Server) IsBootstrapped(context.Context, *pdpb.IsBootstrappedRequest) (*pdpb.IsBootstrappedResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pdpb.IsBootstrappedResponse{Header: s.header, Bootstrapped: s.state.IsBootstrapped}, nil
}

// Bootstrap accepts the first caller's store and region.
func (s *Server) Bootstrap(_ context.Context, request *pdpb.BootstrapRequest) (*pdpb.BootstrapResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state.IsBootstrapped {
		return &pdpb.BootstrapResponse{Header: s.newErrorHeader(pdpb.ErrorType_ALREADY_BOOTSTRAPPED, "cluster is already bootstrapped")}, nil
	} else if request.Store == nil || request.Region == nil {
		return &pdpb.BootstrapResponse{Header: s.newErrorHeader(pdpb.ErrorType_UNKNOWN, "bootstrap needs a store and a region")}, nil
	}
	s.state.IsBootstrapped, s.state.Stores[request.Store.Id] = true, request.Store
	s.regions.update(&pdpb.RegionHeartbeatRequest{Region: request.Region})
	return &pdpb.BootstrapResponse{Header: s.header}, s.saveState()
}
