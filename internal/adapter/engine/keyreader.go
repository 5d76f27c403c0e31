package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxUnindexedKeys is the key count up to which a linear search beats a map.
const maxUnindexedKeys = 16

// maxStoredStates is the key count up to which a keyReader allocates no state.
const maxStoredStates = 4

var errKeyNotLatched = errors.New("write uses a key that it did not latch")

// keyReader implements mvcc.KeyReader for reads and for writes.
type keyReader struct {
	store    tables.Reader
	region   *Range
	keyspace mvcc.Keyspace
	// timestamp selects the version that mvcc.PrefetchValues loads.
	timestamp uint64
	// waitTS decides which pending marks a read waits for.
	waitTS uint64
	// isLatched means that the keys are fixed and that no other write can touch them.
	isLatched bool
	// hasStoredKeys is WriteOptions.HasStoredKeys.
	hasStoredKeys bool
	hasSeenLock   bool

	states []*mvcc.KeyState
	index  map[string]*mvcc.KeyState
	values mvcc.ValueWindow
	// usesLockValue selects the locks whose values are loaded ahead.
	usesLockValue mvcc.LockFilter
	// usesExcerpt selects the versions whose values are not loaded ahead.
	usesExcerpt mvcc.ExcerptFilter
	// storage spares small commands the allocation of their states. Each element is used once.
	storage          [maxStoredStates]mvcc.KeyState
	usedStorageCount int
	stateBuffer      [maxStoredStates]*mvcc.KeyState
	changeBuffers    [maxStoredStates][2]mvcc.Change
}

// checkOwnership starts the check that Config.OwnershipCheck selects. Store.CheckLease ends it.
func (k *keyReader) checkOwnership() error {
	if e := k.region.engine; e.config.OwnershipCheck != CheckLease {
		return e.store.RefreshVersion(k.store.Context())
	}
	return nil
}

// ListStoredKeys implements mvcc.KeyReader.
func (k *keyReader) ListStoredKeys(key []byte) (keys [][]byte, writeIndex int) {
	return k.region.engine.format.Load().ListStoredKeys(key, k.region.bounds.GetSpan(k.keyspace))
}

// expandRawKeys replaces each raw key by its stored keys, and charges a read for the added ones.
func (k *keyReader) expandRawKeys(keys [][]byte) (expanded [][]byte, _ error) {
	if k.keyspace == mvcc.Transactional || !slices.ContainsFunc(keys, mvcc.IsLongKey) {
		return keys, nil
	}
	for _, key := range keys {
		storedKeys, _ := k.ListStoredKeys(key)
		for _, added := range storedKeys[1:] {
			if err := k.store.ReserveValue(len(added)); err != nil {
				return nil, err
			}
		}
		expanded = append(expanded, storedKeys...)
	}
	return expanded, nil
}

func (k *keyReader) shortenKey(key []byte) []byte {
	if k.keyspace != mvcc.Transactional || k.hasStoredKeys {
		return key
	}
	if short := k.region.engine.format.Load().ShortenKey(key); len(short) != len(key) && k.region.bounds.Contains(k.keyspace, short) {
		return short
	}
	return key
}

func (k *keyReader) findState(key []byte) *mvcc.KeyState {
	key = k.shortenKey(key)
	if k.index != nil {
		return k.index[string(key)]
	}
	for _, state := range k.states {
		if bytes.Equal(state.Key, key) {
			return state
		}
	}
	return nil
}

// addStates adds the keys that have no state yet.
func (k *keyReader) addStates(keys ...[]byte) error {
	if total := len(k.states) + len(keys); k.index == nil && total > maxUnindexedKeys {
		k.index = make(map[string]*mvcc.KeyState, total)
		for _, state := range k.states {
			k.index[string(state.Key)] = state
		}
	}
	var unused []mvcc.KeyState
	for position, key := range keys {
		switch {
		case k.findState(key) != nil:
			continue
		case k.isLatched:
			return errKeyNotLatched
		case !k.region.bounds.Contains(k.keyspace, key):
			return ErrKeyOutOfRange
		}
		var state *mvcc.KeyState
		if len(k.states) == 0 {
			k.states = k.stateBuffer[:0]
		}
		if index := k.usedStorageCount; index < maxStoredStates {
			state, k.usedStorageCount = &k.storage[index], index+1
			state.SetChangeBuffer(k.changeBuffers[index][:0])
		} else {
			if len(unused) == 0 {
				unused = make([]mvcc.KeyState, len(keys)-position)
			}
			state, unused = &unused[0], unused[1:]
		}
		state.Keyspace, state.Key = k.keyspace, k.shortenKey(key)
		k.states = append(k.states, state)
		if k.index != nil {
			k.index[string(state.Key)] = state
		}
	}
	return nil
}

// getState returns the state of key with its lock and, if asked, its head loaded.
func (k *keyReader) getState(key []byte, needsHead bool) (*mvcc.KeyState, error) {
	state := k.findState(key)
	if state == nil {
		if err := k.addStates(key); err != nil {
			return nil, err
		}
		state = k.states[len(k.states)-1]
	}
	if state.HasLockLoaded && (state.HasHeadLoaded || !needsHead) {
		return state, nil
	}
	return state, k.load([]*mvcc.KeyState{state}, needsHead)
}

// viewLocks copies the locks of states from the lock table, after waiting for
// their pending writes. It leaves unloaded those that only the store has.
func (k *keyReader) viewLocks(states []*mvcc.KeyState) error {
	r := k.region
	for {
		r.mutex.Lock()
		if err := r.checkOpen(); err != nil {
			r.mutex.Unlock()
			return err
		}
		blocker := k.findBlocker(states)
		if blocker == nil {
			k.copyLocks(states)
			k.store.PinCache()
			r.mutex.Unlock()
			return nil
		}
		r.mutex.Unlock()
		if err := k.store.WaitFor(&blocker.Outcome); err != nil {
			return err
		}
	}
}

func (k *keyReader) findBlocker(states []*mvcc.KeyState) *latch.Request {
	if k.isLatched {
		return nil
	}
	for _, state := range states {
		if entry := k.region.locks.Get(state.Key); entry != nil && !state.HasLockLoaded {
			if blocker := entry.GetBlocker(k.waitTS); blocker != nil {
				return blocker
			}
		}
	}
	return nil
}

func (k *keyReader) copyLocks(states []*mvcc.KeyState) {
	table := &k.region.locks
	for _, state := range states {
		switch {
		case state.HasLockLoaded:
		case k.keyspace != mvcc.Transactional:
			state.SetLock(nil)
		case table.IsSpilled || k.store.BypassesMemory:
		default:
			var lock *mvcc.Lock
			if entry := table.Get(state.Key); entry != nil {
				lock = entry.Lock
			}
			// A write may move the lock's value, so it needs the stored copy.
			if lock == nil || !k.isLatched || !lock.Value.IsOmitted() {
				state.SetLock(lock)
			}
			k.hasSeenLock = k.hasSeenLock || lock != nil
		}
	}
}

// load completes the states with one call of ReadStore.
func (k *keyReader) load(states []*mvcc.KeyState, needsHeads bool) error {
	for _, state := range states {
		if !state.HasLockLoaded {
			if err := k.viewLocks(states); err != nil {
				return err
			}
			break
		}
	}
	// A write of keys without locks is usually an insert.
	return k.store.LoadRows(states, needsHeads, k.isLatched && !k.hasSeenLock)
}

// maxPrefetchValueBytes bounds what Prefetch loads ahead of LoadValue.
const maxPrefetchValueBytes = 8 << 20

// Prefetch implements mvcc.KeyReader.
func (k *keyReader) Prefetch(keys [][]byte, depth mvcc.PrefetchDepth) error {
	keys, err := k.expandRawKeys(keys)
	if err != nil {
		return err
	}
	if err := k.preparePrefetch(len(keys)); err != nil {
		return err
	}
	wasEmpty := len(k.states) == 0
	if err := k.addStates(keys...); err != nil {
		return err
	}
	states := k.states
	if !wasEmpty && len(keys) < len(states) {
		states = k.findDistinctStates(keys)
	}
	if err := k.load(states, depth >= mvcc.PrefetchRecords); err != nil || depth < mvcc.PrefetchValues {
		return err
	}
	if err := mvcc.LoadVersions(&k.store, states, k.timestamp, nil); err != nil {
		return err
	}
	_, err = mvcc.LoadVersionValues(&k.store, states, k.timestamp, k.usesLockValue, k.usesExcerpt, maxPrefetchValueBytes)
	return err
}

// PrefetchHistory implements mvcc.KeyReader.
func (k *keyReader) PrefetchHistory(ts uint64) error {
	if k.isOverHistoryLimit() {
		return nil
	}
	return mvcc.LoadRecentHistories(&k.store, k.states, ts, k.isOverHistoryLimit)
}

// PrefetchVersions implements mvcc.KeyReader.
func (k *keyReader) PrefetchVersions(ts uint64) error {
	k.timestamp = ts
	return mvcc.LoadVersions(&k.store, k.states, ts, nil)
}

// AnnounceLockValues implements mvcc.Snapshot.
func (s *snapshot) AnnounceLockValues(isUsed mvcc.LockFilter) { s.usesLockValue = isUsed }

// AnnounceExcerpts implements mvcc.Snapshot.
func (s *snapshot) AnnounceExcerpts(isUsed mvcc.ExcerptFilter) { s.usesExcerpt = isUsed }

// GetStoreReadCount implements mvcc.KeyReader.
func (k *keyReader) GetStoreReadCount() int { return k.store.GetReadCount() }

// InterleaveTasks implements mvcc.KeyReader.
func (k *keyReader) InterleaveTasks(taskCount int, run func(index int) error) error {
	return k.store.InterleaveTasks(taskCount, run)
}

func (k *keyReader) findDistinctStates(keys [][]byte) []*mvcc.KeyState {
	states := make([]*mvcc.KeyState, 0, len(keys))
	isListed := make(map[*mvcc.KeyState]bool, len(keys))
	for _, key := range keys {
		if state := k.findState(key); !isListed[state] {
			states, isListed[state] = append(states, state), true
		}
	}
	return states
}

// GetLock implements mvcc.KeyReader.
func (k *keyReader) GetLock(key []byte) (*mvcc.Lock, error) {
	state, err := k.getState(key, false)
	if err != nil {
		return nil, err
	}
	return state.GetLock(), nil
}

// SeekRecord implements mvcc.KeyReader.
func (k *keyReader) SeekRecord(key []byte, minTS, maxTS uint64) (*mvcc.Record, error) {
	state, err := k.getState(key, true)
	if err != nil {
		return nil, err
	}
	return state.SeekRecord(&k.store, minTS, maxTS)
}

// GetVersion implements mvcc.KeyReader.
func (k *keyReader) GetVersion(key []byte, ts uint64) (*mvcc.Record, error) {
	state, err := k.getState(key, true)
	if err != nil {
		return nil, err
	}
	return state.GetVersion(&k.store, ts)
}

// HasRollback implements mvcc.KeyReader.
func (k *keyReader) HasRollback(key []byte, startTS uint64) (bool, error) {
	state, err := k.getState(key, true)
	if err != nil {
		return false, err
	}
	return state.HasRollback(&k.store, startTS)
}

// LoadValue implements mvcc.KeyReader.
func (k *keyReader) LoadValue(key []byte, value mvcc.Value) ([]byte, error) {
	if data, isLoaded := value.Bytes(); isLoaded {
		return data, nil
	}
	state := k.findState(key)
	if state == nil {
		// The key is from a scan, and so already a stored key.
		return mvcc.LoadValue(&k.store, k.keyspace, key, value)
	}
	if len(k.states) > 1 && !k.store.IsInterleaving() {
		return k.values.LoadValue(&k.store, k.states, state, value, k.timestamp, k.usesLockValue, maxPrefetchValueBytes)
	}
	return mvcc.LoadValue(&k.store, k.keyspace, state.Key, value)
}
