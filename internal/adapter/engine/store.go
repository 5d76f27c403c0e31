package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/cache"
	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/overlay"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// storeAccess reads the store for one command. It retries the store's errors on
// newer versions, and returns only the request's or this package's errors.
type storeAccess struct {
	valueCharge
	engine  *Engine
	request context.Context
	// stream is nil for a reader of tables that are never logged.
	stream *stream
	// readRange is set for a read without latches.
	readRange *Range
	results   resultCharge
	// isWrite is set for a command that holds latches.
	isWrite bool
	// historyBytes counts the older records that such a command has read.
	historyBytes int
	noWait       bool
	// readsLatest selects the latest version for the logged tables too.
	readsLatest bool
	hasRead     bool
	// readCount counts the calls of ReadStore.
	readCount int
	// interleaver takes those calls during keyReader.InterleaveTasks.
	interleaver *mvcc.Interleaver
	// waitTime is the time spent in store reads and in waits for pending writes.
	waitTime time.Duration
}

func (s *storeAccess) addWaitTime(startTime time.Time) { s.waitTime += time.Since(startTime) }

// GetWaitTime returns how long the read has waited for the store and for pending writes.
func (s *snapshot) GetWaitTime() time.Duration { return s.store.waitTime }

func (r *Range) newStoreAccess(ctx context.Context) *storeAccess {
	return &storeAccess{engine: r.engine, request: ctx, stream: &r.stream}
}

// begin starts the ownership check that Config.OwnershipCheck selects.
func (s *storeAccess) begin() error {
	switch {
	case s.engine.config.OwnershipCheck == CheckLease:
		return nil
	case s.noWait:
		return ErrWouldBlock
	}
	return s.engine.store.RefreshVersion(s.request)
}

// waitFor blocks until outcome is resolved.
func (s *storeAccess) waitFor(outcome *future.Future) error {
	if s.noWait {
		return ErrWouldBlock
	}
	defer s.addWaitTime(time.Now())
	return s.engine.store.Wait(s.request, outcome)
}

// ReadStore implements mvcc.StoreReader. The results hold every write published before the
// call. They are one snapshot, unless a command's queries exceed maxPartWeight.
func (s *storeAccess) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	if s.readCount++; s.interleaver != nil {
		return s.interleaver.ReadStore(queries)
	}
	return s.readThrough(nil, queries)
}

// readThrough is ReadStore with a cache for a single range query. A cached page can
// hold some of the writes that were published during the call, and so is no snapshot.
func (s *storeAccess) readThrough(pages *cache.Pages, queries []kv.Query) (results []kv.Result, err error) {
	if s.readRange == nil && !s.isWrite {
		return s.readPart(pages, queries, readPermit{})
	}
	for {
		queryCount, weight := s.engine.measurePart(queries)
		part, err := s.readPart(pages, queries[:queryCount], s.newPermit(queryCount, weight))
		if err == nil && s.readRange != nil && weight > maxSmallPartWeight {
			err = s.chargeResults(part)
		} else if s.isWrite {
			s.countHistoryBytes(part)
		}
		switch {
		case err != nil:
			return nil, err
		case results == nil && queryCount == len(queries):
			return part, nil
		}
		if results, queries = append(slices.Grow(results, len(queries)), part...), queries[queryCount:]; len(queries) == 0 {
			return results, nil
		}
	}
}

// errNoPermit makes readPart wait for its permit, and then choose a newer version.
var errNoPermit = errors.New("budget for store reads is in use")

// readPart reads queries from one snapshot.
func (s *storeAccess) readPart(pages *cache.Pages, queries []kv.Query, permit readPermit) ([]kv.Result, error) {
	defer permit.release()
	defer s.addWaitTime(time.Now())
	e, queryCount := s.engine, len(queries)
	ctx := e.store.GetReadContext()
	for attempt := 0; ; attempt++ {
		// The version is chosen before the capture, so the tables have nothing newer than the patches.
		view, streamID := overlay.View{Version: s.chooseVersion(queries)}, uint64(0)
		if s.stream != nil {
			view, streamID = s.stream.overlay.Capture(queries, view.Version), s.stream.id
		}
		var refusal error
		s.hasRead = true
		results, err := commitlog.ReadPatched(func(queries []kv.Query) ([]kv.Result, error) {
			var pageKey []byte
			if len(queries) == 1 && queryCount == 1 {
				pageKey = pages.MakeKey(cache.PageScope{Stream: streamID, TableEpoch: view.TableEpoch}, &queries[0])
			}
			if page, isCached := pages.Get(pageKey); isCached {
				pageCacheHits.Inc()
				return []kv.Result{page}, nil
			}
			if refusal = s.checkCanWait(); refusal == nil && !s.tryAcquirePermit(&permit) {
				refusal = errNoPermit
			}
			if refusal != nil {
				return nil, refusal
			}
			results, err := s.readWithPermit(ctx, &permit, view.Version, queries)
			if err == nil && pageKey != nil {
				pages.Put(pageKey, results[0])
			}
			return results, err
		}, queries, view.Patches)
		switch {
		case errors.Is(refusal, errNoPermit):
			if err := s.waitForPermit(&permit); err != nil {
				return nil, err
			}
			ctx = e.store.GetReadContext()
			continue
		case errors.Is(err, errReadStalled):
			continue
		case refusal != nil:
			return nil, refusal
		case err == nil:
			return results, nil
		case !kv.IsRetryable(err) || fencedstore.Backoff.Sleep(ctx, attempt) != nil:
			return nil, e.store.TranslateReadError(err)
		}
		if err := e.store.RefreshVersion(s.request); err != nil {
			return nil, err
		}
		if errors.Is(err, kv.ErrTooOld) {
			e.store.Versions.Applied.Raise(e.store.Versions.Latest.Load())
		}
	}
}

func (s *storeAccess) checkCanWait() error {
	if s.noWait {
		return ErrWouldBlock
	}
	return s.request.Err()
}

func (s *storeAccess) chooseVersion(queries []kv.Query) kv.Version {
	isUnlogged := func(query kv.Query) bool { return mvcc.GetTableClass(query.Begin) == mvcc.DirectClass }
	if s.stream == nil || s.readsLatest || slices.ContainsFunc(queries, isUnlogged) {
		return s.engine.store.Versions.Latest.Load()
	}
	return s.engine.store.Versions.Applied.Load()
}
