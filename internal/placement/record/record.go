package record

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	keyPrefix = "P"
	// formatVersion is the first byte of an encoded record that is not Versioned.
	formatVersion = 1
	// MaxFormatVersion is the highest first byte that this release decodes.
	MaxFormatVersion = 4
)

// Versioned is a record that can have a higher format version, which keeps
// earlier releases from decoding it.
type Versioned interface {
	// GetFormatVersion returns at most MaxFormatVersion; 0 selects the default.
	GetFormatVersion() byte
}

// ErrInvalidFormat means that a stored record is corrupt or has a newer format.
var ErrInvalidFormat = errors.New("invalid placement record")

// Cell is the name of one record that fits in a store value.
type Cell[T any] string

// Get returns the record, or the zero value if it does not exist.
func (c Cell[T]) Get(ctx context.Context, tx *kv.Transaction) (T, error) {
	var value T
	encoded, found, err := tx.Get(ctx, []byte(keyPrefix+c))
	if err != nil || !found {
		return value, err
	}
	return decode[T](string(c), encoded)
}

// Set replaces the record.
func (c Cell[T]) Set(tx *kv.Transaction, value T) error {
	encoded, err := encode(value)
	if err != nil {
		return err
	}
	tx.Set([]byte(keyPrefix+c), encoded)
	return nil
}

// Clear removes the record.
func (c Cell[T]) Clear(tx *kv.Transaction) {
	tx.Clear([]byte(keyPrefix + c))
}

// Load returns the record at a fresh read version.
func (c Cell[T]) Load(ctx context.Context, db kv.DB) (value T, err error) {
	err = Transact(ctx, db, func(tx *kv.Transaction) error {
		value, err = c.Get(ctx, tx)
		return err
	})
	return value, err
}

// Update applies modify to the record in one transaction and returns the
// result. modify must be idempotent; an error from it leaves the record as is.
func (c Cell[T]) Update(ctx context.Context, db kv.DB, modify func(*T) error) (value T, err error) {
	err = Transact(ctx, db, func(tx *kv.Transaction) error {
		if value, err = c.Get(ctx, tx); err != nil {
			return err
		}
		if err := modify(&value); err != nil {
			return err
		}
		return c.Set(tx, value)
	})
	return value, err
}

// Transact runs an idempotent transaction until it commits or ctx ends. Its
// priority is immediate, because placement's few writes keep the cluster alive.
func Transact(ctx context.Context, db kv.DB, run func(*kv.Transaction) error) error {
	_, err := Commit(ctx, db, run)
	return err
}

// Commit is Transact that also returns the commit version.
func Commit(ctx context.Context, db kv.DB, run func(*kv.Transaction) error) (kv.Version, error) {
	return kv.Transact(ctx, db, kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, run)
}

func encode(value any) ([]byte, error) {
	document, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	version := byte(formatVersion)
	if versioned, isVersioned := value.(Versioned); isVersioned {
		version = max(version, versioned.GetFormatVersion())
	}
	return append([]byte{version}, document...), nil
}

func decode[T any](name string, encoded []byte) (value T, err error) {
	if len(encoded) == 0 {
		return value, fmt.Errorf("%w %q: value is empty", ErrInvalidFormat, name)
	}
	if encoded[0] < formatVersion || encoded[0] > MaxFormatVersion {
		return value, fmt.Errorf("%w %q: format version is %d, this build reads up to %d",
			ErrInvalidFormat, name, encoded[0], MaxFormatVersion)
	}
	if err := json.Unmarshal(encoded[1:], &value); err != nil {
		return value, fmt.Errorf("%w %q: %w", ErrInvalidFormat, name, err)
	}
	return value, nil
}
