package tables

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/cache"
	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/overlay"
	"github.com/parvane/kvbridge/internal/adapter/engine/undolog"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Purpose selects the budgets that a Reader uses.
type Purpose uint8

const (
	// ForBackground is the engine's own work, which uses no budget.
	ForBackground Purpose = iota
	// ForRead is a command without latches.
	ForRead
	// ForWrite is a command that holds the latches of its keys.
	ForWrite
)

// CacheFill selects the heads that a Reader caches after it has read them from the store.
type CacheFill uint8

const (
	// FillAll caches every head.
	FillAll CacheFill = iota
	// FillUnlocked caches the heads of keys without a lock.
	FillUnlocked
	// FillNone caches nothing.
	FillNone
)

// ReaderOptions describes the command that a Reader serves.
type ReaderOptions struct {
	Purpose  Purpose
	Keyspace mvcc.Keyspace
	// LimitsValues is unset for the writes that return no values, which must not be refused.
	LimitsValues bool
	// BypassesMemory reads each lock and its head from one store snapshot, and uses no cache.
	BypassesMemory bool
	CacheFill      CacheFill
	// ReadsLatest selects the latest version for the logged tables too.
	ReadsLatest bool
}

// Reader reads the tables for one command. It retries the store's errors on newer versions,
// and returns only the errors of its request, of package fencedstore and of the reply budget.
type Reader struct {
	ReaderOptions
	hasRead bool
	// Charge is the command's part of the reply budget.
	Charge replybudget.Charge

	tables  *Tables
	request context.Context
	// region is nil for a reader that applies no overlay.
	region  *Region
	results resultCharge
	// cacheEpoch is the region's at the last PinCache.
	cacheEpoch uint64
	// undo is set by OpenUndoSnapshot.
	undo *undolog.Snapshot
	// interleaver takes the calls of ReadStore during InterleaveTasks.
	interleaver *mvcc.Interleaver
	chunks      chunkState

	// historyBytes counts the older records that a write has read.
	historyBytes int
	// patchedRowCount is about the number of logged mutations in the ranges of the last store read.
	patchedRowCount int
	// readCount counts the calls of ReadStore.
	readCount                                     int
	filterHitCount, cacheHitCount, cacheMissCount int
	// waitTime is the time spent in store reads and in WaitFor.
	waitTime time.Duration
}

// NewReader returns a reader for the command whose context is ctx. The caller must call Close.
func (r *Region) NewReader(ctx context.Context, options ReaderOptions) Reader {
	return Reader{ReaderOptions: options, tables: r.tables, region: r, request: ctx}
}

// NewBackgroundReader returns a reader that uses no budget, and so needs no Close.
func (r *Region) NewBackgroundReader(ctx context.Context) *Reader {
	return new(r.NewReader(ctx, ReaderOptions{}))
}

// Close releases the reader's budgets and its undo snapshot.
func (r *Reader) Close() {
	if r.undo != nil {
		r.undo.Close()
	}
	r.releaseResults()
	r.Charge.Release()
}

// Context returns the context of the reader's command.
func (r *Reader) Context() context.Context { return r.request }

// HasRead reports whether the reader has used the tables or the overlay, and not only the cached heads.
func (r *Reader) HasRead() bool { return r.hasRead }

// GetReadCount returns the number of calls of ReadStore.
func (r *Reader) GetReadCount() int { return r.readCount }

// GetWaitTime returns the time spent in store reads and in WaitFor.
func (r *Reader) GetWaitTime() time.Duration { return r.waitTime }

// ReserveValue implements mvcc.ValueLimiter.
func (r *Reader) ReserveValue(length int) error {
	if !r.LimitsValues {
		return nil
	}
	return r.Charge.AddLoad(length)
}

// GetMaxCollectedTS implements mvcc.LiveReader.
func (r *Reader) GetMaxCollectedTS() uint64 { return r.tables.MaxCollectedTS.Load() }

// CanMissDeletion implements mvcc.LiveReader. A later region does not announce its deletions to this one.
func (r *Reader) CanMissDeletion() bool {
	return r.Purpose == ForRead && r.region.isFinal.Load()
}

// InterleaveTasks runs the tasks so that their calls of ReadStore share store reads.
func (r *Reader) InterleaveTasks(taskCount int, run func(index int) error) error {
	heldBytes := r.results.heldBytes
	r.interleaver = &mvcc.Interleaver{}
	defer func() { r.interleaver = nil }()
	return r.interleaver.RunTasks(taskCount, run, func(queries []kv.Query) ([]kv.Result, error) {
		// A key's next history page replaces its previous one.
		r.results.heldBytes = heldBytes
		return r.readThrough(nil, queries, nil)
	})
}

// IsInterleaving reports whether InterleaveTasks is running.
func (r *Reader) IsInterleaving() bool { return r.interleaver != nil }

func (r *Reader) addWaitTime(startTime time.Time) { r.waitTime += time.Since(startTime) }

// WaitFor blocks the command until outcome is resolved.
func (r *Reader) WaitFor(outcome *future.Future) error {
	defer scheduler.BeginWait(r.request, scheduler.WaitLatch).End()
	defer r.addWaitTime(time.Now())
	return r.tables.store.Wait(r.request, outcome)
}

// ReadStore implements mvcc.StoreReader. The results hold every write published before the
// call. They are one snapshot, unless a command's queries exceed maxPartWeight.
func (r *Reader) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	return r.readBatch(queries, nil)
}

// readBatch is ReadStore with the lastKeys of commitlog.ReadPatchedPages.
func (r *Reader) readBatch(queries []kv.Query, lastKeys [][]byte) ([]kv.Result, error) {
	if r.readCount++; r.interleaver != nil {
		return r.interleaver.ReadStore(queries)
	}
	return r.readThrough(nil, queries, lastKeys)
}

// readRange reads one page of a range query, with work that its limits bound. The result covers the keys
// up to lastKey, or all keys if that is nil. It can be empty in both cases.
func (r *Reader) readRange(query kv.Query) (pairs []kv.Pair, lastKey []byte, err error) {
	var lastKeys [1][]byte
	results, err := r.readBatch([]kv.Query{query}, lastKeys[:])
	if err != nil {
		return nil, nil, err
	}
	return results[0].Pairs, getLastKey(results[0], lastKeys[0]), nil
}

// getLastKey returns the last key that result covers, or nil if it is complete. patchedKey is from commitlog.ReadPatchedPages.
func getLastKey(result kv.Result, patchedKey []byte) []byte {
	if result.More && patchedKey == nil {
		return result.Pairs[len(result.Pairs)-1].Key
	}
	return patchedKey
}

// readThrough is ReadStore with a cache for a single range query. A cached page can
// hold some of the writes that were published during the call, and so is no snapshot.
// lastKeys is the argument of commitlog.ReadPatchedPages.
func (r *Reader) readThrough(pages *cache.Pages, queries []kv.Query, lastKeys [][]byte) (results []kv.Result, err error) {
	if r.Purpose == ForBackground {
		return r.readPart(pages, queries, lastKeys, readPermit{})
	}
	for {
		queryCount, weight := r.tables.measurePart(queries)
		part, err := r.readPart(pages, queries[:queryCount], lastKeys, r.newPermit(queryCount, weight+len(r.chunks.readAhead)*mvcc.LastChunksBytes))
		if err == nil && r.Purpose == ForRead && weight > maxSmallPartWeight {
			err = r.chargeResults(part)
		} else if r.Purpose == ForWrite {
			r.countHistoryBytes(part)
		}
		switch {
		case err != nil:
			return nil, err
		case results == nil && queryCount == len(queries):
			return part, nil
		}
		if results, queries = append(slices.Grow(results, len(queries)), part...), queries[queryCount:]; len(queries) == 0 {
			return results, nil
		} else if lastKeys != nil {
			lastKeys = lastKeys[queryCount:]
		}
	}
}

// errNoPermit makes readPart wait for its permit, and then choose a newer version.
var errNoPermit = errors.New("budget for store reads is in use")

// readPart reads queries from one snapshot.
func (r *Reader) readPart(pages *cache.Pages, queries []kv.Query, lastKeys [][]byte, permit readPermit) ([]kv.Result, error) {
	defer permit.release()
	defer r.addWaitTime(time.Now())
	store, queryCount := r.tables.store, len(queries)
	// Without a cache, the chunks of a recent write would usually be read twice.
	ctx, hasOldChunks := store.GetReadContext(), r.tables.chunks != nil
	for attempt := 0; ; attempt++ {
		// The version is chosen before the capture, so the tables have nothing newer than the patches.
		view, regionID := overlay.View{Version: r.chooseVersion(queries, hasOldChunks)}, uint64(0)
		if r.region != nil {
			view, regionID = r.region.overlay.Capture(queries, view.Version), r.region.id
		}
		r.countPatchedRows(view.Patches)
		var refusal error
		r.hasRead = true
		readStored := func(queries []kv.Query) ([]kv.Result, error) {
			var pageKey []byte
			if len(queries) == 1 && queryCount == 1 && mvcc.GetTableClass(queries[0].Begin) == mvcc.HeadClass {
				pageKey = pages.MakeKey(cache.PageScope{Region: regionID, TableEpoch: view.TableEpoch}, &queries[0])
			}
			if page, isCached := pages.Get(pageKey); isCached {
				pageCacheHits.Inc()
				return []kv.Result{page}, nil
			}
			if refusal = r.request.Err(); refusal == nil && !r.tryAcquirePermit(&permit) {
				refusal = errNoPermit
			}
			if refusal != nil {
				return nil, refusal
			}
			results, err := r.readWithPermit(ctx, &permit, view.Version, r.takeReadAhead(queries))
			if err != nil {
				return nil, err
			} else if pageKey != nil {
				pages.Put(pageKey, results[0])
			}
			return r.keepReadAhead(results, len(queries)), nil
		}
		roundCount := 0
		results, err := commitlog.ReadPatchedPages(func(queries []kv.Query) ([]kv.Result, error) {
			if r.region == nil {
				return readStored(queries)
			}
			if roundCount++; roundCount > 1 {
				// The result does not bound the count of cleared keys that the read passes.
				scheduler.Detach(r.request)
			}
			return packed.Source{Layout: r.region.directory.FindLayout(view.Version), Cache: r.tables.blocks, Observer: r}.Read(readStored, queries)
		}, queries, view.Patches, lastKeys)
		switch {
		case errors.Is(refusal, errNoPermit):
			if err := r.waitForPermit(&permit); err != nil {
				return nil, err
			}
			ctx = store.GetReadContext()
			continue
		case errors.Is(err, errReadStalled):
			continue
		case refusal != nil:
			return nil, refusal
		case err == nil && hasOldChunks && lacksChunk(queries, results):
			hasOldChunks = false
			continue
		case err == nil:
			return results, nil
		case errors.Is(err, mvcc.ErrCorrupt):
			return nil, cmp.Or(store.CheckLease(), err)
		}
		if err := r.prepareRetry(ctx, attempt, err); err != nil {
			return nil, err
		}
	}
}

// countPatchedRows adds the mutations of range queries to the work of the event loop.
func (r *Reader) countPatchedRows(patches []commitlog.Patch) {
	rowCount := 0
	for index := range patches {
		rowCount += max(patches[index].GetMutationCount()-1, 0)
	}
	if r.patchedRowCount = rowCount; rowCount > 0 {
		scheduler.AddRows(r.request, rowCount)
	}
}

// prepareRetry returns nil once a store read that failed with readErr can run again.
func (r *Reader) prepareRetry(ctx context.Context, attempt int, readErr error) error {
	defer scheduler.BeginWait(r.request, scheduler.WaitStoreRead).End()
	store := r.tables.store
	if !kv.IsRetryable(readErr) || fencedstore.Backoff.Sleep(ctx, attempt) != nil {
		return store.TranslateReadError(readErr)
	}
	if err := store.RefreshVersion(r.request); err != nil {
		return err
	}
	if errors.Is(readErr, kv.ErrTooOld) {
		store.Versions.Applied.Raise(store.Versions.Latest.Load())
	}
	return nil
}

// chooseVersion prefers a version for which storage need not wait. hasOldChunks assumes that this has the chunks among queries.
func (r *Reader) chooseVersion(queries []kv.Query, hasOldChunks bool) kv.Version {
	isUnlogged := func(query kv.Query) bool {
		return mvcc.GetTableClass(query.Begin) == mvcc.DirectClass && (!hasOldChunks || !isChunkRead(&query))
	}
	if r.region == nil || r.ReadsLatest || slices.ContainsFunc(queries, isUnlogged) {
		return r.tables.store.Versions.Latest.Load()
	}
	return r.tables.store.Versions.Applied.Load()
}
