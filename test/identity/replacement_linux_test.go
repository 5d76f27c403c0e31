package identity

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func TestMemberIsReplacedAtANewAddressWithUnchangedInitialCluster(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	member := f.GetNodes(launcher.RolePlacement)[0]
	member.Kill()
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	for _, name := range []string{"--listen", "--peer-listen"} {
		setFlag(member.Argv, name, strings.Replace(member.Argv[slices.Index(member.Argv, name)+1], "127.0.0.1", "127.0.0.2", 1))
	}
	// The second start finds the new address in the store already.
	for range 2 {
		require.NoError(t, member.Start())
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		require.NoError(t, member.WaitUntilReady(ctx))
		cancel()
		member.Stop()
	}
}
