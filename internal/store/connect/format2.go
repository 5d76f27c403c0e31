package connect

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// These keys, below the key prefix, exist only until the migration to format 3.
const (
	// originalPrefixKey holds the key prefix that tells which of two rows of a long raw key is valid.
	originalPrefixKey = "Qo"
	// keepsBindingFormatKey makes release 955d00c write adoptedBindingFormat.
	keepsBindingFormatKey = "Qu"
	// acceptedCopyPrefix begins records that only release 955d00c reads.
	acceptedCopyPrefix = "Qa"
)

// readOriginalPrefix returns boundPrefix unless another one is recorded.
func readOriginalPrefix(ctx context.Context, transaction *kv.Transaction, boundPrefix []byte) ([]byte, error) {
	// c28cc45 accepts bindingFormat. Its reset changes the bound prefix, and not originalPrefixKey.
	encoded, _, err := transaction.Get(ctx, []byte(bindingKey))
	if err != nil || len(encoded) == 0 || encoded[0] == bindingFormat {
		return boundPrefix, err
	}
	prefix, found, err := transaction.Get(ctx, []byte(originalPrefixKey))
	if err != nil || !found {
		return boundPrefix, err
	}
	if len(prefix) > kv.MaxKeyPrefixBytes {
		return nil, fmt.Errorf("key %q is corrupt: it has %d bytes, limit %d", originalPrefixKey, len(prefix), kv.MaxKeyPrefixBytes)
	}
	return prefix, nil
}

// AdoptBinding makes release c28cc45 refuse the data at its start, which 955d00c still accepts.
func AdoptBinding(ctx context.Context, transaction *kv.Transaction) error {
	encoded, _, err := transaction.Get(ctx, []byte(bindingKey))
	if err != nil {
		return err
	}
	binding, err := decodeBinding(encoded)
	if err != nil {
		return err
	}
	return adoptFormat2Binding(ctx, transaction, binding)
}

// adoptFormat2Binding also records the original prefix, so it must precede a change of binding.KeyPrefix.
func adoptFormat2Binding(ctx context.Context, transaction *kv.Transaction, binding Binding) error {
	marker, _, err := transaction.Get(ctx, []byte(formatKey))
	if version, _ := decodeMarker(marker); err != nil || version > 2 {
		return err
	}
	prefix, err := readOriginalPrefix(ctx, transaction, binding.KeyPrefix)
	if err != nil {
		return err
	}
	transaction.Set([]byte(originalPrefixKey), prefix)
	transaction.Set([]byte(keepsBindingFormatKey), []byte{})
	return setBinding(transaction, adoptedBindingFormat, binding)
}

// ClearFormat2Records must follow the migration of the long keys.
func ClearFormat2Records(transaction *kv.Transaction) {
	transaction.Clear([]byte(originalPrefixKey))
	transaction.Clear([]byte(keepsBindingFormatKey))
	transaction.ClearRange(kv.PrefixRange([]byte(acceptedCopyPrefix)))
}

// Limits implements kv.DB.
func (s *NodeStore) Limits() kv.Limits {
	limits := s.Guard.Limits()
	limits.PrefixGrowthBytes = len(s.located.keyPrefix) - len(s.originalPrefix)
	return limits
}
