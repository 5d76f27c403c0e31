package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedStoreReportIsAProblem(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	collector := statusCollector{client: &Client{httpClient: server.Client(), placementAddress: server.Listener.Addr().String()}}
	collector.fetchStoreReport(t.Context())
	require.Len(t, collector.status.Problems, 1)
}
