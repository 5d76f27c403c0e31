//go:build fdb

package differential

import (
	"context"
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// openFoundationDB returns an empty key prefix of the cluster in FDB_CLUSTER_FILE.
func openFoundationDB(t *testing.T) kv.DB {
	config := connect.Config{FDBClusterFile: os.Getenv("FDB_CLUSTER_FILE"), KeyPrefix: "t" + rand.Text()[:8] + "/"}
	db, err := config.Open(t.Context(), transport.Security{})
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := kv.Transact(context.Background(), db, kv.TransactOptions{RetryUnknown: true}, func(tx *kv.Transaction) error {
			tx.ClearRange(kv.Range{Begin: []byte{}, End: []byte{0xff}})
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, db.Close())
	})
	return db
}

func TestFoundationDB(t *testing.T) {
	if os.Getenv("FDB_CLUSTER_FILE") == "" {
		t.Skip("FDB_CLUSTER_FILE is not set")
	}
	t.Parallel()
	plain := variant{name: "fdb", percent: 5, openStore: openFoundationDB}
	runGenerated(t, []variant{
		plain,
		{name: "fdb_tiny_caches", percent: 3, openStore: openFoundationDB, configureEngine: useTinyCaches},
		{name: "fdb_store_faults", percent: 2, openStore: openFoundationDB, hasStoreFaults: true},
	})
	t.Run("scenarios", func(t *testing.T) {
		t.Parallel()
		runScenarios(t, plain)
	})
}
