// Package server serves TiKV's gRPC interface: unary RPCs, BatchCommands and
// health checks. The commands themselves are in package command.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/slowlog"
	"github.com/parvane/kvbridge/internal/base/clusterid"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
)

// Config holds the dependencies of a Server.
type Config struct {
	ClusterID   uint64
	Regions     *ownership.Manager
	Commands    *command.Service
	Coprocessor *coprocessor.Service
	// Loop runs the commands of BatchCommands streams.
	Loop *scheduler.Loop
	// BusyMeter, if set, receives the busy time of the socket loops.
	BusyMeter *BusyMeter
	// SlowLog may be nil.
	SlowLog *slowlog.Log
	// Dial opens a connection to another adapter.
	Dial func(address string) (*grpc.ClientConn, error)
}

// Server is an adapter's gRPC server.
type Server struct {
	*grpc.Server
	service *service
	limits  *transport.ServerLimits

	// mutex orders Serve and Close.
	mutex    sync.Mutex
	sockets  *loopgrpc.Server
	loops    []*commandLoop
	isClosed bool
}

// service implements tikvpb.TikvServer. The RPCs that TiKV leaves to its
// generated stubs, and those that make it panic, answer Unimplemented.
type service struct {
	*command.Service
	unimplemented

	config Config
	peers  peerConnections
	// firstLoop also serves the streams of gRPC-Go.
	firstLoop        *commandLoop
	feedbackSequence atomic.Uint64
	redirects        redirectTracker
	isRefusing       atomic.Bool
}

// unimplemented puts the generated stubs one level below command.Service, whose
// methods then take precedence.
type unimplemented struct {
	tikvpb.UnimplementedTikvServer
}

// New returns a server with all of an adapter's services registered.
func New(config Config) *Server {
	s := &service{Service: config.Commands, config: config, peers: peerConnections{dial: config.Dial}}
	s.firstLoop = &commandLoop{Loop: config.Loop, service: s}
	// Clients ignore feedback with a lower number, so it must rise across restarts.
	s.feedbackSequence.Store(uint64(time.Now().UnixMicro()))
	limits := transport.NewServerLimits("/tikvpb.Tikv/KvCommit", "/tikvpb.Tikv/KvTxnHeartBeat",
		"/tikvpb.Tikv/KvBatchRollback", "/tikvpb.Tikv/KVPessimisticRollback")
	server := grpc.NewServer(append(append(limits.GetGRPCOptions(), clusterid.NewServerOptions(config.ClusterID)...),
		grpc.ForceServerCodecV2(codec{}),
		grpc.ChainUnaryInterceptor(s.interceptUnary),
		grpc.ChainStreamInterceptor(s.interceptStream))...)
	tikvpb.RegisterTikvServer(server, s)
	grpc_health_v1.RegisterHealthServer(server, &healthService{regions: config.Regions})
	config.Regions.RegisterService(server)
	config.Regions.SetAdapterCaller(s.callAdapter)
	config.Commands.RegisterDeadlockService(server)
	return &Server{Server: server, service: s, limits: limits}
}

// Serve returns nil after Close. Socket loops serve BatchCommands, unless the system or listener does not support them.
func (s *Server) Serve(listener net.Listener) error {
	if sockets, err := s.startSocketLoops(listener); err == nil {
		listener = sockets
	} else if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	err := s.Server.Serve(listener)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	return err
}

func (s *Server) startSocketLoops(listener net.Listener) (_ *loopgrpc.Server, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, grpc.ErrServerStopped
	}
	config := loopgrpc.Config{Limits: s.limits, NewService: s.addLoop, LoopCount: getMaxLoopCount()}
	if meter := s.service.config.BusyMeter; meter != nil {
		config.RecordBusyTime = meter.recordIteration
	}
	s.sockets, err = loopgrpc.Start(listener, config)
	return s.sockets, err
}

// RefuseCommands makes every later command fail its transport. client-go then
// checks the adapter's health and stops using it for all regions at once. If the
// connection closed first, its next request would wait out a 5 s dial timeout.
func (s *Server) RefuseCommands() {
	s.service.isRefusing.Store(true)
}

// Close closes all connections at once.
func (s *Server) Close() {
	s.mutex.Lock()
	if s.isClosed = true; s.sockets != nil {
		s.stopLoops()
	}
	// Serve takes the mutex once Stop ends it, and virtual time stands still while a goroutine waits for a mutex.
	s.mutex.Unlock()
	s.Stop()
	s.service.peers.close()
}

// contextRequest is a request that names its region.
type contextRequest interface {
	GetContext() *kvrpcpb.Context
}

// serve runs a unary command.
func serve[Request contextRequest, Response any](
	ctx context.Context, s *service, name string, request Request, handle func(context.Context, Request) (Response, error),
) (Response, error) {
	// The context and the details share one allocation.
	var call struct {
		ctx     scheduler.TimedContext
		details detailBlock
	}
	call.ctx.Context = ctx
	start := time.Now()
	response, err := invoke(&call.ctx, s, name, request, handle)
	elapsed := time.Since(start)
	if observeCommand(name, elapsed); err == nil {
		completeDetails(response, unaryTime, elapsed, &call.details)
	}
	if log := s.config.SlowLog; log.IsSlow(elapsed) {
		log.Add(slowlog.Command{Name: name, Request: request, Response: response, Err: err, Client: getClient(ctx).address,
			StartTime: start, Duration: elapsed, Waits: scheduler.GetWaitTimes(&call.ctx)})
	}
	return response, convertError(name, err)
}

// invoke runs a command with the checks that all share.
func invoke[Request contextRequest, Response any](
	ctx context.Context, s *service, name string, request Request, handle func(context.Context, Request) (Response, error),
) (response Response, err error) {
	if id := request.GetContext().GetClusterId(); id != 0 && id != s.config.ClusterID && !ignoresClusterID(request) {
		return response, clusterMismatchError{requestID: id, clusterID: s.config.ClusterID}
	}
	if s.isRefusing.Load() {
		return response, status.Error(codes.Unavailable, "adapter is shutting down")
	}
	defer recoverPanic(name, &err)
	if response, err = handle(ctx, request); err == nil && request.GetContext().GetIsRetryRequest() {
		return relayRetry(ctx, s, name, request, response)
	}
	return response, err
}

// failureLog logs one failure a second, since a lost lease fails every write in flight.
var failureLog = rate.Sometimes{Interval: time.Second}

// convertError returns the status with which a failed command fails its transport.
func convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if !errors.Is(err, context.Canceled) {
		transportFailures.Inc()
		failureLog.Do(func() { slog.Warn("command failed its transport", "command", name, "error", err) })
	}
	return status.Error(codes.Unavailable, err.Error())
}

// recoverPanic turns a panic into a transport failure, which claims nothing
// about the command's outcome.
func recoverPanic(name string, err *error) {
	if reason := recover(); reason != nil {
		transportFailures.Inc()
		slog.Error("command panicked", "command", name, "reason", reason, "stack", string(debug.Stack()))
		*err = status.Errorf(codes.Internal, "internal error in %s", name)
	}
}

// disableReplyCompression gives TiKV's default. gRPC would use the request's compressor, whose
// output is outside the reply budget and whose running time looks like a stalled connection.
func disableReplyCompression(ctx context.Context) {
	_ = grpc.SetSendCompressor(ctx, encoding.Identity) // It fails only if the RPC has ended.
}

func (s *service) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	disableReplyCompression(ctx)
	client := getClient(ctx)
	if err := client.admitUnaryRequest(ctx, request); err != nil {
		return nil, err
	}
	response, err := s.serveUnary(admission.WithClient(ctx, &client.commands), request, info, handler)
	if request, hasContext := request.(contextRequest); hasContext && err == nil && client.replies.IsOverHardLimit() {
		discardReadResult(response, request.GetContext().GetRegionId())
	}
	return chargedMessage{response, client.replies}, err
}

func (s *service) serveUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	if target, err := s.findProxyTarget(ctx, info.FullMethod); err != nil {
		return nil, err
	} else if target != nil {
		return s.proxyUnary(ctx, target, info.FullMethod, request)
	}
	if request, hasContext := request.(contextRequest); hasContext {
		return serve(ctx, s, path.Base(info.FullMethod), request, func(ctx context.Context, request contextRequest) (any, error) {
			return handler(ctx, request)
		})
	}
	defer recoverPanic(info.FullMethod, &err)
	return handler(ctx, request)
}

func (s *service) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	defer recoverPanic(info.FullMethod, &err)
	disableReplyCompression(stream.Context())
	stream = newChargedStream(stream)
	if target, err := s.findProxyTarget(stream.Context(), info.FullMethod); err != nil || target != nil {
		return s.proxyStream(stream, info.FullMethod)
	}
	return handler(service, stream)
}
