package kv

import (
	"bytes"
	"fmt"
)

// Limits are the bounds that a store enforces. Each exact size is allowed.
// Tests shrink them so that small commands cross them.
type Limits struct {
	KeyBytes   int
	ValueBytes int
	// TransactionBytes bounds Commit.Size.
	TransactionBytes int
	// VersionWindow is the age after which a version fails with ErrTooOld.
	VersionWindow Version
	// PrefixGrowthBytes is how much longer the key prefix is than the one under which
	// data of format 2 was created. It is 0 after the migration to format 3.
	PrefixGrowthBytes int
}

// DefaultLimits returns FoundationDB's limits.
func DefaultLimits() Limits {
	return Limits{
		KeyBytes:         10_000,
		ValueBytes:       100_000,
		TransactionBytes: 10_000_000,
		VersionWindow:    5 * VersionsPerSecond,
	}
}

// FoundationDB 7.4 charges these sizes of its own structures against the limit.
const (
	mutationOverheadBytes = 44
	conflictOverheadBytes = 24
)

// Size returns the bytes that FoundationDB counts for the mutation.
func (m Mutation) Size() int {
	if m.Type == Clear {
		// FoundationDB stores it as the range [Key, KeyAfter(Key)).
		return 2*len(m.Key) + 1 + mutationOverheadBytes
	}
	return len(m.Key) + len(m.Value) + mutationOverheadBytes
}

// Size returns the bytes that FoundationDB counts for the commit.
func (c *Commit) Size() int {
	size := 0
	for _, mutation := range c.Mutations {
		size += mutation.Size()
	}
	for _, ranges := range [...][]Range{c.ReadConflicts, c.WriteConflicts} {
		for _, keys := range ranges {
			size += len(keys.Begin) + len(keys.End) + conflictOverheadBytes
		}
	}
	return size
}

// ValidateCommit returns the error with which a store refuses commit, or nil.
func (l Limits) ValidateCommit(commit *Commit) error {
	for _, mutation := range commit.Mutations {
		if err := l.validateMutation(mutation); err != nil {
			return err
		}
	}
	for _, ranges := range [...][]Range{commit.ReadConflicts, commit.WriteConflicts} {
		for _, keys := range ranges {
			if err := ValidateRange(keys); err != nil {
				return err
			}
		}
	}
	if size := commit.Size(); size > l.TransactionBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrTransactionTooLarge, size, l.TransactionBytes)
	}
	return nil
}

func (l Limits) validateMutation(mutation Mutation) error {
	switch {
	case mutation.Type == ClearRange:
		return ValidateRange(Range{Begin: mutation.Key, End: mutation.Value})
	case mutation.Type == Set && len(mutation.Key) > l.KeyBytes:
		return fmt.Errorf("%w: %d bytes, limit %d", ErrKeyTooLarge, len(mutation.Key), l.KeyBytes)
	case mutation.Type == Set && len(mutation.Value) > l.ValueBytes:
		return fmt.Errorf("%w: %d bytes, limit %d", ErrValueTooLarge, len(mutation.Value), l.ValueBytes)
	}
	return validateKey(mutation.Key)
}

// ValidateQuery returns the error with which a store refuses query, or nil.
func ValidateQuery(query Query) error {
	if query.End == nil {
		return validateKey(query.Begin)
	}
	return ValidateRange(Range{Begin: query.Begin, End: query.End})
}

// ValidateRange refuses an inverted range and one that ends past "\xff".
func ValidateRange(keys Range) error {
	if bytes.Compare(keys.Begin, keys.End) > 0 {
		return fmt.Errorf("%w: begin is greater than end", ErrInvalidKey)
	}
	if len(keys.End) > 1 && keys.End[0] == 0xff {
		return fmt.Errorf(`%w: end is greater than "\xff"`, ErrInvalidKey)
	}
	return nil
}

func validateKey(key []byte) error {
	if len(key) > 0 && key[0] == 0xff {
		return fmt.Errorf(`%w: key starts with "\xff"`, ErrInvalidKey)
	}
	return nil
}

// MaxKeyPrefixBytes bounds a cluster's key prefix. It keeps the transaction limit above a quarter of the store's.
const MaxKeyPrefixBytes = 32

// GetPortableKeyBytes returns the length of the longest key that l allows and that can be restored under any key prefix.
func (l Limits) GetPortableKeyBytes() int {
	return min(l.KeyBytes, DefaultLimits().KeyBytes-MaxKeyPrefixBytes)
}

// WithKeyPrefix returns the limits for a caller whose keys get prefixBytes more
// bytes before they reach a store with the limits l.
func (l Limits) WithKeyPrefix(prefixBytes int) Limits {
	l.KeyBytes -= prefixBytes
	// The shortest conflict range grows by the largest factor.
	l.TransactionBytes = l.TransactionBytes * conflictOverheadBytes / (conflictOverheadBytes + 2*prefixBytes)
	return l
}
