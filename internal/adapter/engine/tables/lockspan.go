package tables

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// minLockSpanKeyCount point reads of locks cost enough to justify one more round trip.
const minLockSpanKeyCount = 8

// loadLockSpan gives states their locks from range reads, as far as the span of their keys has few other locks.
// The batches of a large transaction are such spans. The keys must be latched, so that their heads may be read later.
func (r *Reader) loadLockSpan(states []*mvcc.KeyState) error {
	if len(states) < minLockSpanKeyCount {
		return nil
	}
	var missing []*mvcc.KeyState
	for _, state := range states {
		if !state.HasLockLoaded {
			missing = append(missing, state)
		}
	}
	slices.SortFunc(missing, func(a, b *mvcc.KeyState) int { return bytes.Compare(a.Key, b.Key) })
	for isDense := true; isDense && len(missing) >= minLockSpanKeyCount; {
		version := r.tables.store.Versions.Latest.Load()
		pairs, lastKey, err := r.readRange(kv.Query{
			Begin: mvcc.LockKey(missing[0].Key), End: kv.KeyAfter(mvcc.LockKey(missing[len(missing)-1].Key)),
			Limit: len(missing), ByteLimit: mvcc.ScanPageBytes,
		})
		if err != nil {
			return err
		}
		loadedCount, err := r.setLocksFromPage(missing, pairs, lastKey, version)
		if err != nil {
			return err
		}
		missing, isDense = missing[loadedCount:], 2*loadedCount > max(len(pairs), r.patchedRowCount)
	}
	return nil
}

// setLocksFromPage returns the length of the prefix of the ascending states that pairs and lastKey, from readRange, cover.
func (r *Reader) setLocksFromPage(states []*mvcc.KeyState, pairs []kv.Pair, lastKey []byte, version kv.Version) (loadedCount int, err error) {
	for _, state := range states {
		for len(pairs) > 0 && bytes.Compare(mvcc.UserKey(pairs[0].Key), state.Key) < 0 {
			pairs = pairs[1:]
		}
		var lock *mvcc.Lock
		if lastKey != nil && bytes.Compare(state.Key, mvcc.UserKey(lastKey)) > 0 {
			break
		} else if len(pairs) > 0 && bytes.Equal(mvcc.UserKey(pairs[0].Key), state.Key) {
			// A changed copy of the lock may enter the lock table and must not pin the reply.
			if lock, err = r.decodeLock(state.Key, bytes.Clone(pairs[0].Value), version); err != nil {
				return 0, err
			}
		}
		state.SetLock(lock)
		loadedCount++
	}
	return loadedCount, nil
}
