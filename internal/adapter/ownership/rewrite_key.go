package ownership

import (
	"context"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// rewriteKey moves one record in each write, because the writes of a key must fit in a store transaction.
func (m *Manager) rewriteKey(ctx context.Context, operation *topology.RewriteKeyOperation) error {
	if operation.Keyspace >= mvcc.KeyspaceCount {
		return fmt.Errorf("keyspace is %d, expected less than %d", operation.Keyspace, mvcc.KeyspaceCount)
	}
	found, refusal := m.OpenRegion(ctx, operation.RegionID)
	if refusal != nil {
		return errors.New(refusal.Message)
	}
	storedKey, format := operation.StoredKey, mvcc.Format{Limits: m.config.DB.Limits()}
	if err := found.Range.Load(ctx); err != nil || len(storedKey) <= mvcc.ShortenedKeyBytes {
		return err
	}
	write := func(run func(mvcc.Writer) error, keys ...[]byte) error {
		return found.Range.Write(ctx, engine.WriteOptions{Keyspace: operation.Keyspace, Keys: keys, HasStoredKeys: true}, run)
	}
	for {
		var key []byte
		err := write(func(writer mvcc.Writer) (err error) {
			key, err = txn.ReadWholeKey(writer, storedKey)
			return err
		}, storedKey)
		switch {
		case err != nil || key == nil:
			return err
		case operation.Keyspace != mvcc.Transactional:
			return write(func(writer mvcc.Writer) error { return txn.RewriteRawRow(writer, key) }, key)
		}
		newKey := format.ShortenKey(key)
		if err := write(func(writer mvcc.Writer) error { return txn.MoveOldestRecord(writer, key, storedKey, newKey) }, storedKey, newKey); err != nil {
			return err
		}
	}
}
