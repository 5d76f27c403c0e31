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

func setFreeBytes(process *standintest.Process, byteCount uint64) {
	process.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: 1 << 40})
}

func getDisk(status protocol.Status, address string) protocol.Disk {
	index := slices.IndexFunc(status.StorageNodes, func(node protocol.StorageStatus) bool { return node.Address == address })
	if index < 0 {
		return protocol.Disk{}
	}
	return status.StorageNodes[index].Disk
}

// clearUnusedKey commits once, without a change to the model.
func (f *fixture) clearUnusedKey(priority kv.Priority, timeout time.Duration) error {
	version, err := f.db.GetReadVersion(f.ctx, priority)
	require.NoError(f.t, err)
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	keys := kv.KeyRange([]byte("unused"))
	_, err = f.db.Commit(ctx, &kv.Commit{
		ReadVersion: version, Priority: priority, WriteConflicts: []kv.Range{keys},
		Mutations: []kv.Mutation{{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End}},
	})
	return err
}

func TestNearlyFullDiskRefusesCommitsUntilItsShardsMove(t *testing.T) {
	f := newFixture(t, newShardedOptions(3))
	f.startWriters()
	full := f.Storage[0]

	// The reserve is 8 MiB and a sixth of the files, so commits are only slowed.
	setFreeBytes(full, 15<<20)
	f.waitForStatus("commits are limited", func(status protocol.Status) bool {
		return status.Throttled == "default" && getDisk(status, full.Address).IsBelow(protocol.DiskThrottleRatio)
	})
	f.waitForCommits()
	f.stopWriters()

	setFreeBytes(full, 4<<20)
	f.waitUntil("a commit is refused", func() bool { return kv.IsRetryable(f.clearUnusedKey(kv.PriorityDefault, 300*time.Millisecond)) })
	for range 3 {
		require.Error(t, f.clearUnusedKey(kv.PriorityDefault, 300*time.Millisecond))
	}
	f.waitUntil("an immediate commit succeeds", func() bool { return f.clearUnusedKey(kv.PriorityImmediate, testTimeout) == nil })
	require.NoError(t, f.compareStore())

	f.AddStorage("")
	f.startWriters()
	require.Zero(t, getShardCount(f.getStatus(), full.Address))
	f.verifyReplicas()
}

func TestUsedBytesIncludeValueFilesAfterRestart(t *testing.T) {
	const valueCount, valueBytes = 40, 50_000
	f := newFixture(t, newFastOptions())
	random := rand.New(rand.NewPCG(1, 2))
	_, err := kv.Transact(f.ctx, f.db, kv.TransactOptions{RetryUnknown: true}, func(tx *kv.Transaction) error {
		for index := range valueCount {
			tx.Set(formatKey(0, index), newRandomValue(random, valueBytes))
		}
		return nil
	})
	require.NoError(t, err)
	f.waitForTruncation()
	process := f.Storage[0]
	f.crash(process)
	setFreeBytes(process, 1<<30)
	process.Start()
	var disk protocol.Disk
	f.waitForStatus("the node reports its disk", func(status protocol.Status) bool {
		disk = getDisk(status, process.Address)
		return disk.FreeBytes > 0
	})
	require.Greater(t, disk.UsedBytes, int64(valueCount*valueBytes))
	require.InEpsilon(t, 1<<30, disk.FreeBytes, 0.01)
}

// Each tick takes a page of the log's disk, and a few bytes of its data.
func TestLogOfSmallEntriesStaysWithinItsDiskLimit(t *testing.T) {
	options := newFastOptions()
	options.Log.RetainedBytes = 2 << 20
	f := newFixture(t, options)
	f.waitUntil("a commit succeeds", func() bool { return f.clearUnusedKey(kv.PriorityDefault, testTimeout) == nil })
	f.waitForTruncation()
	f.crash(f.Storage[0])
	// A follower's size reaches the leader with a delay, and ticks continue beyond the limit.
	maxSegmentCount := 4 * int(options.Log.RetainedBytes) / options.Log.SegmentBytes
	index := f.getStatus().CommitIndex
	f.waitForStatus("the log stops waiting for the crashed node", func(status protocol.Status) bool {
		for range 2 {
			_ = f.clearUnusedKey(kv.PriorityDefault, time.Second)
		}
		for _, process := range f.Logs {
			require.LessOrEqual(t, len(f.listSegments(process)), maxSegmentCount)
		}
		return status.FirstIndex > index
	})
}
