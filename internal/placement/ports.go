package placement

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/soheilhy/cmux"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/pdgrpc"
	"github.com/parvane/kvbridge/internal/placement/pdhttp"
	"github.com/parvane/kvbridge/internal/placement/witness"
)

const (
	// headerTimeout bounds the TLS handshake and the first bytes of a request.
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// maxMessageBytes leaves room for gRPC's envelope, so that etcd reports its
	// own limit in its own words.
	maxMessageBytes = etcdmember.MaxRequestBytes + 512<<10
)

// ports serves the client port, split by protocol.
type ports struct {
	listener    net.Listener
	stopLoop    func()
	splitter    cmux.CMux
	grpcServer  *grpc.Server
	forwarder   *pdgrpc.Forwarder
	httpServer  *http.Server
	stopSockets context.CancelFunc
}

func servePorts(config Config, member *coordinator.Coordinator, lockWitness *witness.Witness) (*ports, error) {
	limits := transport.NewServerLimits()
	listener, stopLoop, err := startLoop(config.Listener, limits, member)
	if err != nil {
		return nil, err
	}
	forwarder := pdgrpc.NewForwarder(member, config.Security)
	served := &ports{
		forwarder: forwarder,
		listener:  listener,
		stopLoop:  stopLoop,
		splitter:  cmux.New(listener),
		grpcServer: grpc.NewServer(append(slices.Concat(limits.GetGRPCOptions(), forwarder.GetServerOptions()),
			grpc.MaxRecvMsgSize(maxMessageBytes), grpc.UnknownServiceHandler(member.Etcd.ForwardStream))...),
		httpServer: newHTTPServer(pdhttp.NewHandler(member, config.Security), config.Logger),
	}
	pdgrpc.Register(served.grpcServer, member)
	if lockWitness != nil {
		witnessproto.RegisterServer(served.grpcServer, lockWitness)
	}
	grpc_health_v1.RegisterHealthServer(served.grpcServer, health.NewServer())
	served.splitter.SetReadTimeout(headerTimeout)
	grpcListener := served.splitter.Match(cmux.HTTP2())
	// The prefixes are shorter than any HTTP request, because their matchers wait for that many bytes.
	confirmationListener := served.splitter.Match(cmux.PrefixMatcher(confirmation.Preface[:10]))
	ctx, cancel := context.WithCancel(context.Background())
	served.stopSockets = cancel
	go acceptSockets(confirmationListener, func(connection net.Conn) { member.ServeConfirmations(ctx, connection) })
	if lockWitness != nil {
		witnessListener := served.splitter.Match(cmux.PrefixMatcher(witnessproto.Preface[:10]))
		go acceptSockets(witnessListener, func(connection net.Conn) { witnessproto.ServeSocket(ctx, connection, lockWitness) })
	}
	httpListener := served.splitter.Match(cmux.Any())
	// Each Serve retries temporary errors, so it returns only once it is closed.
	go func() { _ = served.grpcServer.Serve(grpcListener) }()
	go func() { _ = served.httpServer.Serve(httpListener) }()
	go func() { _ = served.splitter.Serve() }()
	return served, nil
}

func acceptSockets(listener net.Listener, serve func(net.Conn)) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go serve(connection)
	}
}

func newHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

// closeClientPort ignores errors, since the servers close the shared listener too.
func (p *ports) closeClientPort() {
	p.stopLoop()
	_ = p.listener.Close()
	p.splitter.Close()
	p.stopSockets()
	_ = p.httpServer.Close()
	p.grpcServer.Stop()
	p.forwarder.Close()
}
