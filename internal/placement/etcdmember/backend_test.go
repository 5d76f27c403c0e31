package etcdmember

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// editDatabase changes records without updating their checksums.
func editDatabase(t *testing.T, path string, edit func(*bbolt.Tx) error) {
	database, err := bbolt.Open(path, 0, &bbolt.Options{NoSync: true, NoFreelistSync: true})
	require.NoError(t, err)
	require.NoError(t, errors.Join(database.Update(edit), database.Close()))
}

// evictRecordsFromMemory makes a member read all earlier keys from its file. etcd
// reads the records of its last commit from memory until the next write.
func (c *testCluster) evictRecordsFromMemory(index int) {
	c.syncDatabase(index)
	c.writePadding()
	c.syncDatabase(index)
}

// startCorruptMember returns a cluster whose member 2 has a corrupt record of key77 at
// revision. prepare runs before the corruption.
func startCorruptMember(t *testing.T, prepare func(*testCluster)) (c *testCluster, corrupt *server, revision int64) {
	c = startCluster(t)
	revision = c.retry(0, clientv3.OpPut("key77", "key77")).Put().Header.Revision
	prepare(c)
	c.evictRecordsFromMemory(2)
	corrupt = c.nodes[2].server.Load()
	c.corruptKey(2)
	return c, corrupt, revision
}

func TestRunningMemberDoesNotAnswerFromACorruptDatabase(t *testing.T) {
	t.Parallel()
	condition := clientv3.Compare(clientv3.Value("key77"), "=", "key77")
	for name, operation := range map[string]clientv3.Op{
		"get":            clientv3.OpGet("key77"),
		"comparison":     clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{clientv3.OpPut("other", "")}, nil),
		"previous value": clientv3.OpPut("key77", "key77", clientv3.WithPrevKV()),
	} {
		t.Run(name, func(t *testing.T) {
			c, corrupt, _ := startCorruptMember(t, func(*testCluster) {})
			_, err := corrupt.client.Do(t.Context(), operation)
			require.Error(t, err)
			require.Equal(t, "key77", string(c.retry(2, clientv3.OpGet("key77")).Get().Kvs[0].Value))
		})
	}
}

func TestReadOfAReceivedDatabaseIsVerified(t *testing.T) {
	_, corrupt, _ := startCorruptMember(t, func(c *testCluster) {
		c.stop(2)
		for range snapshotKeyCount {
			c.retry(0, clientv3.OpPut("other", ""))
		}
		c.start(2)
	})
	_, err := corrupt.client.Get(t.Context(), "key77", clientv3.WithSerializable())
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
}

func TestSnapshotOfACorruptDatabaseIsRefused(t *testing.T) {
	c, _, _ := startCorruptMember(t, func(*testCluster) { time.Sleep(2 * scrubLifetime) })
	snapshot, err := etcdserverpb.NewMaintenanceClient(c.dialProxy(2)).Snapshot(t.Context(), &etcdserverpb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = snapshot.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
}

// startWatch watches all keys from startRevision, without a client's retries.
func startWatch(ctx context.Context, t *testing.T, target *server, startRevision int64) etcdserverpb.Watch_WatchClient {
	watch, err := etcdserverpb.NewWatchClient(target.connection).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: startRevision},
	}}))
	return watch
}

func TestWatchDoesNotReturnACorruptSupersededValue(t *testing.T) {
	_, corrupt, revision := startCorruptMember(t, func(c *testCluster) { c.retry(0, clientv3.OpDelete("key77")) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	watch := startWatch(ctx, t, corrupt, revision)
	for response, err := watch.Recv(); err == nil; response, err = watch.Recv() {
		require.Empty(t, response.Events)
	}
	require.NoError(t, ctx.Err())
}

// Without its supervisor, etcd keeps running after the corruption.
func TestCorruptServerWithholdsEveryResponse(t *testing.T) {
	c := startCluster(t)
	node := c.nodes[2]
	node.cancel()
	node.result <- <-node.result
	corrupt := node.server.Load()
	c.retry(0, clientv3.OpPut("key77", "value"))
	c.evictRecordsFromMemory(2)
	c.corruptKey(2)
	_, err := corrupt.client.Get(t.Context(), "key77", clientv3.WithSerializable())
	require.ErrorIs(t, err, errStopped)
	_, err = corrupt.client.Put(t.Context(), "other", "")
	require.ErrorIs(t, err, errNotServing)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = startWatch(ctx, t, corrupt, 0).Recv()
	require.Error(t, err)
}

func TestEveryChangedOrMissingRecordIsDetected(t *testing.T) {
	c := startCluster(t)
	revision := c.retry(0, clientv3.OpPut("key", "superseded")).Put().Header.Revision
	c.retry(0, clientv3.OpPut("key", "deleted"))
	c.retry(0, clientv3.OpDelete("key"))
	running := c.nodes[0].server.Load()
	require.Eventually(t, func() bool {
		_, _ = running.client.Compact(t.Context(), revision) // A repetition fails.
		_, err := running.etcd.LeaseGrant(t.Context(), &etcdserverpb.LeaseGrantRequest{TTL: 1000})
		return err == nil
	}, testTimeout, time.Millisecond)
	c.kill(0, 1, 2)
	content, err := os.ReadFile(c.getDatabasePath(0))
	require.NoError(t, err)
	keysByBucket := map[string][]string{}
	editDatabase(t, c.getDatabasePath(0), func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, _ []byte) error {
				keysByBucket[string(name)] = append(keysByBucket[string(name)], string(key))
				return nil
			})
		})
	})
	require.NotEmpty(t, keysByBucket["lease"])
	require.Contains(t, keysByBucket["meta"], "consistent_index")
	_, err = scanDatabase(c.getDatabasePath(0))
	require.NoError(t, err)

	flipLastBit := func(bucket *bbolt.Bucket, key []byte) error {
		value := slices.Clone(bucket.Get(key))
		value[len(value)-1] ^= 1
		return bucket.Put(key, value)
	}
	path := filepath.Join(t.TempDir(), "db")
	for bucket, keys := range keysByBucket {
		for _, key := range keys {
			for _, corrupt := range []func(*bbolt.Bucket, []byte) error{flipLastBit, (*bbolt.Bucket).Delete} {
				require.NoError(t, os.WriteFile(path, content, 0o600))
				editDatabase(t, path, func(tx *bbolt.Tx) error { return corrupt(tx.Bucket([]byte(bucket)), []byte(key)) })
				_, err := scanDatabase(path)
				require.ErrorIs(t, err, errCorrupt, "bucket %s, key %q", bucket, key)
			}
		}
	}
}

func TestSeedWithACorruptAppliedIndexAppliesNoEntryTwice(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.snapshotEntryCount = 0
	c.start(0, 1, 2)
	c.checkKeys()
	c.writeKeys(2, 20)
	expected := c.retry(2, clientv3.OpGet("key", clientv3.WithPrefix())).Get().Kvs
	c.kill(0, 1, 2)
	c.advanceLastMemberLog()
	editDatabase(t, c.getDatabasePath(2), func(tx *bbolt.Tx) error {
		meta := tx.Bucket(schema.Meta.Name())
		index := binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		return meta.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, index-8))
	})
	c.start(0, 1, 2)
	for index := range 3 {
		require.Equal(t, expected, c.retry(index, clientv3.OpGet("key", clientv3.WithPrefix())).Get().Kvs)
	}
}

func TestCommitDoesNotGiveCorruptMetadataAValidChecksum(t *testing.T) {
	c := startCluster(t)
	c.syncDatabase(2)
	running := c.nodes[2].server.Load()
	require.NoError(t, running.runAttached(func() error {
		tx := running.etcd.Backend().BatchTx()
		tx.LockOutsideApply()
		c.corruptText(2, c.nodes[0].config.PeerURL)
		tx.Unlock()
		tx.Commit()
		return nil
	}))
	require.ErrorIs(t, running.corruption.getError(), errCorrupt)
}

// The corrupt record can be compacted, or read correctly, after etcd has diverged on it.
func TestDatabaseStaysCorruptAfterACorruptRead(t *testing.T) {
	c := startCluster(t)
	c.kill(0, 1)
	c.nodes[2].server.Load().corruption.setCause(errors.New("injected"))
	c.kill(2)
	_, err := scanDatabase(c.getDatabasePath(2))
	require.ErrorIs(t, err, errCorrupt)
}

func TestDatabaseThatIsCorruptedWhileItsMemberWaitsDoesNotSeed(t *testing.T) {
	c := startCluster(t)
	revision := c.retry(2, clientv3.OpPut("other", "key77")).Put().Header.Revision
	c.retry(2, clientv3.OpDelete("other"))
	c.kill(0, 1, 2)
	c.advanceLastMemberLog()
	c.start(2)
	c.corruptKey(2)
	c.start(0, 1)
	require.Equal(t, "key77", string(c.retry(2, clientv3.OpGet("other", clientv3.WithRev(revision))).Get().Kvs[0].Value))
}

func TestWritesOfAnEarlierReleaseAreNotCorruption(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(2, snapshotKeyCount)
	c.stop(0, 1, 2)
	c.eraseDisk(0)
	c.eraseDisk(1)
	updateDatabase(t, c.getDatabasePath(2), func(store mvcc.KV) { store.Put([]byte("key"), nil, lease.NoLease) })
	c.keyCount++
	c.acceptsUnverifiedReplica = true
	c.start(0, 1, 2)
	c.checkKeys()
}

func TestSeedResumesACompactionWithoutCorruption(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(2, snapshotKeyCount)
	c.stop(0, 1, 2)
	c.eraseDisk(0)
	c.eraseDisk(1)
	// etcd compacts 1,000 records at a time.
	result := updateDatabase(t, c.getDatabasePath(2), func(store mvcc.KV) {
		for range 20_000 {
			store.Put([]byte("other"), nil, lease.NoLease)
		}
	})
	editDatabase(t, c.getDatabasePath(2), func(tx *bbolt.Tx) error {
		return tx.Bucket(schema.Meta.Name()).Put(schema.ScheduledCompactKeyName, mvcc.RevToBytes(mvcc.Revision{Main: result.Rev}, mvcc.NewRevBytes()))
	})
	c.acceptsUnverifiedReplica = true
	c.start(0, 1, 2)
	c.checkKeys()
}

func TestLaggingVoterRefusesACorruptDatabase(t *testing.T) {
	c := startCluster(t)
	voter := c.nodes[2].server.Load()
	reconnect := c.isolateMember(2)
	c.writeKeys(0, snapshotKeyCount)
	leader := c.waitForLeader()
	c.syncDatabase(leader)
	c.corruptKey(leader)
	reconnect()
	require.Len(t, c.retry(2, clientv3.OpGet("key77")).Get().Kvs, 1)
	require.NoError(t, voter.corruption.getError())
	c.checkKeys()
}

func FuzzReadSnapshotMessage(f *testing.F) {
	f.Add([]byte{7: 2, 'm', 'm', 'd'})
	f.Add([]byte{0xff, 7: 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := bytes.NewBuffer(body)
		if message, err := readSnapshotMessage(reader); err == nil {
			require.EqualValues(t, snapshotLengthBytes+binary.BigEndian.Uint64(body), len(message))
			require.Equal(t, body, slices.Concat(message, reader.Bytes()))
		}
	})
}
