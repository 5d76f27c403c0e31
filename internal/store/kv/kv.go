// Package kv is the contract between kvbridge and its ordered, strictly
// serializable key-value store. It offers nothing that FoundationDB lacks.
//
// The interface is stateless: a store transaction is a read version, any number
// of reads at that version, and one Commit. Transaction wraps these three steps
// for callers that do not need to control them separately.
package kv

import (
	"bytes"
	"context"

	"github.com/parvane/kvbridge/internal/base/queuedelay"
)

// Version orders the store's commits. It grows by about VersionsPerSecond and
// jumps at a recovery. It is not a clock and is unrelated to SQL timestamps.
type Version int64

// VersionsPerSecond is the nominal rate at which versions advance.
const VersionsPerSecond Version = 1_000_000

// DB is a connection to the store. All methods are safe for concurrent use.
//
// A method waits through an outage until its context ends. It does not retain
// or modify its arguments after it returns, and the caller owns the results.
type DB interface {
	// GetReadVersion returns a version that covers every commit acknowledged
	// before the call. Under overload it is delayed according to priority.
	GetReadVersion(ctx context.Context, priority Priority) (Version, error)

	// Read runs the queries concurrently on the snapshot at version and returns
	// one Result per query. The version must come from GetReadVersion or Commit.
	// Reads add no conflict ranges. It fails with ErrTooOld or ErrFutureVersion
	// when the snapshot is not available.
	Read(ctx context.Context, version Version, queries []Query) ([]Result, error)

	// Commit applies the mutations atomically and returns once they are durable.
	// Concurrent commits can share a version. It never retries a commit whose
	// result is unknown. Unless IsNotCommitted(err) holds, a failed commit may
	// have been applied or may be applied later.
	//
	// The back end delays a commit according to its priority while the store's
	// queues are long, because a reused read version bypasses the store's own
	// throttling.
	Commit(ctx context.Context, commit *Commit) (Version, error)

	// EstimateSize returns the approximate byte count of the keys and values in
	// keys. The estimate is sampled and not transactional.
	EstimateSize(ctx context.Context, keys Range) (int64, error)

	// GetSplitPoints returns ascending keys strictly inside keys that divide the
	// range into parts of about partBytes. It is not transactional.
	GetSplitPoints(ctx context.Context, keys Range, partBytes int64) ([][]byte, error)

	// Limits returns the limits that this store enforces.
	Limits() Limits

	// Close releases the connection.
	Close() error
}

// Priority selects which requests are delayed first under overload.
type Priority uint8

const (
	// PriorityDefault is for foreground work.
	PriorityDefault Priority = iota
	// PriorityBatch is for bulk work, which is delayed before foreground work.
	PriorityBatch
	// PriorityImmediate is for lease renewals, and is never delayed.
	PriorityImmediate
)

// Range is the half-open key interval [Begin, End). Keys sort as unsigned
// bytes and lie below "\xff". Bounds may be longer than Limits.KeyBytes.
type Range struct {
	Begin, End []byte
}

// KeyRange returns the range that holds only key.
func KeyRange(key []byte) Range {
	end := KeyAfter(key)
	return Range{Begin: end[:len(key):len(key)], End: end}
}

// PrefixRange returns the range of all keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	return Range{Begin: prefix, End: PrefixEnd(prefix)}
}

// Contains reports whether key lies in the range.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Begin, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// Overlaps reports whether the two ranges share a key.
func (r Range) Overlaps(other Range) bool {
	return !r.IsEmpty() && !other.IsEmpty() &&
		bytes.Compare(r.Begin, other.End) < 0 && bytes.Compare(other.Begin, r.End) < 0
}

// IsEmpty reports whether the range holds no key.
func (r Range) IsEmpty() bool {
	return bytes.Compare(r.Begin, r.End) >= 0
}

// KeyAfter returns a new slice with the smallest key greater than key.
func KeyAfter(key []byte) []byte {
	after := make([]byte, len(key)+1)
	copy(after, key)
	return after
}

// PrefixEnd returns the smallest key greater than every key that starts with
// prefix. For an empty prefix it returns "\xff", the end of the key space.
func PrefixEnd(prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			end := bytes.Clone(prefix[:length])
			end[length-1]++
			return end
		}
	}
	return []byte{0xff}
}

// Query is a point read of Begin if End is nil, and otherwise a range read of
// [Begin, End). A key longer than Limits.KeyBytes reads as absent.
type Query struct {
	Begin, End []byte
	// Limit is the maximum pair count of a range read; 0 means no limit.
	Limit int
	// ByteLimit asks a range read to stop after about this many bytes; 0 selects
	// the back end's default.
	ByteLimit int
	// Reverse returns the pairs in descending key order.
	Reverse bool
}

// Pair is a key and its value. An empty value differs from an absent key.
type Pair struct {
	Key, Value []byte
}

// Result answers a Query. A point read has one pair or none.
type Result struct {
	Pairs []Pair
	// More is set when the range may hold pairs past the last one returned. A
	// back end can stop before Limit, but Pairs is never empty when More is set.
	More bool
}

// MutationType is the operation of a Mutation.
type MutationType uint8

const (
	// Set stores Value under Key.
	Set MutationType = iota
	// Clear removes Key.
	Clear
	// ClearRange removes [Key, Value).
	ClearRange
)

// Mutation is one write. It adds no write conflict range by itself.
type Mutation struct {
	Type MutationType
	Key  []byte
	// Value is the value of a Set and the exclusive end key of a ClearRange.
	Value []byte
}

// Commit is the write phase of a store transaction.
//
// It fails with ErrConflict if a range in ReadConflicts overlaps a range in the
// WriteConflicts of a commit with a version above ReadVersion. Spurious
// conflicts are possible. It fails with ErrTooOld if ReadVersion is older than
// Limits.VersionWindow or predates a recovery, even without ReadConflicts.
//
// A commit with no mutation and no write conflict range checks nothing and
// returns ReadVersion.
type Commit struct {
	ReadVersion    Version
	ReadConflicts  []Range
	WriteConflicts []Range
	// Mutations are applied in order.
	Mutations []Mutation
	Priority  Priority
	// ThrottleQueue, unless nil, measures the wait if the store's client delays the commit because of the store's queues.
	ThrottleQueue *queuedelay.Meter
}

// IsReadOnly reports whether the commit completes without reaching the store.
func (c *Commit) IsReadOnly() bool {
	return len(c.Mutations) == 0 && len(c.WriteConflicts) == 0
}

// Clone returns a deep copy of the commit, for use after DB.Commit has returned.
func (c *Commit) Clone() *Commit {
	clone := *c
	clone.ReadConflicts = cloneRanges(c.ReadConflicts)
	clone.WriteConflicts = cloneRanges(c.WriteConflicts)
	clone.Mutations = make([]Mutation, len(c.Mutations))
	for index, mutation := range c.Mutations {
		clone.Mutations[index] = Mutation{Type: mutation.Type, Key: bytes.Clone(mutation.Key), Value: bytes.Clone(mutation.Value)}
	}
	return &clone
}

func cloneRanges(ranges []Range) []Range {
	clones := make([]Range, len(ranges))
	for index, keys := range ranges {
		clones[index] = cloneRange(keys)
	}
	return clones
}
