package engine

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestRangeDeletionBySuccessorRevivesNoDeletedRow(t *testing.T) {
	for changeName, replaceRange := range map[string]func(*owner) *owner{
		"split": func(o *owner) *owner { return o.reopen("", "z", true) },
		"move":  (*owner).moveToNewOwner,
	} {
		for readName, findsRow := range map[string]func(*owner) bool{
			"get": func(o *owner) bool { return o.getAt("key", 40) == "deleted" },
			"scan": func(o *owner) bool {
				keys, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 40}, func() {})
				return err == nil && len(keys) > 0
			},
		} {
			t.Run(changeName+"/"+readName, func(t *testing.T) {
				store := memkv.New()
				o := startOwner(t, store, newTestConfig())
				o.writeDeletedRow("key")
				require.NoError(t, o.Checkpoint(t.Context()))
				hold := o.faults.HoldRead(readsOldVersions, faultkv.BeforeStore)
				isFound := startAsync(func() bool { return findsRow(o) })
				receive(t, hold.Reached())
				require.NoError(t, replaceRange(o).DeleteRange(t.Context(), mvcc.Transactional, nil, nil))
				store.AdvanceVersion(6 * kv.VersionsPerSecond)
				hold.Release()
				require.False(t, receive(t, isFound))
			})
		}
	}
}

func TestReadIsRepeatedOnlyForDeletionOfItsKeys(t *testing.T) {
	for deletedKey, expectedAttemptCount := range map[string]int{"a": 2, "aa": 1, "c": 1, "e": 2, "g": 2, "h": 1} {
		o, attemptCount := startOwner(t, memkv.New(), newTestConfig()), 0
		for _, key := range []string{"a", "c", "e", "g", "h", "i"} {
			require.NoError(t, o.putInBulk(key, 10, "value"))
		}
		deleteKey := sync.OnceValue(func() error {
			return o.DeleteRange(t.Context(), mvcc.Transactional, []byte(deletedKey), kv.KeyAfter([]byte(deletedKey)))
		})
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 20}, func(s mvcc.Snapshot) error {
			attemptCount++
			_, err := describeScans(s, func() {}, mvcc.ScanOptions{End: []byte("b")}, mvcc.ScanOptions{Start: []byte("d"), End: []byte("f")})
			return errors.Join(err, s.Prefetch([][]byte{[]byte("g")}, mvcc.PrefetchValues), s.Prefetch([][]byte{[]byte("i")}, mvcc.PrefetchValues), deleteKey())
		}))
		require.Equal(t, expectedAttemptCount, attemptCount, "deletion of %q", deletedKey)
	}
}
