package txn

import (
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

var lockOperations = [...]kvrpcpb.Op{
	mvcc.LockPut:         kvrpcpb.Op_Put,
	mvcc.LockDelete:      kvrpcpb.Op_Del,
	mvcc.LockLock:        kvrpcpb.Op_Lock,
	mvcc.LockPessimistic: kvrpcpb.Op_PessimisticLock,
	mvcc.LockShared:      kvrpcpb.Op_SharedLock,
}

// BuildLockInfo returns the wire form of the lock on key.
func BuildLockInfo(key []byte, lock *mvcc.Lock) *kvrpcpb.LockInfo {
	if isShared(lock) {
		info := &kvrpcpb.LockInfo{Key: key, LockType: kvrpcpb.Op_SharedLock}
		for _, member := range lock.Members {
			info.SharedLockInfos = append(info.SharedLockInfos, BuildLockInfo(key, member))
		}
		return info
	}
	return &kvrpcpb.LockInfo{
		PrimaryLock:     lock.Primary,
		LockVersion:     lock.StartTS,
		Key:             key,
		LockTtl:         lock.TTL,
		TxnSize:         lock.TxnSize,
		LockType:        lockOperations[lock.Type],
		LockForUpdateTs: lock.ForUpdateTS,
		UseAsyncCommit:  lock.UseAsyncCommit,
		MinCommitTs:     lock.MinCommitTS,
		Secondaries:     lock.Secondaries,
	}
}

// computeLockInfoBytes estimates the memory of info in a reply.
func computeLockInfoBytes(info *kvrpcpb.LockInfo) int {
	return (1+len(info.SharedLockInfos))*replyElementBytes + info.Size()
}

func isShared(lock *mvcc.Lock) bool {
	return lock != nil && lock.Type == mvcc.LockShared
}

// listMembers returns the members of a shared set, or else the lock itself.
func listMembers(lock *mvcc.Lock) []*mvcc.Lock {
	switch {
	case lock == nil:
		return nil
	case isShared(lock):
		return lock.Members
	}
	return []*mvcc.Lock{lock}
}

// findOwnLock returns the exclusive lock or the shared member of the transaction
// startTS, or nil.
func findOwnLock(lock *mvcc.Lock, startTS uint64) *mvcc.Lock {
	if isShared(lock) {
		if index, found := findMember(lock, startTS); found {
			return lock.Members[index]
		}
	} else if lock != nil && lock.StartTS == startTS {
		return lock
	}
	return nil
}

// findMember searches the members, which are sorted by start timestamp.
func findMember(set *mvcc.Lock, startTS uint64) (int, bool) {
	return slices.BinarySearchFunc(set.Members, startTS, func(member *mvcc.Lock, ts uint64) int {
		return cmp.Compare(member.StartTS, ts)
	})
}

// isExpired compares physical times only. The server's own clock never expires
// a lock. The sum wraps for a huge TTL, as it does in TiKV.
func isExpired(lock *mvcc.Lock, currentTS uint64) bool {
	return uint64(oracle.ExtractPhysical(lock.StartTS))+lock.TTL < uint64(oracle.ExtractPhysical(currentTS))
}

// buildCommitRecord returns the record that commits a prewrite lock.
func buildCommitRecord(lock *mvcc.Lock, commitTS uint64) *mvcc.Record {
	record := &mvcc.Record{
		Type: mvcc.RecordLock, StartTS: lock.StartTS, CommitTS: commitTS, TxnSource: lock.TxnSource, LastChange: lock.LastChange,
		// The record replaces the Rollback of a transaction that started at commitTS.
		HasOverlappedRollback: slices.Contains(lock.RollbackTS, commitTS),
	}
	switch lock.Type {
	case mvcc.LockPut:
		record.Type, record.Value = mvcc.RecordPut, lock.Value
	case mvcc.LockDelete:
		record.Type = mvcc.RecordDelete
	}
	return record
}
