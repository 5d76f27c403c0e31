package operations

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/ops/launcher"
)

const httpRequest = "GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"

// listListeningAddresses asks the kernel for the TCP ports of the cluster's
// processes, so that a port that no flag names is found too.
func (f *fixture) listListeningAddresses() []string {
	const listenState = "0A"
	isOwnSocket := map[string]bool{}
	for _, node := range f.GetInfo().Nodes {
		descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID))
		require.NoError(f.t, err)
		for _, descriptor := range descriptors {
			target, _ := os.Readlink(descriptor) // The descriptor may have been closed.
			isOwnSocket[target] = true
		}
	}
	addresses := map[string]bool{}
	// The table changes while it is read, which can skip a line.
	for _, path := range slices.Repeat([]string{"/proc/net/tcp", "/proc/net/tcp6"}, 3) {
		table, _ := os.ReadFile(path) // tcp6 is absent without IPv6.
		for line := range strings.Lines(string(table)) {
			if fields := strings.Fields(line); len(fields) > 9 && fields[3] == listenState && isOwnSocket["socket:["+fields[9]+"]"] {
				_, portText, _ := strings.Cut(fields[1], ":")
				port, err := strconv.ParseUint(portText, 16, 16)
				require.NoError(f.t, err)
				addresses[fmt.Sprintf("127.0.0.1:%d", port)] = true
			}
		}
	}
	// Each node has a service port and a status port, and each placement member a peer port.
	require.Len(f.t, addresses, 2*len(f.Nodes)+len(f.GetPDAddresses()))
	return slices.Sorted(maps.Keys(addresses))
}

// exchange sends a request and returns the first response bytes. config is nil for plain text.
func exchange(t *testing.T, address string, config *tls.Config) (string, error) {
	connection, err := net.DialTimeout("tcp", address, timeout)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(timeout)))
	if config != nil {
		config.ServerName = "localhost"
		secured := tls.Client(connection, config)
		if err := secured.Handshake(); err != nil {
			return "", err
		}
		connection = secured
	}
	_, _ = io.WriteString(connection, httpRequest) // The read reports a refusal.
	response := make([]byte, 4096)
	length, err := connection.Read(response)
	return string(response[:length]), err
}

// newClientConfig trusts the cluster and presents the certificate of identity, if it has one.
func (f *fixture) newClientConfig(identity transport.Security) *tls.Config {
	config, err := f.security.ClientTLS()
	require.NoError(f.t, err)
	var certificate tls.Certificate
	if identity.TLSEnabled() {
		certificate, err = tls.LoadX509KeyPair(identity.CertPath, identity.KeyPath)
		require.NoError(f.t, err)
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return config
}

// requireRefused requires every port to answer identity with a TLS alert and nothing else.
func (f *fixture) requireRefused(identity transport.Security, expectedAlert string) {
	for _, address := range f.listListeningAddresses() {
		response, err := exchange(f.t, address, f.newClientConfig(identity))
		require.Empty(f.t, response, address)
		require.ErrorContains(f.t, err, "remote error: tls: "+expectedAlert, address)
	}
}

func TestEveryPortRequiresAnAllowedCertificate(t *testing.T) {
	t.Parallel()
	authority := transporttest.NewAuthority(t)
	security := authority.Issue(t, "kvbridge")
	security.AllowedCommonNames = []string{"kvbridge", "tidb"}
	f := startCluster(t, launcher.Config{Security: security})
	f.security = authority.Issue(t, "tidb")
	f.requireCleanLoad()
	_, err := f.newEtcdClient().Put(f.ctx, "key", "value")
	require.NoError(t, err)
	require.NotNil(t, f.waitUntilHealthy().Store)

	f.requireRefused(transport.Security{}, "certificate required")
	f.requireRefused(transporttest.NewAuthority(t).Issue(t, "tidb"), "unknown certificate authority")
	f.requireRefused(authority.Issue(t, "other"), "bad certificate")
	for _, address := range f.listListeningAddresses() {
		response, _ := exchange(t, address, nil)
		require.Contains(t, []string{"", "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"}, response, address)
		// The same probe passes TLS with an allowed certificate, whatever the protocol above makes of it.
		_, err := exchange(t, address, f.newClientConfig(f.security))
		require.NotContains(t, fmt.Sprint(err), "tls", address)
	}
}

// replaceFile atomically replaces path with the concatenation of the sources.
func replaceFile(t *testing.T, path string, sources ...string) {
	var content []byte
	for _, source := range sources {
		part, err := os.ReadFile(source)
		require.NoError(t, err)
		content = append(content, part...)
	}
	require.NoError(t, datadir.WriteFileAtomically(path, content))
}

func TestCertificatesAndCARotateWithoutARestart(t *testing.T) {
	t.Parallel()
	oldAuthority, newAuthority := transporttest.NewAuthority(t), transporttest.NewAuthority(t)
	files, oldClient, renewed := oldAuthority.Issue(t, "kvbridge"), oldAuthority.Issue(t, "tidb"), newAuthority.Issue(t, "kvbridge")
	f := startCluster(t, launcher.Config{Security: files})
	_, err := f.newEtcdClient().Put(f.ctx, "key", "value")
	require.NoError(t, err)

	replaceFile(t, files.CAPath, files.CAPath, renewed.CAPath)
	replaceFile(t, files.CertPath, renewed.CertPath)
	// Between the two files, the nodes keep their previous certificate.
	for _, node := range f.Nodes {
		_, err := exchange(t, node.StatusAddress, f.newClientConfig(oldClient))
		require.NoError(t, err)
	}
	replaceFile(t, files.KeyPath, renewed.KeyPath)
	replaceFile(t, files.CAPath, renewed.CAPath)
	f.security = newAuthority.Issue(t, "tidb")
	f.requireRefused(oldClient, "unknown certificate authority")

	// Open connections outlive a rotation. Restarting their peers makes the
	// processes that started with the old CA dial again: the other placement
	// members, the adapters' PD and store clients, and the storage nodes.
	for _, node := range f.GetNodes(launcher.RolePlacement, launcher.RoleLog) {
		require.NoError(t, f.restartNode(node))
	}
	f.requireCleanLoad()
	f.waitUntilHealthy()
	response, err := f.newEtcdClient().Get(f.ctx, "key")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
}
