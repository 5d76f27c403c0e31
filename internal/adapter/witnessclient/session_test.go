package witnessclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// appendSerially returns the latency of each of count entries, whose store commits take 5 ms.
func appendSerially(t *testing.T, client *Client, firstSequence uint64, count int) (latencies []time.Duration) {
	for sequence := firstSequence; len(latencies) < count; sequence++ {
		startTime, durable := time.Now(), make(chan struct{}, 2)
		require.True(t, client.ShouldAppend(false, true))
		client.Append(sequence, []byte("lock"), func() { durable <- struct{}{} })
		client.Flush(startTime)
		require.Zero(t, time.Since(startTime), "Flush has blocked")
		time.AfterFunc(5*ms, func() {
			client.Release(sequence)
			durable <- struct{}{}
		})
		<-durable
		latencies = append(latencies, time.Since(startTime))
	}
	return latencies
}

func TestBatchesGoToAQuorumUntilAMemberOfItIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 400
		client, group := startClient(t, Config{Mode: ModeAlways}, 3)
		slowest := group.Members[1].Disk
		slowest.SyncLatency.Store(int64(300 * time.Microsecond))
		appendSerially(t, client, 0, entryCount)
		require.Less(t, slowest.SyncCount.Load(), int64(entryCount/10))

		// The send buffer of this member fills, which must not block Flush.
		group.Members[0].HoldsRequests.Store(true)
		latencies := appendSerially(t, client, entryCount, entryCount)
		for _, latency := range latencies[1:] {
			require.Less(t, latency, ms, "only the first entry waits for the store")
		}
		time.Sleep(time.Second)
	})
}

func TestUrgentEntriesSkipTheBatchIntervalAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startClient(t, Config{Mode: ModeAlways}, 3)
		var sequence uint64
		countImmediateBatches := func(isUrgent bool) (count int) {
			for range 3 * maxBurstCount {
				require.True(t, client.ShouldAppend(isUrgent, false))
				sequence++
				if client.Append(sequence, []byte("lock"), func() {}); client.Flush(time.Now()).IsZero() {
					count++
				}
			}
			return count
		}
		require.Equal(t, maxBurstCount, countImmediateBatches(false))
		require.Equal(t, maxBurstCount, countImmediateBatches(true))
		time.Sleep(time.Second)
	})
}
