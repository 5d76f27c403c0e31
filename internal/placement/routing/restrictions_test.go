package routing_test

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

const restrictionTTL = 40 * time.Second

// setLabel labels the keys with the indexes [first, end) for restrictionTTL.
func setLabel(t *testing.T, c *cluster, key, value string, ruleIndex, first, end int) {
	encode := func(index int) string {
		return hex.EncodeToString(topology.EncodeKey([]byte(ownershiptest.FormatKey(index))))
	}
	require.NoError(t, rules.PatchLabelRules(t.Context(), c.Store, rules.LabelPatch{Sets: []rules.LabelRule{{
		ID: key + value, Index: ruleIndex, RuleType: "key-range", Labels: []rules.Label{{Key: key, Value: value, TTL: restrictionTTL.String()}},
		Data: []rules.KeyRange{{StartKey: encode(first), EndKey: encode(end)}},
	}}}, time.Now()))
}

func stopSetting(t *testing.T, c *cluster, name string) {
	require.NoError(t, rules.SetTemporarySettings(t.Context(), c.Store, map[string]any{name: 0.0}, time.Now(), restrictionTTL))
}

func listRoutes(c *cluster, first, end int) (routes []routing.Route) {
	for index := first; index < end; index++ {
		routes = append(routes, c.GetRoute(ownershiptest.FormatKey(index)))
	}
	return routes
}

func TestRestrictionsStopMergesUntilTheyExpire(t *testing.T) {
	for name, test := range map[string]struct {
		restrict            func(*testing.T, *cluster)
		expectedRegionCount int
	}{
		"merge limit":    {func(t *testing.T, c *cluster) { stopSetting(t, c, rules.MergeScheduleLimit) }, 12},
		"merge size":     {func(t *testing.T, c *cluster) { stopSetting(t, c, rules.MaxMergeRegionSize) }, 12},
		"schedule label": {func(t *testing.T, c *cluster) { setLabel(t, c, rules.ScheduleLabel, "deny", 0, 4, 8) }, 6},
		"merge label":    {func(t *testing.T, c *cluster) { setLabel(t, c, rules.MergeLabel, "deny", 0, 4, 8) }, 6},
		"overridden label": {func(t *testing.T, c *cluster) {
			setLabel(t, c, rules.MergeLabel, "deny", 0, 4, 8)
			setLabel(t, c, rules.MergeLabel, "allow", 1, 6, 8)
		}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			options := ownershiptest.Options{AdapterCount: 1, IsSchedulingEnabled: true, Routing: routing.Config{MergeDelay: time.Second}}
			ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
				time.Sleep(time.Second)
				test.restrict(t, c)
				c.SplitEvenly(12)
				time.Sleep(restrictionTTL / 2)
				c.RestartRouter()
				time.Sleep(restrictionTTL / 4)
				require.Equal(t, test.expectedRegionCount, c.Router().GetRegionCount())
				c.WaitUntil(time.Minute, "all regions have merged", func() bool { return c.Router().GetRegionCount() == 1 })
			})
		})
	}
}

func TestDeniedRegionsKeepTheirOwnersAndEpochsButFailOver(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 8}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(200)
		// New regions get their peers even under the label.
		stopSetting(t, c, rules.LeaderScheduleLimit)
		stopSetting(t, c, rules.RegionScheduleLimit)
		require.NoError(t, c.Router().SetSchedulingPaused(t.Context(), false))
		time.Sleep(restrictionTTL - time.Second)
		before, others := listRoutes(c, 10, 40), listRoutes(c, 40, 200)
		setLabel(t, c, rules.ScheduleLabel, "deny", 0, 10, 40)
		startLoad(t, c, 6000, func(random *rand.Rand) int { return 10 + random.IntN(30) })
		time.Sleep(restrictionTTL / 2)
		require.Equal(t, before, listRoutes(c, 10, 40))
		require.NotEqual(t, others, listRoutes(c, 40, 200))

		owner := c.GetOwner(ownershiptest.FormatKey(10))
		owner.Kill()
		c.WaitUntil(restrictionTTL/4, "the failover", func() bool { return countOwned(c, owner) == 0 })
	})
}

func TestZeroLimitsStopBalancingUntilTheyExpire(t *testing.T) {
	for _, name := range []string{rules.LeaderScheduleLimit, rules.HotRegionScheduleLimit} {
		ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
			stopSetting(t, c, name)
			startLoad(t, c, 6000, func(random *rand.Rand) int { return random.IntN(1_000_000) })
			time.Sleep(restrictionTTL / 2)
			require.Equal(t, 1, c.Router().GetRegionCount(), name)
			c.WaitUntil(restrictionTTL, "the load is balanced", func() bool { return isBalanced(c, 6000) })
		})
	}
}

func TestZeroLimitsKeepIdleRegionsAndTheirPeers(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 1, IsSchedulingEnabled: true, Routing: routing.Config{DownPeerTimeout: time.Second}}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		stopSetting(t, c, rules.LeaderScheduleLimit)
		stopSetting(t, c, rules.ReplicaScheduleLimit)
		c.SplitEvenly(20)
		added, failed := c.AddAdapter(), c.AddAdapter()
		failed.Kill()
		countPeers := func() int { return c.ReadTopology().GetCounts(failed.StoreID()).Peers }
		time.Sleep(restrictionTTL / 2)
		require.Zero(t, countOwned(c, added))
		require.Equal(t, 20, countPeers())
		c.WaitUntil(restrictionTTL, "regions move and peers change", func() bool { return countOwned(c, added) > 5 && countPeers() == 0 })
	})
}
