//go:build fdb

package fdb

import (
	"bytes"
	"cmp"
	"context"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// The binding has no byte limit, only batch sizes, and it requests the next
	// batch as soon as the last pair of one is consumed. Stopping a little short
	// of a batch's 80,000 or 4,096 bytes avoids that request.
	defaultByteLimit    = 76_000
	smallBatchByteLimit = 4000
	// pairOverheadBytes is what FoundationDB adds to each pair of a batch.
	pairOverheadBytes = 8
)

// runReadOnly calls run, which sends queryCount queries, with a transaction that is canceled when ctx ends.
func (db *DB) runReadOnly(ctx context.Context, queryCount int64, run func(binding.Transaction) error) error {
	threadIndex := db.threadLoads.acquireThread(queryCount)
	defer db.threadLoads.releaseThread(threadIndex, queryCount)
	current := db.handles[threadIndex]
	transaction, err := current.acquireTransaction()
	if err != nil {
		return err
	}
	release := current.bindContext(ctx, transaction)
	err = run(transaction)
	release()
	return db.translateReadError(ctx, err)
}

func (db *DB) translateReadError(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case db.lifetime.Err() != nil:
		return kv.ErrClosed
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return convertReadError(getErrorCode(err), err)
}

// GetReadVersion implements kv.DB.
func (db *DB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	var version int64
	err := db.runReadOnly(ctx, 1, func(transaction binding.Transaction) (err error) {
		if err = db.setPriority(transaction, priority); err == nil {
			version, err = transaction.GetReadVersion().Get()
		}
		return err
	})
	return kv.Version(version), err
}

func (db *DB) setPriority(transaction binding.Transaction, priority kv.Priority) error {
	switch db.throttle.getLibraryPriority(priority) {
	case kv.PriorityBatch:
		return transaction.Options().SetPriorityBatch()
	case kv.PriorityImmediate:
		return transaction.Options().SetPrioritySystemImmediate()
	}
	return nil
}

// pendingQuery is a query in flight. value is nil for a range read.
type pendingQuery struct {
	value binding.FutureByteSlice
	pairs binding.RangeResult
}

// Read implements kv.DB.
func (db *DB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	for _, query := range queries {
		if err := kv.ValidateQuery(query); err != nil {
			return nil, err
		}
	}
	weight := computeReadWeight(queries)
	threadIndex := db.threadLoads.acquireReadThread(weight)
	defer db.threadLoads.releaseThread(threadIndex, weight)
	shared, err := db.handles[threadIndex].acquireSnapshot(ctx, version)
	if err != nil {
		return nil, db.translateReadError(ctx, err)
	}
	pending, results := make([]pendingQuery, len(queries)), make([]kv.Result, len(queries))
	for index, query := range queries {
		pending[index] = startQuery(shared.transaction.Snapshot(), query)
	}
	for index := 0; index < len(queries) && err == nil; index++ {
		results[index], err = pending[index].waitForResult(queries[index])
	}
	if db.handles[threadIndex].releaseSnapshot(shared, err != nil); err != nil {
		return nil, db.translateReadError(ctx, err)
	}
	return results, nil
}

func startQuery(snapshot binding.Snapshot, query kv.Query) pendingQuery {
	if query.End == nil {
		return pendingQuery{value: snapshot.Get(binding.Key(query.Begin))}
	}
	// The library's row limit is a C int.
	options := binding.RangeOptions{Limit: min(query.Limit, 1<<30), Reverse: query.Reverse, Mode: binding.StreamingModeWantAll}
	if query.ByteLimit > 0 && query.ByteLimit <= smallBatchByteLimit {
		options.Mode = binding.StreamingModeLarge
	}
	return pendingQuery{pairs: snapshot.GetRange(convertRange(kv.Range{Begin: query.Begin, End: query.End}), options)}
}

func (p pendingQuery) waitForResult(query kv.Query) (kv.Result, error) {
	var result kv.Result
	if p.value != nil {
		value, err := p.value.Get()
		if value != nil {
			result.Pairs = []kv.Pair{{Key: bytes.Clone(query.Begin), Value: value}}
		}
		return result, err
	}
	remainingBytes := cmp.Or(query.ByteLimit, defaultByteLimit)
	for iterator := p.pairs.Iterator(); !result.More && iterator.Advance(); {
		pair, err := iterator.Get()
		if err != nil {
			return kv.Result{}, err
		}
		result.Pairs = append(result.Pairs, kv.Pair{Key: pair.Key, Value: pair.Value})
		remainingBytes -= len(pair.Key) + len(pair.Value) + pairOverheadBytes
		result.More = remainingBytes <= 0 || len(result.Pairs) == query.Limit
	}
	return result, nil
}

func convertRange(keys kv.Range) binding.KeyRange {
	return binding.KeyRange{Begin: binding.Key(keys.Begin), End: binding.Key(keys.End)}
}

// EstimateSize implements kv.DB.
func (db *DB) EstimateSize(ctx context.Context, keys kv.Range) (int64, error) {
	if err := kv.ValidateRange(keys); err != nil || keys.IsEmpty() {
		return 0, err
	}
	var totalBytes int64
	err := db.runReadOnly(ctx, 1, func(transaction binding.Transaction) (err error) {
		totalBytes, err = transaction.GetEstimatedRangeSizeBytes(convertRange(keys)).Get()
		return err
	})
	return totalBytes, err
}

// GetSplitPoints implements kv.DB.
func (db *DB) GetSplitPoints(ctx context.Context, keys kv.Range, partBytes int64) ([][]byte, error) {
	if err := kv.ValidateRange(keys); err != nil || keys.IsEmpty() {
		return nil, err
	}
	var candidates []binding.Key
	err := db.runReadOnly(ctx, 1, func(transaction binding.Transaction) (err error) {
		candidates, err = transaction.GetRangeSplitPoints(convertRange(keys), max(partBytes, 1)).Get()
		return err
	})
	// FoundationDB includes both bounds of the range.
	var points [][]byte
	for _, candidate := range candidates {
		if keys.Contains(candidate) && !bytes.Equal(candidate, keys.Begin) {
			points, keys.Begin = append(points, candidate), candidate
		}
	}
	return points, err
}
