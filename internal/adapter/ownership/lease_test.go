package ownership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// After a recovery the heartbeat needs a fresh read version, which no longer
// conflicts with the revocation.
func TestHeartbeatAfterRevocationRenewsNothing(t *testing.T) {
	for _, hasRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("recovery=%v", hasRecovery), func(t *testing.T) {
			db := memkv.New()
			defer db.Close()
			catalog := topology.NewCatalog(db, nil)
			var adapter *topology.Adapter
			registered, err := catalog.Update(t.Context(), func(change *topology.Change) error {
				adapter = change.Register(topology.Adapter{Address: "a:1", LeaseDuration: 100 * DefaultLeaseDuration})
				return nil
			})
			require.NoError(t, err)
			l := newLease(t.Context(), &Config{DB: db, ReadClock: clock.Now}, adapter, registered.StoreVersion())
			_, err = catalog.Update(t.Context(), func(change *topology.Change) error {
				change.Revoke(adapter.StoreID, topology.HeartbeatValue(adapter.Incarnation, 0))
				return nil
			})
			require.NoError(t, err)
			if hasRecovery {
				db.ForceRecovery()
			}
			require.ErrorIs(t, l.sendHeartbeat(1), errIncarnationEnded)
			require.False(t, l.IsValid())
			require.Error(t, l.Context().Err())
		})
	}
}
