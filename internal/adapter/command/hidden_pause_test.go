package command

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// runAfterHiddenPause revokes the adapter's fence one revocation delay later by placement's
// timestamps, while no time passes for the adapter. It then calls test with a cached key.
func runAfterHiddenPause(t *testing.T, test func(t *testing.T, f *fixture, key []byte)) {
	synctest.Test(t, func(t *testing.T) {
		key, startTime := []byte("key"), time.Now()
		f := newFixtureWithOwnership(t, ownership.Config{DB: memkv.New(), ReadClock: func() time.Duration { return time.Since(startTime) }})
		f.putKeys("old", key)
		f.advanceTime(450 * time.Millisecond)
		require.Equal(t, "old", string(f.getKey(key, f.allocateTS(), false).Value))
		readCount := f.store.readCount.Load()
		require.Equal(t, "old", string(f.getKey(key, f.allocateTS(), false).Value))
		require.Equal(t, readCount, f.store.readCount.Load(), "a read within the lease needs no store")

		heartbeats, err := topology.ReadHeartbeats(f.ctx, f.store.DB)
		require.NoError(t, err)
		adapter := f.config.Regions.Topology().GetAdapter(f.config.Regions.StoreID())
		f.lastTS.Add(addDuration(0, adapter.RevocationDelay()))
		_, err = topology.NewCatalog(f.store.DB, nil).Update(f.ctx, func(change *topology.Change) error {
			change.Revoke(adapter.StoreID, heartbeats[adapter.StoreID])
			return nil
		})
		require.NoError(t, err)
		test(t, f, key)
	})
}

func TestDeposedAdapterRefusesSnapshotReadAfterHiddenPause(t *testing.T) {
	runAfterHiddenPause(t, func(t *testing.T, f *fixture, key []byte) {
		incarnation := f.config.Regions.Engine()
		// The adapter may also answer as a new incarnation.
		require.True(t, f.getKey(key, f.allocateTS(), false).RegionError != nil || f.config.Regions.Engine() != incarnation)
	})
}

func TestDeposedAdapterRefusesLatestReadAfterHiddenPause(t *testing.T) {
	runAfterHiddenPause(t, func(t *testing.T, f *fixture, key []byte) {
		var violation error
		if incarnation := f.config.Regions.Engine(); f.getKey(key, mvcc.MaxTimestamp, false).RegionError == nil && f.config.Regions.Engine() == incarnation {
			violation = errors.New("a revoked incarnation answered a read at the maximum timestamp")
		}
		knownbug.Expect(t, "hidden pause", violation)
	})
}
