package kvtest

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// buggyDB replaces methods of a correct store.
type buggyDB struct {
	*memkv.DB
	getReadVersion func(correct kv.Version) kv.Version
	read           func(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error)
	commit         func(ctx context.Context, commit *kv.Commit) (kv.Version, error)
	limits         kv.Limits
}

func newBuggyDB() *buggyDB {
	store := memkv.NewWithOptions(memkv.Options{ManualClock: true, Limits: kv.Limits{TransactionBytes: 1_000_000}})
	return &buggyDB{DB: store, read: store.Read, commit: store.Commit, limits: store.Limits(),
		getReadVersion: func(correct kv.Version) kv.Version { return correct }}
}

func (db *buggyDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	version, err := db.DB.GetReadVersion(ctx, priority)
	return db.getReadVersion(version), err
}

func (db *buggyDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	return db.read(ctx, version, queries)
}

func (db *buggyDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	runtime.Gosched() // interleaves the workers on any core count
	return db.commit(ctx, commit)
}

func (db *buggyDB) Limits() kv.Limits {
	return db.limits
}

func editCommits(edit func(commit *kv.Commit)) func(*buggyDB) {
	return func(db *buggyDB) {
		db.commit = func(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
			commit = commit.Clone()
			edit(commit)
			return db.DB.Commit(ctx, commit)
		}
	}
}

func editResults(edit func(result *kv.Result)) func(*buggyDB) {
	return func(db *buggyDB) {
		db.read = func(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
			results, err := db.DB.Read(ctx, version, queries)
			for index := range results {
				edit(&results[index])
			}
			return results, err
		}
	}
}

// replaceEveryTenthCommit injects a fault into commits that carry a marker key.
func replaceEveryTenthCommit(replacement func(context.Context, kv.DB, *kv.Commit) (kv.Version, error)) func(*buggyDB) {
	return func(db *buggyDB) {
		var commitCount atomic.Int64
		db.commit = func(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
			if len(commit.Mutations) > 1 && commitCount.Add(1)%10 == 0 {
				return replacement(ctx, db.DB, commit)
			}
			return db.DB.Commit(ctx, commit)
		}
	}
}

type failureRecorder struct {
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }
func (r *failureRecorder) FailNow()              { runtime.Goexit() }

func hasCaseFailed(db *buggyDB, run func(*tester)) bool {
	recorder, done := &failureRecorder{}, make(chan struct{})
	go func() {
		defer close(done)
		runCase(recorder, db, db.AdvanceVersion, run)
	}()
	<-done
	return recorder.hasFailed
}

func TestSuiteDetectsInjectedBugs(t *testing.T) {
	for _, bug := range []struct {
		name   string
		run    func(*tester)
		inject func(*buggyDB)
	}{
		{"no conflict check", testStrictSerializability, editCommits(func(commit *kv.Commit) { commit.ReadConflicts = nil })},
		{"stale read version", testStrictSerializability, func(db *buggyDB) {
			var callCount atomic.Int64
			db.getReadVersion = func(correct kv.Version) kv.Version { return correct - kv.Version(callCount.Add(1)%2*3) }
		}},
		{"lost commit", testStrictSerializability,
			replaceEveryTenthCommit(func(_ context.Context, _ kv.DB, commit *kv.Commit) (kv.Version, error) {
				return commit.ReadVersion, nil
			})},
		{"conflict reported for an applied commit", testStrictSerializability,
			replaceEveryTenthCommit(func(ctx context.Context, db kv.DB, commit *kv.Commit) (kv.Version, error) {
				_, err := db.Commit(ctx, commit)
				return 0, errors.Join(err, kv.ErrConflict)
			})},
		{"partial commit", testStrictSerializability,
			replaceEveryTenthCommit(func(ctx context.Context, db kv.DB, commit *kv.Commit) (kv.Version, error) {
				commit.Mutations = commit.Mutations[:len(commit.Mutations)-1]
				return db.Commit(ctx, commit)
			})},
		{"inclusive conflict end", testConflicts, editCommits(func(commit *kv.Commit) {
			for index, keys := range commit.ReadConflicts {
				commit.ReadConflicts[index].End = kv.KeyAfter(keys.End)
			}
		})},
		{"implicit write conflicts", testBlindWrites, editCommits(func(commit *kv.Commit) {
			for _, mutation := range commit.Mutations {
				commit.WriteConflicts = append(commit.WriteConflicts, kv.KeyRange(mutation.Key))
			}
		})},
		{"mutations out of order", testRandomSnapshots, editCommits(func(commit *kv.Commit) { slices.Reverse(commit.Mutations) })},
		{"read of the newest version", testRandomSnapshots, func(db *buggyDB) {
			db.read = func(ctx context.Context, _ kv.Version, queries []kv.Query) ([]kv.Result, error) {
				version, _ := db.DB.GetReadVersion(ctx, kv.PriorityDefault)
				return db.DB.Read(ctx, version, queries)
			}
		}},
		{"More is never set", testLargeRangeRead, editResults(func(result *kv.Result) { result.More = false })},
		{"empty value is absent", testPointReads, editResults(func(result *kv.Result) {
			result.Pairs = slices.DeleteFunc(result.Pairs, func(pair kv.Pair) bool { return len(pair.Value) == 0 })
		})},
		{"key limit too high by one", testKeyAndValueLimits, func(db *buggyDB) { db.limits.KeyBytes-- }},
		{"value limit too low by one", testKeyAndValueLimits, func(db *buggyDB) { db.limits.ValueBytes++ }},
		{"transaction limit too high by one", testTransactionLimit, func(db *buggyDB) { db.limits.TransactionBytes-- }},
		{"transaction limit too low by one", testTransactionLimit, func(db *buggyDB) { db.limits.TransactionBytes++ }},
		{"window too long", testVersionWindow, func(db *buggyDB) { db.limits.VersionWindow /= 2 }},
		{"window too short", testVersionWindow, func(db *buggyDB) { db.limits.VersionWindow *= 3 }},
	} {
		t.Run(bug.name, func(t *testing.T) {
			require.False(t, hasCaseFailed(newBuggyDB(), bug.run), "the case fails without the bug")
			db := newBuggyDB()
			bug.inject(db)
			require.True(t, hasCaseFailed(db, bug.run), "the case passes with the bug")
		})
	}
}
