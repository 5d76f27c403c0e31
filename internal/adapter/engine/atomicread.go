package engine

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxIssuedTSAge is how far Config.GetIssuedTimestamp is expected to lag. A greater lag only repeats scans.
const maxIssuedTSAge = 5 * time.Second

// openUndoSnapshot fixes the state that an atomic read shows: the writes that have begun to commit.
func (s *snapshot) openUndoSnapshot() error {
	s.store.OpenUndoSnapshot()
	err := s.waitForCommits()
	s.maxCommitTS = s.region.engine.maxCommitTS.Load()
	return err
}

// addUndoRecords follows MarkCommitting, so a read either waits for the write or has its records.
func (b *writeBatch) addUndoRecords() {
	b.region.engine.maxCommitTS.Raise(b.computeMaxCommitTS())
	b.region.tables.AddUndoRecords(b.keyspace, b.encoded.Updates, b.findState)
}

// undoPage follows the store read of a page of an atomic scan.
func (s *snapshot) undoPage(p *tables.Page) error {
	if final := s.region.final.Load(); final != nil {
		if !final.isUsable || !s.canOutliveRange || s.maxCommitTS > final.maxTS {
			return ErrRangeClosed
		}
		if s.final, p.Locks = final, final.listLocks(p.Span); p.IsReverse {
			slices.Reverse(p.Locks)
		}
	}
	return s.store.UndoPage(p)
}

// GetMaxCommitTS returns an upper bound of the commit timestamps in the engine's ranges.
func (e *Engine) GetMaxCommitTS() uint64 { return e.maxCommitTS.Load() }

// RaiseMaxCommitTS takes an upper bound of an earlier owner's commit timestamps, before its range is opened.
func (e *Engine) RaiseMaxCommitTS(commitTS uint64) { e.maxCommitTS.Raise(commitTS) }

func (b *writeBatch) computeMaxCommitTS() (commitTS uint64) {
	for _, state := range b.states {
		commitTS = max(commitTS, state.GetBufferedVersionTS())
	}
	return commitTS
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
	final := &finalState{isUsable: r.tables.HasUndoSnapshots() && !r.locks.IsSpilled && !r.hasUnknownOutcome,
		maxTS: r.engine.getIssuedMaxTS(), ownedTS: r.ownedTS, getIssuedTS: r.engine.config.GetIssuedTimestamp}
	r.locks.Visit(mvcc.Span{}, false, func(entry *lockEntry) bool {
		if entry.Lock != nil {
			final.locks = append(final.locks, locktable.KeyLock{Key: entry.Key, Lock: entry.Lock})
		}
		return final.isUsable
	})
	r.final.CompareAndSwap(nil, final)
	r.tables.SetFinal(true)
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
