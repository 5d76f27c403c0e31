package memkv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
)

func TestContract(t *testing.T) {
	for name, options := range map[string]Options{
		"default":      {},
		"small limits": {ManualClock: true, Limits: kv.Limits{KeyBytes: 50, ValueBytes: 200, TransactionBytes: 2000, VersionWindow: 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			var db *DB
			kvtest.Run(t, kvtest.Config{
				Open: func(*testing.T) kv.DB {
					db = NewWithOptions(options)
					return db
				},
				AdvanceVersion: func(delta kv.Version) { db.AdvanceVersion(delta) },
			})
		})
	}
}

func TestRecoveryInvalidatesEarlierVersions(t *testing.T) {
	db := New()
	transaction, err := kv.Begin(t.Context(), db, kv.PriorityDefault)
	require.NoError(t, err)
	transaction.Set([]byte("a"), nil)
	db.ForceRecovery()
	_, err = transaction.Commit(t.Context())
	require.ErrorIs(t, err, kv.ErrTooOld)
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	require.GreaterOrEqual(t, version, transaction.ReadVersion()+recoveryVersionJump)
}

func TestHistoryIsBoundedByVersionWindow(t *testing.T) {
	const window = 10
	db := NewWithOptions(Options{ManualClock: true, Limits: kv.Limits{VersionWindow: window}})
	for index := range 1000 {
		_, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
			transaction.Set([]byte("hot"), nil)
			transaction.Set(fmt.Append(nil, "key", index), nil)
			transaction.Clear(fmt.Append(nil, "key", index-1))
			return nil
		})
		require.NoError(t, err)
	}
	require.LessOrEqual(t, db.data.ordered.Len(), window+2)
	require.Len(t, db.data.byKey, db.data.ordered.Len())
	require.LessOrEqual(t, len(db.data.byKey["hot"].revisions), window+1)
	// Each commit adds at most 8 boundaries, and a generation spans one window.
	require.LessOrEqual(t, db.conflicts.current.boundaries.Len()+db.conflicts.previous.boundaries.Len(), 2*8*(window+1))
}
