package writelog

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// floorEntryBytes bounds what an entry without mutations adds to a commit.
const floorEntryBytes = 64

// checkpointState is the progress of a region's checkpoints.
//
// A checkpoint writes a snapshot of the overlay to the tables, in steps. The last step
// logs the region's new floor, so that replay skips what the tables hold. A crash
// before it leaves the entries live, and replay writes them again.
type checkpointState struct {
	// floor is the region's logged floor, and version that of the commit that logged it.
	floor   uint64
	version kv.Version
	// nextFloor is not 0 while a checkpoint is in progress, which has yet to write remaining.
	nextFloor uint64
	startTime time.Time
	remaining []kv.Mutation
}

// takeCheckpointStep returns the next step of at most maxBytes, but of at least one
// mutation, or false if the region is clean. The caller holds checkpointMutex until
// it has called completeCheckpointStep.
func (r *RegionLog) takeCheckpointStep(maxBytes int) (request groupcommit.Request, hasStep bool) {
	state, log := &r.checkpoint, r.log
	if state.nextFloor == 0 {
		log.mutex.Lock()
		isDirty, settled := r.dirtyElement != nil, r.getSettledSequence()
		log.mutex.Unlock()
		if !isDirty {
			return request, false
		}
		// An entry is published before it is settled, so the snapshot has all below the floor.
		state.nextFloor, state.startTime, state.remaining = settled, time.Now(), r.overlay.ListFrom(state.floor)
		r.waitForLockGrants()
		r.remainingBytes.Store(int64(mvcc.Step(state.remaining).Size()))
		r.snapshotFloor.Store(settled)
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
		request.Entry = commitlog.Entry{Stream: r.id, StreamFloor: state.nextFloor}
		r.assignSequence(&request.Entry, floorEntryBytes)
	}
	return request, true
}

func (r *RegionLog) completeCheckpointStep(request *groupcommit.Request, version kv.Version, err error) {
	if r.markResolved(&request.Entry); err != nil {
		return
	}
	checkpointedKeys.Add(float64(len(request.Step)))
	r.remainingBytes.Add(-int64(request.Step.Size()))
	r.checkpointStepCount.Add(1)
	state, log := &r.checkpoint, r.log
	if state.remaining = state.remaining[len(request.Step):]; request.Entry.Sequence == 0 {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if r.lastSequence < state.nextFloor {
		log.dirtyRegions.Remove(r.dirtyElement)
		r.dirtyElement = nil
	} else {
		log.dirtyRegions.MoveToBack(r.dirtyElement)
		r.dirtySequence, r.dirtyTime = state.nextFloor, state.startTime
	}
	*state = checkpointState{floor: state.nextFloor, version: version}
}

// ExpediteCheckpoints lifts maxCheckpointStepBytes from all later steps of RegionLog.Checkpoint.
// Each step takes a round trip to the store, and a shutdown has a deadline.
func (l *Log) ExpediteCheckpoints() {
	l.expeditesCheckpoints.Store(true)
}

// getFlushStepBytes returns the checkpointer's largest step once the log exceeds Config.LogBytes.
// A flush excludes the checkpointer from its region, so with smaller steps the log could fill.
func (l *Log) getFlushStepBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.expeditesCheckpoints.Load() || l.nextSequence-l.floor > uint64(l.config.LogBytes) {
		return l.stepBytes
	}
	return min(l.stepBytes, maxCheckpointStepBytes)
}

// Flush checkpoints every write that was settled before the call, and removes it from the overlay.
func (r *RegionLog) Flush() error {
	l := r.log
	if r.checkpointMutex.Acquire(l.store.Lifetime, 1) != nil {
		return fencedstore.ErrNotOwner
	}
	defer r.checkpointMutex.Release(1)
	// A checkpoint in progress has an older snapshot, so another follows it.
	for isCurrent := false; !isCurrent || r.checkpoint.nextFloor != 0; {
		isCurrent = isCurrent || r.checkpoint.nextFloor == 0
		request, hasStep := r.takeCheckpointStep(l.getFlushStepBytes())
		if !hasStep {
			break
		}
		request.SkipsCommitInterval = true
		version, err := l.queues[background].CommitRequest(request)
		if r.completeCheckpointStep(&request, version, err); err != nil {
			return fencedstore.ErrNotOwner
		}
	}
	r.overlay.RemoveBelow(r.checkpoint.floor, r.checkpoint.version)
	return nil
}

// Checkpoint writes the region's logged writes to the tables.
func (r *RegionLog) Checkpoint(ctx context.Context) error {
	// The commits must be settled even if the caller leaves.
	var outcome future.Future
	go func() { outcome.Resolve(r.Flush()) }()
	return r.log.store.WaitForResult(ctx, &outcome)
}

// PrepareClose runs Checkpoint until ctx ends, which shortens the time for which the region is
// closed. It returns how long the remaining whole steps would take at the rate that it observed.
func (r *RegionLog) PrepareClose(ctx context.Context) time.Duration {
	startTime := time.Now()
	firstStepCount := r.checkpointStepCount.Load()
	_ = r.Checkpoint(ctx) // The checkpoint after the close writes what is left, and reports the error.
	stepDuration := time.Since(startTime) / time.Duration(max(1, r.checkpointStepCount.Load()-firstStepCount))
	// The overlay has only the last write of each key, so it can be far smaller than the log.
	backlogBytes := r.remainingBytes.Load() + int64(r.overlay.CountBytesFrom(r.snapshotFloor.Load()))
	// A truncation of the log can end the larger steps of getFlushStepBytes at any time.
	return stepDuration * time.Duration(backlogBytes/int64(min(r.log.stepBytes, maxCheckpointStepBytes)))
}
