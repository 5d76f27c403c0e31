package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/undolog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// An atomic read shows the writes that had begun to commit when it started. It waits for those.
// Each later write first adds the heads and locks that it replaces to the range's undo log, which
// the read applies after each store read. So it needs no common store version and delays no write.

// maxUndoBytes bounds the undo logs of an engine.
const maxUndoBytes = 256 << 20

// maxIssuedTSAge is how far Config.GetIssuedTimestamp is expected to lag. A greater lag only repeats scans.
const maxIssuedTSAge = 5 * time.Second

// openUndoSnapshot fixes the state that the read shows. The caller closes s.undo, also after an error.
func (s *snapshot) openUndoSnapshot() error {
	s.undo = s.region.undoLog.OpenSnapshot()
	err := s.waitForCommits()
	s.maxCommitTS = s.region.engine.maxCommitTS.Load()
	return err
}

// addUndoRecords follows the setting of isCommitting, so a read either waits for the write or has its records.
func (w *writer) addUndoRecords() {
	r := w.region
	r.engine.maxCommitTS.Raise(w.computeMaxCommitTS())
	if !r.undoLog.HasSnapshots() {
		return
	}
	records := make([]undolog.Record, 0, 2*len(w.batch.Updates))
	for _, update := range w.batch.Updates {
		state := w.findState(update.Key)
		if update.HasHeadChange {
			records = append(records, undolog.Record{StoreKey: mvcc.HeadKey(w.keyspace, update.Key), Head: state.GetStoredHead()})
		}
		if update.HasLockChange {
			records = append(records, undolog.Record{StoreKey: mvcc.LockKey(update.Key), Lock: state.GetStoredLock()})
		}
	}
	r.undoLog.AddWrite(records)
}

// GetMaxCommitTS returns an upper bound of the commit timestamps in the engine's ranges.
func (e *Engine) GetMaxCommitTS() uint64 { return e.maxCommitTS.Load() }

// RaiseMaxCommitTS takes an upper bound of an earlier owner's commit timestamps, before its range is opened.
func (e *Engine) RaiseMaxCommitTS(commitTS uint64) { e.maxCommitTS.Raise(commitTS) }

func (w *writer) computeMaxCommitTS() (commitTS uint64) {
	for _, state := range w.states {
		commitTS = max(commitTS, state.GetBufferedVersionTS())
	}
	return commitTS
}

func translateUndoError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

// findUndoRecord follows the point read of storeKey. It returns nil if that read's result is valid.
func (k *keyReader) findUndoRecord(storeKey []byte) (*undolog.Record, error) {
	if k.undo == nil {
		return nil, nil
	} else if k.region.final.Load() != nil {
		return nil, ErrRangeClosed
	}
	record, err := k.undo.FindRecord(storeKey)
	return record, translateUndoError(err)
}

// undoPage follows the store read of a page, and reverts its heads and locks to the snapshot.
func (it *iterator) undoPage(p *page, heads []kv.Pair) ([]kv.Pair, error) {
	s, isReverse := it.snapshot, it.options.Reverse
	if final := s.region.final.Load(); final != nil {
		if !final.isUsable || !s.canOutliveRange || s.maxCommitTS > final.maxTS {
			return nil, ErrRangeClosed
		}
		if s.final, p.locks = final, final.listLocks(p.span); isReverse {
			slices.Reverse(p.locks)
		}
	}
	if s.keyspace == mvcc.Transactional {
		records, err := s.undo.ListRecords(mvcc.LockRange(p.span))
		if err != nil {
			return nil, translateUndoError(err)
		}
		p.locks = applyUndoRecords(p.locks, records, isReverse, func(item locktable.KeyLock) []byte { return item.Key },
			func(record *undolog.Record) (locktable.KeyLock, bool) {
				return locktable.KeyLock{Key: mvcc.UserKey(record.StoreKey), Lock: record.Lock}, record.Lock != nil
			})
	}
	if it.locksOnly {
		return nil, nil
	}
	records, err := s.undo.ListRecords(mvcc.HeadRange(s.keyspace, p.span))
	return applyUndoRecords(heads, records, isReverse, func(pair kv.Pair) []byte { return mvcc.UserKey(pair.Key) },
		func(record *undolog.Record) (kv.Pair, bool) {
			return kv.Pair{Key: record.StoreKey, Value: record.Head}, len(record.Head) > 0
		}), translateUndoError(err)
}

// applyUndoRecords merges items, which are in scan order, with the ascending records. convert reports false for an absent key.
func applyUndoRecords[Item any](
	items []Item, records []*undolog.Record, isReverse bool, getKey func(Item) []byte, convert func(*undolog.Record) (Item, bool),
) []Item {
	if len(records) == 0 {
		return items
	}
	direction := 1
	if isReverse {
		direction = -1
		slices.Reverse(records)
	}
	merged := make([]Item, 0, len(items))
	for _, record := range records {
		key := mvcc.UserKey(record.StoreKey)
		for ; len(items) > 0 && direction*bytes.Compare(getKey(items[0]), key) <= 0; items = items[1:] {
			if !bytes.Equal(getKey(items[0]), key) {
				merged = append(merged, items[0])
			}
		}
		if item, isPresent := convert(record); isPresent {
			merged = append(merged, item)
		}
	}
	return append(merged, items...)
}

// finalState lets an atomic scan recognize the versions of later ranges, for which it has no undo
// records. Such a version either commits one of locks, or was prewritten after the range had closed.
// Its commit timestamp is then above maxTS, which placement had issued before.
type finalState struct {
	// isUsable is false if the range's locks or the outcome of a write are unknown.
	isUsable bool
	maxTS    uint64
	ownedTS  uint64
	// getIssuedTS is Config.GetIssuedTimestamp.
	getIssuedTS func() uint64
	// locks are in ascending order.
	locks []locktable.KeyLock
}

// getIssuedMaxTS limits max_ts, which a request can raise ahead of placement, to a timestamp that placement has issued.
func (e *Engine) getIssuedMaxTS() uint64 {
	if e.config.GetIssuedTimestamp == nil {
		return e.GetMaxTS()
	}
	return min(e.GetMaxTS(), e.config.GetIssuedTimestamp())
}

// captureFinalState follows the last write of a closed range.
func (r *Range) captureFinalState() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	final := &finalState{isUsable: r.undoLog.HasSnapshots() && !r.locks.IsSpilled && !r.hasUnknownOutcome,
		maxTS: r.engine.getIssuedMaxTS(), ownedTS: r.ownedTS, getIssuedTS: r.engine.config.GetIssuedTimestamp}
	r.locks.Visit(mvcc.Span{}, false, func(entry *lockEntry) bool {
		if entry.Lock != nil {
			final.locks = append(final.locks, locktable.KeyLock{Key: entry.Key, Lock: entry.Lock})
		}
		return final.isUsable
	})
	r.final.CompareAndSwap(nil, final)
}

func (f *finalState) findLockIndex(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(f.locks, key, func(item locktable.KeyLock, key []byte) int { return bytes.Compare(item.Key, key) })
}

func (f *finalState) listLocks(span mvcc.Span) (locks []locktable.KeyLock) {
	for index, _ := f.findLockIndex(span.Start); index < len(f.locks) && span.Contains(f.locks[index].Key); index++ {
		locks = append(locks, f.locks[index])
	}
	return locks
}

// commitsLock reports whether version replaced a lock that key had when the range closed.
func (f *finalState) commitsLock(key []byte, version *mvcc.Record) bool {
	index, isFound := f.findLockIndex(key)
	return isFound && f.locks[index].Lock.Type != mvcc.LockPessimistic && f.locks[index].Lock.StartTS == version.StartTS
}

func (f *finalState) isAheadOfPlacement(ts uint64) bool {
	return f.getIssuedTS != nil && ts > f.getIssuedTS()+oracle.ComposeTS(maxIssuedTSAge.Milliseconds(), 0)
}

// loadVersions is mvcc.LoadVersions without the versions of later ranges. It fails at a version above
// maxTS that started before ownedTS or is still ahead of placement, because an earlier owner may have committed it.
func (f *finalState) loadVersions(store mvcc.StoreReader, states []*mvcc.KeyState, ts uint64) error {
	isAmbiguous := false
	err := mvcc.LoadVersions(store, states, ts, func(key []byte, version *mvcc.Record) bool {
		if version.CommitTS <= f.maxTS {
			return f.commitsLock(key, version)
		}
		if version.StartTS < f.ownedTS || f.isAheadOfPlacement(version.CommitTS) {
			index, isLocked := f.findLockIndex(key)
			isAmbiguous = isAmbiguous || !isLocked || f.locks[index].Lock.StartTS != version.StartTS
		}
		return true
	})
	if err == nil && isAmbiguous {
		return ErrRangeClosed
	}
	return err
}

// verifyNotCollected fails if garbage collection may have removed a version because a later range had superseded it.
func (f *finalState) verifyNotCollected(ctx context.Context, getSafePoint func(context.Context) (uint64, error)) error {
	safePoint, err := getSafePoint(ctx)
	if err != nil || safePoint > f.maxTS || slices.ContainsFunc(f.locks, func(item locktable.KeyLock) bool {
		return (item.Lock.Type == mvcc.LockPut || item.Lock.Type == mvcc.LockDelete) && item.Lock.StartTS < safePoint
	}) {
		return ErrRangeClosed
	}
	return nil
}

// verifyNoFutureCommit fails if an earlier owner may have committed above maxTS.
func (f *finalState) verifyNoFutureCommit(ctx context.Context, readFutureCommitTS func(context.Context) (uint64, error)) error {
	if readFutureCommitTS == nil {
		return nil
	}
	if commitTS, err := readFutureCommitTS(ctx); err != nil || commitTS > f.maxTS {
		return ErrRangeClosed
	}
	return nil
}
