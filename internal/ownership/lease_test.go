package ownership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/bootclock"
	"github.com/parvane/kvbridge/internal/kv/memkv"
	"github.com/parvane/kvbridge/internal/region"
)

// After a recovery the heartbeat needs a fresh read version, which no longer
// conflicts with the revocation.
func TestHeartbeatAfterRevocationRenewsNothing(t *testing.T) {
	for _, hasRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("recovery=%v", hasRecovery), func(t *testing.T) {
			db := memkv.New()
			defer db.Close()
			catalog := region.NewCatalog(db, nil)
			var adapter *region.Adapter
			registered, err := catalog.Update(t.Context(), func(change *region.Change) error {
				adapter = change.Register(region.Adapter{Address: "a:1", LeaseDuration: 100 * DefaultLeaseDuration})
				return nil
			})
			require.NoError(t, err)
			l := newLease(t.Context(), &Config{DB: db, ReadClock: bootclock.Now}, adapter, registered.StoreVersion())
			_, err = catalog.Update(t.Context(), func(change *region.Change) error {
				change.Revoke(adapter.StoreID, region.HeartbeatValue(adapter.Incarnation, 0))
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
