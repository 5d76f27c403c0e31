package replybudget

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func requireAllReleased(t *testing.T) {
	t.Helper()
	require.Zero(t, pools[smallPool].GetUsed())
	require.Zero(t, pools[largePool].GetUsed())
	require.False(t, isOverflowTaken.Load())
}

func TestOneReplyHasALimit(t *testing.T) {
	var charge Charge
	require.NoError(t, charge.AddReply(DefaultMaxReplyBytes))
	require.ErrorIs(t, charge.AddReply(1), ErrTooLarge)
	charge.Release()
	require.ErrorIs(t, charge.AddLoad(DefaultMaxReplyBytes+1), ErrTooLarge)
	charge.Release()
	requireAllReleased(t)
}

func TestDiscardedLoadsAreChargedOnce(t *testing.T) {
	var charge Charge
	for range 10_000 {
		require.NoError(t, charge.AddLoad(1<<20))
	}
	require.Equal(t, maxReadAheadBytes, GetReservedBytes())
	charge.Release()
	requireAllReleased(t)
}

func TestLargeRepliesDoNotRefuseSmallOnes(t *testing.T) {
	var first, second, small Charge
	require.NoError(t, first.AddReply(largePoolBytes+1))
	require.ErrorIs(t, second.AddReply(maxSmallBytes+1), ErrExhausted)
	require.NoError(t, small.AddReply(maxSmallBytes))
	second.Release()
	small.Release()

	// The overflow is not available until the first reply has been sent.
	first.Release()
	var unsent Unsent
	unsent.Add(largePoolBytes + 1)
	require.True(t, IsExhausted())
	require.ErrorIs(t, second.AddReply(maxSmallBytes+1), ErrExhausted)
	unsent.Release()
	require.NoError(t, second.AddReply(largePoolBytes))
	second.Release()
	requireAllReleased(t)
}

func TestConcurrentRepliesStayBoundedAndAllFinish(t *testing.T) {
	var heldBytes atomic.Int64
	buildReply := func(rowCount, rowBytes int) error {
		var charge Charge
		defer charge.Release()
		for range rowCount {
			if err := charge.AddReply(rowBytes); err != nil {
				return err
			}
			assert.LessOrEqual(t, heldBytes.Add(int64(rowBytes)), int64(smallPoolBytes+largePoolBytes+DefaultMaxReplyBytes))
			defer heldBytes.Add(-int64(rowBytes))
			runtime.Gosched()
		}
		return nil
	}
	var group sync.WaitGroup
	for seed := range uint64(64) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			rowCount, rowBytes := 1+random.IntN(100), random.IntN(5<<20)
			for buildReply(rowCount, rowBytes) != nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	group.Wait()
	requireAllReleased(t)
}

func TestBufferIsChargedUntilFreedOrCollected(t *testing.T) {
	for _, byteCount := range []int{minTrackedBufferBytes, 2 * maxSmallBytes} {
		buffer, data := NewBuffer(nil, byteCount)
		require.Len(t, data, byteCount)
		require.Equal(t, byteCount, GetReservedBytes())
		buffer.Free()
		requireAllReleased(t)

		NewBuffer(nil, byteCount)
		require.Eventually(t, func() bool { runtime.GC(); return GetReservedBytes() == 0 }, time.Minute, time.Millisecond)
	}
}

type fakeConnection struct {
	sentBytes, receivedBytes atomic.Int64
	isEvicted                atomic.Bool
}

func (c *fakeConnection) GetSentBytes() int64     { return c.sentBytes.Load() }
func (c *fakeConnection) GetReceivedBytes() int64 { return c.receivedBytes.Load() }
func (c *fakeConnection) Evict(string)            { c.isEvicted.Store(true) }

func TestOnlyStalledConnectionInFullPoolIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalled, reading fakeConnection
		unread, flowing := Unsent{Account: NewAccount(&stalled)}, Unsent{Account: NewAccount(&reading)}
		unread.Add(largePoolBytes / 4)
		time.Sleep(time.Minute)
		require.False(t, stalled.isEvicted.Load())
		require.False(t, unread.Account.IsOverShare(maxSmallBytes+1))

		flowing.Add(largePoolBytes)
		require.True(t, flowing.Account.IsOverShare(maxSmallBytes+1))
		for range 10 {
			reading.sentBytes.Add(minProgressBytes)
			time.Sleep(stallPeriod / 3)
		}
		require.True(t, stalled.isEvicted.Load())
		require.False(t, reading.isEvicted.Load())
		require.Equal(t, largePoolBytes, GetReservedBytes())
		unread.Release()
		flowing.Release()
		requireAllReleased(t)
	})
}

func TestTimeSpentEncodingIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connection fakeConnection
		reply := Unsent{Account: NewAccount(&connection)}
		reply.Add(largePoolBytes)
		endEncoding := reply.Account.BeginEncoding(largePoolBytes)
		time.Sleep(10*stallPeriod - time.Millisecond)
		endEncoding()
		time.Sleep(stallPeriod)
		require.False(t, connection.isEvicted.Load())
		time.Sleep(stallPeriod)
		require.True(t, connection.isEvicted.Load())
		requireAllReleased(t)
	})
}

func TestBufferCapacityIsBelowTwiceItsCharge(t *testing.T) {
	for byteCount := minTrackedBufferBytes; byteCount < 4*maxSmallBytes; byteCount = 2*byteCount - 1 {
		buffer, data := NewBuffer(nil, byteCount)
		assert.Less(t, cap(data), 2*GetReservedBytes())
		buffer.Free()
	}
	requireAllReleased(t)
}

func TestReadingRequestsDefersEvictionForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connection fakeConnection
		replies := Unsent{Account: NewAccount(&connection)}
		replies.Add(largePoolBytes)
		runPeriod := func(sentBytes int64) (isEvicted bool) {
			connection.sentBytes.Add(sentBytes)
			connection.receivedBytes.Add(minRequestBytes)
			time.Sleep(stallPeriod)
			synctest.Wait()
			return connection.isEvicted.Load()
		}
		for range 2 {
			require.False(t, runPeriod(minProgressBytes))
			for range maxDeferralCount {
				require.False(t, runPeriod(0))
			}
		}
		require.True(t, runPeriod(0))
		requireAllReleased(t)
	})
}
