package clientgo_test

import (
	"hash/crc64"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
)

func TestGarbageCollectionResolvesLocksAndRemovesHistory(t *testing.T) {
	f := newFixture(t)
	keys := buildKeys(1500)
	f.putKeys("old", keys...)
	f.putKeys("new", keys...)
	require.Equal(t, map[string]int{"new": len(keys)}, f.countLatestValues())
	// More abandoned locks than one ScanLock page holds, with a TTL of an hour.
	abandoned := &kvrpcpb.PrewriteRequest{StartVersion: f.getTimestamp(), PrimaryLock: keys[0], LockTtl: 3_600_000}
	for _, key := range keys[:1500] {
		abandoned.Mutations = append(abandoned.Mutations, &kvrpcpb.Mutation{Key: key, Value: []byte("abandoned")})
	}
	require.Empty(t, f.sendRequest(keys[0], tikvrpc.CmdPrewrite, abandoned).(*kvrpcpb.PrewriteResponse).Errors)

	safePoint := f.getTimestamp()
	newSafePoint, err := f.client.GC(f.ctx, safePoint)
	require.NoError(t, err)
	require.Equal(t, safePoint, newSafePoint)
	for _, key := range [][]byte{keys[0], keys[1499], keys[len(keys)-1]} {
		require.Nil(t, f.getMvccInfo(key).Lock)
		require.Eventually(t, func() bool { return len(f.getMvccInfo(key).Writes) == 1 }, timeout, pollInterval)
	}
	require.Equal(t, map[string]int{"new": len(keys)}, f.countValues(f.client.GetSnapshot(safePoint)))
}

func (f *fixture) requireRangeDeletion(deleteRange func(start, end []byte) error) {
	keys := buildKeys(10)
	f.putKeys("value", keys...)
	require.Equal(f.t, map[string]int{"value": 30}, f.countLatestValues())
	require.NoError(f.t, deleteRange(keys[3], keys[28]))
	require.Equal(f.t, map[string]int{"value": 5}, f.countLatestValues())
	require.Zero(f.t, f.getMvccInfo(keys[15]).Size())
}

func TestDeleteRange(t *testing.T) {
	f := newFixture(t)
	f.requireRangeDeletion(func(start, end []byte) error {
		_, err := f.client.DeleteRange(f.ctx, start, end, 2)
		return err
	})
}

func TestSplitAndScatter(t *testing.T) {
	f := newFixture(t)
	keys := buildKeys(12)
	f.putKeys("value", keys...)
	regionIDs, err := f.client.SplitRegions(f.ctx, keys[:12], true, nil)
	require.NoError(t, err)
	require.Len(t, regionIDs, 12)
	for _, regionID := range regionIDs {
		require.NoError(t, f.client.WaitScatterRegionFinish(f.ctx, regionID, 0))
	}
	owners := map[int]bool{}
	for _, key := range keys[:11] {
		owners[f.FindOwner(key)] = true
	}
	require.Len(t, owners, 3)
	require.Equal(t, map[string]int{"value": len(keys)}, f.countLatestValues())
}

func TestPipelinedTransaction(t *testing.T) {
	f := newFixture(t)
	keys := buildKeys(400)
	for _, isCommitted := range []bool{false, true} {
		txn := f.beginTransaction(tikv.WithPipelinedMemDB())
		for _, value := range []string{"first", strings.Repeat("second", 100)} {
			for _, key := range keys {
				require.NoError(t, txn.Set(key, []byte(value)))
			}
			_, err := txn.GetMemBuffer().Flush(true)
			require.NoError(t, err)
			require.NoError(t, txn.GetMemBuffer().FlushWait())
			entry, err := txn.Get(f.ctx, keys[600])
			require.NoError(t, err)
			require.Equal(t, value, string(entry.Value))
			require.Empty(t, f.countLatestValues(), "flushed values are invisible before the commit")
		}
		if isCommitted {
			require.NoError(t, txn.Commit(f.ctx))
			require.Equal(t, map[string]int{strings.Repeat("second", 100): len(keys)}, f.countLatestValues())
		} else {
			require.NoError(t, txn.Rollback())
			require.Empty(t, f.countLatestValues())
		}
	}
}

func TestStaleAndReplicaReads(t *testing.T) {
	f := newFixture(t)
	keys := buildKeys(5)
	f.putKeys("old", keys...)
	ts := f.getTimestamp()
	f.putKeys("new", keys...)
	require.Eventually(t, func() bool { return f.client.GetMinSafeTS(oracle.GlobalTxnScope) >= ts }, timeout, pollInterval)

	for _, readType := range []kv.ReplicaReadType{kv.ReplicaReadLeader, kv.ReplicaReadFollower, kv.ReplicaReadMixed} {
		for _, isStale := range []bool{false, true} {
			snapshot := f.client.GetSnapshot(ts)
			snapshot.SetReplicaRead(readType)
			snapshot.SetIsStalenessReadOnly(isStale)
			entry, err := snapshot.Get(f.ctx, keys[0])
			require.NoError(t, err)
			require.Equal(t, "old", string(entry.Value))
			entries, err := snapshot.BatchGet(f.ctx, keys)
			require.NoError(t, err)
			require.Len(t, entries, len(keys))
			require.Equal(t, map[string]int{"old": len(keys)}, f.countValues(snapshot))
		}
	}
}

func TestRawClient(t *testing.T) {
	f := newFixture(t)
	client, err := rawkv.NewClient(f.ctx, f.PlacementAddresses(), config.Security{})
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	client.SetAtomicForCAS(true)
	keys := buildKeys(4)
	require.NoError(t, client.BatchPut(f.ctx, keys, keys))
	require.NoError(t, client.Put(f.ctx, keys[0], []byte("other family"), rawkv.SetColumnFamily("write")))
	require.Empty(t, f.countLatestValues())

	values, err := client.BatchGet(f.ctx, keys)
	require.NoError(t, err)
	require.Equal(t, keys, values)
	_, values, err = client.Scan(f.ctx, keys[2], nil, 8)
	require.NoError(t, err)
	require.Equal(t, keys[2:10], values)
	_, values, err = client.ReverseScan(f.ctx, keys[5], nil, 3)
	require.NoError(t, err)
	require.Equal(t, [][]byte{keys[4], keys[3], keys[2]}, values)

	previous, isSwapped, err := client.CompareAndSwap(f.ctx, keys[0], []byte("stale"), []byte("swapped"))
	require.NoError(t, err)
	require.False(t, isSwapped)
	_, isSwapped, err = client.CompareAndSwap(f.ctx, keys[0], previous, []byte("swapped"))
	require.NoError(t, err)
	require.True(t, isSwapped)

	require.NoError(t, client.DeleteRange(f.ctx, keys[1], keys[11]))
	require.NoError(t, client.Delete(f.ctx, keys[11]))
	checksum, err := client.Checksum(f.ctx, nil, nil)
	require.NoError(t, err)
	remaining := []byte(string(keys[0]) + "swapped")
	require.Equal(t, rawkv.RawChecksum{
		Crc64Xor: crc64.Checksum(remaining, crc64.MakeTable(crc64.ECMA)), TotalKvs: 1, TotalBytes: uint64(len(remaining))}, checksum)
	require.ErrorContains(t, client.PutWithTTL(f.ctx, keys[0], keys[0], 10), "ttl is not enabled")
}
