// Package prefixkv confines a kv.DB to the keys under a prefix.
package prefixkv

import (
	"bytes"
	"context"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
)

type prefixDB struct {
	kv.DB
	prefix []byte
	limits kv.Limits
}

var _ kv.AsyncDB = (*prefixDB)(nil)

// Wrap returns a view of inner that adds prefix to every key that it sends and
// removes it from every key that it returns. Its limits are reduced so that
// inner accepts whatever the view accepts. Closing it closes inner.
func Wrap(inner kv.DB, prefix []byte) kv.DB {
	if len(prefix) == 0 {
		return inner
	}
	return &prefixDB{DB: inner, prefix: bytes.Clone(prefix), limits: inner.Limits().WithKeyPrefix(len(prefix))}
}

// keyArena builds the prefixed keys of one request in a single allocation.
type keyArena struct {
	prefix, buffer []byte
}

func (db *prefixDB) newArena(keyCount, keyBytes int) keyArena {
	return keyArena{prefix: db.prefix, buffer: make([]byte, 0, keyCount*len(db.prefix)+keyBytes)}
}

func (a *keyArena) prefixKey(key []byte) []byte {
	start := len(a.buffer)
	a.buffer = append(append(a.buffer, a.prefix...), key...)
	return a.buffer[start:len(a.buffer):len(a.buffer)]
}

func (a *keyArena) prefixRange(keys kv.Range) kv.Range {
	return kv.Range{Begin: a.prefixKey(keys.Begin), End: a.prefixKey(keys.End)}
}

func (a *keyArena) prefixRanges(ranges []kv.Range) []kv.Range {
	prefixed := make([]kv.Range, len(ranges))
	for index, keys := range ranges {
		prefixed[index] = a.prefixRange(keys)
	}
	return prefixed
}

func (db *prefixDB) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	kv.StartGetReadVersion(ctx, db.DB, events, priority, onDone)
}

func (db *prefixDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	prefixed, err := db.prefixQueries(queries)
	if err != nil {
		return nil, err
	}
	return db.removePrefixes(db.DB.Read(ctx, version, prefixed))
}

func (db *prefixDB) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	if prefixed, err := db.prefixQueries(queries); err != nil {
		kv.PostResult(events, nil, err, onDone)
	} else {
		kv.StartRead(ctx, db.DB, events, version, prefixed, func(results []kv.Result, err error) { onDone(db.removePrefixes(results, err)) })
	}
}

func (db *prefixDB) prefixQueries(queries []kv.Query) ([]kv.Query, error) {
	keyBytes := 0
	for _, query := range queries {
		if err := kv.ValidateQuery(query); err != nil {
			return nil, err
		}
		keyBytes += len(query.Begin) + len(query.End)
	}
	arena := db.newArena(2*len(queries), keyBytes)
	prefixed := make([]kv.Query, len(queries))
	for index, query := range queries {
		query.Begin = arena.prefixKey(query.Begin)
		if query.End != nil {
			query.End = arena.prefixKey(query.End)
		}
		prefixed[index] = query
	}
	return prefixed, nil
}

func (db *prefixDB) removePrefixes(results []kv.Result, err error) ([]kv.Result, error) {
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		for index := range result.Pairs {
			result.Pairs[index].Key = result.Pairs[index].Key[len(db.prefix):]
		}
	}
	return results, nil
}

func (db *prefixDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	prefixed, err := db.prefixCommit(commit)
	if err != nil {
		return 0, err
	}
	return db.DB.Commit(ctx, prefixed)
}

func (db *prefixDB) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	if prefixed, err := db.prefixCommit(commit); err != nil {
		kv.PostResult(events, 0, err, onDone)
	} else {
		kv.StartCommit(ctx, db.DB, events, prefixed, onDone)
	}
}

func (db *prefixDB) prefixCommit(commit *kv.Commit) (*kv.Commit, error) {
	if commit.IsReadOnly() {
		return &kv.Commit{ReadVersion: commit.ReadVersion}, nil
	}
	if err := db.limits.ValidateCommit(commit); err != nil {
		return nil, err
	}
	arena := db.newArena(countKeys(commit))
	prefixed := *commit
	prefixed.ReadConflicts = arena.prefixRanges(commit.ReadConflicts)
	prefixed.WriteConflicts = arena.prefixRanges(commit.WriteConflicts)
	prefixed.Mutations = make([]kv.Mutation, len(commit.Mutations))
	for index, mutation := range commit.Mutations {
		mutation.Key = arena.prefixKey(mutation.Key)
		if mutation.Type == kv.ClearRange {
			mutation.Value = arena.prefixKey(mutation.Value)
		}
		prefixed.Mutations[index] = mutation
	}
	return &prefixed, nil
}

func countKeys(commit *kv.Commit) (keyCount, keyBytes int) {
	for _, mutation := range commit.Mutations {
		keyCount, keyBytes = keyCount+1, keyBytes+len(mutation.Key)
		if mutation.Type == kv.ClearRange {
			keyCount, keyBytes = keyCount+1, keyBytes+len(mutation.Value)
		}
	}
	for _, ranges := range [...][]kv.Range{commit.ReadConflicts, commit.WriteConflicts} {
		for _, keys := range ranges {
			keyCount, keyBytes = keyCount+2, keyBytes+len(keys.Begin)+len(keys.End)
		}
	}
	return keyCount, keyBytes
}

func (db *prefixDB) EstimateSize(ctx context.Context, keys kv.Range) (int64, error) {
	if err := kv.ValidateRange(keys); err != nil {
		return 0, err
	}
	arena := db.newArena(2, len(keys.Begin)+len(keys.End))
	return db.DB.EstimateSize(ctx, arena.prefixRange(keys))
}

func (db *prefixDB) GetSplitPoints(ctx context.Context, keys kv.Range, partBytes int64) ([][]byte, error) {
	if err := kv.ValidateRange(keys); err != nil {
		return nil, err
	}
	arena := db.newArena(2, len(keys.Begin)+len(keys.End))
	points, err := db.DB.GetSplitPoints(ctx, arena.prefixRange(keys), partBytes)
	for index, point := range points {
		points[index] = point[len(db.prefix):]
	}
	return points, err
}

func (db *prefixDB) Limits() kv.Limits {
	return db.limits
}

// Unwrap implements kv.Wrapper.
func (db *prefixDB) Unwrap() kv.DB {
	return db.DB
}
