package restore_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// lockableBackEnd keeps its system keys in a map, and does not enforce its lock.
type lockableBackEnd struct {
	backEnd
	systemKeys map[string][]byte
}

func (b lockableBackEnd) RunLockAware(ctx context.Context, run func(fdb.LockAwareTransaction) error) error {
	return record.Transact(ctx, b, func(transaction *kv.Transaction) error {
		return run(lockAwareTransaction{ctx, transaction, b.systemKeys})
	})
}

type lockAwareTransaction struct {
	ctx         context.Context
	transaction *kv.Transaction
	systemKeys  map[string][]byte
}

func (t lockAwareTransaction) Get(key string) ([]byte, error) {
	if key[0] == 0xff {
		return t.systemKeys[key], nil
	}
	value, _, err := t.transaction.Get(t.ctx, []byte(key))
	return value, err
}

func (t lockAwareTransaction) Set(key string, value []byte) { t.transaction.Set([]byte(key), value) }
func (t lockAwareTransaction) Clear(key string)             { delete(t.systemKeys, key) }

func readAllPairs(t *testing.T, store kv.DB) (pairs []kv.Pair) {
	require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) (err error) {
		pairs, err = transaction.GetRange(t.Context(), kv.PrefixRange(nil), 0)
		return err
	}))
	return pairs
}

func writePairs(t *testing.T, store kv.DB, pairs ...kv.Pair) {
	require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) error {
		for _, pair := range pairs {
			transaction.Set(pair.Key, pair.Value)
		}
		return nil
	}))
}

// copyFixture has the backup of a cluster and an empty store at the same location, so that
// only the command's own record distinguishes restored data from the original.
type copyFixture struct {
	t          *testing.T
	backup     []kv.Pair
	originalID uint64
	store      backEnd
	connection *faultkv.DB
	target     connect.CopyTarget
	systemKeys map[string][]byte
	// states holds the state of each tag of fdbrestore.
	states map[string]string
	// finalState is the state that a running restore reaches at its next status.
	finalState string
	// lastError is that of the agents, and blockCount returns their progress.
	lastError  string
	blockCount func() int
	files      *backupDirectory
	// timestamp is that of the request, and flashBack undoes the later commits.
	timestamp uint64
	flashBack func(context.Context, connect.Config, uint64) error
	check     func(context.Context, kv.DB) error
	// replacesCluster is that of the request, and instant is the result.
	replacesCluster bool
	instant         restore.Instant
}

var lastRow = kv.Pair{Key: []byte("zlast"), Value: []byte("row")}

// newCopyFixture marks the original with blockReason, unless that is empty.
func newCopyFixture(t *testing.T, blockReason string) *copyFixture {
	original := backEnd{memkv.New(), "original"}
	require.NoError(t, openAsNode(t.Context(), original))
	identity, err := coordinator.LoadIdentity(t.Context(), original)
	require.NoError(t, err)
	writePairs(t, original, lastRow, kv.Pair{Key: []byte("Qa-accepted-by-955d00c")})
	if blockReason != "" {
		located, err := connect.AttachLocated(t.Context(), original, "")
		require.NoError(t, err)
		require.NoError(t, located.BlockNodes(t.Context(), blockReason))
	}
	f := &copyFixture{
		t: t, backup: readAllPairs(t, original), originalID: identity.ClusterID, store: backEnd{memkv.New(), "original"},
		systemKeys: map[string][]byte{}, states: map[string]string{}, finalState: "completed", files: newBackupDirectory(t),
		lastError: "None", blockCount: func() int { return 1 },
	}
	require.NoError(t, f.files.recordFiles())
	f.connection = faultkv.Wrap(f.store)
	f.target = connect.CopyTarget{BackEnd: lockableBackEnd{backEnd{f.connection, "original"}, f.systemKeys}}
	return f
}

// runFDBRestore writes all but the last row at the start, and that row on completion.
func (f *copyFixture) runFDBRestore(_ context.Context, arguments ...string) (string, error) {
	action, tag := arguments[0], arguments[4]
	switch isRunning := slices.Contains([]string{"queued", "starting", "running"}, f.states[tag]); {
	case action == "start" && tag == "kvbridge-probe":
		f.states[tag] = "queued"
	case action == "start" && len(readAllPairs(f.t, f.store)) != 1:
		return "ERROR: Attempted to restore into a non-empty destination database", errors.New("exit status 1")
	case action == "start":
		writePairs(f.t, f.store, f.backup[:len(f.backup)-1]...)
		f.states[tag] = "running"
	case action == "abort" && isRunning:
		f.states[tag] = "aborted"
	case action == "status" && isRunning:
		if f.states[tag] = f.finalState; f.finalState == "completed" && tag != "kvbridge-probe" {
			writePairs(f.t, f.store, lastRow)
		}
	case f.states[tag] == "":
		return "Tag:   UID: 00  State: uninitialized  Blocks: 0/0  URL: \n", nil
	}
	return fmt.Sprintf("Tag: %s  UID: 01  State: %s  Blocks: %d/9999  LastError: %s  URL: file:///backup  Version: 39\n", tag, f.states[tag], f.blockCount(), f.lastError), nil
}

func (f *copyFixture) restoreBackup(backupURL string) error {
	return f.restoreWithin(time.Minute, backupURL)
}

func (f *copyFixture) restoreWithin(timeout time.Duration, backupURL string) (err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	request := restore.BackupRequest{Backup: f.files.Backup, Selection: restore.Selection{Timestamp: f.timestamp}, ReplacesCluster: f.replacesCluster}
	request.Backup.URL = backupURL
	tools := restore.BackupTools{FDBRestore: f.runFDBRestore, FlashBack: f.flashBack, Check: f.check}
	f.instant, err = restore.RestoreBackup(ctx, f.target, "fdb.cluster", tools, request)
	return err
}

func (f *copyFixture) resetIdentity(options restore.ResetOptions) error {
	located, err := connect.AttachLocated(f.t.Context(), f.store, "")
	require.NoError(f.t, err)
	_, err = restore.ResetIdentity(f.t.Context(), located, options)
	return err
}

func (f *copyFixture) requireNewCompleteCluster() {
	require.NoError(f.t, openAsNode(f.t.Context(), f.store))
	require.Contains(f.t, readAllPairs(f.t, f.store), lastRow)
	clusterID, err := coordinator.ReadClusterID(f.t.Context(), f.store)
	require.NoError(f.t, err)
	require.NotEqual(f.t, f.originalID, clusterID)
}

func TestRestoreCanBeRepeatedAfterEveryCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for commitCount := 0; ; commitCount++ {
			f := newCopyFixture(t, "")
			f.connection.CutOffAfterCommits(commitCount)
			if f.restoreBackup("file:///backup") == nil {
				require.Greater(t, commitCount, 4)
				f.requireNewCompleteCluster()
				return
			}
			if len(readAllPairs(t, f.store)) == 0 || openAsNode(t.Context(), f.store) != nil {
				f.connection.Reconnect()
				require.NoError(t, f.restoreBackup("file:///backup"))
			}
			f.requireNewCompleteCluster()
		}
	})
}

func TestAbortedRestoreLeavesThePrefixEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCopyFixture(t, "")
		f.finalState = "aborted"
		require.ErrorContains(t, f.restoreBackup("file:///backup"), "is aborted; nothing was restored")
		require.Empty(t, readAllPairs(t, f.store))
	})
}

func TestPartialDataOfAnInterruptedRestoreIsRefusedAndReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCopyFixture(t, "")
		f.finalState = "running"
		require.ErrorContains(t, f.restoreBackup("blobstore://KEY:SECRET@host/backup"), "run this command again")
		require.NotContains(t, fmt.Sprintf("%s", readAllPairs(t, f.store)), "SECRET")
		require.ErrorContains(t, f.restoreBackup("file:///other"), "repeat that command")
		for tag := range f.states {
			f.states[tag] = "aborted"
			require.ErrorContains(t, openAsNode(t.Context(), f.store), tag)
			require.ErrorContains(t, f.resetIdentity(restore.ResetOptions{}), tag)
		}
		f.finalState = "completed"
		require.NoError(t, f.restoreBackup("file:///other"))
		f.requireNewCompleteCluster()

		restored := readAllPairs(t, f.store)
		require.ErrorContains(t, f.restoreBackup("file:///other"), "is not empty")
		require.Equal(t, restored, readAllPairs(t, f.store))
	})
}

func TestRestoreDoesNotResetTheDataOfALaterRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCopyFixture(t, "")
		replaceAfterCompletion := func(ctx context.Context, arguments ...string) (string, error) {
			output, err := f.runFDBRestore(ctx, arguments...)
			if arguments[0] == "status" {
				time.AfterFunc(time.Second, func() {
					writePairs(t, f.store, kv.Pair{Key: []byte("\xfecopy"), Value: []byte("\x01" + `{"restore_tag":"later"}`)})
				})
			}
			return output, err
		}
		tools := restore.BackupTools{FDBRestore: replaceAfterCompletion}
		_, err := restore.RestoreBackup(t.Context(), f.target, "fdb.cluster", tools, restore.BackupRequest{Backup: f.files.Backup})
		require.ErrorIs(t, err, connect.ErrCopyReplaced)
		require.ErrorContains(t, openAsNode(t.Context(), f.store), "later")
	})
}

func TestResetWithoutProofChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCopyFixture(t, "")
		writePairs(t, f.store, f.backup...)
		require.ErrorIs(t, f.resetIdentity(restore.ResetOptions{AssumesStopped: true}), restore.ErrUnprovenCopy)
		require.Equal(t, f.backup, readAllPairs(t, f.store))
	})
}

func TestDataThatAnEarlierReleaseMarkedAsPartialStaysRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reason = `incomplete copy: the fdbrestore with tag "default" did not complete`
		f := newCopyFixture(t, reason)
		require.ErrorContains(t, f.restoreBackup("file:///backup"), reason)
		require.ErrorContains(t, f.resetIdentity(restore.ResetOptions{}), reason)
		require.ErrorIs(t, openAsNode(t.Context(), f.store), connect.ErrRestored)
		require.NoError(t, f.resetIdentity(restore.ResetOptions{AssumesComplete: true}))
		f.requireNewCompleteCluster()
	})
}
