package admin_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestOnlyPrewritesAfterTheGracePeriodAreAbandoned(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1})
	client := cluster.NewClient()
	adminClient, err := admin.Connect(t.Context(), cluster.PlacementAddresses(), transport.Security{})
	require.NoError(t, err)
	defer adminClient.Close()
	now, err := client.GetTimestamp(t.Context())
	require.NoError(t, err)
	for key, ageMilliseconds := range map[string]int64{"blocked": 2000, "abandoned": 120_000} {
		request := &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("1")}}, PrimaryLock: []byte(key), StartVersion: now - oracle.ComposeTS(ageMilliseconds, 0), LockTtl: 1,
		}
		require.Empty(t, testcluster.SendRequest(t.Context(), t, client, []byte(key), tikvrpc.CmdPrewrite, request).(*kvrpcpb.PrewriteResponse).Errors)
	}
	listLocks := func() []*kvrpcpb.LockInfo {
		return testcluster.SendRequest(t.Context(), t, client, []byte("a"), tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{MaxVersion: now}).(*kvrpcpb.ScanLockResponse).Locks
	}
	require.NoError(t, adminClient.ResolveAbandonedPrewrites(t.Context()))
	locks := listLocks()
	require.Len(t, locks, 1)
	require.Equal(t, "blocked", string(locks[0].Key))
	require.NoError(t, adminClient.ResolveLocks(t.Context()))
	require.Empty(t, listLocks())
}
