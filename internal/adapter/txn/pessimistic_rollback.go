package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// PessimisticRollback removes the transaction's pessimistic locks on keys, up to
// the request's for_update_ts. It leaves no record.
func PessimisticRollback(b *Batch, request *kvrpcpb.PessimisticRollbackRequest, keys [][]byte) {
	for _, key := range keys {
		if lock := b.getLock(key); IsPessimisticRollbackTarget(request, lock) {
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
