package engine

import (
	"context"
	"hash/maphash"

	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// recordTimeSlotCount is about ten times the keys that an adapter commits during one small transaction.
const recordTimeSlotCount = 1 << 16

// recordTimes holds, for each key, an upper bound of the commit timestamps of the
// records that the engine's commands have written. Keys with one hash share a bound.
type recordTimes struct {
	seed  maphash.Seed
	slots [recordTimeSlotCount]atomicmax.Value[uint64]
}

func (t *recordTimes) getSlot(key []byte) *atomicmax.Value[uint64] {
	return &t.slots[maphash.Bytes(t.seed, key)%recordTimeSlotCount]
}

// addRecords requires the latches of states.
func (t *recordTimes) addRecords(states []*mvcc.KeyState) {
	for _, state := range states {
		if commitTS := state.GetBufferedRecordTS(); commitTS != 0 {
			t.getSlot(state.Key).Raise(commitTS)
		}
	}
}

// MayHaveWrittenRecord is false only if no command of this engine has written a record
// of key at or above minTS. The caller holds the key's latch.
func (e *Engine) MayHaveWrittenRecord(key []byte, minTS uint64) bool {
	// A long key is stored in a shortened form.
	return mvcc.IsLongKey(key) || e.recordTimes.getSlot(key).Load() >= minTS
}

// GetOwnedTS returns a timestamp that placement issued after the last write of any earlier owner.
func (r *Range) GetOwnedTS() uint64 { return r.ownedTS }

// PrefetchHeads loads the heads of transactional keys into the cache. It needs no latch and waits for no write.
func (r *Range) PrefetchHeads(ctx context.Context, keys [][]byte) {
	reader := r.tables.NewReader(ctx, tables.ReaderOptions{Purpose: tables.ForWrite, Keyspace: mvcc.Transactional})
	defer reader.Close()
	r.mutex.Lock()
	err := r.checkOpen()
	reader.PinCache()
	if r.mutex.Unlock(); err != nil {
		return
	}
	states := make([]*mvcc.KeyState, len(keys))
	for index, key := range keys {
		states[index] = &mvcc.KeyState{Keyspace: mvcc.Transactional, Key: key, HasLockLoaded: true}
	}
	_ = reader.LoadRows(states, true, false) // The command that needs a head repeats a failed read.
	reader.CountLookups()
}
