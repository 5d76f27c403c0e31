package ownership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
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
