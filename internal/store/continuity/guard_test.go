package continuity

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

var allKeys = kv.PrefixRange(nil)

func newStore() *memkv.DB { return memkv.NewWithOptions(memkv.Options{ManualClock: true}) }

func startGuard(t require.TestingT, store kv.DB) *Guard {
	guard, err := Start(context.Background(), store, func(*kv.Transaction) error { return nil })
	require.NoError(t, err)
	return guard
}

func readAll(db kv.DB) (pairs []kv.Pair, err error) {
	_, err = kv.Transact(context.Background(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		pairs, err = transaction.GetRange(context.Background(), allKeys, 0)
		return err
	})
	return pairs, err
}

func takeBackup(t require.TestingT, store kv.DB) []kv.Pair {
	pairs, err := readAll(store)
	require.NoError(t, err)
	return pairs
}

func restoreBackup(t require.TestingT, store kv.DB, backup []kv.Pair) {
	_, err := kv.Transact(context.Background(), store, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		transaction.ClearRange(allKeys)
		for _, pair := range backup {
			transaction.Set(pair.Key, pair.Value)
		}
		return nil
	})
	require.NoError(t, err)
}

func commitKey(db kv.DB, readVersion kv.Version, key string) (kv.Version, error) {
	return db.Commit(context.Background(), &kv.Commit{ReadVersion: readVersion, Mutations: []kv.Mutation{{Key: []byte(key)}}})
}

// makeView returns guard, or with isAsync a view that uses its asynchronous methods.
func makeView(guard *Guard, isAsync bool) kv.DB {
	if isAsync {
		return kvtest.UseAsyncCalls(guard)
	}
	return guard
}

func TestContract(t *testing.T) {
	store := newStore()
	kvtest.Run(t, kvtest.Config{
		Open:           func(t *testing.T) kv.DB { return prefixkv.Wrap(startGuard(t, kvtest.KeepOpen(store)), []byte("p/")) },
		AdvanceVersion: store.AdvanceVersion,
	})
}

// manualDB hands each commit to the test, which applies and answers it.
type manualDB struct {
	kv.DB
	commits chan *manualCommit
}

type manualCommit struct {
	commit                *kv.Commit
	version               kv.Version
	isApplied, isAnswered bool
	result                chan error
}

func (db *manualDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if db.commits == nil {
		return db.DB.Commit(ctx, commit)
	}
	pending := &manualCommit{commit: commit.Clone(), result: make(chan error)}
	db.commits <- pending
	if err := <-pending.result; err != nil {
		return 0, err
	}
	return pending.version, nil
}

// Commits are applied and answered in any order, some after an unknown result.
func TestRestoreIsDetectedExactlyIfItLosesAnAcknowledgedCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := newStore()
		db := &manualDB{DB: store}
		guard := startGuard(t, db)
		view := makeView(guard, rapid.Bool().Draw(t, "isAsync"))
		db.commits = make(chan *manualCommit)
		startVersion, returned := guard.lastCommit.version, make(chan struct{})
		lastAcknowledged, versions := startVersion, []kv.Version{startVersion}
		backups := map[kv.Version][]kv.Pair{startVersion: takeBackup(t, store)}
		var commits []*manualCommit
		drawCommit := func(t *rapid.T) *manualCommit {
			if len(commits) == 0 {
				t.Skip()
			}
			return commits[rapid.IntRange(0, len(commits)-1).Draw(t, "index")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) {
				go func() {
					_, _ = commitKey(view, startVersion, "key")
					returned <- struct{}{}
				}()
				commits = append(commits, <-db.commits)
			},
			"apply": func(t *rapid.T) {
				if pending := drawCommit(t); !pending.isApplied {
					version, err := store.Commit(t.Context(), pending.commit)
					require.NoError(t, err)
					pending.version, pending.isApplied = version, true
					versions, backups[version] = append(versions, version), takeBackup(t, store)
				}
			},
			"answer": func(t *rapid.T) {
				if pending := drawCommit(t); !pending.isAnswered {
					err := kv.ErrUnknownResult
					if pending.isApplied && rapid.Bool().Draw(t, "isAcknowledged") {
						err, lastAcknowledged = nil, max(lastAcknowledged, pending.version)
					}
					pending.isAnswered = true
					pending.result <- err
					<-returned
				}
			},
			"read": func(t *rapid.T) {
				store.AdvanceVersion(1)
				takeBackup(t, view)
			},
		})
		version := rapid.SampledFrom(versions).Draw(t, "restoredVersion")
		restoreBackup(t, store, backups[version])
		if _, err := readAll(view); version < lastAcknowledged {
			require.ErrorIs(t, err, ErrRolledBack)
		} else {
			require.NoError(t, err)
		}
		for _, pending := range commits {
			if !pending.isAnswered {
				pending.result <- kv.ErrUnknownResult
				<-returned
			}
		}
	})
}

func TestNoCommitReachesARestoredStore(t *testing.T) {
	testNoCommitReachesARestoredStore(t, false)
	testNoCommitReachesARestoredStore(t, true)
}

func testNoCommitReachesARestoredStore(t *testing.T, isAsync bool) {
	store := newStore()
	guard := startGuard(t, store)
	view := makeView(guard, isAsync)
	backup := takeBackup(t, store)
	version, err := commitKey(view, guard.lastCommit.version, "lost")
	require.NoError(t, err)
	restoreBackup(t, store, backup)

	_, err = commitKey(view, version, "reused version")
	require.ErrorIs(t, err, kv.ErrConflict)
	version, err = guard.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	_, err = commitKey(view, version, "fresh version")
	require.ErrorIs(t, err, ErrRolledBack)
	require.True(t, kv.IsNotCommitted(err))
	<-guard.Done()
	require.Equal(t, backup, takeBackup(t, store))
}

func TestDiskSnapshotThatReusesVersionsIsDetected(t *testing.T) {
	const commitDelay = 10 * kv.VersionsPerSecond
	for index, snapshotAdvance := range slices.Repeat([]kv.Version{0, commitDelay + kv.VersionsPerSecond}, 2) {
		synctest.Test(t, func(t *testing.T) {
			store, snapshot := newStore(), newStore()
			db := &manualDB{DB: store}
			guard := startGuard(t, db)
			restoreBackup(t, snapshot, takeBackup(t, store))
			store.AdvanceVersion(commitDelay)
			version, err := guard.GetReadVersion(t.Context(), kv.PriorityDefault)
			require.NoError(t, err)
			version, err = commitKey(guard, version, "lost")
			require.NoError(t, err)

			snapshot.AdvanceVersion(snapshotAdvance)
			db.DB = snapshot
			time.Sleep(verificationLifetime)
			_, _, err = kv.ReadKey(t.Context(), makeView(guard, index >= 2), version, []byte("lost"))
			require.ErrorIs(t, err, ErrRolledBack)
		})
	}
}

func TestStoreFaultsAreNotReportedAsRollback(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			store := faultkv.Wrap(memkv.New())
			guard := startGuard(t, store)
			store.SetFaults(faultkv.NewAllFaults(seed))
			var writers sync.WaitGroup
			for writer := range 8 {
				writers.Go(func() {
					for range 200 {
						_, _ = kv.Transact(t.Context(), guard, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
							transaction.Set(fmt.Append(nil, writer), nil)
							return nil
						})
					}
				})
			}
			writers.Wait()
			require.NoError(t, guard.Err(), "seed %d", seed)
			require.Greater(t, len(takeBackup(t, guard)), 2*8, "no commit had an unknown result")
			require.NoError(t, guard.Close())
		})
	}
}

func TestCloseRemovesTheSlots(t *testing.T) {
	store := newStore()
	require.NoError(t, startGuard(t, kvtest.KeepOpen(store)).Close())
	require.Empty(t, takeBackup(t, store))
}

type instantDB struct{ kv.DB }

func (instantDB) Commit(_ context.Context, commit *kv.Commit) (kv.Version, error) {
	return commit.ReadVersion + 1, nil
}

func (instantDB) Read(context.Context, kv.Version, []kv.Query) ([]kv.Result, error) { return nil, nil }

func BenchmarkCommitOverhead(b *testing.B) {
	guard := startGuard(b, instantDB{newStore()})
	commit := &kv.Commit{ReadVersion: guard.lastCommit.version, ReadConflicts: make([]kv.Range, 2), Mutations: make([]kv.Mutation, 10)}
	for b.Loop() {
		commit.ReadVersion, _ = guard.Commit(b.Context(), commit)
	}
}
