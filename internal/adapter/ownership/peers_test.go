package ownership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestOutageOfAnotherAdapterDefersRollbacksBeforeItsFailover(t *testing.T) {
	const outage, shortestLockTTL, sampleInterval = 12 * time.Second, 3 * time.Second, 100 * time.Millisecond
	cutOffStore := func(db *faultkv.DB) {
		db.CutOff()
		time.AfterFunc(outage, db.Reconnect)
	}
	holdReads := func(db *faultkv.DB) {
		for range 500 {
			time.AfterFunc(outage, db.HoldRead(nil, faultkv.BeforeStore).Release)
		}
	}
	for name, test := range map[string]struct {
		leaseDuration time.Duration
		injectFault   func(*faultkv.DB)
	}{
		"no reads":                       {0, holdReads},
		"no heartbeats for a long lease": {6 * time.Second, cutOffStore},
		"no heartbeats within the lease": {time.Minute, cutOffStore},
	} {
		t.Run(name, func(t *testing.T) {
			ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2, LeaseDuration: test.leaseDuration}, func(t *testing.T, c *ownershiptest.Cluster) {
				failed, healthy := c.ListAdapters()[0], c.ListAdapters()[1]
				requireDeferral := func(isExpected bool, duration time.Duration) {
					for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(sampleInterval) {
						require.Equal(t, isExpected, healthy.GetRemainingFailoverRecovery(c.NextTimestamp()) > 0, "after %v of %v", time.Since(startTime), duration)
					}
				}
				// A start_ts below the adapter's first timestamp is deferred, so wait until it has fetched that.
				synctest.Wait()
				requireDeferral(false, 15*time.Second)
				test.injectFault(failed.DB)
				time.Sleep(shortestLockTTL - sampleInterval)
				requireDeferral(true, outage-shortestLockTTL+time.Second)
				time.Sleep(8 * time.Second)
				requireDeferral(false, 5*time.Second)
			})
		})
	}
}

func TestHeartbeatIntervalOfEarlierReleaseDefersNoRollback(t *testing.T) {
	const leaseDuration, heartbeatIntervalSeconds = time.Minute, 10
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
		current := c.ListAdapters()[0]
		var earlier *topology.Adapter
		_, err := topology.NewCatalog(current.DB, nil).Update(t.Context(), func(change *topology.Change) error {
			earlier = change.Register(topology.Adapter{Address: "127.0.0.1:2", LeaseDuration: leaseDuration})
			return nil
		})
		require.NoError(t, err)
		for second := range uint64(3 * heartbeatIntervalSeconds) {
			if second%heartbeatIntervalSeconds == 0 {
				version, err := current.DB.GetReadVersion(t.Context(), kv.PriorityDefault)
				require.NoError(t, err)
				_, err = current.DB.Commit(t.Context(), &kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{
					{Key: topology.HeartbeatKey(earlier.StoreID), Value: topology.HeartbeatValue(earlier.Incarnation, second+1)}}})
				require.NoError(t, err)
			}
			time.Sleep(time.Second)
			require.Zero(t, current.GetRemainingFailoverRecovery(c.NextTimestamp()), "after %d s", second+1)
		}
		time.Sleep(leaseDuration / 4)
		require.Positive(t, current.GetRemainingFailoverRecovery(c.NextTimestamp()))
	})
}
