package transport_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

func startServer(t *testing.T, security transport.Security) string {
	listener, err := security.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(transport.NewServerLimits().GetGRPCOptions()...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func callServer(t *testing.T, security transport.Security, address string) error {
	connection, err := security.DialGRPC(address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	return err
}

func TestMutualTLS(t *testing.T) {
	authority := transporttest.NewAuthority(t)
	server := authority.Issue(t, "server")
	server.AllowedCommonNames = []string{"tidb"}
	address := startServer(t, server)

	assert.NoError(t, callServer(t, authority.Issue(t, "tidb"), address))
	assert.Error(t, callServer(t, authority.Issue(t, "other"), address), "common name not allowed")
	assert.Error(t, callServer(t, transport.Security{}, address), "plain text")
	foreign := transporttest.NewAuthority(t).Issue(t, "tidb")
	distrusting := authority.Issue(t, "tidb")
	foreign.CAPath, distrusting.CAPath = server.CAPath, foreign.CAPath
	assert.Error(t, callServer(t, foreign, address), "client certificate of another CA")
	assert.Error(t, callServer(t, distrusting, address), "server certificate of another CA")
}

func TestRotationWithoutRestart(t *testing.T) {
	oldAuthority, newAuthority := transporttest.NewAuthority(t), transporttest.NewAuthority(t)
	server, replacement := oldAuthority.Issue(t, "server"), newAuthority.Issue(t, "server")
	oldClient, newClient := oldAuthority.Issue(t, "client"), newAuthority.Issue(t, "client")
	address := startServer(t, server)
	replaceFile := func(path, source string) {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	replaceFile(server.CertPath, replacement.CertPath)
	require.NoError(t, callServer(t, oldClient, address), "a half-replaced pair keeps the previous one in use")
	replaceFile(server.KeyPath, replacement.KeyPath)
	replaceFile(server.CAPath, replacement.CAPath)
	require.NoError(t, callServer(t, newClient, address))
	require.Error(t, callServer(t, oldClient, address), "the old client certificate")
}

func TestListenAddressRule(t *testing.T) {
	assert.NoError(t, callServer(t, transport.Security{}, startServer(t, transport.Security{})))
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := transport.Security{}.ResolveListenAddress(address)
		assert.ErrorContains(t, err, "is not a loopback address")
		for _, security := range []transport.Security{{Insecure: true}, transporttest.NewAuthority(t).Issue(t, "server")} {
			_, err = security.ResolveListenAddress(address)
			assert.NoError(t, err)
		}
	}
	_, err := transport.Security{}.Listen("127.0.0.1")
	assert.ErrorContains(t, err, "is not a valid HOST:PORT")
}

func TestInvalidSettings(t *testing.T) {
	valid := transporttest.NewAuthority(t).Issue(t, "server")
	for expected, security := range map[string]transport.Security{
		"requires all of":             {CAPath: valid.CAPath},
		"--cert-allowed-cn requires":  {AllowedCommonNames: []string{"tidb"}},
		"contains no PEM certificate": {CAPath: valid.KeyPath, CertPath: valid.CertPath, KeyPath: valid.KeyPath},
		"load --cert-path":            {CAPath: valid.CAPath, CertPath: valid.CAPath, KeyPath: valid.KeyPath},
	} {
		_, err := security.Listen("127.0.0.1:0")
		assert.ErrorContains(t, err, expected)
	}
}

func TestCAFileWithAnUnreadableCertificateKeepsThePreviousSet(t *testing.T) {
	authority := transporttest.NewAuthority(t)
	server, client := authority.Issue(t, "server"), authority.Issue(t, "client")
	first, firstErr := os.ReadFile(server.CAPath)
	second, secondErr := os.ReadFile(transporttest.NewAuthority(t).Issue(t, "server").CAPath)
	server.CAPath = filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, errors.Join(firstErr, secondErr, os.WriteFile(server.CAPath, first, 0o600)))
	address := startServer(t, server)
	for _, content := range [][]byte{
		slices.Concat([]byte("\ufeff"), first, second),
		slices.Concat(second, bytes.TrimSpace(first), second),
		slices.Concat(second, first[:100]),
	} {
		require.NoError(t, os.WriteFile(server.CAPath, content, 0o600))
		require.ErrorContains(t, server.Validate(), "--ca-path")
		require.NoError(t, callServer(t, client, address))
	}
	require.NoError(t, os.WriteFile(server.CAPath, slices.Concat([]byte("# -----BEGIN CERTIFICATE-----\n"), first), 0o600))
	require.NoError(t, server.Validate())
}

func TestEmptyAllowedNameIsRefused(t *testing.T) {
	server := transporttest.NewAuthority(t).Issue(t, "server")
	server.AllowedCommonNames = []string{"tidb", ""}
	_, err := server.Listen("127.0.0.1:0")
	require.ErrorContains(t, err, "--cert-allowed-cn has an empty name")

	flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
	server.AddFlags(flags)
	require.ErrorContains(t, flags.Set("cert-allowed-cn", ""), "--cert-allowed-cn has an empty name")
}
