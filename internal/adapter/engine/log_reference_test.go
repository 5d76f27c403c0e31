package engine

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// loggedRow does not compress.
var loggedRow = func() string {
	row := make([]byte, 900)
	_, _ = rand.NewChaCha8([32]byte{}).Read(row) // It never fails.
	return string(row)
}()

func (o *owner) prewriteLoggedRow() {
	require.NoError(o.t, o.write("key", func(w mvcc.Writer, key []byte) {
		w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPut, Primary: key, StartTS: 9, Value: mvcc.NewValue([]byte(loggedRow))})
	}))
}

// commitLoggedRow returns the size of its log record.
func (o *owner) commitLoggedRow() (recordBytes int) {
	isCommitting := true
	o.faults.FailCommit(func(commit *kv.Commit) bool {
		for _, m := range commit.Mutations {
			if isCommitting && m.Type == kv.Set && m.Key[0] == 'w' {
				recordBytes += len(m.Value)
			}
		}
		return false
	}, nil)
	require.NoError(o.t, o.write("key", func(w mvcc.Writer, key []byte) {
		w.DeleteLock(key)
		w.PutRecord(key, makePut(10, loggedRow))
	}))
	synctest.Wait()
	isCommitting = false
	return recordBytes
}

func (o *owner) verifyLoggedRowAfterCrash() {
	o.checkStore()
	require.Equal(o.t, loggedRow, o.failOver().getAt("key", 10))
}

// Release 0.5.0 cannot decode a reference.
func TestCommitDoesNotLogItsRowAgain(t *testing.T) {
	for _, version := range []uint64{2, mvcc.FormatVersion3, mvcc.FormatVersion4} {
		synctest.Test(t, func(t *testing.T) {
			o := startOwner(t, memkv.New(), newTestConfig())
			o.setFormat2()
			o.engine.SetClusterFormat(version)
			o.prewriteLoggedRow()
			require.Equal(t, version < mvcc.FormatVersion4, o.commitLoggedRow() > 100, "format %d", version)
			o.verifyLoggedRowAfterCrash()
		})
	}
}

// The checkpoint has the lock and not the commit, and its truncation of the log follows both.
func TestLogKeepsTheSourceOfALiveReference(t *testing.T) {
	for _, logBytes := range []int{1 << 20, 16 << 10} {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.LogBytes = logBytes
			o := startOwner(t, memkv.New(), config)
			o.prewriteLoggedRow()
			require.NoError(t, o.put("other", 10, "value"))
			hold := o.faults.HoldCommit(matchTableWrite(segment.ManifestTable), faultkv.BeforeStore)
			checkpointed := startAsync(func() error { return runCheckpoint(o) })
			receive(t, hold.Reached())
			require.Equal(t, logBytes == 1<<20, o.commitLoggedRow() < 100, "a source outside the window is not used")
			hold.Release()
			require.NoError(t, receive(t, checkpointed))
			time.Sleep(2 * truncationInterval)
			o.verifyLoggedRowAfterCrash()
		})
	}
}

// The overlay keeps a lock for a while after the log has lost it.
func TestCommitAfterItsLocksCheckpointSurvivesACrash(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second; delay += 50 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.CheckpointDelay = time.Second
			o := startOwner(t, memkv.New(), config)
			o.prewriteLoggedRow()
			time.Sleep(delay)
			o.commitLoggedRow()
			o.verifyLoggedRowAfterCrash()
		})
	}
}

func TestLogReferenceTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "a checkpoint lets the log lose a source", File: "writelog/checkpoint.go", Test: "TestLogKeepsTheSourceOfALiveReference",
			Original: "log.getMinSourceSequence(state.nextFloor)", Replacement: "state.nextFloor",
		},
		{
			Name: "a source lies outside the window", File: "writelog/region.go", Test: "TestLogKeepsTheSourceOfALiveReference",
			Original: "max(r.dirtySequence, log.getMinSourceSequence(entry.Sequence))", Replacement: "r.dirtySequence",
		},
		{
			Name: "a source has been truncated", File: "writelog/region.go", Test: "TestCommitAfterItsLocksCheckpointSurvivesACrash",
			Original: "max(r.dirtySequence, log.getMinSourceSequence(entry.Sequence))", Replacement: "log.getMinSourceSequence(entry.Sequence)",
		},
	})
}
