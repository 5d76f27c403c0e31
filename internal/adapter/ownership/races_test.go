package ownership_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

type cluster = ownershiptest.Cluster

const leaseDuration = ownership.DefaultLeaseDuration

// matchChange selects the commit of a topology change.
var matchChange = faultkv.MatchWrittenKey([]byte("Rh"))

// runWithThreeAdapters passes the owner of all keys and another adapter to test.
func runWithThreeAdapters(t *testing.T, test func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter)) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		synctest.Wait()
		test(t, c, c.ListAdapters()[0], c.ListAdapters()[1])
	})
}

func mustLookUp(t *testing.T, c *cluster, adapter *ownershiptest.Adapter, key string) *ownership.Region {
	t.Helper()
	found, regionErr := adapter.Lookup(t.Context(), ownershiptest.NewContext(c.GetRoute(key), adapter), ownership.LookupOptions{})
	require.Nil(t, regionErr)
	return found
}

func runAsync(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	return result
}

func startTransfer(t *testing.T, c *cluster, key string, destination *ownershiptest.Adapter) <-chan error {
	id := c.GetRoute(key).Region.Id
	return runAsync(func() error { return c.Router().TransferLeader(t.Context(), id, destination.StoreID()) })
}

func TestLeaseRunsFromBeforeItsHeartbeatWasSent(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		c.Router().Close()
		matchHeartbeat := faultkv.MatchWrittenKey(topology.HeartbeatKey(owner.StoreID()))
		hold := owner.DB.HoldCommit(matchHeartbeat, faultkv.AfterStore)
		for range 100 {
			owner.DB.FailCommit(matchHeartbeat, kv.ErrUnknownResult)
		}
		<-hold.Reached()
		time.Sleep(leaseDuration - 10*time.Millisecond)
		hold.Release()
		synctest.Wait()
		require.True(t, owner.IsReady())
		time.Sleep(10 * time.Millisecond)
		require.False(t, owner.IsReady(), "the delay of the reply extended the lease")
	})
}

func TestLeaseEndsBeforeTheFenceIsRevoked(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		time.Sleep(time.Second)
		// A renewal that lands without its reply would delay the revocation by itself.
		synctest.Wait()
		owner.DB.CutOff()
		revocation := c.RouterDB.HoldCommit(matchChange, faultkv.BeforeStore)
		c.WaitUntil(leaseDuration+time.Millisecond, "the lease ends", func() bool { return !owner.IsReady() })
		select {
		case <-revocation.Reached():
			t.Fatal("the revocation was sent within the lease or its margin of 12.5%")
		case <-time.After(leaseDuration/8 - 2*time.Millisecond):
		}
		<-revocation.Reached()
		require.NoError(t, revocation.ReleaseCommit())
		// The failure detector's polling delay can hide the loss of a part of the margin.
		require.GreaterOrEqual(t, c.ReadTopology().GetAdapter(owner.StoreID()).RevocationDelay(), leaseDuration+leaseDuration/8)
	})
}

func TestLateHeartbeatDefeatsRevocationInFlight(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		incarnation := c.ReadTopology().GetAdapter(owner.StoreID()).Incarnation
		revocation := c.RouterDB.HoldCommit(matchChange, faultkv.BeforeStore)
		owner.DB.CutOff()
		<-revocation.Reached()
		owner.DB.Reconnect()
		c.WaitUntil(time.Second, "the lease is renewed", owner.IsReady)
		require.ErrorIs(t, revocation.ReleaseCommit(), kv.ErrConflict)
		time.Sleep(3 * leaseDuration)
		require.True(t, c.ReadTopology().IsFenceHeld(owner.StoreID(), incarnation))
		require.Same(t, owner, c.GetOwner("a"))
	})
}

func TestFencedAdapterRegistersAgainWithNewEngine(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		c.Put("a", "old")
		stale := mustLookUp(t, c, owner, "a")
		owner.DB.CutOff()
		time.Sleep(10 * time.Second)
		c.Put("a", "new")
		owner.DB.Reconnect()
		c.WaitUntil(10*time.Second, "the adapter registers again", func() bool {
			_, err := c.Read(t.Context(), stale, "a")
			require.ErrorIs(t, err, engine.ErrNotOwner)
			return c.ReadTopology().GetAdapter(owner.StoreID()).HoldsFence()
		})
		c.WaitUntil(time.Second, "the adapter is ready", owner.IsReady)
		c.Transfer("a", owner)
		require.Equal(t, "new", c.Get("a"))
	})
}

func TestSuspensionEndsTheLease(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		c.Put("a", "1")
		found := mustLookUp(t, c, owner, "a")
		owner.DB.CutOff()
		owner.ClockOffset.Add(int64(leaseDuration))
		require.False(t, owner.IsReady())
		_, err := c.Read(t.Context(), found, "a")
		require.ErrorIs(t, err, engine.ErrNotOwner)
		// A lookup waits for the renewal instead of returning a region that refuses commands.
		time.AfterFunc(300*time.Millisecond, owner.DB.Reconnect)
		_, err = c.Read(t.Context(), mustLookUp(t, c, owner, "a"), "a")
		require.NoError(t, err)
	})
}

func TestNewOwnerWaitsForTimestampTakenAfterHandOver(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		gate := make(chan struct{})
		waitForGate := func(ctx context.Context) error {
			select {
			case <-gate:
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		c.BeforeTimestampReply.Store(&waitForGate)
		// The split makes every adapter request a timestamp that predates the read.
		c.Split("m")
		synctest.Wait()
		c.Get("a")
		readTS := owner.Engine().GetMaxTS()
		c.Transfer("a", other)

		_, regionErr := other.Lookup(t.Context(), ownershiptest.NewContext(c.GetRoute("a"), other), ownership.LookupOptions{})
		require.NotNil(t, regionErr.GetMaxTimestampNotSynced())
		for range c.ListAdapters() {
			gate <- struct{}{}
		}
		_, regionErr = other.Lookup(t.Context(), ownershiptest.NewContext(c.GetRoute("a"), other), ownership.LookupOptions{})
		require.NotNil(t, regionErr.GetMaxTimestampNotSynced(), "a timestamp from before the hand-over was accepted")
		close(gate)
		mustLookUp(t, c, other, "a")
		require.Greater(t, other.Engine().GetMaxTS(), readTS)
	})
}

func TestOwnerWithoutTimestampsHandsOverOnlyItsNewRegions(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, _, other *ownershiptest.Adapter) {
		c.Split("m")
		c.Transfer("x", other)
		mustLookUp(t, c, other, "x")
		other.IsCutOffFromPlacement.Store(true)
		c.Transfer("a", other)
		c.WaitUntil(4*time.Second, "the region has another owner", func() bool { return c.GetOwner("a") != other })
		mustLookUp(t, c, c.GetOwner("a"), "a")
		mustLookUp(t, c, other, "x")
	})
}

func TestPausedReadFailsAfterRegionChangedHands(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		t.Run(fmt.Sprintf("failover=%v", isFailover), func(t *testing.T) {
			runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
				found := mustLookUp(t, c, owner, "a")
				resume := make(chan struct{})
				read := runAsync(func() error {
					return found.Range.Read(t.Context(), engine.ReadOptions{Timestamp: c.NextTimestamp()}, func(snapshot mvcc.Snapshot) error {
						<-resume
						_, err := snapshot.GetVersion([]byte("a"), mvcc.MaxTimestamp)
						return err
					})
				})
				synctest.Wait()
				expectedErr := engine.ErrRangeClosed
				if isFailover {
					owner.DB.CutOff()
					expectedErr = engine.ErrNotOwner
					c.WaitUntil(2*time.Second, "the region fails over", func() bool { return c.GetOwner("a") != owner })
				} else {
					// The region returns, so only the range's identity shows the hand-over.
					c.Transfer("a", other)
					c.Transfer("a", owner)
				}
				c.Put("a", "new")
				close(resume)
				require.ErrorIs(t, <-read, expectedErr)
			})
		})
	}
}

func TestReturningOwnerForgetsCacheAndLocks(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		c.Put("a", "old")
		require.Equal(t, "old", c.Get("a"))
		// The region returns while the first hand-over still awaits its reply.
		reply := owner.DB.HoldCommit(matchChange, faultkv.AfterStore)
		transfer := startTransfer(t, c, "a", other)
		<-reply.Reached()
		c.RestartRouter()
		c.Put("a", "new")
		key := []byte("b")
		require.NoError(t, mustLookUp(t, c, other, "b").Range.Write(t.Context(), engine.WriteOptions{Keys: [][]byte{key}}, func(writer mvcc.Writer) error {
			writer.PutLock(key, &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: key, StartTS: 7, ForUpdateTS: 7})
			return nil
		}))
		c.Transfer("a", owner)
		synctest.Wait()
		reply.Release()
		<-transfer

		require.Equal(t, "new", c.Get("a"))
		require.NoError(t, mustLookUp(t, c, owner, "b").Range.Read(t.Context(), engine.ReadOptions{Timestamp: 8}, func(snapshot mvcc.Snapshot) error {
			lock, err := snapshot.GetLock(key)
			require.NotNil(t, lock)
			return err
		}))
	})
}

func TestHandOverWaitsForWriteInFlight(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		found := mustLookUp(t, c, owner, "row")
		commit := owner.DB.HoldCommit(faultkv.MatchWrittenData([]byte("row")), faultkv.BeforeStore)
		write := runAsync(func() error { return c.Update(t.Context(), found, "row", func(string) string { return "1" }) })
		<-commit.Reached()
		transfer := startTransfer(t, c, "row", other)
		time.Sleep(500 * time.Millisecond)
		require.Equal(t, owner.StoreID(), c.ReadTopology().FindRegion(nil).OwnerStoreID)
		commit.Release()
		require.NoError(t, <-write)
		require.NoError(t, <-transfer)
		require.Equal(t, "1", c.Get("row"))
	})
}

func TestWriteOfDeposedOwnerCannotCommit(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		found := mustLookUp(t, c, owner, "row")
		commit := owner.DB.HoldCommit(faultkv.MatchWrittenData([]byte("row")), faultkv.BeforeStore)
		write := runAsync(func() error { return c.Update(t.Context(), found, "row", func(string) string { return "stale" }) })
		<-commit.Reached()
		owner.Kill()
		c.Put("row", "new")
		require.ErrorIs(t, commit.ReleaseCommit(), kv.ErrConflict)
		require.Error(t, <-write)
		require.Equal(t, "new", c.Get("row"))
	})
}

func TestHandOverWithUnknownResultIsSettledBeforeRegionResumes(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		c.Put("a", "1")
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		late := owner.DB.TimeOutCommit(matchChange)
		repeated := owner.DB.HoldCommit(matchChange, faultkv.BeforeStore)
		transfer := startTransfer(t, c, "a", other)
		time.Sleep(100 * time.Millisecond)
		_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.NotNil(t, regionErr.GetNotLeader(), "the region resumed while its hand-over could still commit")

		require.NoError(t, late.ReleaseCommit())
		require.ErrorIs(t, repeated.ReleaseCommit(), kv.ErrConflict)
		require.NoError(t, <-transfer)
		require.Same(t, other, c.GetOwner("a"))
	})
}

func TestPartOfSplitStaysClosedUntilSplitEnds(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		c.Put("a", "1")
		reply := owner.DB.HoldCommit(matchChange, faultkv.AfterStore)
		split := runAsync(func() error {
			_, err := c.Router().SplitRegion(t.Context(), c.GetRoute("a").Region.Id, [][]byte{topology.EncodeKey([]byte("m"))})
			return err
		})
		c.WaitUntil(time.Second, "the owner sees the parts", func() bool { return owner.Topology().RegionCount() == 2 })
		time.AfterFunc(100*time.Millisecond, reply.Release)
		first := mustLookUp(t, c, owner, "a")
		require.NoError(t, <-split)
		require.Same(t, first.Range, mustLookUp(t, c, owner, "a").Range, "two ranges serve the same keys")
	})
}

func TestSplitFinishesInterruptedCommandFirst(t *testing.T) {
	const keyCount = 400
	options := ownershiptest.Options{AdapterCount: 1, Limits: kv.Limits{TransactionBytes: 64 << 10, ValueBytes: 8 << 10}}
	outcomes := map[int]bool{}
	for commitCount := 1; commitCount <= 16; commitCount++ {
		ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
			owner := c.ListAdapters()[0]
			found := mustLookUp(t, c, owner, "a")
			require.NoError(t, found.Range.Load(t.Context()))
			var keys [][]byte
			for index := range keyCount {
				keys = append(keys, []byte(ownershiptest.FormatKey(index)))
			}
			synctest.Wait()
			owner.DB.CutOffAfterCommits(commitCount)
			write := runAsync(func() error {
				return found.Range.Write(t.Context(), engine.WriteOptions{Keys: keys}, func(writer mvcc.Writer) error {
					for _, key := range keys {
						writer.PutRecord(key, c.NewRecord(strings.Repeat("v", 200)))
					}
					return nil
				})
			})
			synctest.Wait()
			owner.Kill()
			<-write
			_, err := c.StartAdapter(owner.Address)
			require.NoError(t, err)
			c.Split(ownershiptest.FormatKey(keyCount / 2))
			presentCount := 0
			// The right part is read first: it holds none of the command's first keys.
			for index := keyCount - 1; index >= 0; index-- {
				if c.Get(string(keys[index])) != "" {
					presentCount++
				}
			}
			outcomes[presentCount] = true
		})
	}
	require.Equal(t, map[int]bool{0: true, keyCount: true}, outcomes)
}
