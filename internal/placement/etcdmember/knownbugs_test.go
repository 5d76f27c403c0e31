package etcdmember

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestCorruptValueOfAnEarlierReleaseIsDetectedWithOneOtherReplica(t *testing.T) {
	c := startCluster(t)
	revision := c.corruptSupersededValue()
	require.NoError(t, os.RemoveAll(c.newConfig(0).DataDirectory))
	c.start(0, 1, 2)
	knownbug.Expect(t, "an etcd database of an earlier release has no checksums", c.checkSupersededValue(revision))
}

func TestCorruptValueOfAnEarlierReleaseIsDetectedByThePeersLogs(t *testing.T) {
	c := startCluster(t)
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
	knownbug.Expect(t, "an etcd database of an earlier release has no checksums", c.checkSupersededValue(revision))
}
