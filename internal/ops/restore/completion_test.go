package restore_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func (f *copyFixture) requireNoRunningRestore() {
	for tag, state := range f.states {
		require.Contains(f.t, []string{"aborted", "completed"}, state, tag)
	}
}

func TestRestoreWithoutProgressIsAbortedWithItsCause(t *testing.T) {
	for _, test := range []struct{ state, lastError, expected string }{
		{"queued", "None", "no backup_agent runs"},
		{"starting", "''File not found' on 'restore_start'' 3s ago.\n", "File not found"},
		{"running", "''Backup file contains corrupted data' on 'restore_range_data'' 3s ago.\n", "corrupted data"},
		{"running", "None", "report no error"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newCopyFixture(t, "")
			f.finalState, f.lastError = test.state, test.lastError
			require.ErrorContains(t, f.restoreWithin(time.Hour, "file:///backup"), test.expected)
			f.requireNoRunningRestore()
			require.Empty(t, readAllPairs(t, f.store))
		})
	}
}

func TestSlowRestoreWithAnEarlierErrorCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startTime := newCopyFixture(t, ""), time.Now()
		f.backup = append([]kv.Pair{newLease(19)}, f.backup...)
		f.finalState, f.lastError = "running", "'timeout' 9s ago.\n"
		f.blockCount = func() int {
			count := int(time.Since(startTime) / (restore.DefaultStallTimeout - time.Second))
			if count == 3 {
				f.finalState = "completed"
			}
			return count
		}
		require.NoError(t, f.restoreWithin(time.Hour, "file:///backup"))
		require.Equal(t, restore.Instant{Version: 39, Time: "1970-01-01T00:00:19.000Z"}, f.instant)
		f.requireNewCompleteCluster()
	})
}

func TestNodesRefuseRestoredDataThatFailsItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCopyFixture(t, "")
		f.check = func(_ context.Context, db kv.DB) error {
			require.Contains(t, readAllPairs(t, db), lastRow)
			return errors.New("a checksum differs")
		}
		require.ErrorContains(t, f.restoreBackup("file:///backup"), "a checksum differs")
		require.ErrorIs(t, openAsNode(t.Context(), f.store), connect.ErrRestored)
		f.check = nil
		require.NoError(t, f.restoreBackup("file:///backup"))
		f.requireNewCompleteCluster()
	})
}

var presentRow = kv.Pair{Key: []byte("present"), Value: []byte("row")}

// newReplacementFixture has a stopped cluster in the target.
func newReplacementFixture(t *testing.T) *copyFixture {
	f := newCopyFixture(t, "")
	f.replacesCluster = true
	writePairs(t, f.store, f.backup...)
	writePairs(t, f.store, presentRow, newLease(1))
	return f
}

func TestReplaceDeletesNothingUnlessTheRestoreCanRun(t *testing.T) {
	for expected, prepare := range map[string]func(*copyFixture){
		"the backup is damaged": func(f *copyFixture) { f.files.writeFile(lastLog, "") },
		"no backup_agent runs":  func(f *copyFixture) { f.finalState = "queued" },
		"File not found":        func(f *copyFixture) { f.finalState, f.lastError = "starting", "'File not found' 3s ago.\n" },
		"holds other data": func(f *copyFixture) {
			require.NoError(f.t, record.Transact(f.t.Context(), f.store, func(transaction *kv.Transaction) error {
				transaction.Clear(marker.Key)
				return nil
			}))
		},
		"a cluster is running": func(f *copyFixture) {
			time.AfterFunc(4*time.Second, func() { writePairs(f.t, f.store, newLease(2)) })
		},
	} {
		t.Run(expected, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newReplacementFixture(t)
				prepare(f)
				assert.ErrorContains(t, f.restoreWithin(time.Hour, "file:///backup"), expected)
				require.Contains(t, readAllPairs(t, f.store), presentRow)
				require.NoError(t, connect.CheckNoPendingCopy(t.Context(), f.store))
				f.requireNoRunningRestore()
			})
		})
	}
}

func TestReplaceCanBeRepeatedAfterEveryCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for commitCount, isDone := 0, false; !isDone; commitCount++ {
			f := newReplacementFixture(t)
			f.connection.CutOffAfterCommits(commitCount)
			if isDone = f.restoreBackup("file:///backup") == nil; !isDone {
				f.connection.Reconnect()
				require.NoError(t, f.restoreBackup("file:///backup"))
			}
			f.requireNewCompleteCluster()
			require.NotContains(t, readAllPairs(t, f.store), presentRow)
		}
	})
}
