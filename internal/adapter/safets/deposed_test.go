package safets_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// revokeDuringHiddenPause revokes the first adapter's fence while no time passes for it.
func (f *fixture) revokeDuringHiddenPause() {
	synctest.Wait()
	heartbeats, err := topology.ReadHeartbeats(f.t.Context(), f.Store)
	require.NoError(f.t, err)
	storeID := f.ListAdapters()[0].StoreID()
	_, err = topology.NewCatalog(f.Store, nil).Update(f.t.Context(), func(change *topology.Change) error {
		change.Revoke(storeID, heartbeats[storeID])
		return nil
	})
	require.NoError(f.t, err)
}

func TestDeposedAdapterStoresNoReport(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		safeTS := f.reportSafeTS("a")
		f.revokeDuringHiddenPause()
		require.ErrorIs(t, f.reporters[0].Report(t.Context()), engine.ErrNotOwner)
		records, err := topology.ReadSafeTSRecords(t.Context(), f.Store)
		require.NoError(t, err)
		require.Equal(t, safeTS, records.Reports[f.ListAdapters()[0].StoreID()].SafeTS)
	})
}

func TestNextIncarnationReportsNoScanOfDeposedOne(t *testing.T) {
	for name, hasManyLocks := range map[string]bool{"round": false, "long scan": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				adapter, scan := f.ListAdapters()[0], f.reporters[0].Report
				if hasManyLocks {
					f.setManyLocks(&mvcc.Lock{Type: mvcc.LockPessimistic, StartTS: f.NextTimestamp(), Primary: []byte("a")})
					scan = f.reporters[0].RunLongScans
				}
				f.reportSafeTS("a")
				deposed := adapter.Engine()
				f.revokeDuringHiddenPause()
				// A successor's prewrite at successorTS precedes the timestamp of the scan, which cannot see its lock.
				successorTS := f.NextTimestamp()
				_ = scan(t.Context()) // The next report shows whether it has kept its result.

				f.WaitUntil(time.Minute, "the adapter has registered again", func() bool { return adapter.Engine() != deposed && adapter.IsReady() })
				time.Sleep(10 * time.Second)
				f.Transfer("a", adapter)
				f.setLock("b", successorTS)
				require.LessOrEqual(t, f.reportSafeTS("a"), successorTS)
			})
		})
	}
}
