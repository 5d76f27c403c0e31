package connect

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// incompleteCopyFinder is a BackEnd that records the restores into it.
type incompleteCopyFinder interface {
	FindIncompleteCopy(ctx context.Context, keyPrefix []byte) (string, error)
}

// FindIncompleteCopy describes a restore or replication that may have written the
// data and did not reach a consistent state. It returns "" if the store records none.
func (s *LocatedStore) FindIncompleteCopy(ctx context.Context) (description string, err error) {
	if finder, recordsRestores := s.backEnd.(incompleteCopyFinder); recordsRestores {
		// transact supplies the retries.
		err = transact(ctx, s, func(*kv.Transaction) (err error) {
			description, err = finder.FindIncompleteCopy(ctx, s.keyPrefix)
			return err
		})
	}
	return description, err
}
