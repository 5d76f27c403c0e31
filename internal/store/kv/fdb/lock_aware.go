//go:build fdb

package fdb

import (
	"bytes"
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

// RunLockAware runs and commits a transaction that can access system keys and a locked database.
// It repeats run, which must be idempotent, until ctx ends.
func (db *DB) RunLockAware(ctx context.Context, run func(LockAwareTransaction) error) error {
	t, err := db.getConnection(0).acquireTransaction()
	if err != nil {
		return err
	}
	defer t.release()
	for {
		attempt := &lockAwareTransaction{ctx: ctx, transaction: t}
		err = t.runCall(ctx, func(batch *libfdb.Batch) {
			batch.SetOption(libfdb.LockAware)
			batch.SetOption(libfdb.AccessSystemKeys)
		}, nil)
		if err == nil {
			err = run(attempt)
		}
		if err == nil {
			err = attempt.runCall((*libfdb.Batch).Commit, nil)
		}
		if getErrorCode(err) == 0 {
			return err
		}
		if err := t.backOff(ctx, getErrorCode(err)); err != nil {
			return err
		}
	}
}

type lockAwareTransaction struct {
	ctx         context.Context
	transaction *transaction
	// unsent holds the writes since the last call.
	unsent []kv.Mutation
}

func (t *lockAwareTransaction) runCall(addOperations func(*libfdb.Batch), copyResults func(libfdb.Call)) error {
	return t.transaction.runCall(t.ctx, func(batch *libfdb.Batch) {
		for _, mutation := range t.unsent {
			batch.AddMutation(mutation)
			batch.AddWriteConflict(kv.KeyRange(mutation.Key))
		}
		t.unsent = nil
		addOperations(batch)
	}, copyResults)
}

func (t *lockAwareTransaction) Get(key string) (value []byte, err error) {
	err = t.runCall(func(batch *libfdb.Batch) { batch.Get([]byte(key)) }, func(call libfdb.Call) { value = call.GetResult(0).CopyValue() })
	return value, err
}

func (t *lockAwareTransaction) Set(key string, value []byte) {
	t.unsent = append(t.unsent, kv.Mutation{Type: kv.Set, Key: []byte(key), Value: bytes.Clone(value)})
}

func (t *lockAwareTransaction) Clear(key string) {
	t.unsent = append(t.unsent, kv.Mutation{Type: kv.Clear, Key: []byte(key)})
}
