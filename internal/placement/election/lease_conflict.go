package election

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// GetStoredSequence returns Progress.Sequence in a transaction, which then conflicts with every renewal.
func GetStoredSequence(ctx context.Context, transaction *kv.Transaction) (uint64, error) {
	current, err := leaseCell.Get(ctx, transaction)
	return current.Sequence, err
}
