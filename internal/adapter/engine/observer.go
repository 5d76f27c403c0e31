package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// observerConcurrency bounds the observers of a range that load values at a time.
	observerConcurrency = 8
	// maxPreloadCount bounds the calls of Observer.PreloadValues for one range deletion.
	maxPreloadCount = 4
	// The timeouts of Observer.PreloadValues in PrepareClose, while the range serves, and in Close.
	prepareClosePreloadTimeout = time.Second
	closePreloadTimeout        = 100 * time.Millisecond
)

// ErrNeedsPreload makes a range deletion release its latches, call Observer.PreloadValues again, and repeat.
var ErrNeedsPreload = errors.New("an observer has too many values to read under the latches")

// Version is a Put or Delete that a transaction has committed.
type Version struct {
	Key    []byte
	Record *mvcc.Record
	// Previous is the key's newest Put or Delete below Record, or nil.
	Previous *mvcc.Record
	// IsPreviousUnknown means that Previous is unset because the key's head had a later version.
	IsPreviousUnknown bool
	// Range has published the version.
	Range *Range
}

// Observer receives the versions that a range publishes. Ingests and range deletions publish none.
type Observer interface {
	// OnVersion is called under the key's latch, before the write's lock or pending mark is removed. It must not
	// block, and version is valid only during the call. Range.WaitUntilStored must precede any use outside the process.
	OnVersion(version Version)
	// PreloadValues is called without latches, before span is deleted or region is closed. It may
	// read the values of the observed versions in span. An error cancels a deletion, but no close.
	PreloadValues(ctx context.Context, region *Range, span mvcc.Span) error
	// OnIngest is called before any row of an ingest of span is visible. It must not block.
	OnIngest(span mvcc.Span)
	// OnRangeDeletion is called under all latches of region, before span is deleted. It is the last chance to read
	// the values of the observed versions in span. An error cancels the deletion. With canPreload it may return ErrNeedsPreload.
	OnRangeDeletion(ctx context.Context, region *Range, span mvcc.Span, canPreload bool) error
}

// observerSet is shared by the consecutive ranges of one region while no write can fall between them.
type observerSet struct {
	// mutex orders the replacements of list, which is nil when empty.
	mutex sync.Mutex
	list  atomic.Pointer[[]Observer]
}

func (s *observerSet) copyList() []Observer {
	if list := s.list.Load(); list != nil {
		return slices.Clone(*list)
	}
	return nil
}

// AddObserver passes observer each version of the range that a later scan might not find, until remove is called.
func (r *Range) AddObserver(observer Observer) (remove func()) {
	s := r.observers
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.list.Store(new(append(s.copyList(), observer)))
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if rest := slices.DeleteFunc(s.copyList(), func(other Observer) bool { return other == observer }); len(rest) > 0 {
			s.list.Store(&rest)
		} else {
			s.list.Store(nil)
		}
	}
}

// Continues reports whether r is earlier or has replaced it with the same bounds and observers.
func (r *Range) Continues(earlier *Range) bool {
	return r.observers == earlier.observers
}

// WaitUntilStored returns nil once the store has each write that was published before the call. If the range
// has closed, it returns ErrRangeClosed instead of nil, since a later range may have published to its observers.
func (r *Range) WaitUntilStored(ctx context.Context) error {
	for _, grant := range r.log.ListLockGrants() {
		if err := r.engine.store.Wait(ctx, &grant.Outcome); err != nil {
			return err
		}
	}
	return cmp.Or(r.engine.store.CheckLease(), r.verifyOpen())
}

// WaitForReleasedLocks returns nil once the observers have the version of each lock that an earlier read has found
// released. Only a spilled range must wait: its reads take the locks from the tables, which are published first.
func (r *Range) WaitForReleasedLocks(ctx context.Context) error {
	r.mutex.Lock()
	isSpilled := r.locks.IsSpilled
	if r.mutex.Unlock(); !isSpilled {
		return nil
	}
	return r.WaitForAdmittedWrites(ctx)
}

func (r *Range) notifyObserversOfDeletion(ctx context.Context, span mvcc.Span, canPreload bool) error {
	return r.callObservers(func(observer Observer) error { return observer.OnRangeDeletion(ctx, r, span, canPreload) })
}

func (r *Range) preloadObservedValues(ctx context.Context, span mvcc.Span) error {
	return r.callObservers(func(observer Observer) error { return observer.PreloadValues(ctx, r, span) })
}

// preloadBeforeClose lets the observers read their values, which a later range can delete without a call to them.
func (r *Range) preloadBeforeClose(ctx context.Context, timeout time.Duration) {
	if r.observers.list.Load() != nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_ = r.preloadObservedValues(ctx, r.bounds.GetSpan(mvcc.Transactional)) // A transition does not depend on an observer.
	}
}

func (r *Range) notifyObserversOfIngest(gate *ingestGate) {
	if gate.keyspace == mvcc.Transactional {
		for _, observer := range r.observers.copyList() {
			observer.OnIngest(gate.span)
		}
	}
}

func (r *Range) callObservers(call func(Observer) error) error {
	var calls errgroup.Group
	calls.SetLimit(observerConcurrency)
	for _, observer := range r.observers.copyList() {
		calls.Go(func() error { return call(observer) })
	}
	return calls.Wait()
}

var errNeedsStoreRead = errors.New("record is not in the key's head")

// headOnlyReader fails every store read.
type headOnlyReader struct{}

func (headOnlyReader) ReadStore([]kv.Query) ([]kv.Result, error) { return nil, errNeedsStoreRead }

// notifyObservers follows the publication to the tables, so a scan that follows AddObserver finds what it omits.
func (b *writeBatch) notifyObservers() {
	observers := b.region.observers.list.Load()
	if observers == nil || b.keyspace != mvcc.Transactional || b.isIngest {
		return
	}
	for _, state := range b.states {
		commitTS := state.GetBufferedVersionTS()
		if commitTS == 0 {
			continue
		}
		record, _ := state.SeekRecord(headOnlyReader{}, commitTS, commitTS) // It is buffered.
		if lock := state.GetStoredLock(); record.HasOverlappedRollback && (lock == nil || lock.StartTS != record.StartTS) {
			continue // A rollback has rewritten an earlier commit.
		}
		previous, err := state.GetVersion(headOnlyReader{}, commitTS-1)
		for _, observer := range *observers {
			observer.OnVersion(Version{Key: state.Key, Record: record, Previous: previous, IsPreviousUnknown: err != nil, Range: b.region})
		}
	}
}
