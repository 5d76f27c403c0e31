package connect

import (
	"context"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// TemporaryPrefix is a key prefix that was unused when it was opened.
type TemporaryPrefix struct {
	store  kv.DB
	prefix []byte
}

// OpenTemporary connects to the store and calls AttachTemporary.
func (c Config) OpenTemporary(ctx context.Context, security transport.Security) (*TemporaryPrefix, error) {
	return openWith(ctx, c, security, func(backEnd BackEnd) (*TemporaryPrefix, error) { return AttachTemporary(ctx, backEnd, c.KeyPrefix) })
}

// AttachTemporary refuses a keyPrefix that holds a key or lies inside a cluster's. It writes nothing.
func AttachTemporary(ctx context.Context, store kv.DB, keyPrefix string) (*TemporaryPrefix, error) {
	prefix := []byte(keyPrefix)
	err := transact(ctx, store, func(transaction *kv.Transaction) error {
		return errors.Join(checkNotNested(ctx, transaction, prefix), checkUnused(ctx, transaction, prefix))
	})
	if err != nil {
		return nil, fmt.Errorf("create a temporary cluster under --key-prefix %q: %w", keyPrefix, err)
	}
	return &TemporaryPrefix{store: store, prefix: prefix}, nil
}

// Clear deletes every key under the prefix.
func (p *TemporaryPrefix) Clear(ctx context.Context) error {
	return transact(ctx, p.store, func(transaction *kv.Transaction) error {
		transaction.ClearRange(kv.PrefixRange(p.prefix))
		return nil
	})
}

// Close closes the store.
func (p *TemporaryPrefix) Close() error { return p.store.Close() }
