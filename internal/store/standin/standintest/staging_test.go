package standintest_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
)

func newStagingFixture(t *testing.T) *fixture {
	options := newShardedOptions(5)
	// The log is never truncated, so that it reaches back to any old disk.
	options.Log.CheckpointInterval = time.Hour
	options.Log.Balancer.ShardBytes = 100 << 10
	options.Log.StagingBytesPerSecond, options.Storage.StagingSegmentBytes = 1, 256<<10
	f := newFixture(t, options)
	f.addsWideRow = true
	f.startWriters()
	f.waitForShardsOnAllNodes()
	f.waitForStagedBlocks()
	return f
}

func (f *fixture) listSegments(process *standintest.Process) (segments []string) {
	names, err := process.Disk.List(standintest.DataDirectory)
	require.NoError(f.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".wal") {
			segments = append(segments, name)
		}
	}
	return segments
}

func (f *fixture) waitForStagedBlocks() {
	for _, process := range f.Storage {
		f.waitUntil("blocks are staged", func() bool { return len(f.listSegments(process)) > 2 })
	}
}

func TestStagedBlocksSurvivePowerLossAndAreCollected(t *testing.T) {
	f := newStagingFixture(t)
	f.restartAll()
	f.waitForCommits()
	f.verifyReplicas()
	for _, process := range f.Storage {
		f.waitUntil("staged blocks are collected", func() bool { return len(f.listSegments(process)) == 1 })
	}
}

// The log still reaches back to the old disk, but the blocks staged since are gone.
func TestOldDiskWithoutStagedBlocksIsRebuilt(t *testing.T) {
	f := newStagingFixture(t)
	process := f.Storage[0]
	disk := process.CopyDisk()
	f.waitForCommits()
	f.waitForCommits()
	f.crash(process)
	f.waitForCommits()
	f.stopWriters()
	process.Disk = disk
	process.Start()
	f.verifyReplicas()
}

// BenchmarkWideRows commits 27 KB rows over connections of 50 MB/s each.
func BenchmarkWideRows(b *testing.B) {
	for name, threshold := range map[string]int64{"log": math.MaxInt64, "staged": 0} {
		b.Run(name, func(b *testing.B) {
			options := standintest.Options{StorageNodeCount: 8, LinkBytesPerSecond: 50_000_000, Limits: newFastOptions().Limits}
			options.Log.StagingBytesPerSecond, options.Log.Balancer.ShardBytes = threshold, 4<<20
			options.Log.SegmentBytes, options.Storage.StagingSegmentBytes = 4<<20, 4<<20
			options.Storage.MemTableBytes, options.Storage.FlushInterval = 32<<20, time.Second
			cluster := standintest.Start(b, options)
			commitWideRows(b, cluster, 40_000)
			b.ResetTimer()
			b.SetBytes(27_000)
			commitWideRows(b, cluster, int64(b.N))
			status, err := cluster.Open().GetStatus(b.Context())
			require.NoError(b, err)
			b.ReportMetric(float64(status.ShardCount*protocol.ReplicaCount), "replicas")
		})
	}
}

func commitWideRows(b *testing.B, cluster *standintest.Cluster, rowCount int64) {
	var committedCount atomic.Int64
	var writers errgroup.Group
	for range 8 {
		db := cluster.Open()
		for range 8 {
			writers.Go(func() (err error) {
				random := rand.New(rand.NewPCG(rand.Uint64(), 0))
				for err == nil && committedCount.Add(1) <= rowCount {
					_, err = kv.Transact(b.Context(), db, kv.TransactOptions{RetryUnknown: true}, func(tx *kv.Transaction) error {
						tx.Set(fmt.Append(nil, random.IntN(3000)), newRandomValue(random, 27_000))
						return nil
					})
				}
				return err
			})
		}
	}
	require.NoError(b, writers.Wait())
}
