package record

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// chunkBytes is well below the store's value limit, also where tests shrink it.
	chunkBytes      = 8000
	chunkIndexBytes = 4
	// chunkSuffixBytes counts the ID terminator and the chunk index.
	chunkSuffixBytes = 2 + chunkIndexBytes
	// maxRecordsPerRead bounds the work that GetMany queues in the store's client.
	maxRecordsPerRead = 256
)

// Table is the name of a set of records that are ordered by ID. A record may be
// larger than a store value.
//
// The key of a chunk is the table name, "/", the ID with each zero byte escaped
// as 00 ff, the terminator 00 00, and a 32-bit chunk index.
type Table[T any] string

// Get returns the record with the given ID and whether it exists.
func (t Table[T]) Get(ctx context.Context, tx *kv.Transaction, id string) (value T, found bool, err error) {
	values, err := t.readRange(ctx, tx, kv.PrefixRange(t.getRecordPrefix(id)))
	if err != nil || len(values) == 0 {
		return value, false, err
	}
	return values[0], true, nil
}

// GetMany returns the existing records among ids, with few store round trips.
func (t Table[T]) GetMany(ctx context.Context, tx *kv.Transaction, ids []string) (map[string]T, error) {
	valuesByID := make(map[string]T, len(ids))
	for batch := range slices.Chunk(ids, maxRecordsPerRead) {
		ranges := make([]kv.Range, len(batch))
		for index, id := range batch {
			ranges[index] = kv.PrefixRange(t.getRecordPrefix(id))
		}
		results, err := tx.GetRanges(ctx, ranges)
		if err != nil {
			return nil, err
		}
		for index, pairs := range results {
			values, err := t.decodeRecords(pairs)
			if err != nil {
				return nil, err
			} else if len(values) > 0 {
				valuesByID[batch[index]] = values[0]
			}
		}
	}
	return valuesByID, nil
}

// GetFirst returns the record with the lowest ID, or the zero value if there is none.
func (t Table[T]) GetFirst(ctx context.Context, tx *kv.Transaction) (value T, err error) {
	pairs, err := tx.GetRange(ctx, kv.PrefixRange(t.getTablePrefix()), 1)
	if err != nil || len(pairs) == 0 {
		return value, err
	}
	key := pairs[0].Key
	values, err := t.readRange(ctx, tx, kv.PrefixRange(key[:len(key)-chunkIndexBytes]))
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// List returns all records in ID order. The result is never nil.
func (t Table[T]) List(ctx context.Context, tx *kv.Transaction) ([]T, error) {
	return t.readRange(ctx, tx, kv.PrefixRange(t.getTablePrefix()))
}

// ListCovering returns, in any order, the existing records among ids. If few
// others lie between them, it reads the whole span and returns those too.
func (t Table[T]) ListCovering(ctx context.Context, tx *kv.Transaction, ids []string) ([]T, error) {
	const maxPairsPerID = 4
	if len(ids) == 0 {
		return nil, nil
	}
	span := kv.Range{Begin: t.getRecordPrefix(slices.Min(ids)), End: kv.PrefixEnd(t.getRecordPrefix(slices.Max(ids)))}
	pairs, err := tx.GetRange(ctx, span, maxPairsPerID*len(ids))
	if err != nil {
		return nil, err
	} else if len(pairs) < maxPairsPerID*len(ids) {
		return t.decodeRecords(pairs)
	}
	valuesByID, err := t.GetMany(ctx, tx, ids)
	return slices.Collect(maps.Values(valuesByID)), err
}

// Set adds or replaces the record with the given ID.
func (t Table[T]) Set(tx *kv.Transaction, id string, value T) error {
	encoded, err := encode(value)
	if err != nil {
		return err
	}
	t.Delete(tx, id)
	index := uint32(0)
	for chunk := range slices.Chunk(encoded, chunkBytes) {
		tx.Set(binary.BigEndian.AppendUint32(t.getRecordPrefix(id), index), chunk)
		index++
	}
	return nil
}

// Delete removes the record with the given ID, if it exists.
func (t Table[T]) Delete(tx *kv.Transaction, id string) {
	tx.ClearRange(kv.PrefixRange(t.getRecordPrefix(id)))
}

// DeleteAll removes every record.
func (t Table[T]) DeleteAll(tx *kv.Transaction) {
	tx.ClearRange(kv.PrefixRange(t.getTablePrefix()))
}

func (t Table[T]) getTablePrefix() []byte {
	return []byte(keyPrefix + t + "/")
}

func (t Table[T]) getRecordPrefix(id string) []byte {
	escapedID := bytes.ReplaceAll([]byte(id), []byte{0}, []byte{0, 0xff})
	return slices.Concat(t.getTablePrefix(), escapedID, []byte{0, 0})
}

func (t Table[T]) readRange(ctx context.Context, tx *kv.Transaction, keys kv.Range) ([]T, error) {
	pairs, err := tx.GetRange(ctx, keys, 0)
	if err != nil {
		return nil, err
	}
	return t.decodeRecords(pairs)
}

func (t Table[T]) decodeRecords(pairs []kv.Pair) (_ []T, err error) {
	var documents [][]byte
	for _, pair := range pairs {
		switch {
		case bytes.HasSuffix(pair.Key, make([]byte, chunkSuffixBytes)):
			documents = append(documents, slices.Clip(pair.Value))
		case len(documents) > 0:
			documents[len(documents)-1] = append(documents[len(documents)-1], pair.Value...)
		default:
			return nil, fmt.Errorf("%w %q: first chunk is missing", ErrInvalidFormat, string(t))
		}
	}
	values := make([]T, len(documents))
	for index, document := range documents {
		if values[index], err = decode[T](string(t), document); err != nil {
			return nil, err
		}
	}
	return values, nil
}
