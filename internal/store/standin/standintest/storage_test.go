package standintest_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
)

func newShardedOptions(storageNodeCount int) standintest.Options {
	options := newFastOptions()
	options.StorageNodeCount = storageNodeCount
	options.Log.Balancer.ShardBytes = 24 << 10
	return options
}

func getShardCount(status protocol.Status, address string) int {
	for _, node := range status.StorageNodes {
		if node.Address == address {
			return node.ShardCount
		}
	}
	return 0
}

func (f *fixture) waitForShardsOnAllNodes() {
	f.waitForStatus("every node has a shard", func(status protocol.Status) bool {
		return !slices.ContainsFunc(f.Storage, func(process *standintest.Process) bool { return getShardCount(status, process.Address) == 0 })
	})
}

func TestReadsFailOverFromEachFrozenReplica(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	for _, process := range f.Storage {
		f.Network.SetIsolated(process.Address, true)
		f.waitForCommits()
		f.Network.SetIsolated(process.Address, false)
	}
	f.verifyReplicas()
}

func TestLogIsKeptForStoppedReplica(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	f.waitForTruncation()
	f.crash(f.Storage[0])
	index := f.getStatus().CommitIndex
	f.waitForStatus("the other replicas have flushed", func(status protocol.Status) bool {
		count := 0
		for _, node := range status.StorageNodes {
			if node.DurableIndex > index+100 {
				count++
			}
		}
		return count == 2
	})
	require.LessOrEqual(t, f.getStatus().FirstIndex, index)
	f.Storage[0].Start()
	f.waitForTruncation()
	f.verifyReplicas()
}

func TestReplicaBehindTruncatedLogIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			options := newShardedOptions(3)
			options.Log.RetainedBytes = 384 << 10
			f := newFixture(t, options)
			f.startWriters()
			f.waitForTruncation()
			process := f.Storage[1]
			f.crash(process)
			if isEmpty {
				process.Disk = vfs.NewCrashableMem()
			}
			f.waitForTruncation()
			process.Start()
			f.waitUntil("the replica is rebuilt", process.Server.IsReady)
			f.restartAll()
			f.waitForCommits()
			f.verifyReplicas()
		})
	}
}

func TestShardsSplitAndMoveToNewNodes(t *testing.T) {
	f := newFixture(t, newShardedOptions(3))
	f.startWriters()
	f.AddStorage("")
	f.AddStorage("")
	f.waitForStatus("a shard is moving", func(status protocol.Status) bool { return status.MovingShardCount > 0 })
	f.restartAll()
	f.waitForShardsOnAllNodes()
	f.waitForCommits()
	f.verifyReplicas()
}

func TestShardsSplitByLoad(t *testing.T) {
	options := newFastOptions()
	options.Log.Balancer.ShardLoad = 50
	f := newFixture(t, options)
	f.startWriters()
	f.waitForStatus("the busy shard is split", func(status protocol.Status) bool { return status.ShardCount >= 3 })
	f.verifyReplicas()
	f.waitForStatus("the idle shards are merged", func(status protocol.Status) bool { return status.ShardCount == 1 })
}

func TestExcludedNodeLeavesAndReturns(t *testing.T) {
	f := newFixture(t, newShardedOptions(4))
	f.startWriters()
	f.waitForShardsOnAllNodes()
	address := f.Storage[0].Address
	require.NoError(t, f.db.SetStorageExcluded(f.ctx, address, true))
	require.ErrorContains(t, f.db.SetStorageExcluded(f.ctx, f.Storage[1].Address, true), "would leave 2 failure domains, expected at least 3")
	f.waitForStatus("the node is empty", func(status protocol.Status) bool { return getShardCount(status, address) == 0 })
	require.NoError(t, f.db.SetStorageExcluded(f.ctx, address, false))
	f.waitForShardsOnAllNodes()
	f.verifyReplicas()
}

func TestShardsOfLostNodeAreRebuilt(t *testing.T) {
	options := newShardedOptions(3)
	options.Log.Balancer.RepairDelay = 3 * time.Second
	f := newFixture(t, options)
	f.startWriters()
	f.waitForTruncation()
	f.crash(f.Storage[2])
	f.AddStorage("")
	f.waitForStatus("the lost node is replaced", func(status protocol.Status) bool {
		return getShardCount(status, f.Storage[2].Address) == 0 && status.DegradedShardCount == 0
	})
	f.waitForTruncation()
	f.verifyReplicas()
}

// With every replica unable to apply the log, only immediate commits proceed.
func TestCommitsAreDelayedByPriorityWhenLogIsFull(t *testing.T) {
	options := newFastOptions()
	options.Log.RetainedBytes = 1000
	f := newFixture(t, options)
	commit := func(ctx context.Context, priority kv.Priority, value []byte) error {
		version, err := f.db.GetReadVersion(f.ctx, kv.PriorityImmediate)
		require.NoError(t, err)
		_, err = f.db.Commit(ctx, &kv.Commit{ReadVersion: version, Priority: priority, Mutations: []kv.Mutation{{Key: []byte("a"), Value: value}}})
		return err
	}
	require.NoError(t, commit(f.ctx, kv.PriorityImmediate, nil))
	for _, process := range f.Storage {
		f.crash(process)
	}
	// Entries from before the crash can still be truncated, so this one alone exceeds the bound.
	value := newRandomValue(rand.New(rand.NewPCG(1, 2)), 2*int(options.Log.RetainedBytes))
	require.NoError(t, commit(f.ctx, kv.PriorityImmediate, value))
	require.Equal(t, "default", f.getStatus().Throttled)
	for _, priority := range []kv.Priority{kv.PriorityBatch, kv.PriorityDefault} {
		ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
		require.Error(t, commit(ctx, priority, nil))
		cancel()
	}
	require.NoError(t, commit(f.ctx, kv.PriorityImmediate, nil))
}
