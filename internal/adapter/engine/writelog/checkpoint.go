package writelog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/packer"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// floorEntryBytes bounds what an entry without mutations adds to a commit.
	floorEntryBytes = 64
	// maxFlushMergeBytes leaves larger merges to the checkpointer, because a transition waits for a flush.
	maxFlushMergeBytes = 64 << 10
)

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
	// hasLoggedFailure limits a checkpoint to one message, however often its step is repeated.
	hasLoggedFailure bool
}

// beginCheckpoint takes a snapshot of the overlay, unless a checkpoint is in progress. It returns false
// if the region is clean. The caller holds checkpointMutex until the step that follows is completed.
func (r *RegionLog) beginCheckpoint() (hasStep bool) {
	state, log := &r.checkpoint, r.log
	if state.nextFloor != 0 {
		return true
	}
	log.mutex.Lock()
	isDirty, settled := r.dirtyElement != nil, r.getSettledSequence()
	log.mutex.Unlock()
	if !isDirty {
		return false
	}
	// An entry is published before it is settled, so the snapshot has all below the floor.
	state.nextFloor, state.startTime, state.remaining = settled, time.Now(), r.overlay.ListFrom(state.floor)
	r.waitForLockGrants()
	r.remainingBytes.Store(int64(mvcc.Step(state.remaining).Size()))
	r.snapshotFloor.Store(settled)
	return true
}

// checkpointStep is a step of a checkpoint, of which only request is not committed yet.
type checkpointStep struct {
	request groupcommit.Request
	change  *packer.Change
	// mutations are the first of checkpointState.remaining, which the step writes.
	mutations mvcc.Step
}

// prepareCheckpointStep follows beginCheckpoint. The step takes about maxBytes of the
// snapshot. Unless it fails, its request must be committed and passed to completeCheckpointStep.
func (r *RegionLog) prepareCheckpointStep(maxBytes int, maxMergeBytes int64) (*checkpointStep, error) {
	state, step := &r.checkpoint, &checkpointStep{change: r.newChange()}
	count, err := step.change.AddCheckpoint(state.remaining,
		packer.Budget{MutationBytes: maxBytes - floorEntryBytes, CommitBytes: r.log.stepBytes - floorEntryBytes, MergeBytes: maxMergeBytes})
	if err == nil {
		step.request, err = r.stageChange(step.change, background)
	}
	if err != nil {
		if !state.hasLoggedFailure && !errors.Is(err, fencedstore.ErrNotOwner) && r.log.store.Lifetime.Err() == nil {
			state.hasLoggedFailure = true
			slog.Warn("a checkpoint has failed and is repeated; writes wait once the commit log is full", "error", err)
		}
		return nil, err
	}
	if step.mutations = state.remaining[:count]; count == len(state.remaining) {
		step.request.Entry = commitlog.Entry{Stream: r.id, StreamFloor: state.nextFloor}
		step.request.Bytes += floorEntryBytes
		r.assignSequence(&step.request.Entry, floorEntryBytes)
	}
	return step, nil
}

func (r *RegionLog) completeCheckpointStep(step *checkpointStep, version kv.Version, err error) {
	r.completeChange(step.change, version, err)
	if r.markResolved(&step.request.Entry); err != nil {
		return
	}
	checkpointedKeys.Add(float64(len(step.mutations)))
	r.remainingBytes.Add(-int64(step.mutations.Size()))
	r.checkpointStepCount.Add(1)
	state, log := &r.checkpoint, r.log
	if state.remaining = state.remaining[len(step.mutations):]; step.request.Entry.Sequence == 0 {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if r.lastSequence < state.nextFloor {
		log.dirtyRegions.Remove(r.dirtyElement)
		r.dirtyElement = nil
	} else {
		log.dirtyRegions.MoveToBack(r.dirtyElement)
		r.dirtySequence, r.dirtyTime = max(r.dirtySequence, log.getMinSourceSequence(state.nextFloor)), state.startTime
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
		if !r.beginCheckpoint() {
			break
		}
		step, err := r.prepareCheckpointStep(l.getFlushStepBytes(), maxFlushMergeBytes)
		if err != nil {
			return fmt.Errorf("%w: checkpoint: %s", fencedstore.ErrNotOwner, err.Error())
		}
		step.request.SkipsCommitInterval = true
		version, err := l.queues[background].CommitRequest(step.request)
		if r.completeCheckpointStep(step, version, err); err != nil {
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
	backlogBytes := max(r.remainingBytes.Load()-r.stagedBytes.Load(), 0) + int64(r.overlay.CountBytesFrom(r.snapshotFloor.Load()))
	// A truncation of the log can end the larger steps of getFlushStepBytes at any time.
	return stepDuration * time.Duration(backlogBytes/int64(min(r.log.stepBytes, maxCheckpointStepBytes)))
}
