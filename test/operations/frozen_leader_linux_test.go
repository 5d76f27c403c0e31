package operations

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func TestForwardedRequestLeavesAFrozenLeader(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	var leader struct{ Name string }
	for leader.Name == "" && f.ctx.Err() == nil {
		require.NoError(t, json.Unmarshal(f.fetch(t, f.GetPDAddresses()[0], "/pd/api/v1/leader"), &leader))
	}
	var follower *launcher.Node
	for _, node := range f.GetNodes(launcher.RolePlacement) {
		if node.Name == leader.Name {
			node.Freeze()
		} else {
			follower = node
		}
	}
	client := f.security.NewHTTPClient(timeout)
	defer client.CloseIdleConnections()
	for ; ; time.Sleep(pollInterval) {
		require.NoError(t, f.ctx.Err())
		response, err := client.Get("http://" + follower.Address + "/pd/api/v1/regions")
		require.NoError(t, err)
		var body any
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		require.NoError(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			return
		}
		// A request that arrives during an election is refused without being forwarded.
		require.NotContains(t, body, "deadline exceeded")
	}
}
