package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// PessimisticRollback removes the transaction's pessimistic locks on keys, up to
// the request's for_update_ts. It leaves no record.
func PessimisticRollback(b *Batch, request *kvrpcpb.PessimisticRollbackRequest, keys [][]byte) {
	// changes holds the index of each shared set's change, so that a repeated key copies no set.
	var changes map[*mvcc.Lock]int
	for _, key := range keys {
		lock := b.getLock(key)
		if index, isRepeated := changes[lock]; isRepeated {
			b.locks = append(b.locks, LockChange{Key: key, Lock: b.locks[index].Lock, StartTS: request.StartVersion})
		} else if IsPessimisticRollbackTarget(request, lock) {
			if isShared(lock) {
				setLazily(&changes, lock, len(b.locks))
			}
			b.releaseLock(key, lock, request.StartVersion, 0)
		}
	}
}

// IsPessimisticRollbackTarget reports whether the request removes lock or one of
// its members.
func IsPessimisticRollbackTarget(request *kvrpcpb.PessimisticRollbackRequest, lock *mvcc.Lock) bool {
	own := findOwnLock(lock, request.StartVersion)
	return own != nil && own.Type == mvcc.LockPessimistic && own.ForUpdateTS <= request.ForUpdateTs
}
