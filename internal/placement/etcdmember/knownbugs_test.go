package etcdmember

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestCorruptSupersededValueOfAnEarlierReleaseIsDetected(t *testing.T) {
	c := startCluster(t)
	revision := c.retry(2, clientv3.OpPut("other", "superseded")).Put().Header.Revision
	c.retry(2, clientv3.OpDelete("other"))
	c.kill(0, 1, 2)
	c.advanceLastMemberLog()
	c.commitAsEarlierRelease(2)
	c.corruptText(2, "superseded")
	c.start(0, 1, 2)
	var violation error
	if value := c.retry(2, clientv3.OpGet("other", clientv3.WithRev(revision))).Get().Kvs[0].Value; string(value) != "superseded" {
		violation = fmt.Errorf("value at revision %d is %q", revision, value)
	}
	knownbug.Expect(t, "an etcd database of an earlier release has no checksums", violation)
}
