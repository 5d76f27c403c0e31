package txn

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// HeartBeat extends the lifetime of the transaction's lock and returns its TTL.
func HeartBeat(b *Batch, request *kvrpcpb.TxnHeartBeatRequest) (uint64, error) {
	key := request.PrimaryLock
	lock := b.getLock(key)
	if findOwnLock(lock, request.StartVersion) == nil {
		return 0, newTxnNotFoundError(key, request.StartVersion)
	}
	if isShared(lock) {
		return 0, newPrimaryMismatchError(BuildLockInfo(key, lock))
	}
	extended := *lock
	extended.TTL = max(lock.TTL, request.AdviseLockTtl)
	if lock.Generation > 0 && !lock.UseAsyncCommit {
		extended.MinCommitTS = max(lock.MinCommitTS, request.MinCommitTs)
	}
	if extended.TTL != lock.TTL || extended.MinCommitTS != lock.MinCommitTS {
		b.updateLock(key, &extended)
	}
	return extended.TTL, nil
}
