package connect

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// originalPrefixKey, below the key prefix, holds the prefix that the data had before its
// first identity reset. It is not part of Binding, whose unknown fields older nodes drop.
const originalPrefixKey = "Qo"

// unknownPrefixKey, below the key prefix, exists if rows may have been written under an unrecorded prefix.
const unknownPrefixKey = "Qu"

// maxNeutralPrefixBytes is the length up to which all key prefixes shorten the same keys.
const maxNeutralPrefixBytes = 3

// rawTables holds the raw API's rows in format 1.
var rawTables = kv.Range{Begin: []byte("1"), End: []byte("7")}

// readOriginalPrefix returns boundPrefix for data that has never been reset.
func readOriginalPrefix(ctx context.Context, transaction *kv.Transaction, boundPrefix []byte) ([]byte, error) {
	prefix, found, err := transaction.Get(ctx, []byte(originalPrefixKey))
	if err != nil || !found {
		return boundPrefix, err
	}
	if len(prefix) > maxKeyPrefixBytes {
		return nil, fmt.Errorf("key %q is corrupt: it has %d bytes, limit %d", originalPrefixKey, len(prefix), maxKeyPrefixBytes)
	}
	encoded, _, err := transaction.Get(ctx, []byte(bindingKey))
	if err != nil || len(encoded) == 0 || encoded[0] != bindingFormat {
		return prefix, err
	}
	// c28cc45 accepts this binding. Its reset changes the bound prefix, and not originalPrefixKey.
	binding, err := decodeBinding(encoded)
	return binding.KeyPrefix, err
}

func keepOriginalPrefix(ctx context.Context, transaction *kv.Transaction, boundPrefix []byte) error {
	prefix, err := readOriginalPrefix(ctx, transaction, boundPrefix)
	if err == nil {
		transaction.Set([]byte(originalPrefixKey), prefix)
	}
	return err
}

// markUnboundData sets unknownPrefixKey for data without a binding, which does not tell its prefix.
func markUnboundData(ctx context.Context, transaction *kv.Transaction) error {
	_, hasBinding, err := transaction.Get(ctx, []byte(bindingKey))
	if err == nil && !hasBinding {
		transaction.Set([]byte(unknownPrefixKey), []byte{})
	}
	return err
}

// discardBoundPrefix is markUnboundData for data of format 1, whose binding a node may have
// created in a copy. That excludes earlier releases, so it needs a raw row that actualPrefix could hide.
func discardBoundPrefix(ctx context.Context, transaction *kv.Transaction, actualPrefix []byte) error {
	if len(actualPrefix) <= maxNeutralPrefixBytes {
		return nil
	}
	marker, _, err := transaction.Get(ctx, []byte(formatKey))
	if version, _ := decodeMarker(marker); err != nil || version != 1 {
		return err
	}
	if rows, err := transaction.GetRange(ctx, rawTables, 1); err != nil || len(rows) == 0 {
		return err
	}
	transaction.Set([]byte(unknownPrefixKey), []byte{})
	return nil
}

// prepareFirstBinding calls discardBoundPrefix for data without a binding, which may be an undetectable copy.
func prepareFirstBinding(ctx context.Context, transaction *kv.Transaction, actualPrefix []byte) error {
	if _, hasBinding, err := transaction.Get(ctx, []byte(bindingKey)); err != nil || hasBinding {
		return err
	}
	return discardBoundPrefix(ctx, transaction, actualPrefix)
}

// Limits implements kv.DB.
func (s *NodeStore) Limits() kv.Limits {
	limits := s.Guard.Limits()
	limits.PrefixGrowthBytes = len(s.located.keyPrefix) - len(s.originalPrefix)
	return limits
}
