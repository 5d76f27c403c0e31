package writelog

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	// catchUpStepCount is the size of a round in steps once the log exceeds Config.LogBytes. A round lasts for all serial
	// reads and commits of its longest merge, so on a distant store one step cannot keep up. See journal/full-size-after-the-redesigns.md.
	catchUpStepCount = 8
)

// checkpointer sweeps over the dirty regions, oldest first, at an even rate. One sweep
// lasts while Config.LogBytes are logged, and at most Config.CheckpointDelay. The longer
// that is, the more writes share each page of the store. See journal/commit-log.md.
type checkpointer struct {
	log *Log
	// lastSequence is the end of the log at the previous round.
	lastSequence uint64
	// creditBytes is how much the checkpointer is behind its rate.
	creditBytes float64
	// maxRoundBytes bounds the mutations of the next round.
	maxRoundBytes int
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
	c := checkpointer{log: l}
	ticker := clock.NewTicker(min(checkpointInterval, l.config.CheckpointDelay))
	defer ticker.Stop()
	for lastRound, lastTruncation := time.Now(), time.Now(); ; {
		if c.creditBytes < float64(l.stepBytes) {
			select {
			case <-ticker.C:
			case <-l.store.Lifetime.Done():
				return
			}
		}
		now := time.Now()
		isDirty := c.addCredit(now, now.Sub(lastRound))
		if lastRound = now; c.mustStop(c.runRound()) {
			return
		}
		c.expireOverlays()
		isIdle := !isDirty && len(c.expiries) == 0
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

// mustStop takes the result of a commit. One that the store refused as invalid is repeated
// after the next tick, since without checkpoints the log fills and all writes fail.
func (c *checkpointer) mustStop(err error) bool {
	if errors.Is(err, fencedstore.ErrUnavailable) {
		c.creditBytes = 0
		return false
	}
	return err != nil
}

// addCredit accounts for the entries and the time since the last round. A checkpoint
// writes fewer bytes than were logged, by a factor that depends on the traffic. So the
// rate rises steeply with the log's length, and the length settles where the rates match.
func (c *checkpointer) addCredit(now time.Time, elapsed time.Duration) (isDirty bool) {
	l := c.log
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
	if c.maxRoundBytes = l.stepBytes; length > float64(l.config.LogBytes) {
		c.maxRoundBytes *= catchUpStepCount
	}
	if c.creditBytes = min(c.creditBytes, 2*float64(c.maxRoundBytes)); l.isOverrun.Load() {
		c.creditBytes = max(c.creditBytes, float64(c.maxRoundBytes))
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

// runRound spends the credit on one step of each of the oldest regions, and waits for their commit.
func (c *checkpointer) runRound() error {
	l := c.log
	budgetBytes := min(int(c.creditBytes), c.maxRoundBytes)
	var requests []groupcommit.Request
	var commits sync.WaitGroup
	var mutex sync.Mutex
	var preparations errgroup.Group
	var firstErr error
	preparations.SetLimit(maxConcurrentPreparations)
	for _, r := range c.listOldestRegions(budgetBytes / floorEntryBytes) {
		if budgetBytes <= 0 {
			break
		} else if !r.checkpointMutex.TryAcquire(1) {
			continue
		} else if !r.beginCheckpoint() {
			r.checkpointMutex.Release(1)
			continue
		}
		maxBytes := min(budgetBytes, l.stepBytes)
		budgetBytes -= min(floorEntryBytes+int(r.remainingBytes.Load()), maxBytes)
		preparations.Go(func() error {
			step, err := r.prepareCheckpointStep(maxBytes, math.MaxInt64)
			if err != nil {
				r.checkpointMutex.Release(1)
				return err
			}
			step.request.Completion = groupcommit.CompletionFunc(func(version kv.Version, err error) {
				defer commits.Done()
				r.completeCheckpointStep(step, version, err)
				r.checkpointMutex.Release(1)
				mutex.Lock()
				defer mutex.Unlock()
				if firstErr = cmp.Or(firstErr, err); err == nil && step.request.Entry.Sequence != 0 {
					c.expiries = append(c.expiries, overlayExpiry{r, step.request.Entry.StreamFloor, version})
				}
			})
			mutex.Lock()
			defer mutex.Unlock()
			requests, c.creditBytes = append(requests, step.request), c.creditBytes-float64(floorEntryBytes+step.mutations.Size())
			return nil
		})
	}
	// A preparation fails if the store cannot be read now, and is repeated after the next tick.
	if preparations.Wait() != nil || budgetBytes >= floorEntryBytes {
		// Nothing more can be written now.
		c.creditBytes = min(c.creditBytes, 0)
	}
	commits.Add(len(requests))
	l.queues[background].Submit(requests...)
	commits.Wait()
	return firstErr
}

// expireOverlays frees the mutations that table reads now find in the store.
func (c *checkpointer) expireOverlays() {
	applied := c.log.store.Versions.Applied.Load()
	for len(c.expiries) > 0 && c.expiries[0].version <= applied {
		expiry := c.expiries[0]
		expiry.region.overlay.RemoveBelow(expiry.floor, expiry.version)
		c.expiries[0], c.expiries = overlayExpiry{}, c.expiries[1:]
	}
}
