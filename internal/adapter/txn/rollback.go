package txn

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// rollbackMode distinguishes the two families of rollback.
type rollbackMode uint8

const (
	// collapsing rollbacks remove the previous unprotected Rollback record, and
	// leave an unprotected one where the transaction had no lock.
	collapsing rollbackMode = iota
	// protecting rollbacks remove nothing, and leave a protected record there.
	protecting
)

// BatchRollback rolls the transaction back on each key, whatever its TTL.
func BatchRollback(b *Batch, request *kvrpcpb.BatchRollbackRequest) error {
	return b.rollBackKeys(request.Keys, request.StartVersion)
}

func (b *Batch) rollBackKeys(keys [][]byte, startTS uint64) error {
	b.prefetchHistory(startTS)
	for _, key := range keys {
		if err := b.rollBackKey(key, startTS, collapsing); err != nil {
			return err
		}
	}
	return nil
}

func (b *Batch) rollBackKey(key []byte, startTS uint64, mode rollbackMode) *KeyError {
	lock := b.getCurrentLock(key)
	if findOwnLock(lock, startTS) != nil {
		return b.rollBackLock(key, lock, startTS, mode)
	}
	state := b.findTxnState(key, startTS)
	if state.isCommitted {
		return newCommittedError(key, startTS, state.commitTS)
	}
	if !state.isRolledBack {
		b.rollBackMissingLock(key, lock, startTS, state, mode)
	}
	return nil
}

// rollBackLock rolls back the lock that the transaction startTS holds in lock.
func (b *Batch) rollBackLock(key []byte, lock *mvcc.Lock, startTS uint64, mode rollbackMode) *KeyError {
	state := b.findTxnState(key, startTS)
	if state.isCommitted {
		// TiKV panics here.
		return newCommittedError(key, startTS, state.commitTS)
	}
	if !state.isRolledBack {
		if isShared(lock) && bytes.Equal(key, findOwnLock(lock, startTS).Primary) {
			// TiKV panics here.
			return NewInvalidRequestError("transaction %d holds a shared lock on its primary key", startTS)
		}
		// The record on the primary key decides the transaction, and a flush can
		// arrive arbitrarily late, so neither may be collapsed.
		isProtected := !isShared(lock) && (bytes.Equal(key, lock.Primary) || lock.Generation > 0)
		b.putRollback(key, startTS, state, isProtected)
		if mode == collapsing {
			b.collapseRollback(key, startTS)
		}
	}
	b.releaseLock(key, lock, startTS, 0)
	b.locks[len(b.locks)-1].removesValue = !state.isRolledBack && lock.Value.Len() > maxShortValueBytes
	return nil
}

// rollBackMissingLock blocks a late prewrite of an undecided transaction.
// foreignLock is the key's lock, if any.
func (b *Batch) rollBackMissingLock(key []byte, foreignLock *mvcc.Lock, startTS uint64, state txnState, mode rollbackMode) {
	if mode == collapsing {
		b.collapseRollback(key, startTS)
	} else if state.overlapped == nil {
		b.markRollbackOnLock(key, foreignLock, startTS)
	}
	b.putRollback(key, startTS, state, mode == protecting)
}

// markRollbackOnLock preserves a protected rollback that foreignLock's commit
// could overwrite: only a computed commit timestamp can equal a start timestamp.
func (b *Batch) markRollbackOnLock(key []byte, foreignLock *mvcc.Lock, startTS uint64) {
	if foreignLock == nil || !foreignLock.UseAsyncCommit || startTS < foreignLock.MinCommitTS {
		return
	}
	marked := *foreignLock
	marked.RollbackTS = append(slices.Clone(foreignLock.RollbackTS), startTS)
	b.updateLock(key, &marked)
}

// putRollback writes the Rollback record. If another transaction committed at
// startTS, its record stays and carries a protected rollback as a flag.
func (b *Batch) putRollback(key []byte, startTS uint64, state txnState, isProtected bool) {
	if state.overlapped == nil {
		b.putRecord(key, &mvcc.Record{Type: mvcc.RecordRollback, StartTS: startTS, CommitTS: startTS, IsProtected: isProtected})
	} else if isProtected {
		flagged := *state.overlapped
		flagged.HasOverlappedRollback = true
		b.putRecord(key, &flagged)
	}
}

func (b *Batch) collapseRollback(key []byte, startTS uint64) {
	previous := b.seekRecord(key, startTS)
	if previous != nil && previous.Type == mvcc.RecordRollback && !previous.IsProtected {
		b.records = append(b.records, recordChange{key: key, commitTS: previous.CommitTS})
	}
}
