package model

import (
	"bytes"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// maxUnsortedMutationCount is the largest optimistic prewrite that is checked
// in request order.
const maxUnsortedMutationCount = 12

const pessimisticLockNotFound = "PessimisticLockNotFound"

// prewriter runs Prewrite and Flush.
type prewriter struct {
	*execution
	// template holds the lock fields that the request sets for every key.
	template       lock
	assertionLevel kvrpcpb.AssertionLevel
	maxCommitTS    uint64
	secondaries    []string

	isRetry, skipsConstraintCheck bool
	// A fallback to two-phase commit clears both flags for the later keys.
	usesAsyncCommit, usesOnePhase bool
	// onePhaseLocks become commit records unless a later key falls back.
	onePhaseLocks []onePhaseLock
	minCommitTS   uint64
	lockErrors    []*kvrpcpb.KeyError
	// raisedTS is the highest result of Variation.RaiseMinCommitTS so far. It does not raise
	// max_ts, because after a lost response nothing shows which store has chosen it.
	raisedTS uint64
	// guardedKeys holds the keys that have been given a commit timestamp.
	guardedKeys map[string]bool
}

type onePhaseLock struct {
	key                string
	lock               lock
	hadPessimisticLock bool
}

type mutation struct {
	*kvrpcpb.Mutation
	action              kvrpcpb.PrewriteRequest_PessimisticAction
	expectedForUpdateTS *uint64
}

func (e *execution) prewrite(request *kvrpcpb.PrewriteRequest, response *kvrpcpb.PrewriteResponse) *failure {
	mutations, err := e.beginPrewrite(request.Mutations, func(mutations []mutation) []mutation {
		if request.ForUpdateTs == 0 {
			return mutations
		}
		mutations = mutations[:min(len(mutations), len(request.PessimisticActions))]
		for index := range mutations {
			mutations[index].action = request.PessimisticActions[index]
		}
		return mutations
	})
	if err != nil {
		return err
	}
	p := &prewriter{
		execution: e,
		template: lock{
			primary: string(request.PrimaryLock), startTS: request.StartVersion, forUpdateTS: request.ForUpdateTs,
			minCommitTS: request.MinCommitTs, ttl: request.LockTtl, txnSize: request.TxnSize, txnSource: e.context.TxnSource,
		},
		assertionLevel: request.AssertionLevel, maxCommitTS: request.MaxCommitTs, secondaries: toStrings(request.Secondaries),
		skipsConstraintCheck: request.SkipConstraintCheck, usesAsyncCommit: request.UseAsyncCommit, usesOnePhase: request.TryOnePc,
		guardedKeys: map[string]bool{},
	}
	if p.usesAsyncCommit && !p.usesOnePhase && !p.isPessimistic() && p.maxCommitTS != 0 && !e.UsesTiKVAsyncCommit {
		// Every new lock falls back. A client that sends no max_commit_ts expects no fallback.
		p.maxCommitTS = 1
	}
	if p.isPessimistic() {
		err = p.preparePessimistic(mutations, request.ForUpdateTsConstraints)
	} else {
		err = p.prepareOptimistic(mutations)
	}
	if err == nil {
		err = p.prewriteKeys(mutations)
		if IsDivided(request) && !e.call.Variation.IgnoresOtherKeys {
			if commitTS := p.findDividedCommit(request.Mutations[:len(mutations)], err); commitTS != 0 {
				err = nil
				p.adoptCommit(commitTS)
			}
		}
	}
	if err != nil {
		return err
	}
	return p.completeResponse(response)
}

func (e *execution) flush(request *kvrpcpb.FlushRequest, response *kvrpcpb.FlushResponse) *failure {
	mutations, err := e.beginPrewrite(request.Mutations, slices.Clip)
	if err != nil {
		return err
	}
	if request.Generation == 0 {
		return newOtherAbort(txnLayer, "generation should be greater than 0 for Flush requests")
	}
	p := &prewriter{
		execution: e,
		template: lock{
			primary: string(request.PrimaryKey), startTS: request.StartTs, minCommitTS: request.StartTs + 1,
			ttl: request.LockTtl, txnSize: MaxTimestamp, generation: request.Generation, txnSource: e.context.TxnSource,
		},
		assertionLevel: request.AssertionLevel,
	}
	if err := p.prewriteKeys(mutations); err != nil {
		return err
	}
	// Unlike a prewrite, a flush that meets locks still writes its other keys.
	response.Errors = p.lockErrors
	return e.apply()
}

// beginPrewrite checks the mutations that selectMutations keeps, and the region.
func (e *execution) beginPrewrite(requested []*kvrpcpb.Mutation, selectMutations func([]mutation) []mutation) ([]mutation, *failure) {
	var mutations []mutation
	for _, m := range requested {
		switch m.Op {
		case kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert, kvrpcpb.Op_CheckNotExists, kvrpcpb.Op_SharedLock:
			mutations = append(mutations, mutation{Mutation: m})
		default:
			return nil, newPanic("a mutation's op does not fit the command")
		}
	}
	mutations = selectMutations(mutations)
	return mutations, e.beginLocking(requested[:len(mutations)])
}

// beginLocking runs the checks of the commands that create locks.
func (e *execution) beginLocking(mutations []*kvrpcpb.Mutation) *failure {
	if err := e.checkAPIVersion(); err != nil {
		return err
	}
	for _, m := range mutations {
		if size := measureKey(string(m.Key)); size > maxEncodedKeyBytes {
			return newKeyTooLarge(size)
		}
	}
	return e.beginWrite(len(mutations))
}

func (p *prewriter) isPessimistic() bool { return p.template.forUpdateTS != 0 }

func (p *prewriter) computesCommitTS() bool { return p.usesAsyncCommit || p.usesOnePhase }

func (p *prewriter) preparePessimistic(mutations []mutation, constraints []*kvrpcpb.PrewriteRequest_ForUpdateTSConstraint) *failure {
	for _, constraint := range constraints {
		if int(constraint.Index) >= len(mutations) {
			return newOtherAbort(txnLayer, "prewrite request invalid: for_update_ts constraint set for index %d while %d mutations were given",
				constraint.Index, len(mutations))
		}
		mutations[constraint.Index].expectedForUpdateTS = &constraint.ExpectedForUpdateTs
	}
	isCachedAsCommitted := p.cachedStatuses[storeTransaction{p.call.StoreID, p.template.startTS}]
	if p.call.Variation.SharesStatusCache {
		for id, isCommitted := range p.cachedStatuses {
			isCachedAsCommitted = isCachedAsCommitted || (isCommitted && id.startTS == p.template.startTS)
		}
	}
	p.isRetry = p.context.IsRetryRequest || (isCachedAsCommitted && !p.call.Variation.MissesStatusCache)
	if !p.isRetry && !p.call.Variation.MissesStatusCache && slices.ContainsFunc(mutations, p.isCommittedWithoutLock) {
		p.isRetry = true
		p.result.UnsafeReason = "a prewrite follows its own commit on a store that has not cached it, and is applied twice"
	}
	return nil
}

// isCommittedWithoutLock reports whether the transaction has committed a key that needs no pessimistic lock.
func (p *prewriter) isCommittedWithoutLock(m mutation) bool {
	return m.action == skipPessimisticCheck && p.keys[string(m.Key)].records.findOutcome(p.template.startTS).commitTS > p.template.forUpdateTS
}

// prepareOptimistic sorts a large request, and skips its constraint checks if
// no record lies between its first and last key.
func (p *prewriter) prepareOptimistic(mutations []mutation) *failure {
	if len(mutations) <= maxUnsortedMutationCount {
		return nil
	}
	slices.SortStableFunc(mutations, func(a, b mutation) int { return bytes.Compare(a.Key, b.Key) })
	first, last := string(mutations[0].Key), string(mutations[len(mutations)-1].Key)
	if !slices.ContainsFunc(p.listRegionKeys(first, last+"\x00"), func(key string) bool { return len(p.keys[key].records) > 0 }) {
		p.skipsConstraintCheck = true
	}
	return p.region.checkSeek(encodeKey(first))
}

// prewriteKeys combines the results of the keys. Lock errors accumulate, the
// first assertion failure waits for the end, and any other error stops at once.
func (p *prewriter) prewriteKeys(mutations []mutation) *failure {
	var assertionFailure *failure
	for _, m := range mutations {
		minCommitTS, isTooLate, err := p.prewriteKey(m)
		if isTooLate || p.mayBeCausedByOwnCommit(err) {
			if commitTS := p.keys[string(m.Key)].records.findOutcome(p.template.startTS).commitTS; commitTS != 0 {
				p.adoptCommit(commitTS)
				return nil
			}
		}
		switch {
		case err == nil && p.computesCommitTS() && minCommitTS == 0:
			p.fallBackToTwoPhase()
		case err == nil:
			p.minCommitTS = max(p.minCommitTS, minCommitTS)
		case err.keyError.GetLocked() != nil:
			p.lockErrors = append(p.lockErrors, err.keyError)
		case err.keyError.GetAssertionFailed() == nil:
			return err
		case assertionFailure == nil:
			assertionFailure = err
		}
	}
	return assertionFailure
}

// adoptCommit makes the request succeed without a write, as a retry of the commit at commitTS.
func (p *prewriter) adoptCommit(commitTS uint64) {
	p.batch, p.onePhaseLocks, p.lockErrors, p.minCommitTS = batch{}, nil, nil, commitTS
}

func (p *prewriter) mayBeCausedByOwnCommit(err *failure) bool {
	return err != nil && (err.keyError.GetLocked() != nil ||
		err.keyError.GetConflict().GetConflictCommitTs() > p.template.startTS ||
		strings.Contains(err.keyError.GetAbort(), pessimisticLockNotFound))
}

// fallBackToTwoPhase leaves the earlier keys their async flag and min_commit_ts.
func (p *prewriter) fallBackToTwoPhase() {
	for _, pending := range p.onePhaseLocks {
		p.putPrewriteLock(pending.key, pending.lock, !pending.hadPessimisticLock)
	}
	p.usesAsyncCommit, p.usesOnePhase, p.onePhaseLocks = false, false, nil
}

func (p *prewriter) putPrewriteLock(key string, l lock, isNew bool) {
	if isNew {
		p.putNewLocks(key, newExclusiveSet(l))
	} else {
		p.putLocks(key, newExclusiveSet(l))
	}
}

func (p *prewriter) completeResponse(response *kvrpcpb.PrewriteResponse) *failure {
	if p.usesAsyncCommit {
		response.MinCommitTs = p.minCommitTS
	}
	if response.Errors = p.lockErrors; len(p.lockErrors) > 0 {
		return nil
	}
	for _, pending := range p.onePhaseLocks {
		p.putCommit(pending.key, pending.lock, p.minCommitTS)
		if pending.hadPessimisticLock {
			p.unlock(pending.key, lockSet{}, pending.lock.startTS, p.minCommitTS)
		}
	}
	p.isOnePhase = p.usesOnePhase
	err := p.apply()
	if err == nil && p.usesOnePhase {
		response.OnePcCommitTs = p.minCommitTS
		p.cacheStatus(p.template.startTS, true)
	}
	return err
}
