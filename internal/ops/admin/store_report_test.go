package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseWithoutAStoreReportIsNoProblem(t *testing.T) {
	for statusCode, expectedProblemCount := range map[int]int{http.StatusNotFound: 0, http.StatusInternalServerError: 1} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) }))
		collector := statusCollector{client: &Client{httpClient: server.Client(), placementAddress: server.Listener.Addr().String()}}
		collector.fetchStoreReport(t.Context())
		server.Close()
		require.Len(t, collector.status.Problems, expectedProblemCount, "HTTP status %d", statusCode)
	}
}
