//go:build fdb

package fdb

import (
	"context"
	"slices"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	maxSharedSnapshots = 4
	// maxSnapshotReads bounds what the library accumulates in one transaction.
	maxSnapshotReads = 256
)

// sharedSnapshot is one transaction for all reads with the same version and context. Setting
// up and resetting a transaction each wake the network thread. See journal/commit-log.md.
type sharedSnapshot struct {
	version            kv.Version
	done               <-chan struct{}
	transaction        binding.Transaction
	releaseTransaction func()

	// handle.snapshotMutex guards these. handle.snapshots holds one reference.
	readCount, referenceCount int
}

// acquireSnapshot returns a transaction at version that is canceled when ctx ends.
func (h *handle) acquireSnapshot(ctx context.Context, version kv.Version) (*sharedSnapshot, error) {
	h.snapshotMutex.Lock()
	defer h.snapshotMutex.Unlock()
	index := slices.IndexFunc(h.snapshots, func(s *sharedSnapshot) bool { return s.version == version && s.done == ctx.Done() })
	if index < 0 {
		created, err := h.newSnapshot(ctx, version)
		if err != nil {
			return nil, err
		}
		if len(h.snapshots) == maxSharedSnapshots {
			h.removeSnapshot(h.snapshots[0])
		}
		index, h.snapshots = len(h.snapshots), append(h.snapshots, created)
	}
	s := h.snapshots[index]
	h.snapshots = append(slices.Delete(h.snapshots, index, index+1), s)
	s.referenceCount++
	if s.readCount++; s.readCount == maxSnapshotReads {
		h.removeSnapshot(s)
	}
	return s, nil
}

func (h *handle) newSnapshot(ctx context.Context, version kv.Version) (*sharedSnapshot, error) {
	transaction, err := h.acquireTransaction()
	if err != nil {
		return nil, err
	}
	if err := transaction.Options().SetReadYourWritesDisable(); err != nil {
		h.releaseTransaction(transaction)
		return nil, err
	}
	transaction.SetReadVersion(int64(version))
	return &sharedSnapshot{
		version: version, done: ctx.Done(), transaction: transaction, referenceCount: 1,
		releaseTransaction: h.bindContext(ctx, transaction),
	}, nil
}

// releaseSnapshot ends one read. After a failed one the transaction gets no further reads.
func (h *handle) releaseSnapshot(s *sharedSnapshot, hasFailed bool) {
	h.snapshotMutex.Lock()
	defer h.snapshotMutex.Unlock()
	if hasFailed {
		h.removeSnapshot(s)
	}
	h.dropReference(s)
}

func (h *handle) removeSnapshot(s *sharedSnapshot) {
	if index := slices.Index(h.snapshots, s); index >= 0 {
		h.snapshots = slices.Delete(h.snapshots, index, index+1)
		h.dropReference(s)
	}
}

func (h *handle) dropReference(s *sharedSnapshot) {
	if s.referenceCount--; s.referenceCount == 0 {
		s.releaseTransaction()
	}
}
