package safets_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestLostLockHoldsBackOnlyItsRegion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lostKey, otherKey, lockTS := ownershiptest.FormatKey(0), ownershiptest.FormatKey(regionCount-1), f.NextTimestamp()
		f.setLock(lostKey, lockTS)
		f.Transfer(lostKey, f.ListAdapters()[1])
		_, err := kv.Transact(t.Context(), f.Store, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
			_, isStored, err := transaction.Get(t.Context(), mvcc.LockKey([]byte(lostKey)))
			require.True(t, isStored)
			transaction.Set(mvcc.LockKey([]byte(lostKey)), []byte{}) // A lost lock reads with an empty value.
			return err
		})
		require.NoError(t, err)
		f.Transfer(lostKey, f.ListAdapters()[0])
		f.setLock(lostKey+"-next", 0) // It waits for the new owner.
		require.Less(t, lockTS, f.reportSafeTS(otherKey))
		require.Less(t, f.reportSafeTS(lostKey), lockTS)
	})
}
