package etcdmember

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcddatadir "go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
)

// snapshotKeyCount exceeds the entries that a leader keeps, so a learner receives its database.
const snapshotKeyCount = 130

func (c *testCluster) readManifest(index int) manifest {
	stored, err := readManifest(c.newConfig(index).DataDirectory)
	require.NoError(c.t, err)
	return stored
}

func (c *testCluster) getReplicaDirectory(index int) string {
	return filepath.Join(c.newConfig(index).DataDirectory, c.readManifest(index).Replica)
}

func (c *testCluster) getDatabasePath(index int) string {
	return etcddatadir.ToBackendFileName(c.getReplicaDirectory(index))
}

// editManifest does not update the manifest's checksum.
func (c *testCluster) editManifest(index int, modify func(*manifest)) {
	stored := c.readManifest(index)
	modify(&stored)
	encoded, err := json.Marshal(stored)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.newConfig(index).DataDirectory, manifestFileName), encoded, 0o600))
}

// removeChecksums gives a manifest the form that earlier releases write.
func removeChecksums(stored *manifest) {
	*stored = manifest{ClusterID: stored.ClusterID, Name: stored.Name, Replica: stored.Replica, Generation: stored.Generation}
}

// corruptKey changes one bit of key77 in a member's database, in place.
func (c *testCluster) corruptKey(index int) {
	path := c.getDatabasePath(index)
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Contains(content, []byte("key77")))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	for offset := range content {
		if bytes.HasPrefix(content[offset:], []byte("key77")) {
			_, err := file.WriteAt([]byte("j"), int64(offset))
			require.NoError(c.t, err)
		}
	}
}

// waitForExit returns the error with which a member's Run has failed.
func (c *testCluster) waitForExit(index int) (err error) {
	result := c.nodes[index].result
	select {
	case err = <-result:
	case <-time.After(testTimeout):
		c.t.Fatalf("member %d keeps running", index)
	}
	result <- nil
	c.stop(index)
	return err
}

// stopWithNewestLogOnLast stops all members so that member 2 would seed, and member 0 lacks keys.
func (c *testCluster) stopWithNewestLogOnLast(stop func(...int)) {
	c.stop(0)
	c.writeKeys(2, snapshotKeyCount)
	c.waitForSavedChecksum(2)
	stop(1, 2)
}

func (c *testCluster) waitForSavedChecksum(index int) {
	require.Eventually(c.t, func() bool { return c.readManifest(index).Keys.Revision > int64(c.keyCount) }, testTimeout, time.Millisecond)
}

func TestCorruptDatabaseDoesNotSeed(t *testing.T) {
	t.Parallel()
	truncateDatabase := func(c *testCluster, index int) { require.NoError(c.t, os.Truncate(c.getDatabasePath(index), 0)) }
	for name, test := range map[string]struct {
		isCrash bool
		corrupt func(*testCluster, int)
	}{
		"flipped bit after a stop":  {false, (*testCluster).corruptKey},
		"flipped bit after a crash": {true, (*testCluster).corruptKey},
		"truncation after a crash":  {true, truncateDatabase},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			stop := c.stop
			if test.isCrash {
				stop = c.kill
			}
			c.stopWithNewestLogOnLast(stop)
			test.corrupt(c, 2)
			c.start(2)
			require.Zero(t, c.nodes[2].memberList.Load().Entries["c"].Position)
			c.start(0, 1)
			c.checkKeys()
		})
	}
}

func TestCorruptLeaderIsNotCopiedInARollingRestart(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, snapshotKeyCount)
	var leader int
	require.Eventually(t, func() bool {
		leader = slices.Index(memberNames, c.nodes[0].GetLeaderName())
		return leader >= 0
	}, testTimeout, time.Millisecond)
	c.waitForSavedChecksum(leader)
	c.corruptKey(leader)
	for offset := 1; offset <= 3; offset++ {
		index := (leader + offset) % 3
		c.stop(index)
		c.start(index)
		c.writeKeys(index, 1)
	}
	c.checkKeys()
}

func TestCorruptManifestDoesNotOutrankNewerLogs(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*manifest){
		"with a checksum":                       func(stored *manifest) { stored.Generation += 64 },
		"future generation without a checksum":  func(stored *manifest) { removeChecksums(stored); stored.Generation += 64 },
		"current generation without a checksum": func(stored *manifest) { removeChecksums(stored); stored.Generation++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.stop(0)
			c.writeKeys(1, 5)
			c.stop(1, 2)
			c.start(1, 2)
			c.writeKeys(1, 5)
			c.stop(1, 2)
			c.editManifest(0, corrupt)
			c.start(0)
			require.Zero(t, c.nodes[0].memberList.Load().Entries["a"].Position)
			c.start(1, 2)
			c.checkKeys()
		})
	}
}

func TestMemberKeepsReplicaThatTheCopyContradicts(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 5)
	c.waitForSavedChecksum(0)
	c.stop(0, 1, 2)
	c.editManifest(0, removeChecksums)
	restore := c.copyDisk(0)
	for index := range 3 {
		c.eraseDisk(index)
	}
	c.start(0, 1, 2)
	require.Eventually(t, func() bool { return c.nodes[1].IsServing() && c.nodes[2].IsServing() }, testTimeout, time.Millisecond)
	c.stop(0)
	restore()
	c.start(0)
	require.ErrorContains(t, c.waitForExit(0), "stop all members and empty the others' directories")

	c.stop(1, 2)
	c.eraseDisk(1)
	c.eraseDisk(2)
	c.start(0, 1, 2)
	c.checkKeys()
}

func TestOutdatedMemberDoesNotSeedBesideTwoCorruptOnes(t *testing.T) {
	c := startCluster(t)
	c.stopWithNewestLogOnLast(c.stop)
	restore := c.copyDisk(1)
	c.corruptKey(1)
	c.corruptKey(2)
	c.start(0, 1, 2)
	for _, index := range []int{1, 2} {
		require.ErrorContains(t, c.waitForExit(index), "too few other members have a replica")
	}
	restore()
	c.start(1, 2)
	c.checkKeys()
}

func TestOthersDoNotWaitForACorruptLog(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 5)
	c.kill(0, 1, 2)
	require.NoError(t, os.RemoveAll(etcddatadir.ToWALDir(c.getReplicaDirectory(2))))
	_, err := Open(t.Context(), c.newConfig(2))
	require.ErrorContains(t, err, "empty the data directory")
	c.start(0, 1)
	c.checkKeys()
}

// A member that catches up applies committed entries before it has written them.
func TestSeedStartsWithDatabaseAheadOfItsLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.snapshotEntryCount = 0
	c.start(0, 1, 2)
	c.checkKeys()
	c.writeKeys(0, 5)
	c.kill(0, 1, 2)

	directory := etcddatadir.ToWALDir(c.getReplicaDirectory(0))
	log, err := wal.Open(zap.NewNop(), directory, walpb.Snapshot{})
	require.NoError(t, err)
	metadata, hardState, entries, err := log.ReadAll()
	require.NoError(t, errors.Join(err, log.Close(), os.RemoveAll(directory)))
	entries = entries[:len(entries)-4]
	hardState.Commit = entries[len(entries)-1].Index
	log, err = wal.Create(zap.NewNop(), directory, metadata)
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Save(hardState, entries), log.Close()))

	c.eraseDisk(1)
	c.eraseDisk(2)
	c.start(0, 1, 2)
	c.writeKeys(1, 5)
	c.checkKeys()
}

func TestIntactReplicasMatchTheirChecksums(t *testing.T) {
	c := startCluster(t)
	random := rand.New(rand.NewPCG(5, 6))
	newKey := func() string { return fmt.Sprint("other", random.IntN(30)) }
	for range 3 {
		// A failed lease or compaction only shortens the history.
		for range 40 {
			running := c.nodes[0].server.Load()
			operations := []clientv3.Op{clientv3.OpPut(newKey(), ""), clientv3.OpDelete("a"+newKey(), clientv3.WithPrefix())}
			revision := c.retry(0, clientv3.OpTxn(nil, operations, nil)).Txn().Header.Revision
			if lease, err := running.etcd.LeaseGrant(t.Context(), &etcdserverpb.LeaseGrantRequest{TTL: 1}); err == nil {
				_, _ = running.client.Put(t.Context(), "a"+newKey(), "leased", clientv3.WithLease(clientv3.LeaseID(lease.ID)))
			}
			if random.IntN(8) == 0 {
				_, _ = running.client.Compact(t.Context(), revision-random.Int64N(3))
			}
		}
		c.writeKeys(0, 1)
		revision := c.retry(0, clientv3.OpGet("key")).Get().Header.Revision
		require.Eventually(t, func() bool { return c.readManifest(0).Keys.Revision >= revision }, testTimeout, time.Millisecond)
		c.kill(0, 1, 2)
		for index, name := range memberNames {
			stopped, err := openDisk(c.newConfig(index).DataDirectory, 1, name, zap.NewNop())
			require.NoError(t, err)
			_, err = stopped.verifyReplica()
			require.NoError(t, errors.Join(err, stopped.corruption, stopped.lock.Close()))
		}
		c.start(0, 1, 2)
		c.checkKeys()
	}
}
