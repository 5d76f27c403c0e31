package witnessclient

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	testIncarnation = 7
	ms              = time.Millisecond
)

func startClient(t *testing.T, config Config, startedMemberCount int) (*Client, *witnesstest.Group) {
	config.DB = memkv.New()
	require.NoError(t, witnessproto.Transact(t.Context(), config.DB, func(transaction *kv.Transaction) error {
		transaction.Set(topology.FenceKey(1), topology.FenceValue(testIncarnation))
		return nil
	}))
	group := witnesstest.NewGroup(config.DB, 1, 256<<10)
	for _, member := range group.Members[:startedMemberCount] {
		require.NoError(t, member.Start(t.Context()))
		t.Cleanup(member.Kill)
	}
	config.Dial, config.DialSocket = group.Dial, group.DialSocket
	client := Start(config, testIncarnation)
	t.Cleanup(client.Close)
	time.Sleep(time.Second)
	return client, group
}

// A member of a release without witnesses never registers.
func TestWitnessesAreOffUntilEveryMemberHasRegistered(t *testing.T) {
	for memberCount := range 4 {
		synctest.Test(t, func(t *testing.T) {
			client, _ := startClient(t, Config{}, memberCount)
			require.Equal(t, memberCount == 3, client.IsAvailable())
		})
	}
}

func TestModesChooseLocksAndBoundSyncs(t *testing.T) {
	for name, test := range map[string]struct {
		mode             Mode
		lockRate         int
		storeLatency     time.Duration
		expectsWitnesses bool
	}{
		"low rate":                {lockRate: 800, storeLatency: ms, expectsWitnesses: true},
		"low rate, faster store":  {lockRate: 800, storeLatency: ms / 10},
		"high rate":               {lockRate: 4000, storeLatency: 3 * ms, expectsWitnesses: true},
		"high rate, faster store": {lockRate: 4000, storeLatency: ms / 10},
		"never":                   {lockRate: 800, storeLatency: 8 * ms, mode: ModeNever},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, group := startClient(t, Config{Mode: test.mode}, 3)
				var durableCount atomic.Int64
				syncCount := &group.Members[0].Disk.SyncCount
				// Only the second of two seconds is counted.
				for sequence := range uint64(2 * test.lockRate) {
					if sequence == uint64(test.lockRate) {
						durableCount.Store(0)
						syncCount.Store(0)
					}
					if client.ShouldAppend(false, false) {
						client.Append(sequence, []byte("lock"), func() { durableCount.Add(1) })
						time.AfterFunc(test.storeLatency, func() { client.Release(sequence) })
					}
					if deadline := client.Flush(time.Now()); !deadline.IsZero() {
						time.AfterFunc(time.Until(deadline), func() { client.Flush(time.Now()) })
					}
					time.Sleep(time.Second / time.Duration(test.lockRate))
				}
				time.Sleep(time.Minute)
				syncInterval := probeInterval
				if test.expectsWitnesses {
					require.GreaterOrEqual(t, int(durableCount.Load()), test.lockRate)
					syncInterval = batchInterval
				}
				require.LessOrEqual(t, syncCount.Load(), int64(time.Second/syncInterval)+maxBurstCount)
				client.Close()
				client.mutex.Lock()
				defer client.mutex.Unlock()
				require.Empty(t, client.pending)
			})
		})
	}
}

func TestSerialLocksWaitOnlyForTheirSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startClient(t, Config{}, 3)
		durable, latencies := make(chan struct{}, 1), map[time.Duration]bool{}
		for sequence := range uint64(5000) {
			startTime := time.Now()
			require.True(t, client.ShouldAppend(false, true))
			client.Append(sequence, []byte("lock"), func() { durable <- struct{}{} })
			require.Zero(t, client.Flush(startTime))
			<-durable
			latencies[time.Since(startTime)] = true
			if sequence == 0 {
				time.Sleep(3 * ms) // The policy has no store latency before the first release.
				client.Release(sequence)
			} else {
				time.AfterFunc(3*ms-time.Since(startTime), func() { client.Release(sequence) })
			}
		}
		require.Len(t, latencies, 1)
		require.Less(t, slices.Collect(maps.Keys(latencies))[0], batchInterval)
		time.Sleep(time.Second)
	})
}
