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

// moveToSecondHost changes the addresses that a placement member listens on, but not --initial-cluster.
func moveToSecondHost(member *launcher.Node) {
	replacer := strings.NewReplacer("127.0.0.1", "127.0.0.2")
	member.StatusAddress = replacer.Replace(member.StatusAddress)
	for _, name := range []string{"--listen", "--peer-listen", "--status-listen"} {
		setFlag(member.Argv, name, replacer.Replace(member.Argv[slices.Index(member.Argv, name)+1]))
	}
}

func TestMemberIsReplacedAtANewAddressWithUnchangedInitialCluster(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	member := f.GetNodes(launcher.RolePlacement)[0]
	member.Kill()
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	moveToSecondHost(member)
	// The second start finds the new address in the store already.
	for range 2 {
		require.NoError(t, member.Start())
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		require.NoError(t, member.WaitUntilReady(ctx))
		cancel()
		member.Stop()
	}
}
