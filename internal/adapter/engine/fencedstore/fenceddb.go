package fencedstore

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// errFenceRevoked satisfies kv.IsNotCommitted, and not kv.IsRetryable.
var errFenceRevoked = fmt.Errorf("%w: %w", ErrNotOwner, kv.ErrClosed)

// FencedDB applies a commit's mutations only while a fence is held, at the cost of one more read.
// It serves every write of an adapter that does not compare the fence itself.
type FencedDB struct {
	kv.DB
	// GetFence is Lease.Fence. It is called once for each commit.
	GetFence func() kv.Pair
}

// Commit implements kv.DB. A commit without mutations passes, so kv.Transact can abort an earlier one.
func (d FencedDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if len(commit.Mutations) == 0 {
		return d.DB.Commit(ctx, commit)
	}
	fence := d.GetFence()
	value, _, err := kv.ReadKey(ctx, d.DB, commit.ReadVersion, fence.Key)
	if err != nil {
		return 0, err
	} else if !bytes.Equal(value, fence.Value) {
		return 0, errFenceRevoked
	}
	fenced := *commit
	fenced.ReadConflicts = append(slices.Clip(commit.ReadConflicts), kv.KeyRange(fence.Key))
	return d.DB.Commit(ctx, &fenced)
}

// GetFencedDB returns DB with the fence of Lease.
func (s *Store) GetFencedDB() kv.DB {
	return FencedDB{DB: s.DB, GetFence: s.Lease.Fence}
}
