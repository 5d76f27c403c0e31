package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxIngestWait is how long a command waits for an ingest of its keys before ErrUnavailable.
const maxIngestWait = time.Second

var errIngestInProgress = fmt.Errorf("%w: an ingest of the keys is in progress", ErrUnavailable)

// ingestGate keeps all commands but one ingest's out of a span. A write looks for a gate after it has requested
// its latches, and the ingest waits for the requests that precede its gate. A read looks after it has run.
type ingestGate struct {
	keyspace mvcc.Keyspace
	span     mvcc.Span
	// outcome is resolved after the gate has opened. With ErrUnknownOutcome it stays closed.
	outcome future.Future
}

func (g *ingestGate) overlaps(keyspace mvcc.Keyspace, span mvcc.Span) bool {
	return g.keyspace == keyspace && !g.span.Intersect(span).IsEmpty()
}

// gateSet is the closed gates of a range at one time. A read follows next from the set at its start.
type gateSet struct {
	gates []*ingestGate
	next  atomic.Pointer[gateSet]
}

// setGates requires r.mutex.
func (r *Range) setGates(gates []*ingestGate) {
	set := &gateSet{gates: gates}
	r.gates.Load().next.Store(set)
	r.gates.Store(set)
}

// addGate requires r.mutex.
func (r *Range) addGate(gate *ingestGate) {
	r.setGates(append(slices.Clip(r.gates.Load().gates), gate))
}

// findGate returns the first gate that matches in the set or in a later one.
func (s *gateSet) findGate(matches func(*ingestGate) bool) *ingestGate {
	for ; s != nil; s = s.next.Load() {
		if index := slices.IndexFunc(s.gates, matches); index >= 0 {
			return s.gates[index]
		}
	}
	return nil
}

// findSpanGate returns a closed gate that overlaps span, or nil.
func (r *Range) findSpanGate(keyspace mvcc.Keyspace, span mvcc.Span) *ingestGate {
	return r.gates.Load().findGate(func(gate *ingestGate) bool { return gate.overlaps(keyspace, span) })
}

// findWriteGate returns a closed gate of another ingest that covers one of the keys, or nil.
func (r *Range) findWriteGate(options *WriteOptions) *ingestGate {
	return r.gates.Load().findGate(func(gate *ingestGate) bool {
		return gate != options.gate && gate.keyspace == options.Keyspace && slices.ContainsFunc(options.Keys, gate.span.Contains)
	})
}

// closeGate waits for the overlapping ingests, closes gate, and waits for the writes that precede it.
func (r *Range) closeGate(ctx context.Context, gate *ingestGate) error {
	for {
		r.mutex.Lock()
		blocker, err := r.findSpanGate(gate.keyspace, gate.span), r.checkOpen()
		if blocker == nil && err == nil && r.suspensionCount > 0 {
			err = ErrRangeClosed
		}
		if blocker == nil && err == nil {
			r.addGate(gate)
		}
		if r.mutex.Unlock(); err != nil {
			return err
		} else if blocker == nil {
			break
		}
		if err := r.waitUntilOpen(ctx, blocker); err != nil {
			return err
		}
	}
	err := r.WaitForAdmittedWrites(ctx)
	if err != nil {
		r.endIngest(gate, err)
	} else {
		r.notifyObserversOfIngest(gate)
	}
	return err
}

// endIngest opens gate, unless the ingest may be incomplete.
func (r *Range) endIngest(gate *ingestGate, err error) {
	if !errors.Is(err, ErrUnknownOutcome) {
		r.mutex.Lock()
		r.setGates(slices.DeleteFunc(slices.Clone(r.gates.Load().gates), func(other *ingestGate) bool { return other == gate }))
		r.mutex.Unlock()
	}
	gate.outcome.Resolve(err)
}

func (r *Range) waitUntilOpen(ctx context.Context, gate *ingestGate) error {
	defer scheduler.BeginWait(ctx, scheduler.WaitRegion).End()
	if err := r.engine.store.Wait(ctx, &gate.outcome); err != nil {
		return err
	} else if errors.Is(gate.outcome.Err(), ErrUnknownOutcome) {
		return ErrNotOwner
	}
	return nil
}

// waitForGate is waitUntilOpen for a command, which holds no latch.
func (r *Range) waitForGate(ctx context.Context, gate *ingestGate) error {
	limited, cancel := context.WithTimeout(ctx, maxIngestWait)
	defer cancel()
	err := r.waitUntilOpen(limited, gate)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errIngestInProgress
	}
	return err
}

// runWithoutIngests calls run under r.mutex once no gate is closed. A closed range starts no step, so it does not wait.
func (r *Range) runWithoutIngests(ctx context.Context, run func()) error {
	for {
		r.mutex.Lock()
		gates := r.gates.Load().gates
		if len(gates) == 0 || r.isClosed {
			run()
			r.mutex.Unlock()
			return nil
		}
		r.mutex.Unlock()
		if err := r.waitUntilOpen(ctx, gates[0]); err != nil {
			return err
		}
	}
}

// usesRecordsIn reports whether the read has used a record in span. An ingest changes no lock, so a scan of locks has not.
func (s *snapshot) usesRecordsIn(span mvcc.Span) bool {
	return (s.hasScannedRecords || len(s.states)+len(s.earlierKeys) > 0) && s.usesKeysIn(span)
}

// checkIngests follows a run of the read, which began at gates. It returns
// mvcc.ErrValueMissing if the run may have seen a part of an ingest that has ended since.
func (s *snapshot) checkIngests(gates *gateSet) error {
	r := s.region
	if gate := gates.findGate(func(gate *ingestGate) bool { return gate.keyspace == s.keyspace && s.usesRecordsIn(gate.span) }); gate != nil {
		if s.skipsIngestWait {
			return errIngestInProgress
		} else if err := r.waitForGate(s.store.Context(), gate); err != nil {
			return err
		}
		return mvcc.ErrValueMissing
	}
	// The gates of later ranges are unknown here, and their ingests and range deletions change every snapshot.
	final, readChangedSpans := r.final.Load(), r.engine.config.ReadChangedSpans
	if final == nil || readChangedSpans == nil || !s.store.HasRead() {
		return nil
	} else if s.keyspace != mvcc.Transactional {
		return ErrRangeClosed
	}
	if spans, err := readChangedSpans(s.store.Context(), final.maxTS); err != nil || slices.ContainsFunc(spans, s.usesRecordsIn) {
		return ErrRangeClosed
	}
	return nil
}
