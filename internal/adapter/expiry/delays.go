package expiry

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// minRetryTime is the least time that a client gets after a delay. It covers client-go's first
	// backoff after any error, and its longest after a lock or an unavailable region.
	minRetryTime = 3 * time.Second

	delayShardBits = 6
	// maxIdleDelayCount bounds the entries of one shard that have no request in progress. Admission bounds the others.
	maxIdleDelayCount = 2048
	// maxBlockerCount bounds the transactions from which one blocked prewrite inherits delays.
	maxBlockerCount = 8
	// maxIntervalCount keeps a stored topology.DelayList below 20 KB.
	maxIntervalCount = 1024
)

// RequestID identifies the requests that serve one purpose. The zero value is not tracked.
type RequestID uint64

// GetOwnerID identifies the requests with which the client of the transaction startTS locks, prolongs and commits it.
func GetOwnerID(startTS uint64) RequestID { return RequestID(startTS) }

// GetResolverID identifies the requests that check or remove the locks of the transaction startTS.
// Their delays protect only the transactions that those locks block.
func GetResolverID(startTS uint64) RequestID { return RequestID(startTS ^ 1<<63) }

// Outcome is how a request ended.
type Outcome uint8

const (
	// Answered means that the client need not repeat the request.
	Answered Outcome = iota
	// Committed means that the transaction can no longer expire.
	Committed
	// Refused means that the client repeats the request after an exponential backoff.
	Refused
	// RefusedAsBusy is Refused with a backoff of up to 10 s.
	RefusedAsBusy
)

// delayEntry is the state of one RequestID.
type delayEntry struct {
	runningCount int32
	// isRefused means that a retry is due.
	isRefused bool
	// firstTS is the start of the present series of overlapping or refused requests. lastTS is the arrival of the
	// latest request, or the refusal while none runs. Each is 0 until the next round, so that a request reads no clock.
	firstTS, lastTS uint64
	// deadlineTS is the watermark at which the entry stops protecting its transaction.
	deadlineTS uint64
	// blockers are the start timestamps of the transactions whose delays the entry inherits until the watermark is blockedTS.
	blockers  []uint64
	blockedTS uint64
}

// getDeadline returns the watermark that follows nowTS by duration, or later if the watermark stops.
func getDeadline(nowTS uint64, duration time.Duration) uint64 {
	return addDuration(nowTS, MinOutage+duration)
}

// getDelay returns the duration of the present series of requests.
func (e *delayEntry) getDelay(nowTS uint64) time.Duration {
	return getElapsedTime(cmp.Or(e.firstTS, nowTS), nowTS)
}

// extendDeadline gives the client time for its next step. A backoff grows with the time that it has already
// taken, and the first heartbeat follows a late first lock by 10 s.
func (e *delayEntry) extendDeadline(nowTS uint64) {
	e.deadlineTS = max(e.deadlineTS, getDeadline(nowTS, min(minRetryTime+2*e.getDelay(nowTS), MaxRecovery)))
}

// DelayTable finds the transactions that this adapter delays. It sees only when a request
// begins and how it ends, so it covers every wait in between. The zero value is ready.
type DelayTable struct {
	// nowTS is that of the last round.
	nowTS  atomic.Uint64
	shards [1 << delayShardBits]delayShard
}

type delayShard struct {
	mutex   sync.Mutex
	entries map[RequestID]delayEntry
	// The padding gives each shard its own cache line.
	_ [48]byte
}

// lockShard returns the shard of id with its mutex held.
func (t *DelayTable) lockShard(id RequestID) *delayShard {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	shard := &t.shards[uint64(id)*fibonacciMultiplier>>(64-delayShardBits)]
	shard.mutex.Lock()
	if shard.entries == nil {
		shard.entries = map[RequestID]delayEntry{}
	}
	return shard
}

// storeEntry keeps entry if it is still needed and within the shard's bound. It requires s.mutex.
func (s *delayShard) storeEntry(id RequestID, entry delayEntry) {
	if entry.runningCount > 0 || (entry.deadlineTS != 0 || entry.blockers != nil) && len(s.entries) <= maxIdleDelayCount {
		s.entries[id] = entry
	} else {
		delete(s.entries, id)
	}
}

// BeginRequest precedes every wait of a request. The caller must call EndRequest.
func (t *DelayTable) BeginRequest(id RequestID) {
	if id == 0 {
		return
	}
	shard := t.lockShard(id)
	defer shard.mutex.Unlock()
	entry := shard.entries[id]
	entry.runningCount++
	entry.lastTS = 0
	shard.entries[id] = entry
}

// EndRequest records the outcome of a request that BeginRequest has counted.
func (t *DelayTable) EndRequest(id RequestID, outcome Outcome) {
	if id == 0 {
		return
	}
	shard, nowTS := t.lockShard(id), t.nowTS.Load()
	defer shard.mutex.Unlock()
	entry := shard.entries[id]
	entry.runningCount--
	entry.isRefused = outcome >= Refused
	switch {
	case outcome == Committed:
		entry.deadlineTS, entry.blockers = 0, nil
	case outcome == RefusedAsBusy:
		entry.deadlineTS = getDeadline(nowTS, MaxRecovery)
	case outcome == Refused || entry.getDelay(nowTS) >= MinOutage:
		entry.extendDeadline(nowTS)
	}
	if entry.isRefused {
		entry.firstTS, entry.lastTS = cmp.Or(entry.firstTS, nowTS), nowTS
	} else if entry.runningCount == 0 {
		entry.firstTS = 0
	}
	shard.storeEntry(id, entry)
}

// RecordFirstLock follows the grant of the first lock of the transaction startTS. Its TTL dates from requestTS, and its heartbeats
// begin only now. If any adapter has delayed the transaction, the delay therefore counts from requestTS until this grant.
func (t *Tracker) RecordFirstLock(startTS, requestTS uint64) {
	id := GetOwnerID(startTS)
	if !t.IsDelayed(id) {
		return
	}
	shard, series := t.lockShard(id), delayEntry{firstTS: requestTS}
	defer shard.mutex.Unlock()
	if nowTS := t.nowTS.Load(); series.getDelay(nowTS) >= MinOutage {
		series.extendDeadline(nowTS)
		entry := shard.entries[id]
		entry.deadlineTS = max(entry.deadlineTS, series.deadlineTS)
		shard.storeEntry(id, entry)
	}
}

// RecordBlockedPrewrite makes the transaction startTS inherit the delays of the transaction blockerTS, for which its client
// now waits. Only older transactions count, so transactions that wait for each other cannot keep each other alive.
func (t *DelayTable) RecordBlockedPrewrite(startTS, blockerTS uint64) {
	if blockerTS >= startTS {
		return
	}
	id := GetOwnerID(startTS)
	shard := t.lockShard(id)
	defer shard.mutex.Unlock()
	entry := shard.entries[id]
	if !slices.Contains(entry.blockers, blockerTS) {
		entry.blockers = append(entry.blockers[max(len(entry.blockers)+1-maxBlockerCount, 0):], blockerTS)
	}
	entry.lastTS, entry.blockedTS = 0, getDeadline(t.nowTS.Load(), minRetryTime)
	shard.storeEntry(id, entry)
}

// collectDelays runs once in each round. It returns the delayed requests in ascending order, and the start of the
// oldest unfinished one, or nowTS. isDelayed gives the result of the previous round for all adapters.
func (t *DelayTable) collectDelays(nowTS, watermark uint64, isDelayed func(RequestID) bool) (ids []RequestID, progressTS uint64) {
	t.nowTS.Store(nowTS)
	progressTS = nowTS
	isBlockerDelayed := func(blockerTS uint64) bool {
		return isDelayed(GetOwnerID(blockerTS)) || isDelayed(GetResolverID(blockerTS))
	}
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		for id, entry := range shard.entries {
			entry.updateDeadline(nowTS, watermark, isBlockerDelayed)
			if shard.entries[id] = entry; entry.deadlineTS != 0 {
				ids = append(ids, id)
			}
			if entry.isUnfinished(nowTS) {
				progressTS = min(progressTS, entry.firstTS)
			}
		}
		maps.DeleteFunc(shard.entries, func(_ RequestID, entry delayEntry) bool {
			return entry.runningCount == 0 && entry.deadlineTS == 0 && entry.blockers == nil
		})
		shard.mutex.Unlock()
	}
	slices.Sort(ids)
	return ids, progressTS
}

// updateDeadline extends the deadline while the delay lasts, and clears it once watermark has reached it.
func (e *delayEntry) updateDeadline(nowTS, watermark uint64, isBlockerDelayed func(blockerTS uint64) bool) {
	e.lastTS = cmp.Or(e.lastTS, nowTS)
	if e.runningCount > 0 || e.isRefused {
		e.firstTS = cmp.Or(e.firstTS, nowTS)
	}
	// A live client has sent a further request within MaxStallLag.
	if getElapsedTime(e.lastTS, nowTS) < MaxStallLag {
		if e.runningCount > 0 && e.getDelay(nowTS) >= MinOutage {
			e.extendDeadline(nowTS)
		}
		if slices.ContainsFunc(e.blockers, isBlockerDelayed) {
			e.blockedTS = getDeadline(nowTS, minRetryTime)
			e.deadlineTS = max(e.deadlineTS, e.blockedTS)
		}
	}
	if e.deadlineTS <= watermark {
		e.deadlineTS = 0
	}
	if e.blockedTS <= watermark {
		e.blockers = nil
	}
}

// isUnfinished reports whether a request is in progress, or is about to be repeated after a delay of MinOutage.
// The retry after a prompt refusal usually goes to another adapter.
func (e *delayEntry) isUnfinished(nowTS uint64) bool {
	return e.runningCount > 0 || e.isRefused && e.getDelay(e.lastTS) >= MinOutage && getElapsedTime(e.lastTS, nowTS) <= minRetryTime
}

// buildIntervals returns at most maxCount intervals that cover ids, which are in ascending order. It closes the smallest gaps.
func buildIntervals(ids []RequestID, maxCount int) (intervals []topology.DelayInterval) {
	var maxClosedGap RequestID
	if len(ids) > maxCount {
		gaps := make([]RequestID, len(ids)-1)
		for index := range gaps {
			gaps[index] = ids[index+1] - ids[index]
		}
		slices.Sort(gaps)
		maxClosedGap = gaps[len(gaps)-maxCount]
	}
	for index, id := range ids {
		if index > 0 && id-ids[index-1] <= maxClosedGap {
			intervals[len(intervals)-1].Last = uint64(id)
		} else {
			intervals = append(intervals, topology.DelayInterval{First: uint64(id), Last: uint64(id)})
		}
	}
	return intervals
}
