package main

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// These errors suspend a command. They pass through the rules like any failed read.
var (
	errNeedsStore    = errors.New("command needs the results of its queries")
	errWaitsForWrite = errors.New("read waits for a write that is not durable yet")
	errWaitsForLock  = errors.New("command waits for a lock")
)

type keyState struct {
	mvcc.KeyState
	// entry is nil if the shard has none.
	entry *entry
}

// keyView is the mvcc.Snapshot and the mvcc.Writer of the running command. Where the
// adapter's would block, it records the reason and returns one of the errors above.
type keyView struct {
	shard   *shard
	command *command
	// blocker is the entry of errWaitsForWrite and errWaitsForLock.
	blocker    *entry
	states     []*keyState
	stateCount int
	undoLog    []mvcc.Undo
	iterator   rowIterator
	reader     txn.Reader
}

func (v *keyView) reset(s *shard, c *command) {
	v.shard, v.command, v.stateCount, v.undoLog = s, c, 0, v.undoLog[:0]
}

// getState returns the state of key with its lock loaded.
func (v *keyView) getState(key []byte) (*keyState, error) {
	for _, state := range v.states[:v.stateCount] {
		if bytes.Equal(state.Key, key) {
			return state, nil
		}
	}
	e := v.command.findEntry(key)
	if e == nil {
		e = v.shard.entries[string(key)]
		if err := v.checkPendingWrite(e); err != nil {
			return nil, err
		}
	}
	if v.stateCount == len(v.states) {
		v.states = append(v.states, new(keyState))
	}
	state := v.states[v.stateCount]
	v.stateCount++
	*state = keyState{KeyState: mvcc.KeyState{Key: key, HasLockLoaded: true}, entry: e}
	if e != nil {
		state.SetLock(e.lock)
	}
	return state, nil
}

func (v *keyView) checkPendingWrite(e *entry) error {
	if e != nil && e.pendingTS != 0 && e.pendingTS <= v.command.readTS {
		v.blocker = e
		return errWaitsForWrite
	}
	return nil
}

// drawMiss decides whether a lookup that the overlay cannot answer misses the cache.
func (v *keyView) drawMiss() bool {
	return !v.command.hasRun && rand.Float64() < v.shard.server.config.missShare
}

func (v *keyView) loadHead(state *keyState) error {
	e, c := state.entry, v.command
	if state.HasHeadLoaded {
		return nil
	} else if e != nil && e.hasHead {
		return state.SetHead(e.head)
	}
	var head []byte
	if index := slices.IndexFunc(c.queries, func(query kv.Query) bool { return bytes.Equal(mvcc.UserKey(query.Begin), state.Key) }); index >= len(c.results) {
		return errNeedsStore
	} else if index >= 0 {
		if pairs := c.results[index].Pairs; len(pairs) > 0 {
			head = pairs[0].Value
		}
	} else if head = v.shard.server.table.findHead(state.Key); head != nil && v.drawMiss() {
		c.queries = append(c.queries, kv.Query{Begin: mvcc.HeadKey(mvcc.Transactional, state.Key)})
		return errNeedsStore
	}
	if c.hasLatches {
		e.head, e.hasHead = head, true
	}
	return state.SetHead(head)
}

func (v *keyView) getStateWithHead(key []byte) (*keyState, error) {
	state, err := v.getState(key)
	if err != nil {
		return nil, err
	}
	return state, v.loadHead(state)
}

// ReadStore implements mvcc.StoreReader for the history, the archive and the chunks, which only the overlay has.
func (v *keyView) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	results, records := make([]kv.Result, len(queries)), v.command.region.records
	for index, query := range queries {
		result := &results[index]
		if query.End == nil {
			query.End = kv.KeyAfter(query.Begin)
		}
		records.AscendRange(kv.Pair{Key: query.Begin}, kv.Pair{Key: query.End}, func(pair kv.Pair) bool {
			result.Pairs = append(result.Pairs, pair)
			return true
		})
		if query.Reverse {
			slices.Reverse(result.Pairs)
		}
		if result.More = query.Limit > 0 && len(result.Pairs) > query.Limit; result.More {
			result.Pairs = result.Pairs[:query.Limit]
		}
	}
	return results, nil
}

// Prefetch collects the misses of all keys before it suspends the command.
func (v *keyView) Prefetch(keys [][]byte, depth mvcc.PrefetchDepth) (missErr error) {
	for _, key := range keys {
		state, err := v.getState(key)
		if err == nil && depth >= mvcc.PrefetchRecords {
			err = v.loadHead(state)
		}
		if errors.Is(err, errNeedsStore) {
			missErr = err
		} else if err != nil && missErr == nil {
			return err
		}
	}
	return missErr
}

func (v *keyView) GetLock(key []byte) (*mvcc.Lock, error) {
	state, err := v.getState(key)
	if err != nil {
		return nil, err
	}
	return state.GetLock(), nil
}

func (v *keyView) SeekRecord(key []byte, minTS, maxTS uint64) (*mvcc.Record, error) {
	state, err := v.getStateWithHead(key)
	if err != nil {
		return nil, err
	}
	return state.SeekRecord(v, minTS, maxTS)
}

func (v *keyView) GetVersion(key []byte, ts uint64) (*mvcc.Record, error) {
	state, err := v.getStateWithHead(key)
	if err != nil {
		return nil, err
	}
	return state.GetVersion(v, ts)
}

func (v *keyView) HasRollback(key []byte, startTS uint64) (bool, error) {
	state, err := v.getStateWithHead(key)
	if err != nil {
		return false, err
	}
	return state.HasRollback(v, startTS)
}

func (v *keyView) LoadValue(key []byte, value mvcc.Value) ([]byte, error) {
	if data, isLoaded := value.Bytes(); isLoaded {
		return data, nil
	}
	return mvcc.LoadValue(v, mvcc.Transactional, key, value)
}

func (v *keyView) InterleaveTasks(taskCount int, run func(index int) error) (err error) {
	for index := 0; index < taskCount && err == nil; index++ {
		err = run(index)
	}
	return err
}

func (v *keyView) ListStoredKeys(key []byte) ([][]byte, int) { return [][]byte{key}, 0 }

// All old records are in memory and replies have no budget, so these methods have nothing to do.

func (v *keyView) PrefetchHistory(uint64) error       { return nil }
func (v *keyView) PrefetchVersions(uint64) error      { return nil }
func (v *keyView) TrimHistory([]byte, uint64) bool    { return false }
func (v *keyView) GetStoreReadCount() int             { return 0 }
func (v *keyView) ReserveReply(int) error             { return nil }
func (v *keyView) AnnounceScans([]mvcc.Span)          {}
func (v *keyView) AnnounceLockValues(mvcc.LockFilter) {}

func (v *keyView) AnnounceExcerpts(mvcc.ExcerptFilter) {}

func (v *keyView) ScanLocks(mvcc.ScanLocksOptions, func([]byte, *mvcc.Lock) bool) error {
	return errors.ErrUnsupported
}

func (v *keyView) pushChange(key []byte, change mvcc.Change) {
	state, _ := v.getState(key) // A write waits for nothing once it has its latches.
	v.undoLog = append(v.undoLog, state.PushChange(change))
}

func (v *keyView) PutLock(key []byte, lock *mvcc.Lock) {
	v.pushChange(key, mvcc.Change{IsLock: true, Lock: lock})
}

func (v *keyView) DeleteLock(key []byte) { v.pushChange(key, mvcc.Change{IsLock: true}) }

func (v *keyView) PutRecord(key []byte, record *mvcc.Record) {
	v.pushChange(key, mvcc.Change{CommitTS: record.CommitTS, Record: record})
}

func (v *keyView) DeleteRecord(key []byte, commitTS uint64) {
	v.pushChange(key, mvcc.Change{CommitTS: commitTS})
}

func (v *keyView) MarkPending(key []byte) (maxTS uint64) {
	e := v.command.findEntry(key)
	if e.pendingTS == 0 {
		e.pendingTS = v.shard.maxTS + 1
	}
	v.command.region.orderEntry(e)
	return v.shard.maxTS
}

func (v *keyView) GetSavepoint() mvcc.Savepoint { return mvcc.Savepoint(len(v.undoLog)) }

func (v *keyView) RollBackTo(savepoint mvcc.Savepoint) {
	for _, undo := range slices.Backward(v.undoLog[savepoint:]) {
		undo.Apply()
	}
	v.undoLog = v.undoLog[:savepoint]
}
