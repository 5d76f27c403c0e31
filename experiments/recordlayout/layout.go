package main

import (
	"errors"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

var errWriteConflict = errors.New("key has a record newer than start_ts")

// layout stores the committed versions of keys. Locks are left out, because both
// layouts would keep them in the same separate table. Each layout caches the
// newest record of the keys that it has read by key or written. A layout has one
// user, who must apply the mutations of PrepareWrite before the next call.
type layout interface {
	// Get returns the value of each key at ts, or nil.
	Get(keys [][]byte, ts uint64) ([][]byte, error)
	// Scan returns up to limit rows of span at ts.
	Scan(span mvcc.Span, ts uint64, limit int, isReverse bool) ([]kv.Pair, error)
	// PrepareWrite checks for write conflicts and returns the mutations that commit
	// rows. A nil value is a deletion.
	PrepareWrite(rows []kv.Pair, startTS, commitTS uint64) ([]kv.Mutation, error)
	// CollectGarbage removes from span what no read at or above safePoint can see.
	CollectGarbage(span mvcc.Span, safePoint uint64, commit func([]kv.Mutation) error) error
	// DropCache makes the next access to each key read the store.
	DropCache()
}

type layoutKind struct {
	name   string
	create func(mvcc.StoreReader) layout
}

var layoutKinds = []layoutKind{
	{"head", func(store mvcc.StoreReader) layout { return &headLayout{store: store, heads: map[string][]byte{}} }},
	{"single", func(store mvcc.StoreReader) layout { return &singleLayout{store: store, newest: map[string]version{}} }},
}

// continueSpan returns the part of span that follows key in scan order.
func continueSpan(span mvcc.Span, key []byte, isReverse bool) mvcc.Span {
	if isReverse {
		return mvcc.Span{Start: span.Start, End: key}
	}
	return mvcc.Span{Start: kv.KeyAfter(key), End: span.End}
}

func listKeys(rows []kv.Pair) [][]byte {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	return keys
}
