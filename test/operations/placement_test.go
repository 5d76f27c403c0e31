package operations

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func (f *fixture) getMinResolvedTS(t require.TestingT) uint64 {
	var body struct {
		MinResolvedTS uint64 `json:"min_resolved_ts"`
	}
	require.NoError(t, json.Unmarshal(f.fetch(t, f.GetPDAddresses()[0], "/pd/api/v1/min-resolved-ts"), &body))
	return body.MinResolvedTS
}

func (f *fixture) waitForMinResolvedTS(minimum uint64) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		assert.GreaterOrEqual(collect, f.getMinResolvedTS(collect), minimum)
	}, timeout, pollInterval)
}

func TestMinResolvedTSStopsAtALockAndSurvivesAFailover(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	client := f.newClient()
	f.requireCommand("pause-scheduling", "1h")
	// No request ever reaches the region from "unused" on.
	f.requireCommand("split", "unused")
	f.waitForMinResolvedTS(f.put(client, "key", "value"))

	lockTS := f.getTimestamp(client)
	require.Empty(t, f.prewrite(client, "key", "locked", lockTS))
	f.waitForMinResolvedTS(lockTS)
	// An advance that ran before the prewrite may have passed lockTS, but none passes commitTS.
	commitTS := f.getTimestamp(client)
	for range 30 {
		require.Less(t, f.getMinResolvedTS(t), commitTS)
		time.Sleep(pollInterval)
	}

	response := f.sendRequest(client, "key", tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte("key")}, StartVersion: lockTS, CommitVersion: commitTS})
	require.Nil(t, response.(*kvrpcpb.CommitResponse).Error)
	f.waitForMinResolvedTS(commitTS)

	ownerID := f.listRegions("key")[0].OwnerID
	for _, adapter := range f.waitUntilHealthy().Adapters {
		for _, node := range f.GetNodes(launcher.RoleAdapter) {
			if adapter.ID == ownerID && node.Address == adapter.Address {
				node.Kill()
			}
		}
	}
	f.waitForMinResolvedTS(f.getTimestamp(client))
}

// TestEtcdResumesOnceALostMemberIsReplaced follows the procedure in docs/operators/operations.md.
func TestEtcdResumesOnceALostMemberIsReplaced(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	etcd, members := f.newEtcdClient(), f.GetNodes(launcher.RolePlacement)
	_, err := etcd.Put(f.ctx, "key", "value")
	require.NoError(t, err)
	members[0].Kill()
	members[1].Kill()
	require.NoError(t, members[1].Start())
	f.waitForProblems("placement member placement-1", "placement member placement-2", "placement member placement-3")

	require.NoError(t, os.RemoveAll(members[0].DataDirectory))
	require.NoError(t, f.StartNodes(f.ctx))
	response, err := f.newEtcdClient().Get(f.ctx, "key")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}
