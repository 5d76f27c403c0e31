package connect

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// acceptedCopyPrefix and the SHA-256 of a copy's ID, below the key prefix, mark an incomplete copy that did
// not write the data. The key is written after that copy has ended, so the copy's own data never contains it.
const acceptedCopyPrefix = "Qa"

// incompleteCopyFinder is a BackEnd that records the restores into it.
type incompleteCopyFinder interface {
	// FindIncompleteCopies returns descriptions by IDs that are never reused. A superseded copy's description is empty.
	FindIncompleteCopies(ctx context.Context, keyPrefix []byte) (map[string]string, error)
}

func makeAcceptedCopyKey(copyID string) []byte {
	digest := sha256.Sum256([]byte(copyID))
	return append([]byte(acceptedCopyPrefix), digest[:]...)
}

// FindIncompleteCopy describes a restore or replication that may have written the data and did not reach a
// consistent state, or returns "". copyIDs lists all recorded ones; after AcceptCopies, it ignores them.
func (s *LocatedStore) FindIncompleteCopy(ctx context.Context) (description string, copyIDs []string, err error) {
	finder, recordsRestores := s.backEnd.(incompleteCopyFinder)
	if !recordsRestores {
		return "", nil, nil
	}
	var descriptions map[string]string
	// transact supplies the retries. The search can outlast the transaction's read version.
	err = transact(ctx, s, func(*kv.Transaction) (err error) {
		descriptions, err = finder.FindIncompleteCopies(ctx, s.keyPrefix)
		return err
	})
	if err != nil {
		return "", nil, err
	}
	copyIDs = slices.Sorted(maps.Keys(descriptions))
	for _, copyID := range copyIDs {
		var isAccepted bool
		err = transact(ctx, s, func(transaction *kv.Transaction) (err error) {
			_, isAccepted, err = transaction.Get(ctx, makeAcceptedCopyKey(copyID))
			return err
		})
		if err != nil || !isAccepted && descriptions[copyID] != "" {
			return descriptions[copyID], copyIDs, err
		}
	}
	return "", copyIDs, nil
}

// AcceptCopies records in the data that none of copyIDs wrote it.
func AcceptCopies(transaction *kv.Transaction, copyIDs []string) {
	for _, copyID := range copyIDs {
		transaction.Set(makeAcceptedCopyKey(copyID), nil)
	}
}
