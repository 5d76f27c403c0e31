package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Version is a Put or Delete that a transaction has committed.
type Version struct {
	Key    []byte
	Record *mvcc.Record
	// Previous is the key's newest Put or Delete below Record, or nil.
	Previous *mvcc.Record
	// IsPreviousUnknown means that Previous is unset because the key's head had a later version.
	IsPreviousUnknown bool
}

// Observer receives the versions that a range publishes. Ingests and range deletions publish none.
type Observer interface {
	// OnVersion is called under the key's latch, before the write's lock or pending mark is removed. It must not
	// block, and version is valid only during the call. Range.WaitUntilStored must precede any use outside the process.
	OnVersion(version Version)
	// OnRangeDeletion is called under all latches of region, before span is deleted. It is the last chance to read
	// the values of the observed versions in span. An error cancels the deletion.
	OnRangeDeletion(ctx context.Context, region *Range, span mvcc.Span) error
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

// WaitUntilStored returns nil once the store has each write that was published before the call. It fails
// if the range has closed, since a later range may have published to its observers.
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

func (r *Range) notifyObserversOfDeletion(ctx context.Context, span mvcc.Span) error {
	for _, observer := range r.observers.copyList() {
		if err := observer.OnRangeDeletion(ctx, r, span); err != nil {
			return err
		}
	}
	return nil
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
			observer.OnVersion(Version{Key: state.Key, Record: record, Previous: previous, IsPreviousUnknown: err != nil})
		}
	}
}
