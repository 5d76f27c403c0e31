package clientgo_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
)

func TestFlashbackRemovesALockThatWasTakenAfterItsCommit(t *testing.T) {
	f, key := newFixture(t), []byte("b")
	f.putKeys("old", key)
	version := f.getTimestamp()
	committed := f.beginTransaction()
	require.NoError(t, committed.Set(key, []byte("new")))
	require.NoError(t, committed.Commit(f.ctx))
	f.sendRequest(key, tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}}, PrimaryLock: key, LockTtl: 60_000,
		StartVersion: committed.StartTS(), ForUpdateTs: committed.StartTS(), WakeUpMode: kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock})
	locks, err := tikv.StoreProbe{KVStore: f.client.KVStore}.ScanLocks(f.ctx, key, []byte("c"), f.getTimestamp())
	require.NoError(t, err)
	require.Len(t, locks, 1)

	startTS, commitTS := f.getTimestamp(), f.getTimestamp()
	f.runOnRegions(func(start, end []byte) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdPrepareFlashbackToVersion,
			&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: start, EndKey: end, StartTs: startTS, Version: version})
	})
	f.runOnRegions(func(start, end []byte) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdFlashbackToVersion,
			&kvrpcpb.FlashbackToVersionRequest{StartKey: start, EndKey: end, StartTs: startTS, CommitTs: commitTS, Version: version})
	})
	value, err := f.beginTransaction().Get(f.ctx, key)
	require.NoError(t, err)
	require.Equal(t, "old", string(value.Value))
}
