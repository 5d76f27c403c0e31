package kv_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

var counterKey = []byte("counter")

// incrementCounter appends one byte to the value of counterKey.
func incrementCounter(ctx context.Context, db kv.DB, options kv.TransactOptions) error {
	_, err := kv.Transact(ctx, db, options, func(transaction *kv.Transaction) error {
		value, _, err := transaction.Get(ctx, counterKey)
		transaction.Set(counterKey, append(value, 0))
		return err
	})
	return err
}

func getCounter(t *testing.T, db kv.DB) int {
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	value, _, err := kv.ReadKey(t.Context(), db, version, counterKey)
	require.NoError(t, err)
	return len(value)
}

func TestTransactRetriesRefusedAttempts(t *testing.T) {
	db := faultkv.Wrap(memkv.New())
	db.FailRead(nil, kv.ErrFutureVersion)
	for _, err := range []error{kv.ErrConflict, kv.ErrTooOld, kv.ErrThrottled} {
		db.FailCommit(nil, err)
	}
	require.NoError(t, incrementCounter(t.Context(), db, kv.TransactOptions{}))
	require.Equal(t, 1, getCounter(t, db))
}

func TestTransactDoesNotRetryUnknownResultByDefault(t *testing.T) {
	db := faultkv.Wrap(memkv.New())
	db.LoseCommitReply(nil)
	require.ErrorIs(t, incrementCounter(t.Context(), db, kv.TransactOptions{}), kv.ErrUnknownResult)
	require.Equal(t, 1, getCounter(t, db))
}

func TestTransactAbortsLateCommit(t *testing.T) {
	db := faultkv.Wrap(memkv.NewWithOptions(memkv.Options{ManualClock: true}))
	hold := db.TimeOutCommit(nil)
	db.FailCommit(nil, kv.ErrUnknownResult) // the first abort is lost
	require.ErrorIs(t, incrementCounter(t.Context(), db, kv.TransactOptions{}), kv.ErrUnknownResult)
	require.ErrorIs(t, hold.ReleaseCommit(), kv.ErrConflict)
	require.Zero(t, getCounter(t, db))
}

func TestTransactReportsEarlierUnknownResult(t *testing.T) {
	for _, laterErr := range []error{kv.ErrClosed, errors.New("application error")} {
		db := faultkv.Wrap(memkv.New())
		db.LoseCommitReply(nil)
		attemptCount := 0
		_, err := kv.Transact(t.Context(), db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
			if attemptCount++; attemptCount > 1 {
				return laterErr
			}
			transaction.Set(counterKey, nil)
			return nil
		})
		require.Equal(t, 2, attemptCount)
		require.ErrorIs(t, err, kv.ErrUnknownResult)
		require.False(t, kv.IsNotCommitted(err))
	}
}

func TestTransactStopsWhenContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, err := kv.Transact(ctx, memkv.New(), kv.TransactOptions{}, func(*kv.Transaction) error {
		cancel()
		return kv.ErrConflict
	})
	require.ErrorIs(t, err, context.Canceled)
}

func TestLimitedRangeReadConflictsUpToLastKey(t *testing.T) {
	for writtenKey, expected := range map[string]error{"a": kv.ErrConflict, "counter": kv.ErrConflict, "counter\x00": nil} {
		db := memkv.NewWithOptions(memkv.Options{ManualClock: true})
		require.NoError(t, incrementCounter(t.Context(), db, kv.TransactOptions{}))
		reader, err := kv.Begin(t.Context(), db, kv.PriorityDefault)
		require.NoError(t, err)
		_, err = reader.GetRange(t.Context(), kv.PrefixRange(nil), 1)
		require.NoError(t, err)
		_, err = kv.Transact(t.Context(), db, kv.TransactOptions{}, func(writer *kv.Transaction) error {
			writer.Clear([]byte(writtenKey))
			return nil
		})
		require.NoError(t, err)
		reader.Set([]byte("z"), nil)
		_, err = reader.Commit(t.Context())
		require.ErrorIs(t, err, expected, "written key %q", writtenKey)
	}
}
