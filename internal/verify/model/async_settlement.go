package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// checkSecondaryLocks reports the locks of a pessimistic async commit only once its client can no longer roll the
// primary key back. On TiKV that rollback can race with the resolver, which then commits a part of the transaction.
func (e *execution) checkSecondaryLocks(request *kvrpcpb.CheckSecondaryLocksRequest, response *kvrpcpb.CheckSecondaryLocksResponse) *failure {
	if err := e.checkListedLocks(request, response); err != nil {
		return err
	}
	needsNoSettlement := func(l *kvrpcpb.LockInfo) bool { return !l.UseAsyncCommit || l.LockForUpdateTs == 0 }
	if e.UsesTiKVAsyncCommit || e.call.Variation.IgnoresOtherKeys || len(response.Locks) == 0 || slices.ContainsFunc(response.Locks, needsNoSettlement) {
		return nil
	}
	if e.settleAsyncCommit(response.Locks[0].PrimaryLock, request.StartVersion) {
		response.Locks = nil
	}
	return nil
}

// settleAsyncCommit commits the primary key if every key of the transaction has an async-commit lock.
func (e *execution) settleAsyncCommit(primary []byte, startTS uint64) (isRolledBack bool) {
	status := e.checkKeyOnLeader(primary, startTS)
	if len(status.Locks) == 0 || !status.Locks[0].UseAsyncCommit {
		return len(status.Locks) == 0 && status.CommitTs == 0
	}
	commitTS, hasFallenBack := status.Locks[0].MinCommitTs, false
	for _, key := range status.Locks[0].Secondaries {
		secondary := e.checkKeyOnLeader(key, startTS)
		if len(secondary.Locks) == 0 {
			return secondary.CommitTs == 0
		}
		commitTS, hasFallenBack = max(commitTS, secondary.Locks[0].MinCommitTs), hasFallenBack || !secondary.Locks[0].UseAsyncCommit
	}
	if !hasFallenBack {
		e.runOnLeader(primary, func(leader *execution) *failure {
			return leader.commit(&kvrpcpb.CommitRequest{Keys: [][]byte{primary}, StartVersion: startTS, CommitVersion: commitTS}, &kvrpcpb.CommitResponse{})
		})
	}
	return false
}
