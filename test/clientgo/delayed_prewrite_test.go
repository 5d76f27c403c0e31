package clientgo_test

import (
	"math"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
)

func TestPrewriteDelayedPastGarbageCollectionRestoresNoRow(t *testing.T) {
	f := newFixture(t)
	keys, startTS := buildKeys(2)[:2], f.getTimestamp()
	primaryKey, deletedKey := keys[0], keys[1]
	sendPrewrite := func(key []byte, value string) []*kvrpcpb.KeyError {
		return f.sendRequest(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte(value)}}, PrimaryLock: primaryKey, StartVersion: startTS,
		}).(*kvrpcpb.PrewriteResponse).Errors
	}
	require.Empty(t, sendPrewrite(primaryKey, "kept"))
	require.Empty(t, sendPrewrite(deletedKey, "deleted"))
	commit := &kvrpcpb.CommitRequest{Keys: keys, StartVersion: startTS, CommitVersion: f.getTimestamp()}
	require.Nil(t, f.sendRequest(primaryKey, tikvrpc.CmdCommit, commit).(*kvrpcpb.CommitResponse).Error)
	deletion := f.beginTransaction()
	require.NoError(t, deletion.Delete(deletedKey))
	require.NoError(t, deletion.Commit(f.ctx))
	sendPrewrite(deletedKey, "deleted")
	require.Equal(t, map[string]int{"kept": 1}, f.countLatestValues(), "a duplicate before garbage collection")

	_, err := f.client.GC(f.ctx, f.getTimestamp())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(f.getMvccInfo(deletedKey).GetWrites()) == 0 }, timeout, pollInterval)
	sendPrewrite(deletedKey, "deleted")
	require.Equal(t, map[string]int{"kept": 1}, f.countLatestValues(), "a duplicate after garbage collection")

	f.moveRegion("a", 1)
	sendPrewrite(deletedKey, "deleted")
	require.Equal(t, map[string]int{"kept": 1}, f.countLatestValues(), "a duplicate on a new owner")
}

// waitForCollection raises the safe point, and waits until the first region has removed a record at garbageTS.
func (f *fixture) waitForCollection(safePoint, garbageTS uint64) {
	key := []byte("a-garbage")
	f.rollBackKey(key, garbageTS)
	_, err := f.client.GetPDClient().UpdateGCSafePoint(f.ctx, safePoint)
	require.NoError(f.t, err)
	require.Eventually(f.t, func() bool { return len(f.getMvccInfo(key).GetWrites()) == 0 }, timeout, pollInterval)
}

func (f *fixture) rollBackKey(key []byte, startTS uint64) {
	f.sendRequest(key, tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{key}, StartVersion: startTS})
	require.Len(f.t, f.getMvccInfo(key).GetWrites(), 1)
}

func TestTransactionAtSafePointWritesAndKeepsItsRollbackRecord(t *testing.T) {
	f := newFixture(t)
	garbageTS, startTS := f.getTimestamp(), f.getTimestamp()
	sendPrewrite := func(key []byte) []*kvrpcpb.KeyError {
		return f.sendRequest(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("value")}}, PrimaryLock: key, StartVersion: startTS,
		}).(*kvrpcpb.PrewriteResponse).Errors
	}
	f.rollBackKey([]byte("a-aborted"), startTS)
	f.waitForCollection(startTS, garbageTS)

	require.Empty(t, sendPrewrite([]byte("a-new")))
	keyErrors := sendPrewrite([]byte("a-aborted"))
	require.Len(t, keyErrors, 1)
	require.Equal(t, kvrpcpb.WriteConflict_SelfRolledBack, keyErrors[0].GetConflict().GetReason())
}

func TestFutureSafePointRefusesNoNewTransaction(t *testing.T) {
	f := newFixture(t)
	f.waitForCollection(math.MaxInt64, f.getTimestamp())
	f.moveRegion("a", 1)
	// A load or a collection refuses the transactions that have already started.
	require.Eventually(t, func() bool {
		txn := f.beginTransaction()
		return txn.Set([]byte("a"), []byte("value")) == nil && txn.Commit(f.ctx) == nil
	}, timeout, pollInterval)
	require.Equal(t, map[string]int{"value": 1}, f.countLatestValues())
}
