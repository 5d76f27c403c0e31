package engine

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"time"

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
)

// checkpointer sweeps over the dirty streams, oldest first, at an even rate. One sweep
// lasts while Config.LogBytes are logged, and at most Config.CheckpointDelay. The longer
// that is, the more writes share each page of the store. See journal/commit-log.md.
type checkpointer struct {
	engine *Engine
	// lastSequence is the end of the log at the previous round.
	lastSequence uint64
	// creditBytes is how much the checkpointer is behind its rate.
	creditBytes float64
	// expiries lists the finished checkpoints whose mutations are still in an overlay.
	expiries []overlayExpiry
}

type overlayExpiry struct {
	stream  *stream
	floor   uint64
	version kv.Version
}

// runCheckpoints returns when the engine is closed or fenced.
func (e *Engine) runCheckpoints() {
	c := checkpointer{engine: e}
	ticker := clock.NewTicker(min(checkpointInterval, e.config.CheckpointDelay))
	defer ticker.Stop()
	for lastRound, lastTruncation := time.Now(), time.Now(); ; {
		if c.creditBytes < float64(e.stepBytes) {
			select {
			case <-ticker.C:
			case <-e.store.Lifetime.Done():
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
		if isIdle || now.Sub(lastTruncation) >= truncationInterval || e.log.truncated.Load() != nil {
			if lastTruncation = now; c.mustStop(e.truncateLog()) {
				return
			}
		}
		if isIdle {
			select {
			case <-e.log.hasWork:
				lastRound = time.Now()
			case <-e.store.Lifetime.Done():
			}
		}
	}
}

// mustStop takes the result of a commit. One that the store refused as invalid is repeated
// after the next tick, since without checkpoints the log fills and all writes fail.
func (c *checkpointer) mustStop(err error) bool {
	if errors.Is(err, ErrUnavailable) {
		c.creditBytes = 0
		return false
	}
	return err != nil
}

// addCredit accounts for the entries and the time since the last round. A checkpoint
// writes fewer bytes than were logged, by a factor that depends on the traffic. So the
// rate rises steeply with the log's length, and the length settles where the rates match.
func (c *checkpointer) addCredit(now time.Time, elapsed time.Duration) (isDirty bool) {
	e := c.engine
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	loggedBytes := float64(e.log.nextSequence - c.lastSequence)
	if c.lastSequence = e.log.nextSequence; e.log.dirtyStreams.Len() == 0 {
		c.creditBytes = 0
		return false
	}
	oldest := e.log.dirtyStreams.Front().Value.(*stream)
	length, delay := float64(e.log.nextSequence-oldest.dirtySequence), e.config.CheckpointDelay.Seconds()
	fill := max(length/float64(e.config.LogBytes), now.Sub(oldest.dirtyTime).Seconds()/delay)
	c.creditBytes += max(loggedBytes, max(length, minSweepBytes)*elapsed.Seconds()/delay) * math.Pow(fill, 4)
	if c.creditBytes = min(c.creditBytes, 2*float64(e.stepBytes)); e.log.truncated.Load() != nil {
		c.creditBytes = max(c.creditBytes, float64(e.stepBytes))
	}
	return true
}

// listOldestStreams returns up to maxCount dirty streams.
func (c *checkpointer) listOldestStreams(maxCount int) (streams []*stream) {
	log := &c.engine.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for element := log.dirtyStreams.Front(); element != nil && len(streams) < maxCount; element = element.Next() {
		streams = append(streams, element.Value.(*stream))
	}
	return streams
}

// runRound spends the credit on one step of each of the oldest streams, and waits for their commit.
func (c *checkpointer) runRound() error {
	e := c.engine
	budgetBytes := min(int(c.creditBytes), e.stepBytes)
	var requests []groupcommit.Request
	var commits sync.WaitGroup
	var mutex sync.Mutex
	var firstErr error
	for _, s := range c.listOldestStreams(budgetBytes / floorEntryBytes) {
		if budgetBytes <= 0 {
			break
		} else if !s.checkpointMutex.TryAcquire(1) {
			continue
		}
		request, hasStep := s.takeCheckpointStep(budgetBytes)
		if !hasStep {
			s.checkpointMutex.Release(1)
			continue
		}
		request.OnDone = func(version kv.Version, err error) {
			defer commits.Done()
			s.completeCheckpointStep(&request, version, err)
			s.checkpointMutex.Release(1)
			mutex.Lock()
			defer mutex.Unlock()
			if firstErr = cmp.Or(firstErr, err); err == nil && request.Entry.Sequence != 0 {
				c.expiries = append(c.expiries, overlayExpiry{s, request.Entry.StreamFloor, version})
			}
		}
		requests, budgetBytes = append(requests, request), budgetBytes-request.Bytes
		c.creditBytes -= float64(request.Bytes)
	}
	if budgetBytes >= floorEntryBytes {
		// Nothing more can be written now.
		c.creditBytes = 0
	}
	commits.Add(len(requests))
	e.background.Submit(requests...)
	commits.Wait()
	return firstErr
}

// expireOverlays frees the mutations that table reads now find in the store.
func (c *checkpointer) expireOverlays() {
	applied := c.engine.store.Versions.Applied.Load()
	for len(c.expiries) > 0 && c.expiries[0].version <= applied {
		expiry := c.expiries[0]
		expiry.stream.overlay.RemoveBelow(expiry.floor, expiry.version)
		c.expiries[0], c.expiries = overlayExpiry{}, c.expiries[1:]
	}
}
