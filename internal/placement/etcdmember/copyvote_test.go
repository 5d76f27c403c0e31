package etcdmember

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// replaceInRecords returns the number of records of a running member that contained original.
// It updates their checksums, so that the member notices as little as one of an earlier release.
func (c *testCluster) replaceInRecords(index int, bucket backend.Bucket, original, replacement []byte) int {
	c.syncDatabase(index)
	running := c.nodes[index].server.Load()
	defer running.etcd.Backend().ForceCommit()
	tx := checksumBackend{running.etcd.Backend(), running.corruption}.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	valuesByKey := map[string][]byte{}
	require.NoError(c.t, tx.UnsafeForEach(bucket, func(key, value []byte) error {
		if bytes.Contains(value, original) {
			valuesByKey[string(key)] = bytes.ReplaceAll(value, original, replacement)
		}
		return nil
	}))
	for key, value := range valuesByKey {
		tx.UnsafePut(bucket, []byte(key), value)
	}
	return len(valuesByKey)
}

func TestRollingUpgradeDoesNotCopyCorruptHistoryOrLeases(t *testing.T) {
	t.Parallel()
	const leaseID, ttlSeconds = 7, 3600
	encodeLease := func(ttl int64) []byte { return pbutil.MustMarshal(&leasepb.Lease{ID: leaseID, TTL: ttl}) }
	for name, test := range map[string]struct {
		bucket          backend.Bucket
		intact, corrupt []byte
		// corruptOffset is the distance of the corrupt member's index from the leader's.
		corruptOffset int
	}{
		"leader's superseded value":   {schema.Key, []byte("superseded"), []byte("ruperseded"), 0},
		"leader's lease TTL":          {schema.Lease, encodeLease(ttlSeconds), encodeLease(2 * ttlSeconds), 0},
		"follower's superseded value": {schema.Key, []byte("superseded"), []byte("ruperseded"), 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.retry(0, clientv3.OpPut("other", "superseded"))
			c.retry(0, clientv3.OpDelete("other"))
			c.writeKeys(0, snapshotKeyCount)
			_, err := c.nodes[0].server.Load().etcd.LeaseGrant(t.Context(), &etcdserverpb.LeaseGrantRequest{ID: leaseID, TTL: ttlSeconds})
			require.NoError(t, err)
			c.checkKeys()
			leader := c.waitForLeader()
			require.Positive(t, c.replaceInRecords((leader+test.corruptOffset)%3, test.bucket, test.intact, test.corrupt))
			for offset := 1; offset <= 3; offset++ {
				index := (leader + offset) % 3
				c.stop(index)
				c.commitAsEarlierRelease(index)
				c.editManifest(index, removeChecksums)
				c.start(index)
				require.Zero(t, c.replaceInRecords(index, test.bucket, test.corrupt, test.corrupt), "corrupt records of member %d", index)
			}
			c.checkKeys()
		})
	}
}
