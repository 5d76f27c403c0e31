package topology

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// UpdateInTransaction adds the change that build makes to transaction, so that it commits
// atomically with the caller's other writes. It returns kv.ErrConflict if the topology has
// changed since the transaction's read version. The catalog has the change after its next Refresh.
func (c *Catalog) UpdateInTransaction(ctx context.Context, transaction *kv.Transaction, build func(*Change) error) error {
	base, err := c.Refresh(ctx)
	if err != nil {
		return err
	}
	var stored header
	encoded, found, err := transaction.Get(ctx, []byte(headerKey))
	if found {
		stored, err = decodeHeader(encoded)
	}
	if err != nil {
		return err
	}
	if stored.sequence != base.Sequence() {
		return kv.ErrConflict
	}
	change := newChange(base, c.db.Limits())
	if err := build(change); err != nil || change.isEmpty() {
		return err
	}
	commit := change.buildCommit(change.buildDelta())
	for _, keys := range commit.ReadConflicts {
		transaction.AddReadConflict(keys)
	}
	for _, mutation := range commit.Mutations {
		switch mutation.Type {
		case kv.Set:
			transaction.Set(mutation.Key, mutation.Value)
		case kv.Clear:
			transaction.Clear(mutation.Key)
		case kv.ClearRange:
			transaction.ClearRange(kv.Range{Begin: mutation.Key, End: mutation.Value})
		}
	}
	return checkHeartbeats(ctx, c.db, transaction.ReadVersion(), change.expectedHeartbeats)
}
