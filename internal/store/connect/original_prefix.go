package connect

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// originalPrefixKey, below the key prefix, holds the prefix that the data had before its
// first identity reset. It is not part of Binding, whose unknown fields older nodes drop.
const originalPrefixKey = "Qo"

// maxPrefixGrowthBytes is the growth of the key prefix at which every store key still fits.
const maxPrefixGrowthBytes = 13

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

// assumeOriginalPrefix records the shortest supported original prefix for data without a binding,
// which does not tell its prefix. Such data has no shortened key, so a prefix that is too short hides none.
func assumeOriginalPrefix(ctx context.Context, transaction *kv.Transaction, actualPrefix []byte) error {
	if _, hasBinding, err := transaction.Get(ctx, []byte(bindingKey)); err != nil || hasBinding {
		return err
	}
	return keepShortestPrefix(ctx, transaction, actualPrefix)
}

func keepShortestPrefix(ctx context.Context, transaction *kv.Transaction, actualPrefix []byte) error {
	return keepOriginalPrefix(ctx, transaction, actualPrefix[:max(0, len(actualPrefix)-maxPrefixGrowthBytes)])
}

// discardBoundPrefix is assumeOriginalPrefix for data that a node has found to be a copy after its start.
// In format 1 that start may have created the binding, whose prefix is then not the original one.
func discardBoundPrefix(ctx context.Context, transaction *kv.Transaction, actualPrefix []byte) error {
	marker, _, err := transaction.Get(ctx, []byte(formatKey))
	if version, _ := decodeMarker(marker); err != nil || version != 1 {
		return err
	}
	return keepShortestPrefix(ctx, transaction, actualPrefix)
}

// Limits implements kv.DB.
func (s *NodeStore) Limits() kv.Limits {
	limits := s.Guard.Limits()
	limits.PrefixGrowthBytes = len(s.located.keyPrefix) - len(s.originalPrefix)
	return limits
}
