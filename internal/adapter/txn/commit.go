package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Commit turns the transaction's locks on the request's keys into records.
func Commit(b *Batch, request *kvrpcpb.CommitRequest) error {
	if request.CommitVersion <= request.StartVersion {
		return newInvalidTxnTSOError(request.StartVersion, request.CommitVersion)
	}
	err := b.commitKeys(request.Keys, request.StartVersion, request.CommitVersion)
	if err != nil && b.isBelowSafePoint(request.StartVersion) {
		return b.resolveCommitBelowSafePoint(request, err)
	}
	return err
}

func (b *Batch) commitKeys(keys [][]byte, startTS, commitTS uint64) error {
	for _, key := range keys {
		if err := b.commitKey(key, startTS, commitTS); err != nil {
			return err
		}
	}
	b.noteCommitted(startTS)
	return nil
}

// noteCommitted takes effect before the write is durable. That is safe
// because a note only adds checks to later prewrites, and necessary because one
// of them can be next in line for the latch.
func (b *Batch) noteCommitted(startTS uint64) {
	if count := len(b.committed); count == 0 || b.committed[count-1] != startTS {
		b.committed = append(b.committed, startTS)
	}
}

func (b *Batch) commitKey(key []byte, startTS, commitTS uint64) error {
	return b.commitLock(key, b.getCurrentLock(key), startTS, commitTS)
}

// commitLock takes the current lock of key, which may be nil or foreign.
func (b *Batch) commitLock(key []byte, lock *mvcc.Lock, startTS, commitTS uint64) error {
	own := findOwnLock(lock, startTS)
	switch {
	case own == nil:
		if !b.findTxnState(key, startTS).isCommitted {
			return newTxnLockNotFoundError(key, startTS, commitTS)
		}
	case commitTS < own.MinCommitTS:
		return newCommitTSExpiredError(&kvrpcpb.CommitTsExpired{
			StartTs: startTS, AttemptedCommitTs: commitTS, Key: key, MinCommitTs: own.MinCommitTS})
	case own.Type == mvcc.LockPessimistic:
		// The key was locked but never prewritten, so it is not part of the commit.
		b.releaseLock(key, lock, startTS, 0)
	default:
		b.putRecord(key, buildCommitRecord(own, commitTS))
		b.releaseLock(key, lock, startTS, commitTS)
	}
	return nil
}
