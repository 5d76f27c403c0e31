package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// IsDivided reports whether request can be a part of a one-phase commit that client-go has
// divided after a region error. The whole request may have committed before that.
func IsDivided(request *kvrpcpb.PrewriteRequest) bool {
	return request.TxnSize == MaxTimestamp && (request.MaxCommitTs != 0 || request.UseAsyncCommit || request.TryOnePc)
}

// findDividedCommit returns the timestamp at which the transaction of a divided prewrite has committed, or 0.
// It is looked for only if err or p.lockErrors has a key error. TiKV never does, so a conflict on a key that is only checked fails a committed transaction.
func (p *prewriter) findDividedCommit(mutations []*kvrpcpb.Mutation, err *failure) (commitTS uint64) {
	if err == nil && len(p.lockErrors) == 0 || err != nil && (err.keyError == nil || err.keyError.AlreadyExist != nil) {
		return 0
	}
	if slices.ContainsFunc(mutations, func(m *kvrpcpb.Mutation) bool { return !p.region.Contains(EncodeKey(m.Key)) }) {
		p.result.Unspecified = "a divided prewrite has a key outside its region"
		return 0
	}
	isCheck := func(m *kvrpcpb.Mutation) bool { return m.Op == kvrpcpb.Op_CheckNotExists }
	if slices.ContainsFunc(mutations, func(m *kvrpcpb.Mutation) bool { return isCheck(m) && string(m.Key) == p.template.primary }) {
		return 0
	}
	index := slices.IndexFunc(mutations, func(m *kvrpcpb.Mutation) bool { return !isCheck(m) })
	if index < 0 {
		p.result.UnsafeReason = "a divided prewrite fails on a key that holds no record of its transaction's outcome"
		return p.checkPrimaryKey(err == nil && !p.hasMetNewerLock())
	}
	if commitTS = p.keys[string(mutations[index].Key)].records.findOutcome(p.template.startTS).commitTS; commitTS != 0 {
		p.result.UnsafeReason = "a divided prewrite of a committed transaction fails"
	}
	return commitTS
}

// checkPrimaryKey asks the leader of the primary key for the transaction's commit_ts. Unless
// client-go would retry the prewrite, that rolls back a transaction without a primary lock.
func (p *prewriter) checkPrimaryKey(isRetried bool) (commitTS uint64) {
	primary := []byte(p.template.primary)
	locks := p.keys[p.template.primary].locks
	if _, hasOwn := locks.findMember(p.template.startTS); !isRetried || locks.isShared && hasOwn {
		return p.checkKeyOnLeader(primary, p.template.startTS).CommitTs
	}
	var response kvrpcpb.CheckTxnStatusResponse
	p.runOnLeader(primary, func(leader *execution) *failure {
		return leader.checkTxnStatus(&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: primary, LockTs: p.template.startTS}, &response)
	})
	return response.CommitVersion
}

// hasMetNewerLock reports whether a key is locked by a transaction that started later, which client-go takes for a conflict.
func (p *prewriter) hasMetNewerLock() bool {
	return slices.ContainsFunc(p.lockErrors, func(keyError *kvrpcpb.KeyError) bool {
		return slices.ContainsFunc(p.keys[string(keyError.Locked.Key)].locks.members, func(l lock) bool { return l.startTS > p.template.startTS })
	})
}
