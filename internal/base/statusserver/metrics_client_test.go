package statusserver

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

func getStatusCode(client transport.Security, address, path string) int {
	response, err := client.NewHTTPClient(time.Minute).Get("https://" + address + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestShippedSettingsLetPrometheusReachOnlyTheMetrics(t *testing.T) {
	authority := transporttest.NewAuthority(t)
	prometheus, operator := authority.Issue(t, "prometheus"), authority.Issue(t, "operator")
	for _, path := range []string{"config/adapter.toml", "config/placement.toml", "standin/log.toml", "standin/storage.toml"} {
		var file struct {
			Security struct {
				AllowedNames []string `toml:"cert-allowed-cn"`
				MetricsName  string   `toml:"cert-metrics-cn"`
			}
		}
		_, err := toml.DecodeFile(filepath.Join("../../../deploy", path), &file)
		require.NoError(t, err)
		node := authority.Issue(t, "kvbridge")
		node.AllowedCommonNames, node.MetricsCommonName = file.Security.AllowedNames, file.Security.MetricsName
		server, err := Start("127.0.0.1:0", node)
		require.NoError(t, err)
		defer server.Close()
		require.Equal(t, http.StatusOK, getStatusCode(prometheus, server.Address(), "/metrics"), path)
		require.Equal(t, http.StatusOK, getStatusCode(operator, server.Address(), "/debug/pprof/"), path)
		require.Zero(t, getStatusCode(authority.Issue(t, "other"), server.Address(), "/metrics"), path)
		for _, urlPath := range []string{"/debug/pprof/", "/metrics/../debug/pprof/", "/ready"} {
			require.Equal(t, http.StatusForbidden, getStatusCode(prometheus, server.Address(), urlPath), "%s: %s", path, urlPath)
		}

		listener, err := node.Listen("127.0.0.1:0")
		require.NoError(t, err)
		service := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
		go func() { _ = service.Serve(listener) }()
		defer service.Close()
		require.Zero(t, getStatusCode(prometheus, listener.Addr().String(), "/metrics"), path)
		require.Equal(t, http.StatusNotFound, getStatusCode(operator, listener.Addr().String(), "/metrics"), path)
	}
}

func TestMetricsNameMustLackFullAccess(t *testing.T) {
	node := transporttest.NewAuthority(t).Issue(t, "kvbridge")
	node.MetricsCommonName = "prometheus"
	for _, node.AllowedCommonNames = range [][]string{nil, {"kvbridge", "prometheus"}} {
		require.ErrorContains(t, node.Validate(), "--cert-metrics-cn")
		_, err := Start("127.0.0.1:0", node)
		require.ErrorContains(t, err, "--cert-metrics-cn")
		_, err = node.Listen("127.0.0.1:0")
		require.ErrorContains(t, err, "--cert-metrics-cn")
	}
}
