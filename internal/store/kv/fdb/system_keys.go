//go:build fdb

package fdb

import (
	"context"
	"errors"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// FindIncompleteCopy describes an fdbrestore or fdbdr that may have written under keyPrefix and
// did not reach a consistent state. It returns "" if there is none.
func (db *DB) FindIncompleteCopy(ctx context.Context, keyPrefix []byte) (string, error) {
	return findIncompleteCopy(func(prefix string) (map[string]string, error) { return db.readSystemPrefix(ctx, prefix) }, string(keyPrefix))
}

// readSystemPrefix is a prefixReader.
func (db *DB) readSystemPrefix(ctx context.Context, prefix string) (map[string]string, error) {
	values := map[string]string{}
	return values, db.runReadOnly(ctx, 1, func(transaction binding.Transaction) error {
		options := transaction.Options()
		if err := errors.Join(options.SetReadSystemKeys(), options.SetPrioritySystemImmediate()); err != nil {
			return err
		}
		keyRange := binding.KeyRange{Begin: binding.Key(prefix), End: binding.Key(kv.PrefixEnd([]byte(prefix)))}
		pairs, err := transaction.GetRange(keyRange, binding.RangeOptions{}).GetSliceWithError()
		for _, pair := range pairs {
			values[string(pair.Key[len(prefix):])] = string(pair.Value)
		}
		return err
	})
}
