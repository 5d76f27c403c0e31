package engine

import "github.com/parvane/kvbridge/internal/adapter/engine/future"

// PendingWrite is a write that has begun to commit. The zero value is a write
// that needed no commit.
type PendingWrite struct {
	region  *Range
	outcome *future.Future
}

// IsZero reports whether the write needed no commit.
func (p PendingWrite) IsZero() bool {
	return p.outcome == nil
}

// Wait returns nil when the write is durable and visible.
func (p PendingWrite) Wait() error {
	if p.IsZero() {
		return nil
	}
	return p.region.engine.store.WaitForCommit(p.outcome)
}

// HasOutcome reports whether Wait would return without blocking.
func (p PendingWrite) HasOutcome() bool {
	return p.outcome.IsResolved() || p.region.engine.store.Lease.Context().Err() != nil
}
