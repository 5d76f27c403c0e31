package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// CheckSecondaryLocks returns the transaction's prewrite locks if every key has
// one. Otherwise the first key without one decides: its commit timestamp, or an
// empty response for a rollback. The caller has raised max_ts to the start timestamp.
func CheckSecondaryLocks(b *Batch, request *kvrpcpb.CheckSecondaryLocksRequest) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	response := &kvrpcpb.CheckSecondaryLocksResponse{}
	for _, key := range request.Keys {
		lock := b.getLock(key)
		if lock == nil || isShared(lock) || lock.StartTS != request.StartVersion || lock.Type == mvcc.LockPessimistic {
			commitTS, err := b.decideSecondary(key, lock, request.StartVersion)
			return &kvrpcpb.CheckSecondaryLocksResponse{CommitTs: commitTS}, err
		}
		info := BuildLockInfo(key, lock)
		response.Locks = append(response.Locks, info)
		b.reserveReply(computeLockInfoBytes(info))
	}
	return response, nil
}

// decideSecondary returns the commit timestamp on key, or else makes sure that
// the transaction can never prewrite it.
func (b *Batch) decideSecondary(key []byte, lock *mvcc.Lock, startTS uint64) (commitTS uint64, err error) {
	state := b.findTxnState(key, startTS)
	if lock != nil && !isShared(lock) && lock.StartTS == startTS {
		if state.isDecided() && !lock.IsLockedWithConflict {
			// TiKV panics here. client-go would take a key error for a rollback.
			return 0, regionerror.NewMessage("transaction %d has both a pessimistic lock and a record on one key", startTS)
		}
		b.releaseLock(key, lock, startTS, 0)
		lock = nil
	}
	if state.isCommitted {
		b.noteCommitted(startTS)
	} else if !state.isRolledBack {
		b.markRollbackOnLock(key, lock, startTS)
		b.putRollback(key, startTS, state, true)
		b.collapseRollback(key, startTS)
	}
	return state.commitTS, nil
}
