package txn

import "fmt"

// Inputs is what a rule may know beyond the state of its latched keys.
type Inputs struct {
	// Commits knows the transactions that recently appeared in Effects.Committed.
	Commits interface{ IsKnownCommitted(startTS uint64) bool }
	// Records, unless nil, can tell without a store read that key has no commit or rollback record of the transaction startTS.
	Records interface {
		MayHaveRecord(key []byte, startTS uint64) bool
	}
	// UndecidedLocks may be nil.
	UndecidedLocks *UndecidedLocks
	// MaxCollectedTS is the greatest start timestamp whose records garbage collection may have removed, or 0.
	MaxCollectedTS uint64
	// IsSpanKnown means that IsSpanEmpty answers the SpanUnknownError of an earlier run.
	IsSpanKnown, IsSpanEmpty bool
}

// SpanUnknownError ends a rule whose answer depends on whether any key in
// [Start, End) has a record. The caller finds that out with HasRecords, without
// holding latches, and runs the rule again.
type SpanUnknownError struct {
	Start, End []byte
	regionID   uint64
}

func (e *SpanUnknownError) Error() string {
	return fmt.Sprintf("rule needs a scan of its key span in region %d", e.regionID)
}

// Effects is what a rule asks of its caller. The slices are valid until Batch.Reset.
type Effects struct {
	// MaxTS, unless 0, is a timestamp at which the rule has read. Even if the rule
	// failed, the caller must validate it and raise max_ts before it frees the latches.
	MaxTS uint64
	// LockChanges are the writes, in order, that can concern lock waiters.
	LockChanges []LockChange
	// Committed holds the start timestamps of the transactions found committed.
	Committed []uint64
	// MaxCommitTS is the greatest commit timestamp of the written Put and Delete records, or 0.
	MaxCommitTS uint64
}

// GetEffects returns the effects of the rule that has run on b.
func (b *Batch) GetEffects() Effects {
	effects := Effects{MaxTS: b.maxTS, LockChanges: b.locks, Committed: b.committed}
	for _, change := range b.records {
		if change.record != nil && change.record.IsVersion() {
			effects.MaxCommitTS = max(effects.MaxCommitTS, change.record.CommitTS)
		}
	}
	return effects
}
