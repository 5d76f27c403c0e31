package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestFirstAdapterKeepsTheFormatOfTheStoresMarker(t *testing.T) {
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	store := connect.Config{KeyPrefix: "earlier/"}
	for _, node := range f.GetNodes(launcher.RoleLog) {
		store.LogAddresses = append(store.LogAddresses, node.Address)
	}
	db, err := store.Open(f.ctx, f.security)
	require.NoError(t, err)
	defer db.Close()
	_, err = kv.Transact(f.ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.Set([]byte("F"), []byte("kvbridge format 2"))
		return nil
	})
	require.NoError(t, err)

	nodes := f.GetNodes(launcher.RolePlacement, launcher.RoleAdapter)
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		node.Argv = append(node.Argv, "--key-prefix", store.KeyPrefix)
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, f.GetNodes(launcher.RoleAdapter)[0].WaitUntilReady(f.ctx))
	view, err := topology.NewCatalog(db, nil).Refresh(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, view.ClusterFormat())
}
