package txn

import (
	"errors"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// ErrOutcomeCollected has no wire form, so it fails the transport, and client-go reports an undetermined result.
var ErrOutcomeCollected = errors.New("outcome of a retried async or one-phase commit is unknown: start_ts is below the GC safe point")

// isBelowSafePoint reports whether the transaction's commit or rollback record may have been
// collected. A delayed duplicate then cannot be told from a first request.
func (b *Batch) isBelowSafePoint(startTS uint64) bool {
	return b.inputs.MaxCollectedTS != 0 && startTS <= b.inputs.MaxCollectedTS
}

// checkSafePoint refuses a new lock below the safe point. CheckNotExists is exempt:
// it writes nothing, and an async commit can succeed without it.
func (k *keyPrewrite) checkSafePoint() *KeyError {
	hasExpectedLock := k.own != nil && k.expectsPessimisticLock()
	if !k.isBelowSafePoint(k.request.StartVersion) || hasExpectedLock || k.mutation.Op == kvrpcpb.Op_CheckNotExists {
		return nil
	}
	return newBelowSafePointError(k.key, k.request.StartVersion)
}

// resolveBelowSafePoint returns the result of a command after checkSafePoint's refusal of one key.
// That is refusal only if no earlier attempt can have committed the transaction.
func (p *prewriter) resolveBelowSafePoint(refusal *KeyError) error {
	for _, key := range p.keys {
		if p.adoptOwnCommit(key) {
			return nil
		}
	}
	if p.request.Context.GetIsRetryRequest() && (p.request.UseAsyncCommit || p.request.TryOnePc) {
		return ErrOutcomeCollected
	}
	return refusal
}
