package etcdmember

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// startClusterWithDefaultSnapshots uses production's SnapshotEntryCount, which no test reaches.
func startClusterWithDefaultSnapshots(t *testing.T) *testCluster {
	t.Parallel()
	c := newCluster(t)
	c.snapshotEntryCount = 0
	c.start(0, 1, 2)
	c.checkKeys()
	return c
}

func TestCorruptValueOfAnEarlierReleaseIsDetectedByThePeersLogs(t *testing.T) {
	c := startClusterWithDefaultSnapshots(t)
	var databases [2][]byte
	for index := range databases {
		c.syncDatabase(index)
		snapshot := c.nodes[index].server.Load().etcd.Backend().Snapshot()
		var buffer bytes.Buffer
		_, err := snapshot.WriteTo(&buffer)
		require.NoError(t, errors.Join(err, snapshot.Close()))
		databases[index] = buffer.Bytes()
	}
	revision := c.corruptSupersededValue()
	for index, database := range databases {
		require.NoError(t, os.WriteFile(c.getDatabasePath(index), database, 0o600))
		c.editManifest(index, removeChecksums)
	}
	c.start(0, 1, 2)
	require.NoError(t, c.checkSupersededValue(revision))
}

func TestLogDoesNotContradictAnIntactDatabase(t *testing.T) {
	c := startClusterWithDefaultSnapshots(t)
	falseCondition := []clientv3.Cmp{clientv3.Compare(clientv3.Version("absent"), ">", 0)}
	nested := clientv3.OpTxn(falseCondition, nil, []clientv3.Op{clientv3.OpPut("nested", "2"), clientv3.OpDelete("plain")})
	c.retry(0, clientv3.OpPut("plain", "1"))
	c.retry(0, clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("empty", ""), nested}, nil))
	c.retry(0, clientv3.OpPut("nested", "", clientv3.WithIgnoreValue()))
	c.stop(0)
	c.commitAsEarlierRelease(0)
	member, err := Open(t.Context(), c.newConfig(0))
	require.NoError(t, err)
	require.NoError(t, member.Abort())
	require.Zero(t, member.disk.logComparison.unloggedRevision)
}

func TestLogVotesOnlyOnRecordsAfterItsSnapshot(t *testing.T) {
	comparison := logComparison{snapshotIndex: 100, isContinuous: true, unloggedRevision: 50}
	require.True(t, comparison.contradictsEntry(memberEntry{AppliedIndex: 100, History: historyChecksum{Revision: 49}}))
	require.False(t, comparison.contradictsEntry(memberEntry{AppliedIndex: 99, History: historyChecksum{Revision: 49}}))
	require.False(t, comparison.contradictsEntry(memberEntry{AppliedIndex: 100, History: historyChecksum{Revision: 50}}))
	require.False(t, logComparison{isContinuous: true, unloggedRevision: 50}.contradictsEntry(memberEntry{}), "entry without a replica")
}
