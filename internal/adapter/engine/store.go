package engine

import (
	"context"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// storeAccess reads the store for one command. It retries the store's errors on
// newer versions, and returns only the request's or this package's errors.
type storeAccess struct {
	valueCharge
	engine  *Engine
	request context.Context
	noWait  bool
	// needsFenceRead means that the next read must also verify the fence.
	needsFenceRead bool
	hasRead        bool
}

// begin starts the ownership check that Config.OwnershipCheck selects.
func (s *storeAccess) begin() error {
	e := s.engine
	if s.noWait && e.config.OwnershipCheck != CheckLease {
		return ErrWouldBlock
	}
	switch e.config.OwnershipCheck {
	case CheckShared:
		return e.refreshVersion(s.request)
	case CheckEachCommand:
		if err := s.request.Err(); err != nil {
			return err
		}
		for attempt := 0; ; attempt++ {
			ctx := e.getStoreContext()
			version, err := e.db.GetReadVersion(ctx, kv.PriorityDefault)
			if err == nil {
				e.versions.read.raise(version)
				s.needsFenceRead = true
				return nil
			}
			if !kv.IsRetryable(err) || backOff(ctx, attempt) != nil {
				return e.translateReadError(err)
			}
		}
	default:
		return nil
	}
}

// verifyOwnership returns nil if the engine owned its regions during all earlier reads.
func (s *storeAccess) verifyOwnership() error {
	if s.needsFenceRead {
		if _, err := s.ReadStore(nil); err != nil {
			return err
		}
	}
	return s.engine.checkLease()
}

// waitForWrite blocks until w has released its latches.
func (s *storeAccess) waitForWrite(w *write) error {
	if s.noWait {
		return ErrWouldBlock
	}
	return s.engine.wait(s.request, w.done)
}

// ReadStore implements mvcc.StoreReader. It uses the engine's latest version,
// which covers any head that the command found in the cache.
func (s *storeAccess) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	results, _, err := s.readAt(s.engine.versions.read.get(), queries)
	return results, err
}

// readAt reads at version or, if that is not available, at a later one, which it returns.
func (s *storeAccess) readAt(version kv.Version, queries []kv.Query) ([]kv.Result, kv.Version, error) {
	if s.noWait {
		return nil, 0, ErrWouldBlock
	} else if err := s.request.Err(); err != nil {
		return nil, 0, err
	}
	e, queryCount := s.engine, len(queries)
	if s.needsFenceRead {
		queries = append(slices.Clip(queries), e.makeFenceQuery())
	}
	s.hasRead = true
	ctx := e.getStoreContext()
	for attempt := 0; ; attempt++ {
		results, err := e.db.Read(ctx, version, queries)
		if err == nil {
			if s.needsFenceRead {
				err = e.verifyFence(version, results[queryCount])
				s.needsFenceRead = err != nil
			}
			return results[:queryCount], version, err
		}
		if !kv.IsRetryable(err) || backOff(ctx, attempt) != nil {
			return nil, 0, e.translateReadError(err)
		}
		if err := e.refreshVersion(s.request); err != nil {
			return nil, 0, err
		}
		version = e.versions.read.get()
	}
}
