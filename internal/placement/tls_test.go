package placement_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func TestMutualTLSCoversEveryProtocol(t *testing.T) {
	authority := transporttest.NewAuthority(t)
	security := authority.Issue(t, "member")
	security.AllowedCommonNames = []string{"member"}
	h := startHarness(t, placementtest.Options{MemberCount: 3, Security: security})
	h.startAdapters()
	stores, err := h.http.GetStores(h.ctx)
	require.NoError(t, err)
	require.Equal(t, 3, stores.Count)
	_, err = h.newEtcdClient().Put(h.ctx, "key", "value")
	require.NoError(t, err)
	health, err := grpc_health_v1.NewHealthClient(h.dialMember(0)).Check(h.ctx, &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, health.Status)

	members, err := h.http.GetMembers(h.ctx)
	require.NoError(t, err)
	for _, url := range []string{members.Leader.ClientUrls[0] + "/pd/api/v1/version", members.Leader.PeerUrls[0] + "/version"} {
		response, err := security.NewHTTPClient(testTimeout).Get(url)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		for _, client := range []*http.Client{
			authority.Issue(t, "stranger").NewHTTPClient(time.Minute),
			transporttest.NewAuthority(t).Issue(t, "member").NewHTTPClient(time.Minute),
		} {
			_, err := client.Get(url) //nolint:bodyclose // There is no response.
			require.Error(t, err)
		}
	}
}
