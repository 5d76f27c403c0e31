package pddouble

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"sync"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

const (
	// ReplicaCount is the number of voters of each region.
	ReplicaCount = 3

	formatVersion = 1
	memberName    = "pd"
)

// Config configures a Server.
type Config struct {
	DataDirectory string
	// Address is the IP:PORT that the server listens on and advertises.
	Address    string
	Scheduling Scheduling
}

// Server is a running PD double.
type Server struct {
	pdpb.UnimplementedPDServer
	config    Config
	directory *datadir.Directory
	etcd      *embed.Etcd
	header    *pdpb.ResponseHeader
	oracle    timestampOracle

	stopScheduler context.CancelFunc
	scheduler     sync.WaitGroup

	// mutex guards the fields below. Messages in them are replaced, never modified.
	mutex   sync.Mutex
	state   persistentState
	stores  map[uint64]*storeStatus
	regions regionTable
	// scatterCount selects the leader of the next scattered region.
	scatterCount int
}

// Start creates or reopens the data directory and serves until Close.
func Start(ctx context.Context, config Config) (*Server, error) {
	directory, err := datadir.Open(config.DataDirectory, "pddouble", formatVersion)
	if err != nil {
		return nil, err
	}
	s := &Server{config: config, directory: directory, stores: map[uint64]*storeStatus{}, regions: newRegionTable()}
	if err = s.loadState(); err == nil {
		s.header = &pdpb.ResponseHeader{ClusterId: s.state.ClusterID}
		err = s.startEtcd(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	ctx, s.stopScheduler = context.WithCancel(context.WithoutCancel(ctx))
	s.scheduler.Go(func() { s.runScheduler(ctx) })
	return s, nil
}

// startEtcd serves the other protocols on etcd's client port, as PD does.
func (s *Server) startEtcd(ctx context.Context) (err error) {
	config := embed.NewConfig()
	config.Name, config.Dir, config.LogLevel = memberName, filepath.Join(s.directory.Path, "etcd"), "fatal"
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: s.config.Address}}
	config.AdvertiseClientUrls = config.ListenClientUrls
	// A single member opens no peer port and dials no peer.
	config.ListenPeerUrls, config.AdvertisePeerUrls = nil, config.ListenClientUrls
	config.InitialCluster = config.InitialClusterFromName(memberName)
	config.TickMs, config.ElectionMs, config.EnableGRPCGateway = 20, 200, false
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "1h"
	config.UserHandlers = s.buildHTTPHandlers()
	config.ServiceRegister = func(server *grpc.Server) { pdpb.RegisterPDServer(server, s) }
	if s.etcd, err = embed.StartEtcd(config); err != nil {
		return fmt.Errorf("start etcd on %s: %w", s.config.Address, err)
	}
	select {
	case <-s.etcd.Server.ReadyNotify():
		return nil
	case <-ctx.Done():
		s.etcd.Close()
		return ctx.Err()
	}
}

// Close stops the server and releases its data directory.
func (s *Server) Close() error {
	s.stopScheduler()
	s.scheduler.Wait()
	s.etcd.Close()
	return s.directory.Close()
}

func (s *Server) newErrorHeader(errorType pdpb.ErrorType, format string, arguments ...any) *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: s.header.ClusterId, Error: &pdpb.Error{Type: errorType, Message: fmt.Sprintf(format, arguments...)}}
}

// GetMembers names this server as the only member and the leader.
func (s *Server) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	member := &pdpb.Member{Name: memberName, MemberId: 1, ClientUrls: []string{"http://" + s.config.Address}}
	return &pdpb.GetMembersResponse{Header: s.header, Members: []*pdpb.Member{member}, Leader: member, EtcdLeader: member}, nil
}

// GetClusterInfo reports that timestamps come from this service.
func (s *Server) GetClusterInfo(context.Context, *pdpb.GetClusterInfoRequest) (*pdpb.GetClusterInfoResponse, error) {
	return &pdpb.GetClusterInfoResponse{Header: s.header, ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE}}, nil
}

// IsSnapshotRecovering reports that no snapshot is being restored.
func (s *Server) IsSnapshotRecovering(context.Context, *pdpb.IsSnapshotRecoveringRequest) (*pdpb.IsSnapshotRecoveringResponse, error) {
	return &pdpb.IsSnapshotRecoveringResponse{Header: s.header}, nil
}
