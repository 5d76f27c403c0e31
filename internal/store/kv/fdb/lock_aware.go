//go:build fdb

package fdb

import (
	"context"
	"errors"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"
)

// RunLockAware runs and commits a transaction that can access system keys and a locked database.
// It repeats run, which must be idempotent, until ctx ends.
func (db *DB) RunLockAware(ctx context.Context, run func(LockAwareTransaction) error) error {
	current := db.handles[0]
	transaction, err := current.acquireTransaction()
	if err != nil {
		return err
	}
	defer current.bindContext(ctx, transaction)()
	for {
		options := transaction.Options()
		if err = errors.Join(options.SetLockAware(), options.SetAccessSystemKeys()); err == nil {
			err = run(lockAwareTransaction{transaction})
		}
		if err == nil {
			err = transaction.Commit().Get()
		}
		if getErrorCode(err) == 0 {
			return err
		}
		if err := transaction.OnError(binding.Error{Code: getErrorCode(err)}).Get(); err != nil || ctx.Err() != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

type lockAwareTransaction struct{ transaction binding.Transaction }

func (t lockAwareTransaction) Get(key string) ([]byte, error) {
	return t.transaction.Get(binding.Key(key)).Get()
}

func (t lockAwareTransaction) Set(key string, value []byte) {
	t.transaction.Set(binding.Key(key), value)
}

func (t lockAwareTransaction) Clear(key string) {
	t.transaction.Clear(binding.Key(key))
}
