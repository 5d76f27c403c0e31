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

// RollBackPessimisticSteps is PessimisticRollback for a prefix of keys, and returns its length. The entry limit
// applies to each of TiKV's steps, so the batch takes further steps only while all its writes are small.
func RollBackPessimisticSteps(b *Batch, request *kvrpcpb.PessimisticRollbackRequest, keys [][]byte) (keyCount int) {
	keyCount, byteCount := len(keys), 0
	for index, key := range keys {
		// A shared set is written again whole.
		if byteCount += len(key); byteCount >= sweepBatchBytes/2 || isShared(b.getLock(key)) {
			keyCount = min(len(keys), max(index-index%StepKeyCount, StepKeyCount))
			break
		}
	}
	PessimisticRollback(b, request, keys[:keyCount])
	return keyCount
}

// IsPessimisticRollbackTarget reports whether the request removes lock or one of
// its members.
func IsPessimisticRollbackTarget(request *kvrpcpb.PessimisticRollbackRequest, lock *mvcc.Lock) bool {
	own := findOwnLock(lock, request.StartVersion)
	return own != nil && own.Type == mvcc.LockPessimistic && own.ForUpdateTS <= request.ForUpdateTs
}
