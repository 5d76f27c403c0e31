package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	tikvstore "github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/witnessclient"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// startWithWitnessedLock returns a transaction that holds a lock on key which the store lacks.
func startWithWitnessedLock(t *testing.T) (cluster *testcluster.Cluster, txn *txnkv.KVTxn, key []byte, commit *faultkv.Hold) {
	var store *faultkv.DB
	cluster = testcluster.Start(t, testcluster.Options{
		AdapterCount: 1, Placement: placementtest.Options{MemberCount: 3},
		ConfigureAdapter: func(_ int, config *adapter.Config) {
			store = faultkv.Wrap(config.DB)
			config.DB, config.WitnessMode = store, witnessclient.ModeAlways
		},
	})
	client := cluster.NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	// The adapter begins to use the witnesses some time after its first write.
	for attempt := 0; ; attempt++ {
		key := fmt.Appendf(nil, "witnessed/%d", attempt)
		txn, err := client.Begin()
		require.NoError(t, err)
		txn.SetPessimistic(true)
		commit := store.HoldCommit(faultkv.MatchWrittenData(key), faultkv.BeforeStore)
		release := time.AfterFunc(time.Second, commit.Release)
		require.NoError(t, txn.LockKeys(ctx, tikvstore.NewLockCtx(txn.StartTS(), tikvstore.LockNoWait, time.Now()), key))
		if release.Stop() {
			t.Cleanup(commit.Release)
			return cluster, txn, key, commit
		}
		require.NoError(t, txn.Rollback())
	}
}

func TestTransactionKeepsWitnessedLockThroughCrashOfAllNodes(t *testing.T) {
	t.Parallel()
	cluster, txn, key, _ := startWithWitnessedLock(t)
	cluster.KillAdapter(0)
	for index := range 3 {
		cluster.Placement.Kill(index)
	}
	for index := range 3 {
		cluster.Placement.Restart(index)
	}
	cluster.Placement.WaitUntilReady()
	cluster.RestartAdapter(0)
	response := testcluster.SendRequest(t.Context(), t, cluster.NewClient(), key, tikvrpc.CmdMvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Key: key})
	require.Equal(t, txn.StartTS(), response.(*kvrpcpb.MvccGetByKeyResponse).GetInfo().GetLock().GetStartTs())
	require.NoError(t, txn.Set(key, key))
	require.NoError(t, txn.Commit(t.Context()))
}

func TestStoppedAdapterLeavesNoLogThatNeedsWitnesses(t *testing.T) {
	t.Parallel()
	cluster, txn, _, commit := startWithWitnessedLock(t)
	commit.Release()
	require.NoError(t, txn.Rollback())
	cluster.StopAdapter(0)
	version, err := cluster.DB.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	headers, err := commitlog.ReadHeaders(func(queries []kv.Query) ([]kv.Result, error) { return cluster.DB.Read(t.Context(), version, queries) })
	require.NoError(t, err)
	require.Len(t, headers, 1)
	require.False(t, headers[0].NeedsWitnesses)
}
