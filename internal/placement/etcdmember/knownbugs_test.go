package etcdmember

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// checkKeyIsIntact reads the key that corruptKey changes.
func (c *testCluster) checkKeyIsIntact(index int, options ...clientv3.OpOption) error {
	pairs := c.retry(index, clientv3.OpGet("key77", options...)).Get().Kvs
	if len(pairs) != 1 || string(pairs[0].Key) != "key77" {
		return fmt.Errorf("member %d returns %v for key77", index, pairs)
	}
	return nil
}

func TestRunningMemberDoesNotAnswerFromACorruptDatabase(t *testing.T) {
	c := startCluster(t)
	c.writePadding()
	c.retry(0, clientv3.OpPut("key77", "value"))
	require.NoError(t, c.nodes[0].server.Load().syncDatabase())
	c.corruptKey(0)
	knownbug.Expect(t, "etcd answers from a corrupt database until its next check", c.checkKeyIsIntact(0))
}

func TestCorruptSupersededVersionIsDetected(t *testing.T) {
	c := startCluster(t)
	revision := c.retry(0, clientv3.OpPut("key77", "first value")).Put().Header.Revision
	c.retry(0, clientv3.OpPut("key77", "second value"))
	c.waitForCurrentChecksum(0)
	c.kill(0)
	content, err := os.ReadFile(c.getDatabasePath(0))
	require.NoError(t, err)
	corrupted := bytes.ReplaceAll(content, []byte("first value"), []byte("girst value"))
	require.NotEqual(t, content, corrupted)
	var violation error
	if verifyContent(t, c.getDatabasePath(0), corrupted, c.readManifest(0).Keys) == nil {
		violation = fmt.Errorf("a database with a changed value at revision %d passes verification", revision)
	}
	knownbug.Expect(t, "etcd's checksum omits superseded values", violation)
}

func TestCorruptSeedWithoutAChecksumStopsOnlyItself(t *testing.T) {
	c := startCluster(t)
	c.killBeforeChecksum(false)
	c.corruptKey(2)
	c.start(0, 1, 2)
	violation := c.waitForExit(0)
	require.ErrorContains(t, violation, "to keep that replica")
	require.ErrorContains(t, c.waitForExit(1), "to keep that replica")
	c.stop(2)
	c.eraseDisk(2)
	c.start(0, 1, 2)
	c.checkKeys()
	knownbug.Expect(t, "a corrupt etcd seed without a current checksum stops the other members", violation)
}
