//go:build fdb

package fdb

import (
	"context"
	"errors"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// systemPageKeyCount bounds one transaction's read. An aborted restore can leave over 100,000 keys.
const systemPageKeyCount = 1000

// FindIncompleteCopies is findIncompleteCopies on the database's system keys.
func (db *DB) FindIncompleteCopies(ctx context.Context, keyPrefix []byte) (map[string]string, error) {
	return findIncompleteCopies(func(prefix string) (map[string]string, error) { return db.readSystemPrefix(ctx, prefix) }, string(keyPrefix))
}

// readSystemPrefix is a prefixReader.
func (db *DB) readSystemPrefix(ctx context.Context, prefix string) (map[string]string, error) {
	values := map[string]string{}
	keyRange := binding.KeyRange{Begin: binding.Key(prefix), End: binding.Key(kv.PrefixEnd([]byte(prefix)))}
	for {
		var pairs []binding.KeyValue
		err := db.runReadOnly(ctx, 1, func(transaction binding.Transaction) (err error) {
			options := transaction.Options()
			if err = errors.Join(options.SetReadSystemKeys(), options.SetPrioritySystemImmediate()); err == nil {
				pairs, err = transaction.GetRange(keyRange, binding.RangeOptions{Limit: systemPageKeyCount}).GetSliceWithError()
			}
			return err
		})
		for _, pair := range pairs {
			values[string(pair.Key[len(prefix):])] = string(pair.Value)
		}
		if err != nil || len(pairs) < systemPageKeyCount {
			return values, err
		}
		keyRange.Begin = binding.Key(string(pairs[len(pairs)-1].Key) + "\x00")
	}
}
