package faultkv_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func newStore() *memkv.DB {
	return memkv.NewWithOptions(memkv.Options{ManualClock: true})
}

func setKey(ctx context.Context, db kv.DB, key string) error {
	transaction, err := kv.Begin(ctx, db, kv.PriorityDefault)
	if err != nil {
		return err
	}
	transaction.Set([]byte(key), nil)
	_, err = transaction.Commit(ctx)
	return err
}

func startSetKey(ctx context.Context, db kv.DB, key string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- setKey(ctx, db, key) }()
	return result
}

func hasKey(t *testing.T, db kv.DB, key string) bool {
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	_, found, err := kv.ReadKey(t.Context(), db, version, []byte(key))
	require.NoError(t, err)
	return found
}

func TestContractWithShortBatches(t *testing.T) {
	store := newStore()
	kvtest.Run(t, kvtest.Config{
		Open: func(*testing.T) kv.DB {
			db := faultkv.Wrap(store)
			db.SetFaults(faultkv.Faults{ShortBatch: 1})
			return db
		},
		AdvanceVersion: store.AdvanceVersion,
	})
}

func TestRandomFaultsPreserveSerializability(t *testing.T) {
	db := faultkv.Wrap(newStore())
	faults := faultkv.NewAllFaults(1)
	faults.SharedVersion, faults.Recovery, faults.ShortBatch = 1, 0.02, 0.01
	db.SetFaults(faults)
	history := kvtest.CheckSerializability(t.Context(), t, db, 1)
	require.Positive(t, history.UnknownAppliedCount)
	require.Greater(t, history.UnknownCount, history.UnknownAppliedCount)
	require.Positive(t, db.GetStats().SharedVersionCount)
	require.Positive(t, db.GetStats().RecoveryCount)
}

func TestSeedFixesFaultSequence(t *testing.T) {
	recordErrors := func(seed uint64) (errs []error) {
		db := faultkv.Wrap(newStore())
		db.SetFaults(faultkv.Faults{Seed: seed, Conflict: 0.2, UnknownApplied: 0.2})
		for range 100 {
			errs = append(errs, setKey(t.Context(), db, "a"))
		}
		return errs
	}
	first, second := recordErrors(1), recordErrors(1)
	require.Equal(t, first, second)
	require.NotEqual(t, first, recordErrors(2))
}

func TestFailedAndLostCommits(t *testing.T) {
	db := faultkv.Wrap(newStore())
	db.FailCommit(faultkv.MatchWrittenKey([]byte("a")), kv.ErrUnknownResult)
	db.LoseCommitReply(faultkv.MatchWrittenKey([]byte("b")))
	hold := db.TimeOutCommit(faultkv.MatchWrittenKey([]byte("c")))
	for _, key := range []string{"c", "b", "a"} {
		require.ErrorIs(t, setKey(t.Context(), db, key), kv.ErrUnknownResult)
		require.Equal(t, key == "b", hasKey(t, db, key))
	}
	require.NoError(t, hold.ReleaseCommit())
	require.True(t, hasKey(t, db, "c"))
	require.NoError(t, setKey(t.Context(), db, "a"), "a rule applies once")
}

func TestHoldCommit(t *testing.T) {
	for _, point := range []faultkv.HoldPoint{faultkv.BeforeStore, faultkv.AfterStore} {
		db := faultkv.Wrap(newStore())
		hold := db.HoldCommit(nil, point)
		result := startSetKey(t.Context(), db, "a")
		<-hold.Reached()
		require.Equal(t, point == faultkv.AfterStore, hasKey(t, db, "a"))
		require.Empty(t, result)
		hold.Release()
		require.NoError(t, <-result)
	}
}

func TestHeldCommitOutlivesItsClient(t *testing.T) {
	store := newStore()
	db := faultkv.Wrap(store)
	hold := db.HoldCommit(nil, faultkv.BeforeStore)
	result := startSetKey(t.Context(), db, "a")
	<-hold.Reached()
	require.NoError(t, db.Close())
	require.False(t, kv.IsNotCommitted(<-result))
	require.NoError(t, hold.ReleaseCommit())
	require.True(t, hasKey(t, store, "a"))
}

func TestHoldAndFailRead(t *testing.T) {
	db := faultkv.Wrap(newStore())
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	hold := db.HoldRead(faultkv.MatchReadKey([]byte("a")), faultkv.AfterStore)
	result := make(chan error, 1)
	go func() {
		_, _, err := kv.ReadKey(t.Context(), db, version, []byte("a"))
		result <- err
	}()
	<-hold.Reached()
	db.FailRead(nil, kv.ErrFutureVersion)
	_, _, err = kv.ReadKey(t.Context(), db, version, []byte("b"))
	require.ErrorIs(t, err, kv.ErrFutureVersion)
	require.Empty(t, result)
	hold.Release()
	require.NoError(t, <-result)
}

func TestCutOffAfterCommits(t *testing.T) {
	store := newStore()
	db := faultkv.Wrap(store)
	db.CutOffAfterCommits(2)
	require.NoError(t, setKey(t.Context(), db, "a"))
	second := startSetKey(t.Context(), db, "b")
	require.Eventually(t, db.IsCutOff, time.Minute, time.Millisecond)
	require.True(t, hasKey(t, store, "b"))
	third := startSetKey(t.Context(), db, "c")
	require.NoError(t, db.Close())
	require.ErrorIs(t, <-second, kv.ErrUnknownResult)
	require.ErrorIs(t, <-third, kv.ErrClosed)
	require.False(t, hasKey(t, store, "c"))
}

func TestReconnectResumesRequests(t *testing.T) {
	db := faultkv.Wrap(newStore())
	db.CutOff()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	result := startSetKey(t.Context(), db, "a")
	require.ErrorIs(t, setKey(ctx, db, "b"), context.DeadlineExceeded)
	db.Reconnect()
	require.NoError(t, <-result)
}

func TestRecoveryRefusesEarlierCommitsButServesReads(t *testing.T) {
	db := faultkv.Wrap(kvtest.KeepOpen(newStore())) // hides ForceRecovery
	transaction, err := kv.Begin(t.Context(), db, kv.PriorityDefault)
	require.NoError(t, err)
	require.NoError(t, db.StartRecovery(t.Context(), time.Millisecond))
	_, _, err = transaction.Get(t.Context(), []byte("a"))
	require.NoError(t, err)
	transaction.Set([]byte("a"), nil)
	_, err = transaction.Commit(t.Context())
	require.ErrorIs(t, err, kv.ErrTooOld)
	require.NoError(t, setKey(t.Context(), db, "a"))
}
