package txn

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// Cleanup rolls the transaction back on one key if its lock has expired or is
// missing. It returns the commit timestamp of a committed transaction. The caller
// has raised max_ts to the start timestamp.
func Cleanup(b *Batch, request *kvrpcpb.CleanupRequest) (commitTS uint64, err error) {
	lock := b.getLock(request.Key)
	own := findOwnLock(lock, request.StartVersion)
	if own != nil && request.CurrentTs != 0 && !isExpired(own, request.CurrentTs) {
		return 0, NewLockedError(BuildLockInfo(request.Key, lock))
	}
	keyError := b.rollBackKey(request.Key, request.StartVersion, protecting)
	switch {
	case keyError == nil:
		return 0, nil
	case keyError.kind == kindCommitted && own == nil:
		return keyError.commitTS, nil
	}
	return 0, keyError
}
