package operations

import (
	"context"
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

func (f *fixture) listLocks(t require.TestingT, arguments ...string) (list admin.LockList, states []string) {
	output, err := f.runCommand(append([]string{"locks", "--json"}, arguments...)...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &list))
	for _, transaction := range list.Transactions {
		states = append(states, transaction.State)
	}
	return list, states
}

func TestLocksAreListedByStateAndOnlyOrphansAreResolved(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	client := f.newClient()
	// The transactions started eight minutes ago, at consecutive timestamps.
	firstTS := f.getTimestamp(client) - oracle.ComposeTS((8*time.Minute).Milliseconds(), 0)
	rowKey := string((&table.Table{ID: 18}).EncodeKey(312))
	for index, keys := range [][]string{{"live", rowKey}, {"expired", "expired2"}, {"committed", "committed2"}, {"rolled-back", "rolled-back2"}} {
		require.Empty(t, f.sendRequest(client, keys[0], tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			Mutations:   []*kvrpcpb.Mutation{{Key: []byte(keys[0]), Value: []byte("value")}, {Key: []byte(keys[1]), Value: []byte("value")}},
			PrimaryLock: []byte(keys[0]), StartVersion: firstTS + uint64(index), LockTtl: 3000,
		}).(*kvrpcpb.PrewriteResponse).Errors)
	}
	f.sendRequest(client, "live", tikvrpc.CmdTxnHeartBeat, &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte("live"), StartVersion: firstTS, AdviseLockTtl: math.MaxInt32})
	f.sendRequest(client, "committed", tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte("committed")}, StartVersion: firstTS + 2, CommitVersion: firstTS + 9})
	f.sendRequest(client, "rolled-back", tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte("rolled-back")}, StartVersion: firstTS + 3})
	waitContext, stopWaiting := context.WithCancel(f.ctx)
	defer stopWaiting()
	waiter, err := client.Begin()
	require.NoError(t, err)
	waiter.SetPessimistic(true)
	go func() {
		_ = waiter.LockKeys(waitContext, kv.NewLockCtx(waiter.StartTS(), kv.LockAlwaysWait, time.Now()), []byte(rowKey))
	}()

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, _ := f.runCommand("locks", "--limit", "1")
		assert.Regexp(collect, `\n\d+ +\d+m\S+ +live +2 +1 +\S+ \(table 18 row 312\)\n6 locks of 4 transactions`, output)
		assert.Regexp(collect, `\nkvbridge_lockwait_oldest_holder_age_seconds [4-9]\d\d\b`,
			string(f.fetch(collect, f.GetNodes(launcher.RoleAdapter)[0].StatusAddress, "/metrics")))
	}, timeout, pollInterval)
	f.waitForProblems("kvbridge locks --resolve")
	list, states := f.listLocks(t)
	require.Equal(t, []string{admin.StateLive, admin.StateExpired, admin.StateCommitted, admin.StateRolledBack}, states)
	require.Equal(t, 6, list.LockCount, "listing must change nothing")

	list, states = f.listLocks(t, "--resolve")
	require.Equal(t, []string{admin.StateLive}, states)
	require.Equal(t, 2, list.LockCount)
	values, err := client.GetSnapshot(f.getTimestamp(client)).BatchGet(f.ctx, [][]byte{[]byte("expired2"), []byte("committed2"), []byte("rolled-back2")})
	require.NoError(t, err)
	require.Len(t, values, 1)
	require.Contains(t, values, "committed2")
	f.waitUntilHealthy()
}

func TestStoreOutageIsNamedFirst(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	waitForAvailability := func(expected string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			metrics := f.fetch(collect, f.GetNodes(launcher.RolePlacement)[0].StatusAddress, "/metrics")
			assert.Contains(collect, string(metrics), "\nkvbridge_store_is_available "+expected)
		}, timeout, pollInterval)
	}
	waitForAvailability("1")
	for _, node := range f.GetNodes(launcher.RoleLog) {
		node.Kill()
	}
	waitForAvailability("0")
	output, err := f.runCommand("status")
	require.Error(t, err)
	require.Regexp(t, `\n\nProblem: the store is unavailable`, output)
	require.Regexp(t, `(placement +\S+ +\S+ +(Up|Leader)\b.*\n){3}`, output)
	require.NotContains(t, output, "is down")
	t.Log(output)
}
