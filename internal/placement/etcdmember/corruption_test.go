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
	"go.etcd.io/raft/v3/raftpb"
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
	c.corruptText(index, "key77")
}

func (c *testCluster) corruptText(index int, text string) {
	path := c.getDatabasePath(index)
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Contains(content, []byte(text)))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	for offset := range content {
		if bytes.HasPrefix(content[offset:], []byte(text)) {
			_, err := file.WriteAt([]byte{text[0] ^ 1}, int64(offset))
			require.NoError(c.t, err)
		}
	}
}

// writePadding gives the keys pages of their own. bbolt keeps a small bucket in the
// root page, which any commit during corruptKey would move.
func (c *testCluster) writePadding() {
	c.retry(0, clientv3.OpPut("padding", string(make([]byte, os.Getpagesize()))))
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
	c.syncDatabase(2)
	stop(1, 2)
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

func (c *testCluster) waitForLeader() (index int) {
	require.Eventually(c.t, func() bool {
		index = slices.Index(memberNames, c.nodes[0].GetLeaderName())
		return index >= 0
	}, testTimeout, time.Millisecond)
	return index
}

func TestCorruptLeaderIsNotCopiedInARollingRestart(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, snapshotKeyCount)
	leader := c.waitForLeader()
	c.syncDatabase(leader)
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
	c.syncDatabase(0)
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
		servers := []*server{c.nodes[0].server.Load(), c.nodes[1].server.Load(), c.nodes[2].server.Load()}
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
		require.NoError(t, c.nodes[0].server.Load().etcd.Defragment())
		c.writeKeys(0, 1)
		for _, running := range servers {
			require.NoError(t, running.corruption.getError())
		}
		c.kill(0, 1, 2)
		for index, name := range memberNames {
			stopped, err := openDisk(c.newConfig(index).DataDirectory, 1, name, zap.NewNop())
			require.NoError(t, err)
			_, err = stopped.verifyReplica()
			require.NoError(t, errors.Join(err, stopped.corruption, stopped.lock.Close()))
			require.True(t, stopped.scan.hasChecksums)
		}
		c.start(0, 1, 2)
		c.checkKeys()
	}
}

// killBeforeChecksum kills all members while their databases have keys that no
// checksum covers, as under an earlier release. Member 2 will be the next seed.
func (c *testCluster) killBeforeChecksum(hasEqualRevisions bool) {
	c.writeKeys(0, 1)
	c.syncDatabase(0)
	outdated := c.readManifest(0).Keys
	c.writeKeys(0, snapshotKeyCount)
	for index := range 3 {
		c.syncDatabase(index)
	}
	c.kill(0)
	if !hasEqualRevisions {
		c.writeKeys(2, 1)
		c.syncDatabase(2)
	}
	c.kill(1, 2)
	for index := range 3 {
		c.setSavedChecksum(index, outdated)
		c.commitAsEarlierRelease(index)
	}
	c.advanceLastMemberLog()
}

// advanceLastMemberLog makes member 2, which must be stopped, the next seed.
func (c *testCluster) advanceLastMemberLog() {
	stopped, err := openDisk(c.newConfig(2).DataDirectory, 1, memberNames[2], zap.NewNop())
	require.NoError(c.t, err)
	log, err := stopped.openLog()
	require.NoError(c.t, err)
	log.hardState.Term += 100
	entry := raftpb.Entry{Term: log.hardState.Term, Index: log.position.Index + 1}
	require.NoError(c.t, errors.Join(log.Save(log.hardState, []raftpb.Entry{entry}), log.Close(), stopped.lock.Close()))
}

func (c *testCluster) setSavedChecksum(index int, keys keyChecksum) {
	c.editManifest(index, func(stored *manifest) {
		stored.Keys = keys
		stored.Checksum = stored.computeChecksum()
	})
}

// syncDatabase writes all acknowledged keys to a member's database file.
func (c *testCluster) syncDatabase(index int) {
	c.retry(index, clientv3.OpGet("key"))
	require.NoError(c.t, c.nodes[index].server.Load().syncDatabase())
}

func TestCorruptKeyAfterTheLastChecksumIsRepaired(t *testing.T) {
	t.Parallel()
	for name, modify := range map[string]func(*manifest){"outdated checksum": func(*manifest) {}, "no checksum": removeChecksums} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.killBeforeChecksum(true)
			for index := range 3 {
				c.editManifest(index, modify)
			}
			c.corruptKey(2)
			c.start(0, 1, 2)
			c.checkKeys()
		})
	}
}

func TestCorruptSeedWithoutAChecksumStopsOnlyItself(t *testing.T) {
	c := startCluster(t)
	c.killBeforeChecksum(false)
	c.corruptKey(2)
	c.start(0, 1, 2)
	c.checkKeys()
}

func TestCorruptJoiningMemberWithoutAChecksumIsRepaired(t *testing.T) {
	c := startCluster(t)
	c.killBeforeChecksum(true)
	c.corruptKey(0)
	c.start(1, 2, 0)
	c.checkKeys()
}

func TestReplicaThatDivergedOnACorruptValueIsReplaced(t *testing.T) {
	c := startCluster(t)
	c.writePadding()
	c.retry(0, clientv3.OpPut("guard", "key77"))
	c.syncDatabase(2)
	corruptReplica := c.readManifest(2).Replica
	c.corruptKey(2)
	condition := clientv3.Compare(clientv3.Value("guard"), "=", "key77")
	c.retry(0, clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{clientv3.OpPut("guarded", "value")}, nil))
	c.writeKeys(0, 1)
	c.retry(0, clientv3.OpPut("guard", "next"))
	require.Eventually(t, func() bool { return c.readManifest(2).Replica != corruptReplica }, testTimeout, time.Millisecond)
	require.Len(t, c.retry(2, clientv3.OpGet("guarded")).Get().Kvs, 1)
	c.checkKeys()
}

func TestReplicaWithoutAManifestIsRetained(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(0, 5)
	c.stop(0, 1, 2)
	path := c.getDatabasePath(0)
	require.NoError(t, os.Remove(filepath.Join(c.newConfig(0).DataDirectory, manifestFileName)))
	c.eraseDisk(1)
	c.eraseDisk(2)
	c.start(0, 1, 2)
	require.ErrorContains(t, c.waitForExit(0), manifestFileName+" is missing")
	require.FileExists(t, path)
}

func TestSeedWithUnreplicatedKeysJoinsALaterGeneration(t *testing.T) {
	c := startCluster(t)
	c.stop(0, 1, 2)
	c.eraseDisk(1)
	c.eraseDisk(2)
	c.start(1, 2)
	c.stop(1, 2)
	c.start(0)
	// The write stands for a lease expiry or an uncommitted entry, which a sole voter applies.
	require.Eventually(t, func() bool {
		seed := c.nodes[0].server.Load()
		if seed == nil || !seed.isCaughtUp() {
			return false
		}
		_, err := seed.client.Put(t.Context(), "unreplicated", "value")
		return err == nil
	}, testTimeout, time.Millisecond)
	c.kill(0)
	restore := c.copyDisk(0)
	c.eraseDisk(0)
	c.start(0, 1, 2)
	c.writeKeys(1, 5)
	c.checkKeys()
	c.stop(0)
	restore()
	c.start(0)
	c.checkKeys()
}
