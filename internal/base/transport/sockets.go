package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	// MaxConnections bounds the open connections of one listener. At the bound,
	// further connections wait in the kernel's accept queue.
	MaxConnections = 4096

	connectTimeout = 10 * time.Second
)

// Listen opens a TCP listener, with mutual TLS when it is configured. It refuses
// a non-loopback address unless TLS or Insecure is set.
func (s Security) Listen(address string) (net.Listener, error) {
	config, err := s.ServerTLS()
	if err != nil {
		return nil, err
	}
	resolved, err := s.ResolveListenAddress(address)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, err
	}
	return newListener(socket, MaxConnections, config), nil
}

// ResolveListenAddress applies the address rule of Listen, for libraries that
// open their own listener.
func (s Security) ResolveListenAddress(address string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q is not a valid HOST:PORT: %w", address, err)
	}
	if !resolved.IP.IsLoopback() && !s.TLSEnabled() && !s.Insecure {
		return nil, fmt.Errorf("listen address %q is not a loopback address: set --ca-path, --cert-path and --key-path, or --insecure", address)
	}
	return resolved, nil
}

// Dial connects to a listener opened by Listen and completes the TLS handshake.
func (s Security) Dial(ctx context.Context, address string) (net.Conn, error) {
	return s.dial(ctx, &net.Dialer{Timeout: connectTimeout}, address, nil)
}

func (s Security) dial(ctx context.Context, dialer *net.Dialer, address string, protocols []string) (net.Conn, error) {
	config, err := s.ClientTLS()
	if err != nil {
		return nil, err
	}
	if config == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	config.NextProtos = protocols
	return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, "tcp", address)
}

// NewHTTPClient returns a client for URLs whose scheme is URLScheme.
func (s Security) NewHTTPClient(timeout time.Duration) *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return s.Dial(ctx, address) }
	return &http.Client{
		Timeout:   timeout,
		Transport: &http.Transport{DialContext: dial, DialTLSContext: dial, IdleConnTimeout: 30 * time.Second},
	}
}
