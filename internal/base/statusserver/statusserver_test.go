package statusserver

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
)

func TestEndpoints(t *testing.T) {
	for _, security := range []transport.Security{{}, transporttest.NewAuthority(t).Issue(t, "node")} {
		server, err := Start("127.0.0.1:0", security)
		require.NoError(t, err)
		expectResponse := func(path string, status int, content string) {
			response, err := security.NewHTTPClient(time.Minute).Get(security.URLScheme() + "://" + server.Address() + path)
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			assert.Equal(t, status, response.StatusCode, path)
			assert.Contains(t, string(body), content)
		}
		expectResponse("/ready", http.StatusServiceUnavailable, "starting")
		warmUpErr := errors.New("warming up")
		server.SetWarmUpCheck(func() error { return warmUpErr })
		expectResponse("/ready?exclude=warm-up", http.StatusServiceUnavailable, "starting")
		server.SetReady()
		expectResponse("/ready", http.StatusServiceUnavailable, "warming up")
		expectResponse("/ready?exclude=warm-up", http.StatusOK, "ready")
		server.SetWarmUpCheck(func() error { return nil })
		server.Handle("/extra", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "added") }))
		expectResponse("/ready", http.StatusOK, "ready")
		expectResponse("/extra", http.StatusOK, "added")
		expectResponse("/metrics", http.StatusOK, "go_goroutines")
		expectResponse("/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")

		_, err = Start(server.Address(), security)
		assert.ErrorContains(t, err, "address already in use")
		require.NoError(t, server.Close())
	}
}
