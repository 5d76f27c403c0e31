package identity

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestRollingUpgradeKeepsTheIdentity(t *testing.T) {
	previousBinary := os.Getenv("KVBRIDGE_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("KVBRIDGE_PREVIOUS_BINARY does not name the executable of an earlier release")
	}
	for _, roles := range [][]string{{launcher.RolePlacement, launcher.RoleAdapter}, {launcher.RoleAdapter, launcher.RolePlacement}} {
		t.Run(roles[0]+" first", func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, launcher.Config{Binary: previousBinary})
			clusterID, expected := f.newClient().GetClusterID(), "initial"
			f.putValue("row", expected)
			for _, node := range f.GetNodes(append(roles, launcher.RoleLog, launcher.RoleStorage)...) {
				node.Stop()
				node.Argv[0] = launchertest.Binary
				require.NoError(t, f.StartNodes(f.ctx))
				f.requireValue("row", expected)
				expected = node.Name
				f.putValue("row", expected)
			}
			require.Equal(t, clusterID, f.newClient().GetClusterID())
			require.NoError(t, f.runOnStore("identity", "show"))
		})
	}
}
