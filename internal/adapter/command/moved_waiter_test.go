package command

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

func TestMoveRedirectsOnlyTheWaitersOfItsRegion(t *testing.T) {
	for _, mode := range []kvrpcpb.PessimisticLockWakeUpMode{fairMode, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal} {
		ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *ownershiptest.Cluster) {
			source, destination := c.ListAdapters()[0], c.ListAdapters()[1]
			c.Split("m")
			f := &fixture{t: t, ctx: t.Context(), Service: startClusterService(t, c), loop: scheduler.NewLoop()}
			t.Cleanup(f.loop.Close)
			startWaiter := func(key string) (responses <-chan *kvrpcpb.PessimisticLockResponse) {
				for range 2 { // The first request takes the lock.
					startTS := c.NextTimestamp()
					responses = f.startLockRequest(&kvrpcpb.PessimisticLockRequest{
						Context: ownershiptest.NewContext(c.GetRoute(key), source), PrimaryLock: []byte(key), StartVersion: startTS, ForUpdateTs: startTS,
						Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: []byte(key)}}, IsFirstLock: true, WakeUpMode: mode})
					time.Sleep(10 * time.Millisecond)
				}
				return responses
			}
			moved, unmoved := startWaiter("a"), startWaiter("z")
			require.Len(t, f.waits.ListWaits(), 2)
			startTime := time.Now()
			c.Transfer("a", destination)
			require.Equal(t, destination.StoreID(), (<-moved).RegionError.GetNotLeader().GetLeader().GetStoreId())
			require.Less(t, time.Since(startTime), lockwait.MaxWaitDuration/10)
			synctest.Wait()
			require.Len(t, f.waits.ListWaits(), 1)
			require.NotNil(t, (<-unmoved).Errors[0].Locked)
		})
	}
}
