package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// listStoredKeys returns the store keys of one table, without the log applied.
func (o *owner) listStoredKeys(table byte) (keys []string) {
	pairs, err := kv.ReadRange(o.t.Context(), o.store, o.getReadVersion(), kv.Query{Begin: []byte{table}, End: []byte{table + 1}})
	require.NoError(o.t, err)
	for _, pair := range pairs {
		keys = append(keys, string(pair.Key))
	}
	return keys
}

// listTableHeads returns the store keys of the heads in the tables, plain or packed, without the log applied.
func (o *owner) listTableHeads() []string {
	version, keys := o.getReadVersion(), o.listStoredKeys('h')
	read := func(queries []kv.Query) ([]kv.Result, error) { return o.store.Read(o.t.Context(), version, queries) }
	for _, m := range o.readManifests() {
		require.NoError(o.t, packed.ScanRuns(read, nil, m.Runs, m.Keys, func(key, value []byte) error {
			if len(value) > 0 {
				keys = append(keys, string(key))
			}
			return nil
		}))
	}
	return keys
}

// matchTableWrite selects a commit that writes table, past the log.
func matchTableWrite(table byte) faultkv.CommitMatcher {
	return func(commit *kv.Commit) bool {
		return slices.ContainsFunc(commit.Mutations, func(mutation kv.Mutation) bool { return mutation.Key[0] == table })
	}
}

// matchLoggedHead selects a commit whose log record writes the head of key.
func matchLoggedHead(key string) faultkv.CommitMatcher {
	return func(commit *kv.Commit) bool {
		var record []byte
		for _, mutation := range commit.Mutations {
			if mutation.Key[0] == 'w' && mutation.Type == kv.Set {
				record = append(record, mutation.Value...)
			}
		}
		entries, _ := commitlog.DecodeRecord(record)
		return slices.ContainsFunc(entries, func(entry commitlog.Entry) bool {
			return faultkv.MatchWrittenKey(mvcc.HeadKey(mvcc.Transactional, []byte(key)))(&kv.Commit{Mutations: entry.Mutations})
		})
	}
}

func (o *owner) checkpointAndTruncate() {
	require.NoError(o.t, o.Checkpoint(o.t.Context()))
	time.Sleep(2 * truncationInterval)
}

// runWithOwner runs test in virtual time, with an owner that has no cache.
func runWithOwner(t *testing.T, newStore func() kv.DB, test func(t *testing.T, o *owner)) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CacheBytes = 0
		test(t, startOwner(t, newStore(), config))
	})
}

// runWithAppendingOwner is runWithOwner with an owner whose bulk write of a single new last row bypasses the log.
func runWithAppendingOwner(t *testing.T, test func(t *testing.T, o *owner)) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CacheBytes, config.Packing.TailBytes = 0, 1
		test(t, startOwner(t, memkv.New(), config))
	})
}

func newDefaultStore() kv.DB { return memkv.New() }

func TestOnlyCheckpointWritesTablesAndSkipsReleasedLocks(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		require.NoError(t, errors.Join(o.lockPessimistically("released"), o.write("released", mvcc.Writer.DeleteLock),
			o.lockPessimistically("held"), o.put("key", 10, "value")))
		require.Empty(t, slices.Concat(o.listTableHeads(), o.listStoredKeys('l')))
		o.faults.FailCommit(faultkv.MatchWrittenKey([]byte("released")), kv.ErrClosed)
		o.checkpointAndTruncate()
		require.Zero(t, o.faults.GetStats().ErrorCount)
		require.Equal(t, []string{"hkey", "lheld"}, slices.Concat(o.listTableHeads(), o.listStoredKeys('l'), o.listStoredKeys('w')))
	})
}

func TestLockReleasedDuringItsCheckpointIsCleared(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		require.NoError(t, o.lockPessimistically("key"))
		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		checkpointed := startAsync(func() error { return o.Checkpoint(t.Context()) })
		receive(t, hold.Reached())
		require.NoError(t, o.write("key", mvcc.Writer.DeleteLock))
		hold.Release()
		require.NoError(t, receive(t, checkpointed))
		require.Zero(t, o.reopen("", "", false).countLocks())
	})
}

func TestFloorsStayBelowUnsettledEntry(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		late := startAsync(func() error { return o.put("late", 10, "value") })
		receive(t, hold.Reached())
		require.NoError(t, o.put("other", 10, "value"))
		o.checkpointAndTruncate()
		hold.Release()
		require.NoError(t, receive(t, late))
		require.Equal(t, "value", o.failOver().getAt("late", 10))
	})
}

func TestTruncationKeepsEntriesOfUncheckpointedRegion(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		left, right := o.openRange("", "m", nil), o.openRange("m", "", nil)
		require.NoError(t, errors.Join(left.put("a", 10, "value"), right.put("z", 10, "value")))
		right.checkpointAndTruncate()
		require.Equal(t, "value", o.failOver().getAt("a", 10))
	})
}

func TestStagingRecordIsClearedWithTheLogRecord(t *testing.T) {
	runWithOwner(t, newSmallStore, func(t *testing.T, o *owner) {
		value := strings.Repeat("v", 10_000)
		require.NoError(t, errors.Join(o.put("key", 10, "puts the key in the overlay"), o.put("key", 20, value)))
		require.Empty(t, o.listTableHeads())
		collector := startUnloadedOwner(t, o.store, newTestConfig())
		o.stop()
		o.revoke()
		require.NoError(t, collector.engine.CollectAbandoned(t.Context(), o.lease.IsRevoked))
		require.Equal(t, value, collector.getAt("key", 20))
	})
}

func TestScanThatOutlivesMoveIsRightAtEveryCheckpointStep(t *testing.T) {
	keys := makeKeys(60)
	for stepCount, isComplete := 1, false; !isComplete && !t.Failed(); stepCount++ {
		runWithOwner(t, newSmallStore, func(t *testing.T, o *owner) {
			require.NoError(t, o.putAll(keys[:30], 10, "visible"))
			for _, key := range keys[30:] {
				require.NoError(t, o.lockPessimistically(string(key)))
			}
			scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 15, ExpectedRowCount: 1}, sync.OnceFunc(func() {
				require.NoError(t, o.Close(t.Context()))
				successor := startOwner(t, o.store, newTestConfig())
				for _, key := range keys {
					require.NoError(t, errors.Join(successor.put(string(key), 10, "visible"),
						successor.write(string(key), mvcc.Writer.DeleteLock), successor.put(string(key), 20, "too new")))
				}
				successor.faults.CutOffAfterCommits(stepCount)
				checkpointed := startAsync(func() error { return successor.Checkpoint(t.Context()) })
				synctest.Wait()
				isComplete = len(checkpointed) > 0
			}))
			require.NoError(t, err)
			require.Len(t, scanned, len(keys), "after %d steps", stepCount)
			require.False(t, isComplete && stepCount < 5)
		})
	}
}

func TestLogOfCrashedOwnerSkipsMovedRegion(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		kept, moved := o.openRange("", "m", nil), o.openRange("m", "", nil)
		require.NoError(t, errors.Join(kept.put("a", 10, "holds the log's floor"), moved.put("z", 10, "old"), moved.Close(t.Context())))
		second := startUnloadedOwner(t, o.store, newTestConfig()).openRange("m", "", nil)
		require.NoError(t, errors.Join(second.put("z", 20, "new"), second.Close(t.Context())))
		require.Equal(t, "new", o.failOver().getAt("z", 30))
	})
}

func TestAdoptedStreamIsNotReplayedAgain(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		require.NoError(t, o.put("key", 10, "old"))
		second := o.failOver()
		require.NoError(t, second.put("key", 20, "new"))
		second = second.reopen("", "", false)
		require.Equal(t, "new", second.getAt("key", 30), "with the adoption key")

		logs, err := second.engine.log.GetRevokedLogs([]commitlog.Header{{Incarnation: o.lease.incarnation}})
		require.NoError(t, err)
		_, err = second.engine.CollectRevokedLogs()
		require.NoError(t, err)
		require.Empty(t, second.listStoredKeys('x'))
		require.Len(t, second.listStoredKeys('g'), 1)
		require.NoError(t, second.log.Adopt(logs[0], second.tables.NewBackgroundReader(t.Context())))
		require.Equal(t, "new", second.getAt("key", 30), "after the log's deletion")
	})
}

func TestRevokedLogStaysUntilEveryStreamIsAdopted(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		require.NoError(t, errors.Join(o.openRange("", "m", nil).put("a", 10, "value"), o.openRange("m", "", nil).put("z", 10, "value")))
		parts, _ := o.replaceEngine("", "m", "")
		require.Equal(t, "value", parts[0].getAt("a", 10))
		regionKeys, err := parts[0].engine.CollectRevokedLogs()
		require.NoError(t, err)
		require.Equal(t, "value", parts[1].getAt("z", 10))
		require.Equal(t, [][]byte{codec.EncodeBytes(nil, []byte("z"))}, regionKeys)
	})
}

// The first owner crashes at each step of a checkpoint and truncation, and its successor
// at each step of adoption, checkpoint and the first log's deletion.
func TestDataSurvivesTwoCrashesAtEveryStep(t *testing.T) {
	keys := makeKeys(30)
	crashAfter := func(o *owner, commitCount int, operation func() error) (isComplete bool) {
		o.faults.CutOffAfterCommits(commitCount)
		startAsync(operation)
		time.Sleep(2 * truncationInterval)
		isComplete = !o.faults.IsCutOff()
		o.stop()
		o.revoke()
		require.Equal(o.t, 2*len(keys), o.checkStore().RecordCount)
		return isComplete
	}
	runCount := 0
	for firstCount, isFirstComplete := 1, false; !isFirstComplete && !t.Failed(); firstCount++ {
		for secondCount, isSecondComplete := 1, false; !isSecondComplete && !t.Failed(); secondCount++ {
			runCount++
			runWithOwner(t, newSmallStore, func(t *testing.T, first *owner) {
				for _, key := range keys {
					require.NoError(t, errors.Join(first.put(string(key), 10, "old"), first.put(string(key), 20, "new"), first.lockPessimistically(string(key))))
				}
				isFirstComplete = crashAfter(first, firstCount, func() error { return first.Close(t.Context()) })
				second := startUnloadedOwner(t, first.store, first.engine.config)
				isSecondComplete = crashAfter(second, secondCount, func() error {
					err := errors.Join(second.Load(t.Context()), second.Checkpoint(t.Context()))
					_, collectErr := second.engine.CollectRevokedLogs()
					return errors.Join(err, collectErr)
				})
				third := startOwner(t, first.store, first.engine.config)
				require.Equal(t, len(keys), third.countLocks())
				for _, key := range keys {
					require.Equal(t, "old new", third.getAt(string(key), 10)+" "+third.getAt(string(key), 20))
				}
			})
		}
	}
	require.Greater(t, runCount, 30)
}

func TestDirectWriteIsNotOverwrittenFromTheLog(t *testing.T) {
	for name, recoverOwner := range map[string]func(*owner) *owner{
		"replay": (*owner).failOver, "checkpoint": func(o *owner) *owner { return o.reopen("", "", false) },
	} {
		runWithAppendingOwner(t, func(t *testing.T, o *owner) {
			require.NoError(t, errors.Join(o.put("deleted", 10, "old"), o.DeleteRange(t.Context(), mvcc.Transactional, nil, nil)))
			require.NoError(t, errors.Join(o.put("key", 10, "old"), o.putInBulk("key", 20, "new"), o.putInBulk("direct", 20, "new")))
			require.Equal(t, []string{"hdirect"}, o.listTableHeads())
			require.NoError(t, errors.Join(o.lockPessimistically("locked"), o.write("locked", mvcc.Writer.DeleteLock)))
			require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: [][]byte{[]byte("locked")}, IsBulk: true}, func(w mvcc.Writer) error {
				w.PutRecord([]byte("locked"), makePut(20, "appended"))
				w.PutLock([]byte("locked"), &mvcc.Lock{StartTS: 25})
				return nil
			}))
			o = recoverOwner(o)
			require.Equal(t, []any{"new", "absent", 1}, []any{o.getAt("key", 20), o.getAt("deleted", 20), o.countLocks()}, name)
		})
	}
}

// versionRecordingStore keeps the version of the last read.
type versionRecordingStore struct {
	kv.DB
	lastVersion atomic.Int64
}

func (s *versionRecordingStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	s.lastVersion.Store(int64(version))
	return s.DB.Read(ctx, version, queries)
}

func TestTablesAreReadAtAppliedVersionUntilOverlayShrinks(t *testing.T) {
	store := &versionRecordingStore{DB: memkv.New()}
	runWithOwner(t, func() kv.DB { return store }, func(t *testing.T, o *owner) {
		require.NoError(t, o.put("key", 10, "value"))
		require.Equal(t, "absent", o.getAt("other", 10))
		require.Less(t, store.lastVersion.Load(), int64(o.engine.store.Versions.Latest.Load()))
		require.NoError(t, o.Checkpoint(t.Context()))
		require.Equal(t, "value", o.getAt("key", 10))
	})
}

func TestFullLogDelaysWritesAndCheckpointerEmptiesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.LogBytes, config.CheckpointDelay = 10_000, 20*time.Second
		o := startOwner(t, memkv.New(), config)
		hold := o.faults.HoldCommit(matchTableWrite(segment.ManifestTable), faultkv.BeforeStore)
		keys, value := makeKeys(30), strings.Repeat("v", 1000)
		index := slices.IndexFunc(keys, func(key []byte) bool { return errors.Is(o.put(string(key), 10, value), ErrUnavailable) })
		require.InDelta(t, maxLogOverrun*config.LogBytes/len(value), index, 2)
		hold.Release()
		for _, key := range keys[index:] {
			require.NoError(t, o.put(string(key), 10, value))
		}
		time.Sleep(2 * config.CheckpointDelay)
		require.Len(t, o.listTableHeads(), len(keys))
		require.Empty(t, o.listStoredKeys('w'))
		patches := o.log.GetOverlay().Capture([]kv.Query{{Begin: []byte("h"), End: []byte("i")}}, 0).Patches
		require.Nil(t, patches)
	})
}

func TestBulkWritesLeaveLogSpaceForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.LogBytes, config.CheckpointDelay = 20_000, 20*time.Second
		o := startOwner(t, memkv.New(), config)
		defer o.faults.HoldCommit(matchTableWrite(segment.ManifestTable), faultkv.BeforeStore).Release()
		keys, value := makeKeys(50), strings.Repeat("v", 1000)
		index := slices.IndexFunc(keys, func(key []byte) bool { return errors.Is(o.putInBulk(string(key), 10, value), ErrUnavailable) })
		require.InDelta(t, 1.5*float64(config.LogBytes/len(value)), index, 2)
		require.NoError(t, o.put("foreground", 10, value))
	})
}

// Checkpoint excludes the checkpointer, so with smaller steps it would let the log fill.
func TestCheckpointTakesFullStepsWhileLogExceedsItsTarget(t *testing.T) {
	const rowCount, valueBytes = 2000, 4000
	for logBytes, stepBytes := range map[int]int{6 << 20: maxStepBytes, 12 << 20: maxCheckpointStepBytes} {
		// No virtual time passes, so the checkpointer takes no step.
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig()
			config.LogBytes = logBytes
			o := startOwner(t, memkv.New(), config)
			value, random := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
			for _, key := range makeKeys(rowCount) {
				_, _ = random.Read(value)
				require.NoError(t, o.put(string(key), 10, string(value)))
			}
			writeCount := o.countCommits()
			require.NoError(t, o.Checkpoint(t.Context()))
			// The keys of blocks add a little, and the manifest has a commit of its own.
			require.InDelta(t, rowCount*valueBytes/stepBytes+2, o.countCommits()-writeCount, 1)
			require.Len(t, o.listTableHeads(), rowCount)
		})
	}
}

func TestCheckpointerContinuesAfterRefusedCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CheckpointDelay = time.Second
		o := startOwner(t, memkv.New(), config)
		o.faults.FailCommit(matchTableWrite(segment.ManifestTable), kv.ErrTransactionTooLarge)
		o.faults.FailCommit(matchTableWrite(commitlog.HeaderRange().Begin[0]), kv.ErrInvalidKey)
		require.NoError(t, o.put("key", 10, "value"))
		time.Sleep(time.Minute)
		require.Equal(t, 2, o.faults.GetStats().ErrorCount)
		require.Equal(t, []string{"hkey"}, slices.Concat(o.listTableHeads(), o.listStoredKeys('w')))
	})
}

func TestOldGenerationIsCollectedByRangeClear(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		const generation = 4 * testTSStep
		keys := makeKeys(1000)
		for _, commitTS := range []uint64{10, 20, 2 * generation} {
			require.NoError(t, o.putAll(keys, commitTS, fmt.Sprint(commitTS)))
		}
		o.faults.FailRead(func(queries []kv.Query) bool {
			return slices.ContainsFunc(queries, func(query kv.Query) bool { return strings.HasPrefix(string(query.Begin), "rh") })
		}, kv.ErrThrottled)
		require.NoError(t, o.CollectGarbage(t.Context(), generation))
		require.Zero(t, o.faults.GetStats().ErrorCount, "a head was read")
		o = o.failOver().reopen("", "", false)
		manifests := o.readArchiveManifests()
		require.Len(t, manifests, 1)
		require.EqualValues(t, len(keys), manifests[0].Runs[0].RowCount)
		require.Empty(t, o.listStoredKeys('a'))
		require.Equal(t, "20", o.getAt(string(keys[0]), generation))
	})
}

func TestLateCheckpointCannotOverwriteNewerOne(t *testing.T) {
	for _, isTimedOut := range []bool{false, true} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			require.NoError(t, o.put("key", 10, "old"))
			var late *faultkv.Hold
			if isTimedOut {
				late = o.faults.TimeOutCommit(nil)
			} else {
				late = o.faults.HoldCommit(nil, faultkv.BeforeStore)
			}
			first := startAsync(func() error { return o.Checkpoint(t.Context()) })
			synctest.Wait()
			require.NoError(t, o.put("key", 20, "new"))
			second := startAsync(func() error { return o.Checkpoint(t.Context()) })
			synctest.Wait()
			_ = late.ReleaseCommit()
			require.NoError(t, errors.Join(receive(t, first), receive(t, second)))
			require.Equal(t, "new", o.failOver().getAt("key", 30))
		})
	}
}

func TestRangeDeletionCoversWriteInFlight(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		written := startAsync(func() error { return o.put("key", 10, "value") })
		receive(t, hold.Reached())
		time.AfterFunc(time.Second, hold.Release)
		require.NoError(t, errors.Join(o.DeleteRange(t.Context(), mvcc.Transactional, nil, nil), receive(t, written)))
		require.Equal(t, "absent", o.failOver().getAt("key", 10))
	})
}

func TestReadThatSawUnpublishedHeadFindsItsHistory(t *testing.T) {
	runWithAppendingOwner(t, func(t *testing.T, o *owner) {
		hold := o.faults.HoldCommit(nil, faultkv.AfterStore)
		defer hold.Release()
		written := startAsync(func() error {
			return o.Write(t.Context(), WriteOptions{Keys: [][]byte{[]byte("key")}, IsBulk: true}, func(w mvcc.Writer) error {
				w.PutRecord([]byte("key"), makePut(10, "old"))
				w.PutRecord([]byte("key"), makePut(20, "new"))
				return nil
			})
		})
		receive(t, hold.Reached())
		require.NoError(t, o.engine.ConfirmFence(t.Context()))

		// The query of a table that is never logged selects the latest version.
		reader, state := o.tables.NewBackgroundReader(t.Context()), mvcc.KeyState{Key: []byte("key")}
		results, err := reader.ReadStore([]kv.Query{{Begin: mvcc.HeadKey(mvcc.Transactional, state.Key)}, {Begin: commitlog.HeaderKey(0)}})
		require.NoError(t, err)
		require.NoError(t, state.SetHead(results[0].Pairs[0].Value))
		require.EqualValues(t, 20, state.GetStoredNewest().CommitTS)
		version, err := state.GetVersion(reader, 15)
		require.NoError(t, err)
		require.NotNil(t, version)
		require.EqualValues(t, 10, version.CommitTS)
		hold.Release()
		require.NoError(t, receive(t, written))
	})
}
