package etcdmember

import (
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
