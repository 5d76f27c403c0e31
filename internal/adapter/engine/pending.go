package engine

// PendingWrite is a write that has begun to commit. The zero value is a write
// that needed no commit.
type PendingWrite struct {
	region *Range
	write  *write
}

// IsZero reports whether the write needed no commit.
func (p PendingWrite) IsZero() bool {
	return p.write == nil
}

// Wait returns nil when the write is durable and visible.
func (p PendingWrite) Wait() error {
	if p.IsZero() {
		return nil
	}
	return p.region.waitForOutcome(p.write)
}

// HasOutcome reports whether Wait would return without blocking.
func (p PendingWrite) HasOutcome() bool {
	return p.write.isReleased.Load() || p.region.engine.lease.Context().Err() != nil
}
