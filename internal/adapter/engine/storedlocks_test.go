package engine

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// setLocks locks keys, or with primaryBytes 0 unlocks them.
func (o *owner) setLocks(keys [][]byte, primaryBytes int) {
	for batch := range slices.Chunk(keys, 10) {
		require.NoError(o.t, o.Write(o.t.Context(), WriteOptions{Keys: batch}, func(w mvcc.Writer) error {
			for _, key := range batch {
				if primaryBytes == 0 {
					w.DeleteLock(key)
				} else {
					w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: make([]byte, primaryBytes), StartTS: 7, ForUpdateTS: 7})
				}
			}
			return nil
		}))
	}
}

func isLockMutation(mutation kv.Mutation) bool {
	return mvcc.GetTableClass(mutation.Key) == mvcc.LockClass
}

// countLockMutations returns the running count of the mutations of stored locks.
func (o *owner) countLockMutations() *atomic.Int64 {
	var count atomic.Int64
	o.faults.FailCommit(func(commit *kv.Commit) bool {
		for _, mutation := range commit.Mutations {
			if isLockMutation(mutation) {
				count.Add(1)
			}
		}
		return false
	}, nil)
	return &count
}

// listKeysUnder returns what follows prefix in the store's keys.
func (o *owner) listKeysUnder(prefix []byte) (keys [][]byte) {
	o.changeFence(func(tx *kv.Transaction) {
		pairs, err := tx.GetRange(o.t.Context(), kv.PrefixRange(prefix), 0)
		require.NoError(o.t, err)
		keys = nil
		for _, pair := range pairs {
			keys = append(keys, pair.Key[len(prefix):])
		}
	})
	return keys
}

func (o *owner) requireStoredLocks(expected [][]byte) {
	o.t.Helper()
	require.Equal(o.t, expected, o.listKeysUnder(mvcc.LockKey(nil)))
	require.Equal(o.t, expected, o.listKeysUnder(sentinel.MakeKey(mvcc.LockKey(nil))))
}

func divideKeys(keyCount int, isKept func(index int) bool) (kept, released [][]byte) {
	for index := range keyCount {
		if key := fmt.Appendf(nil, "key%04d", index); isKept(index) {
			kept = append(kept, key)
		} else {
			released = append(released, key)
		}
	}
	return kept, released
}

func TestCheckpointClearsAdjacentLocksAsARange(t *testing.T) {
	for name, test := range map[string]struct {
		isKept                                   func(index int) bool
		keyCount, primaryBytes, maxMutationCount int
	}{
		"all are released":       {func(int) bool { return false }, 600, 1, 6},
		"several reads":          {func(index int) bool { return index == 2048 }, 4200, 1, 2 * 18},
		"too few for a read":     {func(int) bool { return false }, 63, 1, 63},
		"a few remain":           {func(index int) bool { return index%100 == 1 || index == 598 }, 600, 1, 18},
		"every other remains":    {func(index int) bool { return index%2 == 1 }, 600, 1, 300},
		"most remain":            {func(index int) bool { return index%5 != 0 }, 600, 1, 120},
		"one follows the page":   {func(index int) bool { return index == 200 }, 250, 8000, 130},
		"a page of them remains": {func(index int) bool { return index > 0 && index < 400 }, 600, 4000, 201},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
				kept, released := divideKeys(test.keyCount, test.isKept)
				o.setLocks(slices.Concat(kept, released), test.primaryBytes)
				require.NoError(t, o.Checkpoint(t.Context()))
				mutationCount := o.countLockMutations()
				o.setLocks(released, 0)
				require.NoError(t, o.Checkpoint(t.Context()))
				require.LessOrEqual(t, int(mutationCount.Load()), test.maxMutationCount)
				o.requireStoredLocks(kept)
			})
		})
	}
}

func TestRangeClearOfLocksSparesALockWithoutItsRecordOrSentinel(t *testing.T) {
	kept, released := divideKeys(200, func(index int) bool { return index == 100 })
	lockKey := mvcc.LockKey(kept[0])
	for _, lostKey := range [][]byte{lockKey, sentinel.MakeKey(lockKey)} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			o.setLocks(slices.Concat(kept, released), 1)
			require.NoError(t, o.Checkpoint(t.Context()))
			o.changeFence(func(tx *kv.Transaction) { tx.Clear(lostKey) })
			o.setLocks(released, 0)
			require.NoError(t, o.Checkpoint(t.Context()))
			require.Equal(t, kept, slices.Concat(o.listKeysUnder(mvcc.LockKey(nil)), o.listKeysUnder(sentinel.MakeKey(mvcc.LockKey(nil)))))
		})
	}
}

func TestCheckpointClearsLocksThatItCannotRead(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		kept, released := divideKeys(200, func(index int) bool { return index == 100 })
		o.setLocks(slices.Concat(kept, released), 1)
		require.NoError(t, o.Checkpoint(t.Context()))
		o.setLocks(released, 0)
		o.faults.FailRead(func(queries []kv.Query) bool { return bytes.Equal(queries[0].Begin, mvcc.LockKey(released[0])) }, kv.ErrKeyTooLarge)
		mutationCount := o.countLockMutations()
		require.NoError(t, o.Checkpoint(t.Context()))
		require.EqualValues(t, len(released), mutationCount.Load())
		o.requireStoredLocks(kept)
	})
}

func TestCheckpointOmitsLocksThatAreReleasedMeanwhile(t *testing.T) {
	for _, hasCrash := range []bool{false, true} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			// A step takes about 64 locks.
			kept, released := divideKeys(400, func(index int) bool { return index%10 == 0 })
			o.setLocks(slices.Concat(kept, released), 4000)
			firstStep := o.faults.HoldCommit(func(commit *kv.Commit) bool { return slices.ContainsFunc(commit.Mutations, isLockMutation) }, faultkv.BeforeStore)
			checkpoint := startAsync(func() error { return o.Checkpoint(t.Context()) })
			receive(t, firstStep.Reached())
			o.setLocks(released, 0)
			relocked := released[len(released)-1:]
			o.setLocks(relocked, 1)
			firstStep.Release()
			require.NoError(t, receive(t, checkpoint))
			require.Less(t, len(o.listKeysUnder(mvcc.LockKey(nil))), len(kept)+70)
			if hasCrash {
				o = o.failOver()
			}
			require.Equal(t, len(kept)+1, o.countLocks())
			require.NoError(t, o.Checkpoint(t.Context()))
			o.requireStoredLocks(slices.Concat(kept, relocked))
		})
	}
}
