package topology

import (
	"testing"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestExchangeWaitsReplacesOnlyTheCallersLists(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	exchangeWaits := func(storeID uint64, own ...deadlockpb.WaitForEntry) (all []deadlockpb.WaitForEntry) {
		lists, _, err := ExchangeWaits(t.Context(), db, storeID, func() []deadlockpb.WaitForEntry { return own })
		require.NoError(t, err)
		for _, list := range lists {
			all = append(all, list.Entries...)
		}
		return all
	}
	entries := []deadlockpb.WaitForEntry{{Key: make([]byte, db.Limits().ValueBytes)}}
	for ts := range uint64(300) {
		entries = append(entries, deadlockpb.WaitForEntry{Txn: ts, Key: make([]byte, 1000)})
	}
	require.Empty(t, exchangeWaits(1, entries...))
	require.Equal(t, entries[1:], exchangeWaits(2))
	require.Equal(t, entries[1:], exchangeWaits(1))
	require.Empty(t, exchangeWaits(2))
}

func TestWaitListsEndWithTheirIncarnation(t *testing.T) {
	for name, endIncarnation := range map[string]func(*Change, *Adapter){
		"release":      func(change *Change, adapter *Adapter) { change.ReleaseFence(adapter.StoreID) },
		"registration": func(change *Change, adapter *Adapter) { change.Register(Adapter{Address: adapter.Address}) },
	} {
		t.Run(name, func(t *testing.T) {
			db := memkv.New()
			defer db.Close()
			catalog := NewCatalog(db, nil)
			var adapters []*Adapter
			_, err := catalog.Update(t.Context(), func(change *Change) error {
				adapters = []*Adapter{change.Register(Adapter{Address: "a:1"}), change.Register(Adapter{Address: "b:1"})}
				return nil
			})
			require.NoError(t, err)
			for _, adapter := range adapters {
				_, _, err = ExchangeWaits(t.Context(), db, adapter.StoreID, func() []deadlockpb.WaitForEntry { return []deadlockpb.WaitForEntry{{Txn: adapter.StoreID}} })
				require.NoError(t, err)
			}
			_, err = catalog.Update(t.Context(), func(change *Change) error {
				endIncarnation(change, adapters[0])
				return nil
			})
			require.NoError(t, err)
			lists, _, err := ExchangeWaits(t.Context(), db, 0, func() []deadlockpb.WaitForEntry { return nil })
			require.NoError(t, err)
			require.Len(t, lists, 1)
			require.Equal(t, adapters[1].StoreID, lists[0].Entries[0].Txn)
		})
	}
}

func FuzzDecodeWaitList(f *testing.F) {
	f.Add(encodeWaitList(WaitList{7, []deadlockpb.WaitForEntry{{Txn: 1, WaitForTxn: 2, Key: []byte("k")}}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if list, err := decodeWaitList(input); err == nil {
			again, err := decodeWaitList(encodeWaitList(list))
			require.NoError(t, err)
			require.Equal(t, encodeWaitList(list), encodeWaitList(again))
		}
	})
}
