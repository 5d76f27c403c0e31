package lockwait

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestAlternatingWaitsAreNoDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, managers, random := memkv.New(), []*Manager{NewManager(), NewManager()}, rand.New(rand.NewPCG(1, 2))
		defer db.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index, m := range managers {
			go m.Detector.RunStoreFallback(ctx, db, func() uint64 { return uint64(index) })
			enqueueWaiter(t, m, "unrelated", uint64(10+index), 9, fairMode)
			time.Sleep(250 * time.Millisecond)
		}
		for round := range uint64(200) {
			index := round % 2
			waiter := enqueueWaiter(t, managers[index], "ab"[index:index+1], 1+index, 2-index, fairMode)
			waiter.Deadline = time.Now().Add(MaxWaitDuration / time.Duration(1+random.IntN(4)))
			require.Equal(t, TimedOut, managers[index].Wait(ctx, waiter).Kind, "round %d", round)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestCycleOfRepeatedRequestsIsFoundThroughTheStore(t *testing.T) {
	for adapterCount := uint64(2); adapterCount <= 5; adapterCount++ {
		synctest.Test(t, func(t *testing.T) {
			db, victims := memkv.New(), make(chan uint64, adapterCount)
			defer db.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var clients sync.WaitGroup
			for index := range adapterCount {
				m := NewManager()
				go m.Detector.RunStoreFallback(ctx, db, func() uint64 { return index })
				clients.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
						waiter := enqueueWaiter(t, m, "abcde"[index:index+1], 1+index, 1+(index+1)%adapterCount, fairMode)
						if waiter.Deadline = time.Now().Add(MaxWaitDuration); m.Wait(ctx, waiter).Kind == Deadlocked {
							victims <- 1 + index
							return
						}
					}
				})
				time.Sleep(MaxWaitDuration / time.Duration(adapterCount))
			}
			clients.Wait()
			require.Len(t, victims, 1, "%d adapters", adapterCount)
			require.Equal(t, adapterCount, <-victims)
		})
	}
}
