package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestLockIsObsoleteOnlyAfterAStoredClearAndWhileTheTablesLackIt(t *testing.T) {
	key := mvcc.LockKey([]byte("key"))
	makeEntry := func(sequence uint64, mutationType kv.MutationType) *commitlog.Entry {
		return &commitlog.Entry{Sequence: sequence, Mutations: []kv.Mutation{{Type: mutationType, Key: key}}}
	}
	for _, wasUnlocked := range []bool{true, false} {
		var o Overlay
		o.Publish(makeEntry(1, kv.Set), 0, func([]byte) bool { return wasUnlocked })
		require.Len(t, o.ListFrom(0), 1)
		require.False(t, o.IsLockObsolete(key))
		o.PublishUnstored(makeEntry(2, kv.Clear), nil)
		require.False(t, o.IsLockObsolete(key), "only witnesses have the Clear")
		o.Publish(makeEntry(3, kv.Set), 0, func([]byte) bool { return true })
		require.False(t, o.IsLockObsolete(key))
		o.Publish(makeEntry(4, kv.Clear), 0, nil)
		require.Equal(t, wasUnlocked, o.IsLockObsolete(key))
		require.Equal(t, makeEntry(4, kv.Clear).Mutations, o.ListFrom(2))
		require.False(t, o.IsLockObsolete(key))
	}
}
