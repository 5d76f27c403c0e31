package routing_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

type cluster = ownershiptest.Cluster

func listConnections(c *cluster) []*faultkv.DB {
	connections := []*faultkv.DB{c.RouterDB}
	for _, adapter := range c.ListAdapters() {
		connections = append(connections, adapter.DB)
	}
	return connections
}

func countOwned(c *cluster, adapter *ownershiptest.Adapter) int {
	return c.Router().Topology().GetCounts(adapter.StoreID()).Owned
}

func TestFailoverIsOneChangeAndPrefersPeers(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 5}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(1000)
		adapters, sequence := c.ListAdapters(), c.Router().Topology().Sequence()
		adapters[0].Kill()
		c.WaitUntil(1600*time.Millisecond, "the regions fail over", func() bool { return countOwned(c, adapters[0]) == 0 })
		require.Equal(t, sequence+1, c.Router().Topology().Sequence())
		require.Equal(t, []int{500, 500}, []int{countOwned(c, adapters[1]), countOwned(c, adapters[2])})
		status, _ := c.Router().GetStore(adapters[0].StoreID())
		require.Equal(t, "Disconnected", status.StateName)
	})
}

func TestFailoverLeavesThePeersWhenAllHaveFailed(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 4}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		for _, adapter := range c.ListAdapters()[:3] {
			adapter.Kill()
		}
		c.WaitUntil(6*time.Second, "the region fails over", func() bool { return c.GetOwner("a") == c.ListAdapters()[3] })
		require.Equal(t, "1", c.Get("a"))
	})
}

func TestNewLeaderFinishesInterruptedFailover(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(6000)
		failed := c.ListAdapters()[0]
		reply := c.RouterDB.HoldCommit(faultkv.MatchWrittenKey(topology.FenceKey(failed.StoreID())), faultkv.AfterStore)
		failed.Kill()
		<-reply.Reached()
		c.RestartRouter()
		reply.Release()
		require.Positive(t, countOwned(c, failed))
		c.WaitUntil(500*time.Millisecond, "the other regions fail over", func() bool { return countOwned(c, failed) == 0 })
	})
}

// stallReads holds the reads of db for duration, but not its commits.
func stallReads(db *faultkv.DB, duration time.Duration) {
	for range 500 {
		time.AfterFunc(duration, db.HoldRead(nil, faultkv.BeforeStore).Release)
	}
}

func TestAdapterThatCannotReadLosesItsRegions(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		c.SplitEvenly(30)
		failed := c.GetOwner("a")
		stallReads(failed.DB, 30*time.Second)
		time.Sleep(10 * time.Second)
		for range 15 {
			require.Zero(t, countOwned(c, failed))
			require.False(t, failed.IsReady())
			time.Sleep(time.Second)
		}
		require.Equal(t, "1", c.Get("a"))
		c.WaitUntil(time.Minute, "the adapter serves again", func() bool { return failed.IsReady() && countOwned(c, failed) > 0 })
	})
}

// stallShard holds the adapter's reads of key for duration.
func stallShard(adapter *ownershiptest.Adapter, key string, duration time.Duration) {
	for range 200 {
		time.AfterFunc(duration, adapter.DB.HoldRead(faultkv.MatchReadKey([]byte(key)), faultkv.BeforeStore).Release)
	}
}

func readWithTimeout(t *testing.T, c *cluster, key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return c.RunInRegion(ctx, key, 0, func(found *ownership.Region) error {
		_, err := c.Read(ctx, found, key)
		return err
	})
}

func TestAdapterThatCannotReadOneShardLosesItsRegion(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		const key = "unreachable"
		c.Put("a", "1")
		failed := c.GetOwner(key)
		stallShard(failed, key, time.Minute)
		require.NoError(t, readWithTimeout(t, c, key, 15*time.Second))
		for _, adapter := range c.ListAdapters() {
			stallShard(adapter, key, 2500*time.Millisecond) // A brief outage of the shard changes nothing.
		}
		for range 40 {
			require.Zero(t, countOwned(c, failed))
			require.False(t, failed.IsReady())
			time.Sleep(time.Second)
		}
		require.Equal(t, "1", c.Get("a"))
		c.WaitUntil(20*time.Second, "the adapter serves again", failed.IsReady)
	})
}

func TestShardProblemOfAllAdaptersDeposesNobody(t *testing.T) {
	keys := []string{"a-unreachable", "z-unreachable"}
	for name, selectKey := range map[string]func(index int) string{
		"same shard":       func(int) string { return keys[0] },
		"different shards": func(index int) string { return keys[index] },
	} {
		t.Run(name, func(t *testing.T) {
			ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
				c.Split("m")
				c.WaitUntil(time.Minute, "each adapter has a region", func() bool { return c.GetOwner(keys[0]) != c.GetOwner(keys[1]) })
				sequence := c.ReadTopology().Sequence()
				var clients errgroup.Group
				for index, key := range keys {
					// The first owner reconnects 3 s after the second.
					stallShard(c.GetOwner(key), selectKey(index), time.Duration(33-3*index)*time.Second)
					clients.Go(func() error { return readWithTimeout(t, c, key, time.Minute) })
				}
				require.NoError(t, clients.Wait())
				time.Sleep(10 * time.Second)
				require.Equal(t, sequence, c.ReadTopology().Sequence())
			})
		})
	}
}

func TestStoreOutageDeposesNobody(t *testing.T) {
	outages := map[string]func(*testing.T, *cluster, time.Duration){
		"recovery": func(t *testing.T, c *cluster, duration time.Duration) {
			for _, db := range listConnections(c) {
				require.NoError(t, db.StartRecovery(t.Context(), duration))
			}
		},
		"the owner reconnects a second late": func(_ *testing.T, c *cluster, duration time.Duration) {
			for _, db := range listConnections(c) {
				db.CutOff()
				delays := map[*faultkv.DB]time.Duration{c.RouterDB: 300 * time.Millisecond, c.GetOwner("a").DB: 1200 * time.Millisecond}
				time.AfterFunc(duration+delays[db], db.Reconnect)
			}
		},
		"reads stall but commits work": func(_ *testing.T, c *cluster, duration time.Duration) {
			for index, db := range listConnections(c) {
				stallReads(db, duration+time.Duration(index)*300*time.Millisecond)
			}
		},
		"commits stall but reads work": func(_ *testing.T, c *cluster, duration time.Duration) {
			for index, db := range listConnections(c) {
				stall := duration + time.Duration(index)*300*time.Millisecond
				for range 200 {
					time.AfterFunc(stall, db.HoldCommit(nil, faultkv.BeforeStore).Release)
				}
			}
		},
	}
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			for _, duration := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second, 20 * time.Second} {
				ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
					c.Put("a", "1")
					time.Sleep(time.Second)
					sequence := c.ReadTopology().Sequence()
					startOutage(t, c, duration)
					time.Sleep(duration + 5*time.Second)
					require.Equal(t, sequence, c.ReadTopology().Sequence(), "after an outage of %v", duration)
					require.Equal(t, "1", c.Get("a"))
				})
			}
		})
	}
}

func TestSlowStoreDelaysFailoverButDoesNotPreventIt(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		failed := c.ListAdapters()[0]
		failed.Kill()
		for seconds := 0; countOwned(c, failed) > 0; seconds++ {
			require.Less(t, seconds, 15, "the regions never fail over")
			c.RouterDB.CutOff()
			time.Sleep(time.Second)
			c.RouterDB.Reconnect()
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestBriefHeartbeatGapOfMostAdaptersDeposesNobody(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		sequence := c.ReadTopology().Sequence()
		for index, adapter := range c.ListAdapters()[:2] {
			adapter.DB.CutOff()
			time.AfterFunc(3*time.Second+time.Duration(index)*500*time.Millisecond, adapter.DB.Reconnect)
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, sequence, c.ReadTopology().Sequence())
	})
}

func TestPeersOfFailedAdapterAreReplacedAfterTimeout(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 4, IsSchedulingEnabled: true, Routing: routing.Config{DownPeerTimeout: 10 * time.Second}}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		failed := c.ListAdapters()[1]
		require.ErrorIs(t, c.Router().RemoveStore(t.Context(), failed.StoreID()), routing.ErrInvalidOperation)
		failed.Kill()
		time.Sleep(9 * time.Second)
		require.True(t, c.Router().Topology().FindRegion(nil).HasPeer(failed.StoreID()))
		time.Sleep(2 * time.Second)
		record := c.Router().Topology().FindRegion(nil)
		require.False(t, record.HasPeer(failed.StoreID()))
		require.Len(t, record.Peers, topology.PeerCount)

		require.NoError(t, c.Router().RemoveStore(t.Context(), failed.StoreID()))
		status, _ := c.Router().GetStore(failed.StoreID())
		require.Equal(t, "Tombstone", status.StateName)
		restarted, err := c.StartAdapter(failed.Address)
		require.NoError(t, err)
		require.NotEqual(t, failed.StoreID(), restarted.StoreID())
	})
}

func TestDrainedAdapterServesOnlyWhileNoOtherCan(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		adapters := c.ListAdapters()
		for _, drained := range adapters[:2] {
			require.NoError(t, c.Router().DrainStore(t.Context(), drained.StoreID()))
		}
		adapters[2].Kill()
		c.WaitUntil(1600*time.Millisecond, "the region fails over", func() bool { return countOwned(c, adapters[2]) == 0 })
		require.Equal(t, "1", c.Get("a"))

		resumed := adapters[0]
		if c.GetOwner("a") == resumed {
			resumed = adapters[1]
		}
		require.NoError(t, c.Router().ResumeStore(t.Context(), resumed.StoreID()))
		c.WaitUntil(2*time.Second, "the drain continues", func() bool { return c.GetOwner("a") == resumed })
	})
}
