package writelog

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	checkpointInterval = 25 * time.Millisecond
	truncationInterval = 250 * time.Millisecond
	// maxCheckpointStepBytes bounds how long one step occupies a storage server.
	maxCheckpointStepBytes = 256 << 10
	// minSweepBytes is the least size that the checkpointer assumes for a sweep.
	minSweepBytes = 1 << 20
	// maxConcurrentPreparations bounds the regions that read and merge their runs at once.
	maxConcurrentPreparations = 16
	// catchUpStepCount bounds the pending mutations, in steps, once the log exceeds Config.LogBytes. A step lasts for all serial
	// reads and commits of its merges, so on a distant store one cannot keep up. See journal/full-size-after-the-redesigns.md.
	catchUpStepCount = 8
	// maxRoundRegionCount bounds the time for which a round holds Log.mutex.
	maxRoundRegionCount = 4096
)

// checkpointer sweeps over the dirty regions, oldest first, at an even rate. One sweep
// lasts while Config.LogBytes are logged, and at most Config.CheckpointDelay. The longer
// that is, the more writes share each page of the store. See journal/commit-log.md.
//
// No step waits for another region's, because only the oldest regions' progress shortens the log.
// See journal/bugs/checkpoint-rounds-fill-the-log.md.
type checkpointer struct {
	log *Log
	// lastSequence is the end of the log at the previous round.
	lastSequence uint64
	// maxPendingBytes bounds pendingBytes.
	maxPendingBytes int
	// preparations has an element for each step that is being prepared.
	preparations chan struct{}
	// hasCommitted is signaled after each successful step.
	hasCommitted chan struct{}

	mutex sync.Mutex
	// creditBytes is how much the checkpointer is behind its rate.
	creditBytes float64
	// pendingBytes estimates the mutations of the steps that have started and have no outcome.
	pendingBytes int
	// commitErr is the first error of a step's commit since the last round.
	commitErr error
	// expiries lists the finished checkpoints whose mutations are still in an overlay.
	expiries []overlayExpiry
}

type overlayExpiry struct {
	region  *RegionLog
	floor   uint64
	version kv.Version
}

// runCheckpoints returns when the incarnation is closed or fenced.
func (l *Log) runCheckpoints() {
	c := &checkpointer{log: l, preparations: make(chan struct{}, maxConcurrentPreparations), hasCommitted: make(chan struct{}, 1)}
	ticker := clock.NewTicker(min(checkpointInterval, l.config.CheckpointDelay))
	defer ticker.Stop()
	for lastRound, lastTruncation := time.Now(), time.Now(); c.waitForRound(ticker.C); {
		now := time.Now()
		isDirty := c.addCredit(now, now.Sub(lastRound))
		if lastRound = now; c.mustStop(c.takeCommitError()) {
			return
		}
		c.startRound()
		isIdle := !c.expireOverlays() && !isDirty
		if isIdle || now.Sub(lastTruncation) >= truncationInterval || l.isOverrun.Load() {
			if lastTruncation = now; c.mustStop(l.truncateLog(background)) {
				return
			}
		}
		if isIdle {
			select {
			case <-l.hasWork:
				lastRound = time.Now()
			case <-l.store.Lifetime.Done():
			}
		}
	}
}

// waitForRound returns false once the incarnation is closed. With the credit for a whole step, a round also follows each commit.
func (c *checkpointer) waitForRound(ticks <-chan time.Time) bool {
	var hasCommitted chan struct{}
	c.mutex.Lock()
	if c.creditBytes+float64(c.pendingBytes) >= float64(c.log.stepBytes) {
		hasCommitted = c.hasCommitted
	}
	c.mutex.Unlock()
	select {
	case <-ticks:
	case <-hasCommitted:
	case <-c.log.store.Lifetime.Done():
		return false
	}
	return true
}

func (c *checkpointer) takeCommitError() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err, c.commitErr = c.commitErr, nil
	return err
}

// dropCredit follows a round or a step that can write nothing more now.
func (c *checkpointer) dropCredit() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.creditBytes = min(c.creditBytes, 0)
}

// mustStop takes the result of a commit. One that the store refused as invalid is repeated
// after the next tick, since without checkpoints the log fills and all writes fail.
func (c *checkpointer) mustStop(err error) bool {
	if errors.Is(err, fencedstore.ErrUnavailable) {
		c.dropCredit()
		return false
	}
	return err != nil
}

// addCredit accounts for the entries and the time since the last round. A checkpoint
// writes fewer bytes than were logged, by a factor that depends on the traffic. So the
// rate rises steeply with the log's length, and the length settles where the rates match.
func (c *checkpointer) addCredit(now time.Time, elapsed time.Duration) (isDirty bool) {
	l := c.log
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	loggedBytes := float64(l.nextSequence - c.lastSequence)
	if c.lastSequence = l.nextSequence; l.dirtyRegions.Len() == 0 {
		c.creditBytes = 0
		return false
	}
	oldest := l.dirtyRegions.Front().Value.(*RegionLog)
	length, delay := float64(l.nextSequence-oldest.dirtySequence), l.config.CheckpointDelay.Seconds()
	fill := max(length/float64(l.config.LogBytes), now.Sub(oldest.dirtyTime).Seconds()/delay)
	c.creditBytes += max(loggedBytes, max(length, minSweepBytes)*elapsed.Seconds()/delay) * math.Pow(fill, 4)
	if c.maxPendingBytes = l.stepBytes; length > float64(l.config.LogBytes) {
		c.maxPendingBytes *= catchUpStepCount
	}
	if c.creditBytes = min(c.creditBytes, 2*float64(c.maxPendingBytes)); l.isOverrun.Load() {
		c.creditBytes = max(c.creditBytes, float64(c.maxPendingBytes))
	}
	return true
}

// listOldestRegions returns up to maxCount dirty regions.
func (c *checkpointer) listOldestRegions(maxCount int) (regions []*RegionLog) {
	log := c.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for element := log.dirtyRegions.Front(); element != nil && len(regions) < maxCount; element = element.Next() {
		regions = append(regions, element.Value.(*RegionLog))
	}
	return regions
}

// startRound spends the credit on one step of each of the oldest regions that has none pending. It
// waits at most checkpointInterval for other preparations, so that the next round starts at the oldest again.
func (c *checkpointer) startRound() {
	c.mutex.Lock()
	budgetBytes, hasPendingSteps := min(int(c.creditBytes), c.maxPendingBytes-c.pendingBytes), c.pendingBytes > 0
	if c.mutex.Unlock(); budgetBytes < floorEntryBytes {
		return
	}
	round := newCheckpointRound(c.log.queues[background])
	defer round.endPreparation(nil)
	for _, r := range c.listOldestRegions(min(budgetBytes/floorEntryBytes, maxRoundRegionCount)) {
		if budgetBytes <= 0 {
			return
		}
		select {
		case c.preparations <- struct{}{}:
		case <-round.submitted:
			return
		}
		budgetBytes -= c.startStep(round, r, min(budgetBytes, c.log.stepBytes))
	}
	if budgetBytes >= floorEntryBytes && !hasPendingSteps {
		c.dropCredit()
	}
}

// startStep takes over an element of c.preparations. It returns the step's estimated size, or 0 if r is busy or clean.
func (c *checkpointer) startStep(round *checkpointRound, r *RegionLog, maxBytes int) (estimatedBytes int) {
	if !r.checkpointMutex.TryAcquire(1) {
		<-c.preparations
		return 0
	} else if !r.beginCheckpoint() {
		r.checkpointMutex.Release(1)
		<-c.preparations
		return 0
	}
	estimatedBytes = min(floorEntryBytes+int(r.remainingBytes.Load()), maxBytes)
	c.addBytes(estimatedBytes, -estimatedBytes)
	round.beginPreparation()
	go func() {
		step, err := r.prepareCheckpointStep(maxBytes, math.MaxInt64)
		if <-c.preparations; err != nil {
			// The store cannot be read now, and the step is repeated after the next tick.
			r.checkpointMutex.Release(1)
			c.addBytes(-estimatedBytes, estimatedBytes)
			c.dropCredit()
			round.endPreparation(nil)
			return
		}
		c.addBytes(0, estimatedBytes-floorEntryBytes-step.mutations.Size())
		step.request.Completion = groupcommit.CompletionFunc(func(version kv.Version, err error) {
			r.completeCheckpointStep(step, version, err)
			r.checkpointMutex.Release(1)
			c.recordOutcome(overlayExpiry{r, step.request.Entry.StreamFloor, version}, step.request.Entry.Sequence != 0, estimatedBytes, err)
		})
		round.endPreparation(&step.request)
	}()
	return estimatedBytes
}

func (c *checkpointer) addBytes(pendingBytes, creditBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingBytes, c.creditBytes = c.pendingBytes+pendingBytes, c.creditBytes+float64(creditBytes)
}

// recordOutcome ends a step. expiry applies if that was the last of its checkpoint.
func (c *checkpointer) recordOutcome(expiry overlayExpiry, isLastStep bool, estimatedBytes int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingBytes, c.commitErr = c.pendingBytes-estimatedBytes, cmp.Or(c.commitErr, err); err != nil {
		return
	} else if isLastStep {
		c.expiries = append(c.expiries, expiry)
	}
	select {
	case c.hasCommitted <- struct{}{}:
	default:
	}
}

// expireOverlays frees the mutations that table reads now find in the store. It reports whether a later call can free more.
func (c *checkpointer) expireOverlays() (hasMore bool) {
	applied := c.log.store.Versions.Applied.Load()
	c.mutex.Lock()
	count := 0
	for count < len(c.expiries) && c.expiries[count].version <= applied {
		count++
	}
	expired := c.expiries[:count]
	c.expiries, hasMore = c.expiries[count:], count < len(c.expiries) || c.pendingBytes > 0
	c.mutex.Unlock()
	for _, expiry := range expired {
		expiry.region.overlay.RemoveBelow(expiry.floor, expiry.version)
	}
	clear(expired)
	return hasMore
}
