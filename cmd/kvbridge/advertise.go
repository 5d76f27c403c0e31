package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// getDefaultAdvertiseAddress returns the host of listenAddress with the port of boundAddress.
// It returns boundAddress if only that is valid for the node's certificate.
func getDefaultAdvertiseAddress(security transport.Security, listenAddress, boundAddress string) string {
	// Both addresses are those of an open listener, and so valid.
	host, _, _ := net.SplitHostPort(listenAddress)
	boundHost, port, _ := net.SplitHostPort(boundAddress)
	if net.ParseIP(boundHost).IsUnspecified() || net.ParseIP(host) != nil || !isCertifiedHost(security, host) && isCertifiedHost(security, boundHost) {
		host = boundHost
	}
	if !isCertifiedHost(security, host) {
		slog.Warn("--cert-path is not valid for the advertised host, so clients will refuse this node; set --advertise", "host", host)
	}
	return net.JoinHostPort(host, port)
}

// isCertifiedHost is true without TLS.
func isCertifiedHost(security transport.Security, host string) bool {
	config, err := security.ClientTLS()
	if config == nil {
		return err == nil
	}
	certificate, err := config.GetClientCertificate(&tls.CertificateRequestInfo{})
	return err == nil && certificate.Leaf.VerifyHostname(host) == nil
}

// selectAdapterAddress is getDefaultAdvertiseAddress, except that an adapter which is
// registered only at boundAddress keeps its store id, if the certificate is valid for it.
func selectAdapterAddress(ctx context.Context, db kv.DB, security transport.Security, listenAddress, boundAddress string) (string, error) {
	address := getDefaultAdvertiseAddress(security, listenAddress, boundAddress)
	if boundHost, _, _ := net.SplitHostPort(boundAddress); address == boundAddress || !isCertifiedHost(security, boundHost) {
		return address, nil
	}
	view, err := topology.NewCatalog(db, nil).Refresh(ctx)
	if err == nil && view.FindAdapter(address) == nil && view.FindAdapter(boundAddress) != nil {
		return boundAddress, nil
	}
	return address, err
}

func checkAdvertiseAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("clients cannot dial %s; set --advertise to this machine's HOST:PORT", address)
	}
	return nil
}

// getAdvertisedStatusAddress returns the address at which the clients of advertiseAddress reach the
// status port, or "" if they cannot. statusListenAddress is its flag; the bound addresses are the listeners'.
func getAdvertisedStatusAddress(security transport.Security, advertiseAddress, boundAddress, statusListenAddress, boundStatusAddress string) string {
	if boundStatusAddress == "" {
		return ""
	}
	host, _, _ := net.SplitHostPort(advertiseAddress)
	boundHost, _, _ := net.SplitHostPort(boundAddress)
	statusHost, port, _ := net.SplitHostPort(boundStatusAddress)
	switch statusIP := net.ParseIP(statusHost); {
	case statusIP.IsUnspecified() || statusHost == boundHost || statusHost == host:
		return net.JoinHostPort(host, port)
	case statusIP.IsLoopback() && !net.ParseIP(boundHost).IsLoopback() && host != "localhost":
		return ""
	}
	if configuredHost, _, _ := net.SplitHostPort(statusListenAddress); !isCertifiedHost(security, configuredHost) && !isCertifiedHost(security, statusHost) {
		return net.JoinHostPort(host, port)
	}
	return getDefaultAdvertiseAddress(security, statusListenAddress, boundStatusAddress)
}
