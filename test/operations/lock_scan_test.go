package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func TestLocksListsEveryHolderOfASharedLock(t *testing.T) {
	t.Parallel()
	const holderCount = 1030
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	client := f.newClient()
	require.Empty(t, f.prewrite(client, "a", "value", f.getTimestamp(client)))
	require.Empty(t, f.prewrite(client, "z", "value", f.getTimestamp(client)))
	for range holderCount {
		startTS := f.getTimestamp(client)
		response := f.sendRequest(client, "shared", tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
			Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_SharedPessimisticLock, Key: []byte("shared")}},
			PrimaryLock: []byte("primary"), StartVersion: startTS, ForUpdateTs: startTS, LockTtl: 1,
		})
		require.Empty(t, response.(*kvrpcpb.PessimisticLockResponse).Errors)
	}
	list, _ := f.listLocks(t)
	require.Equal(t, holderCount+2, list.LockCount)
}

func TestLocksAbortsAnAbandonedFlashback(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	f.requireCommand("split", "m")
	client := f.newClient()
	f.put(client, "row", "old")
	version := f.getTimestamp(client)
	f.put(client, "row", "new")
	response := f.sendRequest(client, "row", tikvrpc.CmdPrepareFlashbackToVersion,
		&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: []byte("m"), Version: version, StartTs: f.getTimestamp(client)})
	require.Empty(t, response.(*kvrpcpb.PrepareFlashbackToVersionResponse).Error)

	regionID := fmt.Sprint(f.listRegions("row")[0].ID)
	// Placement learns of the mark after the reply.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := f.runCommand("locks")
		assert.ErrorContains(collector, err, "--abort-flashback "+regionID)
	}, timeout, 50*time.Millisecond)
	list, _ := f.listLocks(t, "--resolve", "--abort-flashback", regionID)
	require.Zero(t, list.LockCount)
	value, err := client.GetSnapshot(f.getTimestamp(client)).Get(f.ctx, []byte("row"))
	require.NoError(t, err)
	require.Equal(t, "new", string(value.Value))
}
