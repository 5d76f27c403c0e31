package tables

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestWriteReadsAdjacentLocksAsARange(t *testing.T) {
	const keyCount = 600
	for name, test := range map[string]struct {
		// Every lockStride-th key has a lock, and the write has every keyStride-th key.
		lockStride, keyStride, primaryBytes, maxQueryCount int
	}{
		"all keys are locked":      {1, 1, 1, 1},
		"few keys are locked":      {7, 1, 1, 1},
		"locks fill several pages": {1, 1, 4000, 3},
		"many other locks":         {1, 10, 1, 1 + 2*keyCount/10},
	} {
		runWithRows(t, 0, 0, func(t *testing.T, f *fixture) {
			var states []*mvcc.KeyState
			batch := mvcc.Batch{Format: &mvcc.Format{Limits: f.db.Limits()}}
			for index := range keyCount {
				key := formatKey("key", index)
				if index%test.keyStride == 0 {
					states = append(states, &mvcc.KeyState{Key: key})
				}
				if index%test.lockStride == 0 {
					locked := &mvcc.KeyState{Key: key}
					locked.SetLock(nil)
					locked.PushChange(mvcc.Change{IsLock: true, Lock: &mvcc.Lock{
						Type: mvcc.LockPessimistic, Primary: make([]byte, test.primaryBytes), StartTS: uint64(index + 1), ForUpdateTS: keyCount}})
					require.NoError(t, batch.AddKey(nil, locked))
				}
			}
			version, err := f.db.Commit(t.Context(), &kv.Commit{
				ReadVersion: f.tables.store.Versions.Latest.Load(), Mutations: batch.MakePlan(mvcc.Transactional, 8<<20).Steps[0]})
			require.NoError(t, err)
			f.tables.store.Versions.Latest.Raise(version)
			f.tables.store.Versions.Applied.Raise(version)

			queryCount, lockQueryCount, sentinelQueryCount := 0, 0, 0
			f.db.FailRead(func(queries []kv.Query) bool {
				for _, query := range queries {
					if !bytes.HasPrefix(query.Begin, sentinel.MakeKey(nil)) {
						queryCount++
					}
					if mvcc.GetTableClass(query.Begin) == mvcc.LockClass {
						lockQueryCount++
					} else if bytes.HasPrefix(query.Begin, sentinel.MakeKey(nil)) {
						sentinelQueryCount++
					}
				}
				return false
			}, nil)
			require.NoError(t, f.newReader(ForWrite).LoadRows(states, false, false))
			require.Positive(t, lockQueryCount, name)
			require.LessOrEqual(t, queryCount, test.maxQueryCount, name)
			require.Equal(t, lockQueryCount, sentinelQueryCount, name)
			for position, state := range states {
				index, lock := position*test.keyStride, state.GetLock()
				require.True(t, state.HasLockLoaded)
				require.Equal(t, index%test.lockStride == 0, lock != nil, "%s: key %d", name, index)
				require.True(t, lock == nil || lock.StartTS == uint64(index+1), "%s: key %d", name, index)
			}
		})
	}
}
