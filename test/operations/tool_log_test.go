package operations

import (
	"bytes"
	"os/exec"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestKeysStayOutOfTheDebugLogOfLockResolution(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	client := f.newClient()
	expiredTS := f.getTimestamp(client) - oracle.ComposeTS(timeout.Milliseconds(), 0)
	response := f.sendRequest(client, secret, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Key: []byte(secret), Value: []byte(secret)}, {Key: []byte(secret + "2"), Value: []byte(secret)}},
		PrimaryLock: []byte(secret), StartVersion: expiredTS, LockTtl: 1,
	})
	require.Empty(t, response.(*kvrpcpb.PrewriteResponse).Errors)

	var log bytes.Buffer
	command := exec.CommandContext(f.ctx, launchertest.Binary, "locks", "--resolve", "--log-level", "debug", "--cluster-dir", f.GetDataDirectory())
	command.Stderr = &log
	require.NoError(t, command.Run(), &log)
	require.Contains(t, log.String(), "resolveLock")
	require.Empty(t, findSecret(log.String()), log.String())
}
