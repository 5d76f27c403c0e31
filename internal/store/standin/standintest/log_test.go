package standintest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
)

func TestLeaderCrash(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	for range 3 {
		leader, _, _ := f.getRoles()
		f.crash(leader)
		f.waitForCommits()
		leader.Start()
	}
	f.verifyReplicas()
}

func TestReadVersionFromBeforeRecoveryIsTooOld(t *testing.T) {
	f := newFixture(t, standintest.Options{Limits: kv.Limits{KeyBytes: 100, ValueBytes: 100, TransactionBytes: 1000, VersionWindow: 1000 * kv.VersionsPerSecond}})
	version, err := f.db.GetReadVersion(f.ctx, kv.PriorityDefault)
	require.NoError(t, err)
	leader, _, _ := f.getRoles()
	f.crash(leader)
	_, err = f.db.GetReadVersion(f.ctx, kv.PriorityDefault)
	require.NoError(t, err)
	_, err = f.db.Commit(f.ctx, &kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{{Key: []byte("a")}}})
	require.ErrorIs(t, err, kv.ErrTooOld)
}

func TestHistoryIsSerializableWhileLeadersAreIsolated(t *testing.T) {
	f := newFixture(t, standintest.Options{})
	var isolationCount atomic.Int32
	f.getRoles()
	go func() {
		for ; isolationCount.Load() < 3 && f.ctx.Err() == nil; isolationCount.Add(1) {
			status, _ := f.db.GetStatus(f.ctx)
			f.Network.SetIsolated(status.Leader, true)
			time.Sleep(1200 * time.Millisecond)
			f.Network.SetIsolated(status.Leader, false)
			time.Sleep(200 * time.Millisecond)
		}
	}()
	for seed := uint64(0); isolationCount.Load() < 3; seed++ {
		kvtest.CheckSerializability(f.ctx, t, f.db, seed)
	}
}

func TestLeaderWithoutQuorumGivesNoReadVersion(t *testing.T) {
	f := newFixture(t, standintest.Options{})
	_, err := f.db.GetReadVersion(f.ctx, kv.PriorityDefault)
	require.NoError(t, err)
	_, first, second := f.getRoles()
	f.Network.SetIsolated(first.Address, true)
	f.Network.SetIsolated(second.Address, true)
	ctx, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
	defer cancel()
	_, err = f.db.GetReadVersion(ctx, kv.PriorityImmediate)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestPowerLossOfAllNodes(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	f.restartAll()
	f.waitForCommits()
	f.waitForTruncation()
	f.restartAll()
	f.waitForCommits()
	f.verifyReplicas()
}

// The same check as in TestPowerLossOfAllNodes must notice a log that skips fsync.
func TestPowerLossIsDetectedWhenSyncIsSkipped(t *testing.T) {
	var faults diskFaults
	f := newFixture(t, standintest.Options{WrapFS: faults.wrap})
	f.startWriters()
	faults.skipsSync.Store(true)
	f.waitForCommits()
	f.stopWriters()
	require.NoError(t, f.compareStore())
	f.restartAll()
	require.ErrorContains(t, f.compareStore(), "differs from the acknowledged commits")
}

func TestStorageStopsWhenAllLogDisksAreOld(t *testing.T) {
	f := newFixture(t, standintest.Options{})
	f.startWriters()
	var disks []*vfs.MemFS
	for _, process := range f.Logs {
		disks = append(disks, process.CopyDisk())
	}
	f.waitForCommits()
	f.stopWriters()
	require.NoError(t, f.compareStore())
	for index, process := range f.Logs {
		f.crash(process)
		process.Disk = disks[index]
	}
	for _, process := range f.Logs {
		process.Start()
	}
	for _, process := range f.Storage {
		<-process.Server.Done()
		require.ErrorContains(t, process.Crash(), "cannot apply log entry")
	}
}

// The leader and one follower hold the newest commits. That follower then loses
// them, and the leader is cut off. The two stale nodes must not elect each other.
func TestOldDiskDoesNotOutvoteAcknowledgedCommits(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, standintest.Options{})
			f.startWriters()
			leader, forgetful, stale := f.getRoles()
			disk := forgetful.CopyDisk()
			if isEmpty {
				disk = vfs.NewCrashableMem()
			}
			f.crash(stale)
			f.waitForCommits()
			f.stopWriters()
			f.crash(forgetful)
			forgetful.Disk = disk
			f.Network.SetIsolated(leader.Address, true)
			forgetful.Start()
			stale.Start()

			ctx, cancel := context.WithTimeout(f.ctx, 2500*time.Millisecond)
			defer cancel()
			_, err := f.Open().GetReadVersion(ctx, kv.PriorityDefault)
			require.ErrorIs(t, err, context.DeadlineExceeded)

			f.Network.SetIsolated(leader.Address, false)
			f.startWriters()
			f.verifyReplicas()
		})
	}
}

func TestFollowerWithOldDiskRejoinsLiveLeader(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newFastOptions())
			f.startWriters()
			_, follower, _ := f.getRoles()
			disk := follower.CopyDisk()
			if isEmpty {
				disk = vfs.NewCrashableMem()
			}
			f.waitForTruncation()
			f.crash(follower)
			follower.Disk = disk
			follower.Start()
			leader, other, _ := f.getRoles()
			if leader == follower {
				leader = other
			}
			// Commits now need the restored node.
			f.crash(leader)
			f.waitForCommits()
			f.restartAll()
			f.verifyReplicas()
		})
	}
}

func TestReplaceLogMember(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	f.getRoles()
	index := f.FindLeader(f.ctx, f.db)
	replaced := f.Logs[index]
	f.crash(replaced)
	f.waitForCommits()

	_, err := f.db.ReplaceLogMember(f.ctx, "unknown", "replacement")
	require.ErrorContains(t, err, "among the log members")
	for range 2 {
		peers, err := f.db.ReplaceLogMember(f.ctx, replaced.Address, "replacement")
		require.NoError(t, err)
		require.Equal(t, "replacement", peers[index])
	}

	replaced.Start()
	<-replaced.Server.Done()
	require.ErrorContains(t, replaced.Crash(), "was replaced by replacement")

	f.Logs[index] = f.NewLog("replacement")
	f.Logs[index].Start()
	f.getRoles()
	f.crash(f.Logs[(index+1)%protocol.MemberCount])
	f.waitForCommits()
	f.restartAll()
	f.verifyReplicas()
}
