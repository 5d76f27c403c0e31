package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// ReadOptions describes a read.
type ReadOptions struct {
	Keyspace mvcc.Keyspace
	// Timestamp is the read's timestamp. max_ts is raised to it, and the read
	// waits for the pending writes that may commit at or before it.
	Timestamp uint64
	// KeepMaxTS leaves max_ts unchanged, as a stale read does.
	KeepMaxTS bool
	// Atomic makes all keys, pages and scans of the read one snapshot, however long
	// it takes. A read needs it when its answer does not follow from the lock rules
	// at a fixed timestamp: read committed, several keys at mvcc.MaxTimestamp,
	// raw reads and history lookups.
	Atomic bool
	// RequiresOpenRange ends the read with ErrRangeClosed if the range has closed meanwhile.
	// Otherwise a scan continues, and can miss a lock that a later range has removed.
	RequiresOpenRange bool
	// NoRetry ends the read with mvcc.ErrValueMissing where it would run again.
	NoRetry bool
	// SkipsIngestWait ends a read that overlaps an ingest with ErrUnavailable at once, for a caller that holds a shared resource.
	SkipsIngestWait bool
	// CanOutliveRange lets an atomic scan continue after a split or move. It must use only the Lock and the Version of its rows.
	CanOutliveRange bool
}

// maxReadAttempts bounds the repeats of a read whose values keep being replaced.
const maxReadAttempts = 32

// snapshot implements mvcc.Snapshot.
type snapshot struct {
	keyReader
	// hasScanned means that a scan has read a page while the range was open.
	hasScanned bool
	// hasScannedRecords means that a scan has read more than locks.
	hasScannedRecords bool
	// scannedSpans, earlierKeys and states cover the keys that the read has used.
	scannedSpans []mvcc.Span
	earlierKeys  [][]byte
	batch        scanBatch

	canOutliveRange bool
	skipsIngestWait bool
	// maxCommitTS covers the commits in an atomic read's snapshot.
	maxCommitTS uint64
	// final is set once an atomic scan has read a page that a later range may have written.
	final *finalState
}

var snapshotPool = sync.Pool{New: func() any { return new(snapshot) }}

func (s *snapshot) recycle() {
	*s = snapshot{}
	snapshotPool.Put(s)
}

// Read runs read on the range. It runs it again if it overlaps a range deletion or an ingest of its keys, or if a value
// is removed between the reading of its record and of its content, so read must reset its outputs.
// The snapshot and the records that it returns are valid only during read. Their byte slices stay valid.
// An error from read is returned only if the engine still holds its lease.
func (r *Range) Read(ctx context.Context, options ReadOptions, read func(mvcc.Snapshot) error) error {
	if err := r.Load(ctx); err != nil {
		return err
	}
	e := r.engine
	if !options.KeepMaxTS {
		e.RaiseMaxTS(options.Timestamp)
	}
	readerOptions := tables.ReaderOptions{
		Purpose: tables.ForRead, Keyspace: options.Keyspace, LimitsValues: true, BypassesMemory: options.Atomic}
	s := snapshotPool.Get().(*snapshot)
	defer s.recycle()
	for attempt := 1; ; attempt++ {
		if attempt > 1 {
			*s = snapshot{}
		}
		s.store, s.region, s.keyspace = r.tables.NewReader(ctx, readerOptions), r, options.Keyspace
		s.timestamp, s.waitTS = options.Timestamp, options.Timestamp
		s.skipsIngestWait = options.SkipsIngestWait
		s.canOutliveRange = options.CanOutliveRange && e.config.GetSafePoint != nil
		if s.waitTS == mvcc.MaxTimestamp {
			// This covers all present marks, and cannot starve behind later ones.
			s.waitTS = e.GetMaxTS() + 1
		}
		lastDeletion, gates := r.lastDeletion.Load(), r.gates.Load()
		err := s.run(options.Atomic, read)
		isValueMissing := errors.Is(err, mvcc.ErrValueMissing)
		if (err == nil || isValueMissing) && s.store.HasRead() && s.overlapsDeletionAfter(lastDeletion) {
			// A deletion spares the archive, so a head from before it can lead to a superseded version.
			err = mvcc.ErrValueMissing
			if waitErr := s.waitForCommits(); waitErr != nil {
				return waitErr
			}
		} else if isValueMissing {
			readerOptions.BypassesMemory = true
		}
		if ingestErr := s.checkIngests(gates); ingestErr != nil {
			err = ingestErr
		}
		if err == nil && options.RequiresOpenRange {
			return r.verifyOpen()
		}
		if !errors.Is(err, mvcc.ErrValueMissing) || options.NoRetry {
			return err
		}
		if attempt == maxReadAttempts {
			return fmt.Errorf("%w: %s in %d attempts", ErrUnavailable, err.Error(), attempt)
		}
	}
}

func (s *snapshot) run(isAtomic bool, read func(mvcc.Snapshot) error) error {
	defer s.store.Close()
	if err := s.checkOwnership(); err != nil {
		return err
	}
	if isAtomic {
		if err := s.openUndoSnapshot(); err != nil {
			return err
		}
	}
	readErr := read(s)
	s.store.CountLookups()
	if s.final != nil && readErr == nil {
		readErr = s.final.verifyNotCollected(s.store.Context(), s.region.engine.config.GetSafePoint)
	}
	if s.final != nil && readErr == nil {
		readErr = s.final.verifyNoFutureCommit(s.store.Context(), s.region.engine.config.ReadFutureCommitTS)
	}
	// A store snapshot can hold a write that is durable but not yet published.
	// The lock rules hide it from other reads; these must not return before
	// later readers can see it too.
	if !isAtomic && s.store.HasRead() && (s.store.BypassesMemory || s.hasSeenLock && s.timestamp == mvcc.MaxTimestamp) {
		if err := s.waitForCommits(); err != nil {
			return err
		}
	}
	if err := s.waitForLockGrants(); err != nil {
		return err
	}
	if err := s.region.engine.store.CheckLease(); err != nil {
		return err
	}
	return readErr
}

// GetWaitTime returns how long the read has waited for the store and for pending writes.
func (s *snapshot) GetWaitTime() time.Duration { return s.store.GetWaitTime() }

func (s *snapshot) waitForCommits() error {
	r := s.region
	for _, w := range r.listWrites(true) {
		s.region.engine.log.ExpediteWrites()
		if err := s.store.WaitFor(&w.Outcome); err != nil {
			return err
		}
	}
	if !s.store.BypassesMemory {
		return nil
	}
	// The tables alone can show a part of another owner's command.
	return r.verifyOpen()
}

// verifyOpen is checkOpen for a caller without r.mutex.
func (r *Range) verifyOpen() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checkOpen()
}
