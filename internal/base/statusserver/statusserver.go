// Package statusserver serves a node's HTTP status port: Prometheus metrics,
// pprof, readiness, and the handlers that the node's role adds.
package statusserver

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// Server is a running status port. Its methods are safe for concurrent use.
type Server struct {
	mux                     *http.ServeMux
	httpServer              *http.Server
	listener                net.Listener // nil when the port is disabled
	readyCheck, warmUpCheck atomic.Pointer[func() error]
}

// Start serves /metrics (the default Prometheus registry), /debug/pprof/ and
// /ready on address. An empty address disables the port; the methods still work.
// /ready answers 503 until SetReadyCheck or SetReady is called.
func Start(address string, security transport.Security) (*Server, error) {
	s := &Server{mux: http.NewServeMux()}
	s.SetReadyCheck(func() error { return errors.New("the node is starting") })
	s.mux.Handle("GET /metrics", promhttp.Handler())
	s.mux.HandleFunc("GET /ready", s.serveReady)
	s.mux.HandleFunc("/debug/pprof/", pprof.Index)
	s.mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	s.mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	s.httpServer = &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if security.IsMetricsClient(request) && request.URL.Path != "/metrics" {
				http.Error(w, "the certificate of --cert-metrics-cn may only read /metrics", http.StatusForbidden)
				return
			}
			s.mux.ServeHTTP(w, request)
		}),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	if address == "" {
		return s, nil
	}
	listener, err := security.ListenForStatus(address)
	if err != nil {
		return nil, fmt.Errorf("--status-listen: %w", err)
	}
	s.listener = listener
	slog.Info("status port is open", "address", listener.Addr().String())
	go func() {
		if err := s.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("status server stopped", "address", address, "error", err)
		}
	}()
	return s, nil
}

// Handle adds a handler under an http.ServeMux pattern.
func (s *Server) Handle(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// SetReadyCheck makes /ready answer 200 while check returns nil, and 503 with the error otherwise.
func (s *Server) SetReadyCheck(check func() error) { s.readyCheck.Store(&check) }

// SetWarmUpCheck adds a second condition to /ready, for a node that already serves but
// cannot yet replace a peer. /ready?exclude=warm-up skips it.
func (s *Server) SetWarmUpCheck(check func() error) { s.warmUpCheck.Store(&check) }

// SetReady makes /ready answer 200.
func (s *Server) SetReady() { s.SetReadyCheck(func() error { return nil }) }

// Address returns the bound HOST:PORT, or "" when the port is disabled.
func (s *Server) Address() string {
	if s.listener == nil {
		return ""
	}
	return s.listener.Addr().String()
}

// Close closes the port and its connections.
func (s *Server) Close() error {
	err := s.httpServer.Close()
	if s.listener != nil {
		// Serve may not have registered the listener yet; closing it twice is harmless.
		_ = s.listener.Close()
	}
	return err
}

func (s *Server) serveReady(w http.ResponseWriter, request *http.Request) {
	err := (*s.readyCheck.Load())()
	if check := s.warmUpCheck.Load(); err == nil && check != nil && request.URL.Query().Get("exclude") != "warm-up" {
		err = (*check)()
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ready")
}
