package admin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// startMember serves the JSON bodies by path below placementPrefix, and returns its address.
func startMember(t *testing.T, bodies map[string]string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, exists := bodies[strings.TrimPrefix(request.URL.Path, placementPrefix)]
		if !exists {
			writer.WriteHeader(http.StatusNotFound)
		}
		_, _ = fmt.Fprint(writer, body)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func connectToMembers(t *testing.T, addresses ...string) *Client {
	client, err := Connect(t.Context(), addresses, transport.Security{})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestConnectRefusesMembersOfDifferentClusters(t *testing.T) {
	first, second := startMember(t, map[string]string{"cluster": `{"id":1}`}), startMember(t, map[string]string{"cluster": `{"id":2}`})
	_, err := Connect(t.Context(), []string{first, second}, transport.Security{})
	require.ErrorContains(t, err, "different clusters")
}

func TestEtcdEndpointsOmitUnverifiedAndUnreadyMembers(t *testing.T) {
	frozen := httptest.NewUnstartedServer(nil)
	defer frozen.Close()
	unready := startMember(t, map[string]string{"cluster": `{"id":1}`})
	ready := startMember(t, map[string]string{"cluster": `{"id":1}`, "ready": `"ready"`})
	require.Equal(t, []string{ready}, connectToMembers(t, unready, ready).FindEtcdEndpoints(t.Context()))
	require.Equal(t, []string{unready, unready}, connectToMembers(t, frozen.Listener.Addr().String(), unready, unready).FindEtcdEndpoints(t.Context()))
}
