package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/pflag"
)

// Security selects plain text or mutual TLS. The zero value is plain text on
// loopback addresses only.
//
// The PEM files are read for each new connection, so replacing them rotates the
// certificates without a restart.
type Security struct {
	CAPath   string
	CertPath string
	KeyPath  string
	// AllowedCommonNames lists the client certificates that a server accepts.
	// An empty list accepts every certificate that the CA signed.
	AllowedCommonNames []string
	// MetricsCommonName, unless it is empty, is one more that the status port accepts, for /metrics only.
	MetricsCommonName string
	// Insecure permits listening on a non-loopback address without TLS.
	Insecure bool
}

// AddClientFlags registers the flags of a process that only dials.
func (s *Security) AddClientFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.CAPath, "ca-path", "", "PEM file of the trusted certificate authorities; enables mutual TLS")
	flags.StringVar(&s.CertPath, "cert-path", "", "PEM file of this process's certificate")
	flags.StringVar(&s.KeyPath, "key-path", "", "PEM file of this process's private key")
}

// AddFlags registers the flags of a server.
func (s *Security) AddFlags(flags *pflag.FlagSet) {
	s.AddClientFlags(flags)
	flags.StringSliceVar(&s.AllowedCommonNames, "cert-allowed-cn", nil, "common names of the accepted client certificates (default: all that the CA signed)")
	namesFlag := flags.Lookup("cert-allowed-cn")
	namesFlag.Value, namesFlag.DefValue = allowedNamesValue{namesFlag.Value, namesFlag.Value.(pflag.SliceValue)}, ""
	flags.StringVar(&s.MetricsCommonName, "cert-metrics-cn", "", "common name of a client certificate that may only read /metrics on the status port; requires --cert-allowed-cn")
	flags.BoolVar(&s.Insecure, "insecure", false, "listen on a non-loopback address without TLS")
}

var errEmptyAllowedName = errors.New("--cert-allowed-cn has an empty name; omit the setting to accept all certificates that the CA signed")

// allowedNamesValue refuses an empty argument, which pflag takes for an empty list.
type allowedNamesValue struct {
	pflag.Value
	pflag.SliceValue
}

// Set implements pflag.Value.
func (v allowedNamesValue) Set(argument string) error {
	if argument == "" {
		return errEmptyAllowedName
	}
	return v.Value.Set(argument)
}

// FormatFlags returns the server flags that reproduce s in a child process.
func (s Security) FormatFlags() []string {
	var flags []string
	if s.TLSEnabled() {
		flags = append(flags, "--ca-path", s.CAPath, "--cert-path", s.CertPath, "--key-path", s.KeyPath)
	}
	for _, name := range s.AllowedCommonNames {
		// The flag's argument is a CSV record, and name can contain commas and quotes.
		flags = append(flags, "--cert-allowed-cn", `"`+strings.ReplaceAll(name, `"`, `""`)+`"`)
	}
	if s.MetricsCommonName != "" {
		flags = append(flags, "--cert-metrics-cn", s.MetricsCommonName)
	}
	if s.Insecure {
		flags = append(flags, "--insecure")
	}
	return flags
}

// TLSEnabled reports whether any PEM path is set.
func (s Security) TLSEnabled() bool {
	return s.CAPath != "" || s.CertPath != "" || s.KeyPath != ""
}

// URLScheme returns "https" with TLS and "http" without.
func (s Security) URLScheme() string {
	if s.TLSEnabled() {
		return "https"
	}
	return "http"
}

// Validate checks that the settings are consistent and the PEM files are usable.
func (s Security) Validate() error {
	var err error
	if s.TLSEnabled() {
		_, err = loadCredentials(s)
	} else if len(s.AllowedCommonNames) > 0 {
		err = errors.New("--cert-allowed-cn requires --ca-path, --cert-path and --key-path")
	}
	return cmp.Or(err, s.checkMetricsName())
}

// checkMetricsName refuses settings under which the other ports would accept MetricsCommonName.
func (s Security) checkMetricsName() error {
	if s.MetricsCommonName != "" && (len(s.AllowedCommonNames) == 0 || slices.Contains(s.AllowedCommonNames, s.MetricsCommonName)) {
		return fmt.Errorf("--cert-metrics-cn %q requires a --cert-allowed-cn without that name, because its names have full access", s.MetricsCommonName)
	}
	return nil
}

// ClientTLS returns a client configuration, or nil without TLS. It presents the
// current certificate on each handshake and trusts the CA file as it is now.
func (s Security) ClientTLS() (*tls.Config, error) {
	if !s.TLSEnabled() {
		return nil, s.Validate()
	}
	source, err := getCredentialSource(s)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		RootCAs:    source.reload().authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &source.reload().certificate, nil
		},
	}, nil
}

// ServerTLS returns a server configuration that requires a client certificate,
// or nil without TLS. A listener from Listen already applies it.
func (s Security) ServerTLS() (*tls.Config, error) {
	if !s.TLSEnabled() {
		return nil, s.Validate()
	}
	if slices.Contains(s.AllowedCommonNames, "") {
		return nil, errEmptyAllowedName
	} else if err := s.checkMetricsName(); err != nil {
		return nil, err
	}
	source, err := getCredentialSource(s)
	if err != nil {
		return nil, err
	}
	newConfig := func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := source.reload()
		return &tls.Config{
			MinVersion: tls.VersionTLS12,
			// HTTP clients get HTTP/1.1, and gRPC clients offer only h2, so one port can tell them apart.
			NextProtos:       []string{"http/1.1", "h2"},
			Certificates:     []tls.Certificate{current.certificate},
			ClientAuth:       tls.RequireAndVerifyClientCert,
			ClientCAs:        current.authorities,
			VerifyConnection: s.verifyCommonName,
			// A resumed session would outlive the rotation of the CA.
			SessionTicketsDisabled: true,
		}, nil
	}
	config, err := newConfig(nil)
	config.GetConfigForClient = newConfig
	return config, err
}

func (s Security) verifyCommonName(state tls.ConnectionState) error {
	name := state.PeerCertificates[0].Subject.CommonName
	if len(s.AllowedCommonNames) > 0 && !slices.Contains(s.AllowedCommonNames, name) {
		return fmt.Errorf("client certificate common name %q is not in --cert-allowed-cn", name)
	}
	return nil
}

type credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
}

// credentialSource rereads the PEM files and remembers the last valid set,
// because a rotation replaces the certificate and its key in two steps.
type credentialSource struct {
	security  Security
	lastValid atomic.Pointer[credentials]
}

// credentialSources holds a *credentialSource for each set of paths, of which a
// process has one. Listeners and dialers share it, and so its last valid set.
var credentialSources sync.Map

// getCredentialSource fails only if the files have never been valid.
func getCredentialSource(security Security) (*credentialSource, error) {
	paths := [...]string{security.CAPath, security.CertPath, security.KeyPath}
	if source, exists := credentialSources.Load(paths); exists {
		return source.(*credentialSource), nil
	}
	loaded, err := loadCredentials(security)
	if err != nil {
		return nil, err
	}
	source := &credentialSource{security: security}
	source.lastValid.Store(loaded)
	credentialSources.Store(paths, source)
	return source, nil
}

func (c *credentialSource) reload() *credentials {
	loaded, err := loadCredentials(c.security)
	if err != nil {
		slog.Warn("using the previous TLS certificates", "error", err)
		return c.lastValid.Load()
	}
	c.lastValid.Store(loaded)
	return loaded
}

// LoadAuthorities returns the CA file's content and certificates. It refuses a
// file with a malformed certificate block, which Go's decoder would skip silently.
func (s Security) LoadAuthorities() ([]byte, *x509.CertPool, error) {
	encoded, err := os.ReadFile(s.CAPath)
	if err != nil {
		return nil, nil, fmt.Errorf("read --ca-path: %w", err)
	}
	skippedCount := 0
	for line := range strings.Lines(string(encoded)) {
		if !strings.HasPrefix(line, "#") {
			skippedCount += strings.Count(line, "-----BEGIN CERTIFICATE-----")
		}
	}
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			skippedCount--
		}
	}
	if skippedCount > 0 {
		return nil, nil, fmt.Errorf("--ca-path %s has a malformed PEM certificate: check for a byte order mark, a missing line break or truncation", s.CAPath)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return nil, nil, fmt.Errorf("--ca-path %s contains no PEM certificate", s.CAPath)
	}
	return encoded, authorities, nil
}

func loadCredentials(s Security) (*credentials, error) {
	if s.CAPath == "" || s.CertPath == "" || s.KeyPath == "" {
		return nil, errors.New("TLS requires all of --ca-path, --cert-path and --key-path")
	}
	certificate, err := tls.LoadX509KeyPair(s.CertPath, s.KeyPath)
	if err != nil {
		return nil, fmt.Errorf("load --cert-path %s and --key-path %s: %w", s.CertPath, s.KeyPath, err)
	}
	_, authorities, err := s.LoadAuthorities()
	if err != nil {
		return nil, err
	}
	certificateExpiry.Set(float64(certificate.Leaf.NotAfter.Unix()))
	return &credentials{certificate: certificate, authorities: authorities}, nil
}
