package identity

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestCopyIsAnotherCluster(t *testing.T) {
	t.Parallel()
	original := startCluster(t, launcher.Config{})
	original.putValue("row", "original")
	backup := original.takeBackup()
	// Releases of format 1 wrote no key under Q.
	partialBackup := slices.DeleteFunc(slices.Clone(backup), func(pair kv.Pair) bool { return bytes.HasPrefix(pair.Key, []byte("Q")) })
	unboundBackup := slices.Clone(partialBackup)
	markerIndex := slices.IndexFunc(unboundBackup, func(pair kv.Pair) bool { return string(pair.Key) == "F" })
	unboundBackup[markerIndex].Value = []byte("kvbridge format 1")
	useOriginalStore := func(node *launcher.NodeInfo) {
		if node.Role == launcher.RolePlacement || node.Role == launcher.RoleAdapter {
			setFlag(node.Argv, "--log-addresses", original.getStoreFlag("--log-addresses"))
		}
	}
	for name, test := range map[string]struct {
		config  launcher.Config
		backup  []kv.Pair
		refusal string
	}{
		"another store":     {launcher.Config{}, backup, "the data belongs to store"},
		"another prefix":    {launcher.Config{KeyPrefix: "copy/", EditNode: useOriginalStore}, backup, `the data belongs under --key-prefix "kb/"`},
		"partial":           {launcher.Config{}, partialBackup, `lacks the key "Qb"`},
		"without a binding": {launcher.Config{}, unboundBackup, "the cluster of this data runs on another store"},
	} {
		t.Run(name, func(t *testing.T) {
			copied := startCluster(t, test.config)
			copied.forEachServingNode((*launcher.Node).Kill)
			copied.emptyPlacementDirectories()
			copied.restoreBackup(test.backup)
			copied.forEachServingNode(func(node *launcher.Node) { copied.requireRefusal(node, test.refusal) })
			require.ErrorContains(t, copied.runOnStore("identity", "show"), resetAdvice)
			require.ErrorContains(t, copied.runOnStore("identity", "confirm-move"), resetAdvice)

			copied.resetAndStart()
			copied.requireValue("row", "original")
			copied.putValue("row", "copy")
			client := copied.newClient()
			require.NotEqual(t, original.newClient().GetClusterID(), client.GetClusterID())
			stores, err := client.GetPDClient().GetAllStores(copied.ctx)
			require.NoError(t, err)
			for _, store := range stores {
				original.forEachServingNode(func(node *launcher.Node) { require.NotContains(t, store.String(), node.Address) })
			}
			require.NoError(t, client.UnsafeDestroyRange(copied.ctx, []byte("a"), []byte("z")))
			txn, err := client.Begin()
			require.NoError(t, err)
			_, err = txn.Get(copied.ctx, []byte("row"))
			require.ErrorIs(t, err, tikverr.ErrNotExist)
		})
		original.requireValue("row", "original")
	}
}

func TestResetRefusesARunningCluster(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	require.ErrorContains(t, f.runOnStore("identity", "reset", "--assume-complete"), "a cluster is running on this store")
	require.NoError(t, f.runOnStore("identity", "show"))
	f.putValue("row", "value")
}

func TestReplacedMemberRefusesAnotherKeyPrefix(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	members := f.GetNodes(launcher.RolePlacement)
	replaced := members[0]
	replaced.Stop()
	setFlag(replaced.Argv, "--key-prefix", "other/")
	f.requireRefusal(replaced, "set --key-prefix")
	require.NoError(t, os.RemoveAll(replaced.DataDirectory))
	f.requireRefusal(replaced, "set --key-prefix")
	require.Empty(t, f.takeBackup(), "keys under the wrong prefix")

	// While the others do not answer, it waits without leading.
	members[1].Freeze()
	members[2].Freeze()
	require.NoError(t, replaced.Start())
	require.Eventually(t, func() bool {
		return bytes.Contains([]byte(replaced.ReadLogTail()), []byte("a new cluster waits"))
	}, timeout, pollInterval)
	members[1].Resume()
	members[2].Resume()
	f.requireExit(replaced, "but the store holds cluster")
	log, err := os.ReadFile(replaced.LogFile)
	require.NoError(t, err)
	require.NotContains(t, string(log), "became the placement leader")
}
