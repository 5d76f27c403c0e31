package ownership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/confirmation"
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

// A successor does not wait for the timestamp bound of a fence that was released.
func TestReportConfirmsNoLeaseThatHasEnded(t *testing.T) {
	l := newLease(t.Context(), &Config{ReadClock: func() time.Duration { return 0 }}, &topology.Adapter{}, 0)
	l.expiry.Store(1)
	l.maxCoveredTS.Raise(10)
	report := confirmation.Report{TermID: 1, LastTimestamp: 10}
	require.True(t, l.acceptsReport(report))
	l.endLifetime()
	require.False(t, l.acceptsReport(report))
}
