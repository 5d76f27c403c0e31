package expiry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

const shortestLockTTL, sampleInterval = 3 * time.Second, 100 * time.Millisecond

func getNow() uint64 { return oracle.GoTimeToTS(time.Now()) }

// startTracker runs a Tracker on adapter, which has no writes.
func startTracker(t *testing.T, adapter *ownershiptest.Adapter) *Tracker {
	var latestTS uint64
	var fetchTime time.Time
	tracker := NewTracker(Config{
		DB: adapter.DB, GetIncarnation: adapter.GetIncarnation, HasFormat4: func() bool { return true },
		GetLatestTimestamp: func() (uint64, time.Duration) {
			if !adapter.IsCutOffFromPlacement.Load() {
				latestTS, fetchTime = getNow(), time.Now()
			}
			return latestTS, time.Since(fetchTime)
		},
	})
	go tracker.Run(t.Context())
	return tracker
}

func startTrackers(t *testing.T, c *ownershiptest.Cluster) (trackers []*Tracker) {
	for _, adapter := range c.ListAdapters() {
		trackers = append(trackers, startTracker(t, adapter))
	}
	time.Sleep(time.Second)
	return trackers
}

func requireNoLag(t *testing.T, tracker *Tracker, duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(sampleInterval) {
		require.Greater(t, tracker.GetWatermark(), getNow(), "after %v of %v", time.Since(startTime), duration)
	}
}

func TestOutageOfAnotherAdapterStopsWatermarkBeforeItsFailover(t *testing.T) {
	const outage = 12 * time.Second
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
				healthy := startTrackers(t, c)[1]
				requireNoLag(t, healthy, 15*time.Second)
				expiryTS := addDuration(getNow(), shortestLockTTL)
				test.injectFault(c.ListAdapters()[0].DB)
				time.Sleep(outage + time.Second)
				require.Less(t, healthy.GetWatermark(), expiryTS)
				time.Sleep(MaxRecovery)
				require.Greater(t, healthy.GetWatermark(), expiryTS)
				// The watermark lags by outage and MaxRecovery, and catches up.
				time.Sleep(20 * time.Second)
				requireNoLag(t, healthy, 5*time.Second)
			})
		})
	}
}

func TestNewAdapterInheritsRecoveryPeriod(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
		startTrackers(t, c)
		expiryTS, running := addDuration(getNow(), shortestLockTTL), c.ListAdapters()[0]
		running.DB.CutOff()
		time.Sleep(time.Minute)
		running.DB.Reconnect()
		time.Sleep(5 * time.Second)
		added := startTracker(t, c.AddAdapter())
		time.Sleep(MaxRecovery - 6*time.Second)
		require.Less(t, added.GetWatermark(), expiryTS)
		time.Sleep(2 * time.Second)
		require.Greater(t, added.GetWatermark(), expiryTS)
	})
}

func TestStartAndShutdownOfAdapterDelayNothing(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *ownershiptest.Cluster) {
		running, added := startTrackers(t, c)[0], c.AddAdapter()
		tracker := startTracker(t, added)
		requireNoLag(t, running, time.Second)
		requireNoLag(t, tracker, 5*time.Second)
		require.NoError(t, added.Shutdown(t.Context()))
		requireNoLag(t, running, 5*time.Second)
	})
}

func TestAdapterThatCannotReachPlacementDelaysNothing(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *ownershiptest.Cluster) {
		trackers := startTrackers(t, c)
		c.ListAdapters()[0].IsCutOffFromPlacement.Store(true)
		requireNoLag(t, trackers[0], time.Minute)
	})
}

func TestReturnOfFailedAdapterEndsRecoveryPeriod(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *ownershiptest.Cluster) {
		other, failed := startTrackers(t, c)[1], c.ListAdapters()[0]
		expiryTS := addDuration(getNow(), shortestLockTTL)
		failed.Kill()
		time.Sleep(5 * time.Second)
		require.Less(t, other.GetWatermark(), expiryTS)
		adapter, err := c.StartAdapter(failed.Address)
		require.NoError(t, err)
		restarted := startTracker(t, adapter)
		time.Sleep(4 * time.Second)
		require.Greater(t, other.GetWatermark(), expiryTS)
		require.Greater(t, restarted.GetWatermark(), expiryTS)
	})
}
