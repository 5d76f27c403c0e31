package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

func TestNewAdapterInheritsRecoveryPeriod(t *testing.T) {
	for outage, expected := range map[time.Duration]time.Duration{0: 0, time.Minute: 13 * time.Second} {
		ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
			startTS, running := c.NextTimestamp(), c.ListAdapters()[0]
			running.DB.CutOff()
			time.Sleep(outage)
			running.DB.Reconnect()
			time.Sleep(5 * time.Second)
			added := c.AddAdapter()
			time.Sleep(2 * time.Second)
			require.InDelta(t, expected, added.GetRemainingFailoverRecovery(startTS), float64(time.Second/2))
			require.Zero(t, added.GetRemainingFailoverRecovery(c.NextTimestamp()))
		})
	}
}

func TestReturnOfFailedAdapterEndsRecoveryPeriod(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *ownershiptest.Cluster) {
		startTS, failed, other := c.NextTimestamp(), c.ListAdapters()[0], c.ListAdapters()[1]
		time.Sleep(time.Second)
		failed.Kill()
		time.Sleep(5 * time.Second)
		require.Positive(t, other.GetRemainingFailoverRecovery(startTS))
		restarted, err := c.StartAdapter(failed.Address)
		require.NoError(t, err)
		time.Sleep(4 * time.Second)
		require.Zero(t, other.GetRemainingFailoverRecovery(startTS))
		require.Zero(t, restarted.GetRemainingFailoverRecovery(startTS))
	})
}
