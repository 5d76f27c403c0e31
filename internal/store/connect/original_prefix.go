package connect

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// originalPrefixKey, below the key prefix, holds the prefix that the data had before its
// first identity reset. It is not part of Binding, whose unknown fields older nodes drop.
const originalPrefixKey = "Qo"

// readOriginalPrefix returns boundPrefix for data that has never been reset.
func readOriginalPrefix(ctx context.Context, transaction *kv.Transaction, boundPrefix []byte) ([]byte, error) {
	prefix, found, err := transaction.Get(ctx, []byte(originalPrefixKey))
	if err != nil || !found {
		return boundPrefix, err
	}
	if len(prefix) > maxKeyPrefixBytes {
		return nil, fmt.Errorf("key %q is corrupt: it has %d bytes, limit %d", originalPrefixKey, len(prefix), maxKeyPrefixBytes)
	}
	return prefix, nil
}

func keepOriginalPrefix(ctx context.Context, transaction *kv.Transaction, boundPrefix []byte) error {
	prefix, err := readOriginalPrefix(ctx, transaction, boundPrefix)
	if err == nil {
		transaction.Set([]byte(originalPrefixKey), prefix)
	}
	return err
}

// Limits implements kv.DB.
func (s *NodeStore) Limits() kv.Limits {
	limits := s.Guard.Limits()
	limits.PrefixGrowthBytes = len(s.located.keyPrefix) - len(s.originalPrefix)
	return limits
}
