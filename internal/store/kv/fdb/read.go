//go:build fdb

package fdb

import (
	"bytes"
	"cmp"
	"context"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

const (
	// defaultByteLimit fits in one reply of a storage server, which has up to 80,000 bytes.
	defaultByteLimit = 76_000
	// pairOverheadBytes is what a storage server counts for each pair. With
	// less, a reply that has reached its byte limit would be followed by another call.
	pairOverheadBytes = 24
)

// readOnlyRequest holds its weight on a network thread from begin to finish.
type readOnlyRequest struct {
	request
	db          *DB
	threadIndex int
	weight      int64
}

// begin takes the result of threadLoads.acquireThread. Unless it fails, the caller must call finish.
func (r *readOnlyRequest) begin(threadIndex int, acquire func(*connection) (*transaction, error)) (err error) {
	if r.threadIndex, err = threadIndex, r.ctx.Err(); err == nil {
		r.transaction, err = acquire(r.db.getConnection(threadIndex))
	}
	if err != nil {
		return r.finish(err)
	}
	return nil
}

// finish takes the result of the request, and returns that of its caller.
func (r *readOnlyRequest) finish(err error) error {
	r.db.threadLoads.releaseThread(r.threadIndex, r.weight)
	if r.transaction != nil {
		if err != nil {
			r.transaction.connection.retireSnapshot(r.transaction)
		}
		r.transaction.release()
	}
	switch {
	case err == nil:
		return nil
	case r.db.lifetime.Err() != nil:
		return kv.ErrClosed
	case r.ctx.Err() != nil:
		return r.ctx.Err()
	}
	return convertReadError(getErrorCode(err), err)
}

// beginReadOnly prepares one call on a transaction of its own.
func (db *DB) beginReadOnly(ctx context.Context, call singleCall) (*readOnlyRequest, error) {
	r := &readOnlyRequest{request: request{ctx: ctx, exchange: call}, db: db, weight: 1}
	return r, r.begin(db.threadLoads.acquireThread(r.weight), (*connection).acquireTransaction)
}

func (db *DB) runReadOnly(ctx context.Context, call singleCall) error {
	r, err := db.beginReadOnly(ctx, call)
	if err != nil {
		return err
	}
	return r.finish(r.run())
}

func (db *DB) makeReadVersionCall(priority kv.Priority, version *kv.Version) singleCall {
	return singleCall{func(batch *libfdb.Batch) {
		db.setPriority(batch, priority)
		batch.GetReadVersion()
	}, func(call libfdb.Call) { *version = kv.Version(call.GetResult(0).GetNumber()) }}
}

// GetReadVersion implements kv.DB.
func (db *DB) GetReadVersion(ctx context.Context, priority kv.Priority) (version kv.Version, err error) {
	err = db.runReadOnly(ctx, db.makeReadVersionCall(priority, &version))
	return version, err
}

// StartGetReadVersion implements kv.AsyncDB.
func (db *DB) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	var version kv.Version
	if r, err := db.beginReadOnly(ctx, db.makeReadVersionCall(priority, &version)); err != nil {
		kv.PostResult(events, 0, err, onDone)
	} else {
		startRequest(events, &queuedRequest{request: &r.request, onDone: func(err error) { onDone(version, r.finish(err)) }})
	}
}

func (db *DB) setPriority(batch *libfdb.Batch, priority kv.Priority) {
	switch db.throttle.getLibraryPriority(priority) {
	case kv.PriorityBatch:
		batch.SetOption(libfdb.PriorityBatch)
	case kv.PriorityImmediate:
		batch.SetOption(libfdb.PriorityImmediate)
	}
}

// readRequest repeats the range reads that the library has ended before their limits.
type readRequest struct {
	readOnlyRequest
	results []kv.Result
	// remaining holds what the next call reads.
	remaining []remainingQuery
}

type remainingQuery struct {
	kv.Query
	result *kv.Result
}

func (db *DB) beginRead(ctx context.Context, version kv.Version, queries []kv.Query) (*readRequest, error) {
	r := &readRequest{results: make([]kv.Result, len(queries)), remaining: make([]remainingQuery, len(queries))}
	for index, query := range queries {
		if err := kv.ValidateQuery(query); err != nil {
			return nil, err
		}
		query.ByteLimit = max(cmp.Or(query.ByteLimit, defaultByteLimit), 1)
		r.remaining[index] = remainingQuery{query, &r.results[index]}
	}
	r.ctx, r.exchange, r.db, r.weight = ctx, r, db, computeReadWeight(queries)
	return r, r.begin(db.threadLoads.acquireReadThread(r.weight), func(c *connection) (*transaction, error) { return c.acquireSnapshot(version) })
}

func (r *readRequest) encode(batch *libfdb.Batch) {
	for _, query := range r.remaining {
		batch.AddQuery(query.Query)
	}
}

func (r *readRequest) decode(call libfdb.Call) bool {
	remaining := r.remaining[:0]
	for index, query := range r.remaining {
		firstIndex := len(query.result.Pairs)
		call.GetResult(index).AppendPairs(query.result, query.Query)
		added := kv.Result{Pairs: query.result.Pairs[firstIndex:], More: query.result.More}
		if !added.More {
			continue
		} else if len(added.Pairs) == 0 {
			remaining = append(remaining, query)
			continue
		}
		for _, pair := range added.Pairs {
			query.ByteLimit -= len(pair.Key) + len(pair.Value) + pairOverheadBytes
		}
		if next, hasNext := query.Resume(added); hasNext && query.ByteLimit > 0 {
			remaining = append(remaining, remainingQuery{next, query.result})
		}
	}
	r.remaining = remaining
	return len(remaining) > 0
}

func (r *readRequest) finishRead(err error) ([]kv.Result, error) {
	if err := r.finish(err); err != nil {
		return nil, err
	}
	return r.results, nil
}

// Read implements kv.DB.
func (db *DB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	r, err := db.beginRead(ctx, version, queries)
	if err != nil {
		return nil, err
	}
	return r.finishRead(r.run())
}

// StartRead implements kv.AsyncDB.
func (db *DB) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	if r, err := db.beginRead(ctx, version, queries); err != nil {
		kv.PostResult(events, nil, err, onDone)
	} else {
		startRequest(events, &queuedRequest{request: &r.request, onDone: func(err error) { onDone(r.finishRead(err)) }})
	}
}

// EstimateSize implements kv.DB.
func (db *DB) EstimateSize(ctx context.Context, keys kv.Range) (totalBytes int64, err error) {
	if err := kv.ValidateRange(keys); err != nil || keys.IsEmpty() {
		return 0, err
	}
	err = db.runReadOnly(ctx, singleCall{
		func(batch *libfdb.Batch) { batch.EstimateSize(keys) },
		func(call libfdb.Call) { totalBytes = call.GetResult(0).GetNumber() }})
	return totalBytes, err
}

// GetSplitPoints implements kv.DB.
func (db *DB) GetSplitPoints(ctx context.Context, keys kv.Range, partBytes int64) ([][]byte, error) {
	if err := kv.ValidateRange(keys); err != nil || keys.IsEmpty() {
		return nil, err
	}
	var candidates [][]byte
	err := db.runReadOnly(ctx, singleCall{
		func(batch *libfdb.Batch) { batch.GetSplitPoints(keys, max(partBytes, 1)) },
		func(call libfdb.Call) { candidates = call.GetResult(0).CopyKeys() }})
	// FoundationDB includes both bounds of the range.
	var points [][]byte
	for _, candidate := range candidates {
		if keys.Contains(candidate) && !bytes.Equal(candidate, keys.Begin) {
			points, keys.Begin = append(points, candidate), candidate
		}
	}
	return points, err
}
