package engine

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// floorEntryBytes bounds what an entry without mutations adds to a commit.
const floorEntryBytes = 64

// checkpointState is the progress of a stream's checkpoints.
//
// A checkpoint writes a snapshot of the overlay to the tables, in steps. The last step
// logs the stream's new floor, so that replay skips what the tables hold. A crash
// before it leaves the entries live, and replay writes them again.
type checkpointState struct {
	// floor is the stream's logged floor, and version that of the commit that logged it.
	floor   uint64
	version kv.Version
	// nextFloor is not 0 while a checkpoint is in progress, which has yet to write remaining.
	nextFloor uint64
	startTime time.Time
	remaining []kv.Mutation
}

// takeCheckpointStep returns the next step of at most maxBytes, but of at least one
// mutation, or false if the stream is clean. The caller holds checkpointMutex until
// it has called completeCheckpointStep.
func (s *stream) takeCheckpointStep(maxBytes int) (request groupcommit.Request, hasStep bool) {
	state, log := &s.checkpoint, &s.engine.log
	if state.nextFloor == 0 {
		log.mutex.Lock()
		isDirty, settled := s.dirtyElement != nil, s.getSettledSequence()
		log.mutex.Unlock()
		if !isDirty {
			return request, false
		}
		// An entry is published before it is settled, so the snapshot has all below the floor.
		state.nextFloor, state.startTime, state.remaining = settled, time.Now(), s.overlay.ListFrom(state.floor)
		s.waitForHandOvers()
		s.remainingBytes.Store(int64(mvcc.Step(state.remaining).Size()))
		s.snapshotFloor.Store(settled)
	}
	count := 0
	for request.Bytes = floorEntryBytes; count < len(state.remaining); count++ {
		size := state.remaining[count].Size()
		if count > 0 && request.Bytes+size > maxBytes {
			break
		}
		request.Bytes += size
	}
	if request.Step = state.remaining[:count]; count == len(state.remaining) {
		request.Entry = commitlog.Entry{Stream: s.id, StreamFloor: state.nextFloor}
		s.assignSequence(&request.Entry, floorEntryBytes)
	}
	return request, true
}

func (s *stream) completeCheckpointStep(request *groupcommit.Request, version kv.Version, err error) {
	if s.settle(&request.Entry); err != nil {
		return
	}
	checkpointedKeys.Add(float64(len(request.Step)))
	s.remainingBytes.Add(-int64(request.Step.Size()))
	s.checkpointStepCount.Add(1)
	state, log := &s.checkpoint, &s.engine.log
	if state.remaining = state.remaining[len(request.Step):]; request.Entry.Sequence == 0 {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if s.lastSequence < state.nextFloor {
		log.dirtyStreams.Remove(s.dirtyElement)
		s.dirtyElement = nil
	} else {
		log.dirtyStreams.MoveToBack(s.dirtyElement)
		s.dirtySequence, s.dirtyTime = state.nextFloor, state.startTime
	}
	*state = checkpointState{floor: state.nextFloor, version: version}
}

// ExpediteCheckpoints lifts maxCheckpointStepBytes from all later steps of Range.Checkpoint.
// Each step takes a round trip to the store, and a shutdown has a deadline.
func (e *Engine) ExpediteCheckpoints() {
	e.expeditesCheckpoints.Store(true)
}

// getFlushStepBytes returns the checkpointer's largest step once the log exceeds Config.LogBytes.
// A flush excludes the checkpointer from its stream, so with smaller steps the log could fill.
func (e *Engine) getFlushStepBytes() int {
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	if e.expeditesCheckpoints.Load() || e.log.nextSequence-e.log.floor > uint64(e.config.LogBytes) {
		return e.stepBytes
	}
	return min(e.stepBytes, maxCheckpointStepBytes)
}

// flush checkpoints every write that was settled before the call, and removes it from the overlay.
func (s *stream) flush() error {
	e := s.engine
	if s.checkpointMutex.Acquire(e.store.Lifetime, 1) != nil {
		return ErrNotOwner
	}
	defer s.checkpointMutex.Release(1)
	// A checkpoint in progress has an older snapshot, so another follows it.
	for isCurrent := false; !isCurrent || s.checkpoint.nextFloor != 0; {
		isCurrent = isCurrent || s.checkpoint.nextFloor == 0
		request, hasStep := s.takeCheckpointStep(e.getFlushStepBytes())
		if !hasStep {
			break
		}
		request.SkipsCommitInterval = true
		version, err := e.background.CommitRequest(request)
		if s.completeCheckpointStep(&request, version, err); err != nil {
			return ErrNotOwner
		}
	}
	s.overlay.RemoveBelow(s.checkpoint.floor, s.checkpoint.version)
	return nil
}

// Checkpoint writes the range's logged writes to the tables.
func (r *Range) Checkpoint(ctx context.Context) error {
	// The commits must be settled even if the caller leaves.
	var outcome future.Future
	go func() { outcome.Resolve(r.stream.flush()) }()
	return r.engine.store.WaitForResult(ctx, &outcome)
}

// PrepareClose runs Checkpoint until ctx ends, which shortens the time for which the range is
// closed. It returns how long the remaining whole steps would take at the rate that it observed.
func (r *Range) PrepareClose(ctx context.Context) time.Duration {
	s, startTime := &r.stream, time.Now()
	firstStepCount := s.checkpointStepCount.Load()
	_ = r.Checkpoint(ctx) // Close writes what is left, and reports the error.
	stepDuration := time.Since(startTime) / time.Duration(max(1, s.checkpointStepCount.Load()-firstStepCount))
	// The overlay has only the last write of each key, so it can be far smaller than the log.
	backlogBytes := s.remainingBytes.Load() + int64(s.overlay.CountBytesFrom(s.snapshotFloor.Load()))
	// A truncation of the log can end the larger steps of getFlushStepBytes at any time.
	return stepDuration * time.Duration(backlogBytes/int64(min(r.engine.stepBytes, maxCheckpointStepBytes)))
}

// GetLoggedBytes returns the size of the rows that the tables may lack.
func (r *Range) GetLoggedBytes() int64 {
	return int64(r.stream.overlay.GetHeadBytes())
}
