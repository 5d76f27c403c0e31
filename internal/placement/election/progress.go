package election

import (
	"context"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrLeaseRolledBack means that the store holds an older lease record than this member has seen.
var ErrLeaseRolledBack = errors.New("the store has gone back in time")

// Progress is what the lease record says about the age of the store.
type Progress struct {
	// Sequence counts the writes of the record.
	Sequence uint64
	// Bound is at least the physical part of every timestamp ever returned.
	Bound int64
}

// ReadProgress reads the lease record at a fresh version.
func ReadProgress(ctx context.Context, db kv.DB) (Progress, error) {
	current, err := leaseCell.Load(ctx, db)
	return Progress{Sequence: current.Sequence, Bound: current.Bound}, err
}

// ReleaseLease frees the lease of a leader that does not run on this store. The
// bound stays, so later timestamps exceed those in the data.
func ReleaseLease(ctx context.Context, transaction *kv.Transaction) error {
	current, err := leaseCell.Get(ctx, transaction)
	if err != nil {
		return err
	}
	current.Sequence, current.Holder, current.Name, current.Roster = current.Sequence+1, 0, "", nil
	instancesCell.Clear(transaction)
	return leaseCell.Set(transaction, current)
}

// NewRollbackError returns an error that matches ErrLeaseRolledBack.
func NewRollbackError(storedSequence, seenSequence uint64) error {
	return fmt.Errorf("%w: its lease record has sequence %d, and this member has seen %d", ErrLeaseRolledBack, storedSequence, seenSequence)
}

// GetLeaseSequence returns the highest Progress.Sequence that this member has seen.
func (e *Elector) GetLeaseSequence() uint64 {
	return e.leaseSequence.Load()
}
