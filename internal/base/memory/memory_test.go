package memory

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

func limitProcess(t *testing.T, byteCount int64) {
	previous := SetProcessLimit(byteCount)
	t.Cleanup(func() {
		SetProcessLimit(previous)
		require.Zero(t, processBytes.Swap(0))
	})
}

// fillAccount acquires single bytes until it is refused.
func fillAccount(t *testing.T, account *Account, share *fairshare.Share) (byteCount int64) {
	for account.TryAcquire(share, 1) {
		byteCount++
	}
	require.True(t, account.IsAtLimit(share))
	t.Cleanup(func() { account.Release(share, byteCount) })
	return byteCount
}

func TestFullProcessLeavesMinimumsAndReserve(t *testing.T) {
	limitProcess(t, 1000)
	const capacity, minimum = 1600, 1600 / minimumDivisor
	require.EqualValues(t, minimum+1000, fillAccount(t, &Account{Capacity: capacity}, nil))
	require.InDelta(t, minimum, fillAccount(t, &Account{Capacity: capacity}, nil), 1)
	require.EqualValues(t, capacity, fillAccount(t, &Account{Capacity: capacity, IsReserve: true}, nil))
}

func TestOneClientExhaustsNeitherAccountNorProcess(t *testing.T) {
	for _, processLimit := range []int64{900, 1 << 30} {
		t.Run("", func(t *testing.T) {
			limitProcess(t, processLimit)
			account := &Account{Capacity: 3200}
			available := min(account.Capacity, account.Capacity/minimumDivisor+processLimit)
			require.InDelta(t, available*2/3, fillAccount(t, account, &fairshare.Share{}), 1)
			require.Positive(t, fillAccount(t, account, &fairshare.Share{}))
		})
	}
}

func TestWaitersAreServedInOrderAndCanCancel(t *testing.T) {
	limitProcess(t, 0)
	synctest.Test(t, func(t *testing.T) {
		account := &Account{Capacity: 1600}
		require.NoError(t, account.Acquire(t.Context(), 2000), "an empty account admits any size")
		ctx, cancel := context.WithCancel(t.Context())
		var results [3]chan error
		for index, byteCount := range []int64{90, 200, 10} {
			results[index] = make(chan error, 1)
			go func() { results[index] <- account.Acquire([]context.Context{t.Context(), ctx}[index%2], byteCount) }()
			synctest.Wait()
		}
		require.Empty(t, results[0])
		account.Release(nil, 2000)
		require.NoError(t, <-results[0])
		synctest.Wait()
		require.Empty(t, results[2], "the second waiter exceeds the limit of the process")
		cancel()
		require.ErrorIs(t, <-results[1], context.Canceled)
		require.NoError(t, <-results[2])
		account.Release(nil, 100)
		require.Zero(t, account.GetUsed())
	})
}

func TestConcurrentUseReleasesEverything(t *testing.T) {
	limitProcess(t, 500)
	accounts := []*Account{{Capacity: 1000}, {Capacity: 2000}}
	var clients sync.WaitGroup
	for seed := range uint64(8) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				account, byteCount := accounts[random.IntN(2)], 1+random.Int64N(400)
				if random.IntN(2) == 0 || !account.TryAcquire(nil, byteCount) {
					assert.NoError(t, account.Acquire(t.Context(), byteCount))
				}
				account.Release(nil, byteCount)
			}
		})
	}
	clients.Wait()
}
