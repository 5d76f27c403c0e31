package placement

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

// peerPort serves the peer port from before etcd opens, so that the member can
// test which addresses reach it.
type peerPort struct {
	listener net.Listener
	server   *http.Server
	// probePath is served by this process alone.
	probePath string
	etcd      atomic.Pointer[etcdmember.Member]
}

func servePeerPort(config Config) *peerPort {
	port := &peerPort{listener: config.PeerListener, probePath: "/kvbridge/probe/" + rand.Text()}
	port.server = newHTTPServer(port, config.Logger)
	go func() { _ = port.server.Serve(port.listener) }() // It returns only once it is closed.
	return port
}

// ServeHTTP implements http.Handler.
func (p *peerPort) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch etcd := p.etcd.Load(); {
	case request.URL.Path == p.probePath:
		writer.WriteHeader(http.StatusNoContent)
	case etcd == nil:
		http.Error(writer, "placement member is starting", http.StatusServiceUnavailable)
	default:
		etcd.ServeHTTP(writer, request)
	}
}

// isReachableAt reports whether a connection from this process to address arrives at the port.
func (p *peerPort) isReachableAt(ctx context.Context, security transport.Security, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, security.URLScheme()+"://"+address+p.probePath, nil)
	if err != nil {
		return false
	}
	client := security.NewHTTPClient(probeTimeout)
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusNoContent
}

// close ignores errors, since the server closes the listener too.
func (p *peerPort) close() {
	_ = p.server.Close()
	_ = p.listener.Close()
}
