package etcdmember

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// killWithEqualDatabases leaves member 2 as the next seed, without checksums.
func (c *testCluster) killWithEqualDatabases() {
	for index := range 3 {
		c.syncDatabase(index)
	}
	c.kill(0, 1, 2)
	c.advanceLastMemberLog()
	c.commitAsEarlierRelease(2)
}

func (c *testCluster) corruptSupersededValue() (revision int64) {
	revision = c.retry(2, clientv3.OpPut("other", "superseded")).Put().Header.Revision
	c.retry(2, clientv3.OpDelete("other"))
	c.killWithEqualDatabases()
	c.corruptText(2, "superseded")
	return revision
}

func (c *testCluster) checkSupersededValue(revision int64) error {
	if value := c.retry(2, clientv3.OpGet("other", clientv3.WithRev(revision))).Get().Kvs[0].Value; string(value) != "superseded" {
		return fmt.Errorf("value at revision %d is %q", revision, value)
	}
	return nil
}

func TestCorruptSupersededValueOfAnEarlierReleaseIsDetected(t *testing.T) {
	c := startCluster(t)
	revision := c.corruptSupersededValue()
	c.start(0, 1, 2)
	require.NoError(t, c.checkSupersededValue(revision))
}

func TestCorruptLeaseTTLOfAnEarlierReleaseIsDetected(t *testing.T) {
	const ttlSeconds = 3600
	c := startCluster(t)
	c.writePadding()
	granted, err := c.nodes[0].server.Load().etcd.LeaseGrant(t.Context(), &etcdserverpb.LeaseGrantRequest{TTL: ttlSeconds})
	require.NoError(t, err)
	c.killWithEqualDatabases()
	swapTTL := func(nextTTL int64) (previousTTL int64) {
		database, err := bbolt.Open(c.getDatabasePath(2), 0, nil)
		require.NoError(t, err)
		require.NoError(t, errors.Join(database.Update(func(tx *bbolt.Tx) error {
			var stored leasepb.Lease
			key, value := tx.Bucket(schema.Lease.Name()).Cursor().First()
			pbutil.MustUnmarshal(&stored, value)
			previousTTL, stored.TTL = stored.TTL, nextTTL
			return tx.Bucket(schema.Lease.Name()).Put(key, pbutil.MustMarshal(&stored))
		}), database.Close()))
		return previousTTL
	}
	require.Equal(t, granted.TTL, swapTTL(2*ttlSeconds))
	c.start(0, 1, 2)
	c.syncDatabase(2)
	c.kill(0, 1, 2)
	require.Equal(t, granted.TTL, swapTTL(ttlSeconds))
}

func TestIntactHistoriesAgreeAtAllRevisionsAndCompactions(t *testing.T) {
	scanReplica := func(lastRevision, compactedRevision int64) *databaseScan {
		path := filepath.Join(t.TempDir(), "db")
		updateDatabase(t, path, func(store mvcc.KV) {
			for index := 0; store.Rev() < lastRevision; index++ {
				if key := fmt.Append(nil, index%2); index%3 == 2 {
					store.DeleteRange(key, nil)
				} else {
					store.Put(key, fmt.Append(nil, index), lease.NoLease)
				}
			}
			if compactedRevision > 0 {
				done, err := store.Compact(traceutil.TODO(), compactedRevision)
				require.NoError(t, err)
				<-done
			}
		})
		scan, err := scanDatabase(path, 0, 3, 4, 7, 9)
		require.NoError(t, err)
		return scan
	}
	for _, seedCompaction := range []int64{0, 4} {
		seed := scanReplica(9, seedCompaction)
		require.False(t, seed.contradictsHistory(historyChecksum{}))
		for _, compaction := range []int64{0, 3, 4, 7} {
			other := scanReplica(7, compaction).getHistoryChecksum()
			require.False(t, seed.contradictsHistory(other), "compacted at %d and %d", seedCompaction, compaction)
			other.Sum++
			require.Equal(t, compaction >= seedCompaction, seed.contradictsHistory(other))
		}
	}
}
