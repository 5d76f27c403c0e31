package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/cache"
	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/undolog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxUnindexedKeys is the key count up to which a linear search beats a map.
const maxUnindexedKeys = 16

var errKeyNotLatched = errors.New("write uses a key that it did not latch")

// keyReader implements mvcc.KeyReader for reads and for writes.
type keyReader struct {
	store    storeAccess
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
	// bypassesMemory reads each lock and its head from one store snapshot.
	bypassesMemory bool
	skipsCacheFill bool
	hasSeenLock    bool
	// cacheEpoch is the range's at the last viewLocks.
	cacheEpoch uint64
	// undo is set for an atomic read.
	undo *undolog.Snapshot

	filterHitCount, cacheHitCount, cacheMissCount int

	states []*mvcc.KeyState
	index  map[string]*mvcc.KeyState
	values mvcc.ValueWindow
	// usesLockValue selects the locks whose values are loaded ahead.
	usesLockValue mvcc.LockFilter
	// firstState and stateBuffer spare small commands two allocations.
	firstState  mvcc.KeyState
	stateBuffer [4]*mvcc.KeyState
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
		state := &k.firstState
		if len(k.states) == 0 {
			k.states = k.stateBuffer[:0]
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
			k.cacheEpoch = r.cacheEpoch
			r.mutex.Unlock()
			return nil
		}
		r.mutex.Unlock()
		if err := k.store.waitFor(&blocker.Outcome); err != nil {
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
		case table.IsSpilled || k.bypassesMemory:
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

	var queries []kv.Query
	var missing []*mvcc.KeyState
	for position, state := range states {
		if state.HasLockLoaded && (state.HasHeadLoaded || !needsHeads) {
			continue
		}
		// A lock from the store can be newer than the cache, which holds only
		// published writes, so its head must come from the same snapshot.
		if state.HasLockLoaded && !k.bypassesMemory {
			if head, isKnown := k.findHead(state.Key); isKnown {
				if err := state.SetHead(head); err != nil {
					return err
				}
				continue
			}
		}
		if missing == nil {
			missing = make([]*mvcc.KeyState, 0, len(states)-position)
			queries = make([]kv.Query, 0, len(states)-position)
		}
		missing = append(missing, state)
		queries = append(queries, kv.Query{Begin: mvcc.HeadKey(k.keyspace, state.Key)})
		if !state.HasLockLoaded {
			queries = append(queries, kv.Query{Begin: mvcc.LockKey(state.Key)})
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return k.loadFromStore(missing, queries)
}

// countLookups updates the metrics, unless err means that the command will run again.
func (k *keyReader) countLookups(err error) {
	if !errors.Is(err, ErrWouldBlock) {
		addCount(filterHits, k.filterHitCount)
		addCount(cacheHits, k.cacheHitCount)
		addCount(cacheMisses, k.cacheMissCount)
	}
}

func (k *keyReader) getCacheScope() cache.Scope {
	return cache.Scope{Epoch: k.cacheEpoch, Keyspace: k.keyspace}
}

// findHead returns the head of key if memory has it, or knows that it is absent.
func (k *keyReader) findHead(key []byte) (head []byte, isKnown bool) {
	e := k.region.engine
	if k.keyspace == mvcc.Transactional && k.region.filter.isAbsent(key, e.hashKey(key)) {
		k.filterHitCount++
		return nil, true
	}
	if head, isKnown = e.cache.Get(k.getCacheScope(), key); !isKnown || k.region.hasSuccessor.Load() {
		return nil, false
	}
	k.cacheHitCount++
	return head, true
}

func (k *keyReader) loadFromStore(states []*mvcc.KeyState, queries []kv.Query) error {
	e := k.region.engine
	k.cacheMissCount += len(states)
	position, version := e.publishedCount.Load(), e.store.Versions.Latest.Load()
	results, err := k.readRecords(queries, len(queries) == len(states))
	if err != nil {
		return err
	}
	takeValue := func() (value []byte, replaced *undolog.Record, err error) {
		if pairs := results[0].Pairs; len(pairs) > 0 {
			value = pairs[0].Value
		}
		replaced, err = k.findUndoRecord(queries[0].Begin)
		results, queries = results[1:], queries[1:]
		return value, replaced, err
	}
	for _, state := range states {
		head, replaced, err := takeValue()
		if err != nil {
			return err
		} else if replaced != nil {
			head = replaced.Head
		}
		if err := state.SetHead(head); err != nil {
			return err
		}
		if !k.bypassesMemory && !k.skipsCacheFill && !k.region.hasSuccessor.Load() {
			e.cache.Fill(k.getCacheScope(), state.Key, e.hashKey(state.Key), head, position)
			if head == nil && k.keyspace == mvcc.Transactional {
				k.region.recordAbsentRead(state.Key)
			}
		}
		if state.HasLockLoaded {
			continue
		}
		var lock *mvcc.Lock
		switch data, replaced, err := takeValue(); {
		case err != nil:
			return err
		case replaced != nil:
			lock = replaced.Lock
		case data != nil:
			if k.isLatched {
				// A changed copy of the lock may enter the table and must not pin the reply.
				data = bytes.Clone(data)
			}
			if lock, err = k.store.decodeLock(state.Key, data, version); err != nil {
				return err
			}
		}
		state.SetLock(lock)
	}
	return nil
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
	_, err = mvcc.LoadVersionValues(&k.store, states, k.timestamp, k.usesLockValue, maxPrefetchValueBytes)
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

// GetStoreReadCount implements mvcc.KeyReader.
func (k *keyReader) GetStoreReadCount() int { return k.store.readCount }

// InterleaveTasks implements mvcc.KeyReader.
func (k *keyReader) InterleaveTasks(taskCount int, run func(index int) error) error {
	store, heldBytes := &k.store, k.store.results.heldBytes
	store.interleaver = &mvcc.Interleaver{}
	defer func() { store.interleaver = nil }()
	return store.interleaver.RunTasks(taskCount, run, func(queries []kv.Query) ([]kv.Result, error) {
		// A key's next history page replaces its previous one.
		store.results.heldBytes = heldBytes
		return store.readThrough(nil, queries)
	})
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
	if len(k.states) > 1 && k.store.interleaver == nil {
		return k.values.LoadValue(&k.store, k.states, state, value, k.timestamp, k.usesLockValue, maxPrefetchValueBytes)
	}
	return mvcc.LoadValue(&k.store, k.keyspace, state.Key, value)
}
