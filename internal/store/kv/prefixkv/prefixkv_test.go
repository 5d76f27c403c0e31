package prefixkv_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

func TestContractLeavesOtherKeysUnchanged(t *testing.T) {
	store := memkv.NewWithOptions(memkv.Options{ManualClock: true})
	neighborKeys := []string{"p", "p.\xff", "p/\xff", "p0"}
	version, err := kv.Transact(t.Context(), store, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		for _, key := range neighborKeys {
			transaction.Set([]byte(key), nil)
		}
		return nil
	})
	require.NoError(t, err)
	require.Positive(t, version)

	kvtest.Run(t, kvtest.Config{
		Open:           func(*testing.T) kv.DB { return prefixkv.Wrap(kvtest.KeepOpen(store), []byte("p/")) },
		AdvanceVersion: store.AdvanceVersion,
	})

	version, err = store.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	for _, key := range neighborKeys {
		_, found, err := kv.ReadKey(t.Context(), store, version, []byte(key))
		require.NoError(t, err)
		require.True(t, found, "key %q", key)
	}
}

func TestInnerStoreAcceptsLargestCommitOfShortestRanges(t *testing.T) {
	db := prefixkv.Wrap(memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{TransactionBytes: 10_000}}), []byte("prefix"))
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	commit := &kv.Commit{ReadVersion: version, WriteConflicts: []kv.Range{{}}}
	commit.WriteConflicts = slices.Repeat(commit.WriteConflicts, db.Limits().TransactionBytes/commit.Size())
	_, err = db.Commit(t.Context(), commit)
	require.NoError(t, err)
}
