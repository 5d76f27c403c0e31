package identity

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

const rollbackMessage = "the store has gone back in time"

func TestRestoreInPlaceStopsRunningNodes(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.putValue("c", "old")
	backup := f.takeBackup()
	f.putValue("c", "new")
	f.requireValue("c", "new")
	f.forEachServingNode((*launcher.Node).Freeze)
	f.restoreBackup(backup)
	f.forEachServingNode((*launcher.Node).Resume)
	f.forEachServingNode(func(node *launcher.Node) { f.requireExit(node, rollbackMessage) })

	// The refusal is in the store, so it does not depend on any node's memory or disk.
	f.emptyPlacementDirectories()
	f.forEachServingNode(func(node *launcher.Node) { f.requireRefusal(node, resetAdvice) })
	f.resetAndStart()
	f.requireValue("c", "old")
}

func TestNodeThatResumesAfterAResetLeavesTheNewClusterRunning(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.putValue("c", "old")
	frozen := f.GetNodes(launcher.RoleAdapter)[0]
	frozen.Freeze()
	f.forEachServingNode(func(node *launcher.Node) {
		if node != frozen {
			node.Kill()
		}
	})
	require.ErrorContains(t, f.runOnStore("identity", "reset", "--assume-complete"), "may be frozen")
	require.NoError(t, f.runOnStore("identity", "reset", "--assume-complete", "--assume-stopped"))
	f.requireRefusal(f.GetNodes(launcher.RolePlacement)[0], "start every member with an empty --data-dir")
	frozen.Resume()
	f.requireExit(frozen, rollbackMessage)
	f.emptyPlacementDirectories()
	require.NoError(t, f.StartNodes(f.ctx))
	f.requireValue("c", "old")
}

// A restore needs an empty range, and a service manager restarts the nodes meanwhile.
func TestNodesLeaveAClearedStoreEmpty(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.restoreBackup(nil)
	f.forEachServingNode(func(node *launcher.Node) { f.requireExit(node, rollbackMessage) })
	require.NoError(t, f.GetNodes(launcher.RoleAdapter)[0].Start())
	for _, member := range f.GetNodes(launcher.RolePlacement) {
		f.requireRefusal(member, "the store holds no cluster")
	}
	require.Empty(t, f.takeBackup())
}

func TestDiskSnapshotIsRefusedAfterAllNodesWereStopped(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{})
	f.putValue("c", "old")
	storeNodes := f.GetNodes(launcher.RoleLog, launcher.RoleStorage)
	f.KillNodes()
	for _, node := range storeNodes {
		require.NoError(t, os.CopyFS(node.DataDirectory+".snapshot", os.DirFS(node.DataDirectory)))
	}
	require.NoError(t, f.StartNodes(f.ctx))
	f.putValue("c", "new")
	for _, member := range f.GetNodes(launcher.RolePlacement) {
		member.Stop()
	}
	f.KillNodes()
	for _, node := range storeNodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
		require.NoError(t, node.Start())
	}
	for _, member := range f.GetNodes(launcher.RolePlacement) {
		f.requireRefusal(member, rollbackMessage)
	}
	f.resetAndStart()
	f.requireValue("c", "old")
}
