package connect_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func runTransaction(t *testing.T, db kv.DB, run func(*kv.Transaction)) {
	_, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		run(transaction)
		return nil
	})
	require.NoError(t, err)
}

func TestControlSentinelsFollowTheirRecordsFromFormat4(t *testing.T) {
	store := memkv.New()
	runTransaction(t, store, func(transaction *kv.Transaction) { transaction.Set([]byte("F"), []byte("kvbridge format 3")) })
	db, err := connect.Attach(t.Context(), store, "")
	require.NoError(t, err)
	setRecords := func(transaction *kv.Transaction) {
		for _, key := range []string{"Pgc-safe-point", "Pnominations", "Rd1", "Rd2", "Rd3", "Rd4", "Rr1", "hkey"} {
			transaction.Set([]byte(key), []byte("value"))
		}
	}
	listSentinels := func() (keys []string) {
		runTransaction(t, store, func(transaction *kv.Transaction) {
			pairs, err := transaction.GetRange(t.Context(), kv.PrefixRange([]byte("z")), 0)
			require.NoError(t, err)
			for _, pair := range pairs {
				keys = append(keys, string(pair.Key))
			}
		})
		return keys
	}
	runTransaction(t, db, setRecords)
	require.Empty(t, listSentinels())

	runTransaction(t, store, func(transaction *kv.Transaction) {
		require.NoError(t, connect.RaiseFormatMarker(t.Context(), transaction, 4))
	})
	runTransaction(t, db, func(transaction *kv.Transaction) {
		setRecords(transaction)
		transaction.ClearRange(kv.Range{Begin: []byte("Q"), End: []byte("Rd3")})
		transaction.Set([]byte("Rd2"), []byte("value"))
		transaction.Clear([]byte("Rd4"))
	})
	require.Equal(t, []string{"zPgc-safe-point", "zRd2", "zRd3"}, listSentinels())

	runTransaction(t, store, func(transaction *kv.Transaction) { transaction.Clear([]byte("Rd3")) })
	lostKeys, err := connect.ListLostControlKeys(t.Context(), db)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("Rd3")}, lostKeys)
}

func TestUpdateOfAControlRecordNeedsOneReadBeforeFormat4(t *testing.T) {
	store := faultkv.Wrap(memkv.New())
	runTransaction(t, store, func(transaction *kv.Transaction) { transaction.Set([]byte("F"), []byte("kvbridge format 3")) })
	db, err := connect.Attach(t.Context(), store, "")
	require.NoError(t, err)
	readCount := 0
	store.FailRead(func([]kv.Query) bool {
		readCount++
		return false
	}, nil)
	runTransaction(t, db, func(transaction *kv.Transaction) {
		_, _, err := transaction.Get(t.Context(), []byte("Please"))
		require.NoError(t, err)
		transaction.Set([]byte("Please"), []byte("value"))
	})
	require.Equal(t, 1, readCount)
}
