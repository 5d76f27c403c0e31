// Package lockwait holds the queues of blocked pessimistic lock requests.
// Waiting uses memory only.
//
// Callers hold the key's latch around Enqueue, BeginAcquisition and BeginWakeUp.
// A release therefore never passes a request that has seen the lock but is not
// yet queued. Waiters learn of a change only after it is durable.
package lockwait

import (
	"container/heap"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dgryski/go-farm"
	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/adapter/deadlock"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/fairshare"
)

const (
	// MaxWaitDuration is TiKV's wait-for-lock-timeout, 1 s. Clients wait longer by
	// repeating the request.
	MaxWaitDuration = deadlock.EdgeLifetime
	// wakeUpDelay is TiKV's wake-up-delay-duration: the time that a woken
	// normal-mode waiter has to retry before the waiters behind it are woken.
	wakeUpDelay = 20 * time.Millisecond
	// A key is hot for hotKeyDuration after a release that leaves minHotWaiterCount waiters.
	minHotWaiterCount, hotKeyDuration = 8, 100 * time.Millisecond
	// maxWaiterCount bounds all queues together. Enqueue fails beyond it.
	maxWaiterCount = 100_000
)

// ErrTooManyWaiters means that the node, or the client's share of it, is at its limit.
var ErrTooManyWaiters = errors.New("lock wait queues are full")

var (
	waiterGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_lockwait_waiters", Help: "Pessimistic lock requests that are waiting."})
	deadlockCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_lockwait_deadlocks_total", Help: "Waiters that failed because they closed a cycle."})
)

// keyQueue holds the waiters of one key. The holder is stored once, so that a
// lock grant costs O(log n) in the number of waiters. Events are numbered by
// Manager.sequence, and a waiter has seen those above its arrival.
type keyQueue struct {
	waiters waiterHeap
	// wakingCount is the number of waiters held by unfinished wake-ups. The queue
	// is deleted when both it and waiters are empty.
	wakingCount int
	edgeCount   int

	holder               *kvrpcpb.LockInfo
	holderSeenSequence   uint64
	holderChangeSequence uint64
	holderChangeTime     uint64
	acquiredSequence     uint64
	acquiredTime         time.Time

	lastRelease Release
	// releaseSequence is the latest durable release.
	releaseSequence uint64
	// delaySequence is the latest wake-up of a normal-mode waiter.
	delaySequence uint64
	delayTimer    *time.Timer
}

// Manager holds the lock wait queues of one adapter.
type Manager struct {
	// Detector learns of every wait that can be part of a cycle.
	Detector *deadlock.Detector
	// slots counts the waiters.
	slots fairshare.Budget
	// hotKeyEnd is nil, or the time until which a key is hot.
	hotKeyEnd atomic.Pointer[time.Time]

	mutex      sync.Mutex
	queues     map[string]*keyQueue
	sequence   uint64
	startTimes startTimes
}

// NewManager returns an empty Manager. Deadlocks are detected only while
// Detector.RunClient runs.
func NewManager() *Manager {
	m := &Manager{slots: fairshare.Budget{Capacity: maxWaiterCount}, queues: make(map[string]*keyQueue)}
	m.Detector = deadlock.NewDetector(m)
	return m
}

// HasWaiters reports whether any key has a waiter.
func (m *Manager) HasWaiters() bool {
	return m.slots.GetUsed() > 0
}

// HasHotKey reports whether a long queue is being served, in which each delay of the holder adds to every wait.
func (m *Manager) HasHotKey(now time.Time) bool {
	end := m.hotKeyEnd.Load()
	return end != nil && now.Before(*end)
}

// Enqueue adds waiter behind lock. The caller must then call Wait or Cancel.
func (m *Manager) Enqueue(waiter *Waiter, lock *kvrpcpb.LockInfo) error {
	waiter.outcome = make(chan Outcome, 1)
	waiter.lock = lock
	waiter.keyHash = farm.Fingerprint64(waiter.Mutation.Key)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.slots.TryAcquire(waiter.Share, 1) {
		return ErrTooManyWaiters
	}
	queue := m.queues[string(waiter.Mutation.Key)]
	if queue == nil {
		queue = &keyQueue{holder: lock}
		m.queues[string(waiter.Mutation.Key)] = queue
	}
	m.sequence++
	m.setHolder(queue, lock, m.sequence)
	waiter.arrival = m.sequence
	waiter.startTime = m.startTimes.getStartTime(waitID{waiter.Request.StartVersion, lock.LockVersion, waiter.keyHash})
	heap.Push(&queue.waiters, waiter)
	waiterGauge.Inc()

	m.addEdge(queue, waiter, lock)
	return nil
}

// addEdge tells the detector that waiter waits for lock. As in TiKV, a wait for
// a shared set has no edge, and a transaction that holds no lock needs none.
func (m *Manager) addEdge(queue *keyQueue, waiter *Waiter, lock *kvrpcpb.LockInfo) {
	if !waiter.hasEdge && !waiter.Request.IsFirstLock && lock.LockType != kvrpcpb.Op_SharedLock {
		waiter.hasEdge = true
		queue.edgeCount++
		m.Detector.SendUpdate(waiter.buildDetectRequest(lock.LockVersion, queue.getStartTime(waiter)))
	}
}

// Wait blocks until the wait of an enqueued waiter ends.
func (m *Manager) Wait(ctx context.Context, waiter *Waiter) Outcome {
	defer scheduler.BeginWait(ctx, scheduler.WaitLock).End()
	timer := time.AfterFunc(time.Until(waiter.Deadline), func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		// A waiter whose grant is being committed is not told that it timed out.
		m.interrupt(waiter, Outcome{Kind: TimedOut})
	})
	defer timer.Stop()
	if waiter.ended.SuspendWithoutLimit(ctx) {
		return <-waiter.outcome
	}
	select {
	case outcome := <-waiter.outcome:
		return outcome
	case <-ctx.Done():
	}
	canceled := Outcome{Kind: Canceled, Err: ctx.Err()}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.interrupt(waiter, canceled)
	return canceled
}

// Cancel removes an enqueued waiter for which Wait will not be called.
func (m *Manager) Cancel(waiter *Waiter) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.interrupt(waiter, Outcome{Kind: Canceled, Err: context.Canceled})
}

// interrupt ends the wait early, or defers that if a wake-up holds the waiter.
func (m *Manager) interrupt(waiter *Waiter, outcome Outcome) {
	if waiter.heapIndex < 0 {
		waiter.interruption = &outcome
		return
	}
	queue := m.queues[string(waiter.Mutation.Key)]
	heap.Remove(&queue.waiters, waiter.heapIndex)
	if outcome.Kind == TimedOut {
		outcome.Lock = queue.buildTimeoutLock(waiter)
		if waiter.hasEdge {
			m.startTimes.recordTimeout(waitID{waiter.Request.StartVersion, queue.holder.LockVersion, waiter.keyHash}, queue.getStartTime(waiter))
		}
	}
	m.endWait(queue, waiter, outcome)
}

// getStartTime returns since when waiter has waited for the current holder.
func (q *keyQueue) getStartTime(waiter *Waiter) uint64 {
	return max(waiter.startTime, q.holderChangeTime)
}

// isFree reports whether no lock has been seen since the last release.
func (q *keyQueue) isFree() bool {
	return q.releaseSequence > q.holderSeenSequence
}

// getBlockerTS returns the transaction that the waiters wait for, or 0 if they only wait for their wake-up.
func (q *keyQueue) getBlockerTS() uint64 {
	if q.isFree() {
		return 0
	}
	return q.holder.LockVersion
}

// getHolder returns the latest holder that waiter knows.
func (q *keyQueue) getHolder(waiter *Waiter) *kvrpcpb.LockInfo {
	if q.holderChangeSequence > waiter.arrival {
		return q.holder
	}
	return waiter.lock
}

func (q *keyQueue) buildTimeoutLock(waiter *Waiter) *kvrpcpb.LockInfo {
	lock := *q.getHolder(waiter)
	if q.acquiredSequence > waiter.arrival {
		// client-go skips lock resolution for a lock that changed hands recently.
		lock.DurationToLastUpdateMs = uint64(max(1, time.Since(q.acquiredTime).Milliseconds()))
	}
	return &lock
}

// endWait delivers outcome to a waiter that is no longer in the heap.
func (m *Manager) endWait(queue *keyQueue, waiter *Waiter, outcome Outcome) {
	if waiter.hasEdge {
		waiter.hasEdge = false
		queue.edgeCount--
		m.Detector.SendUpdate(&deadlockpb.DeadlockRequest{
			Tp: deadlockpb.DeadlockRequestType_CleanUpWaitFor,
			Entry: deadlockpb.WaitForEntry{
				Txn: waiter.Request.StartVersion, WaitForTxn: queue.holder.LockVersion, KeyHash: waiter.keyHash},
		})
	}
	if len(queue.waiters) == 0 && queue.wakingCount == 0 {
		if queue.delayTimer != nil {
			queue.delayTimer.Stop()
		}
		delete(m.queues, string(waiter.Mutation.Key))
	}
	m.slots.Release(waiter.Share, 1)
	waiterGauge.Dec()
	waiter.outcome <- outcome
	waiter.ended.Set()
}

// Acquisition is a new lock on a key with waiters, whose write is in progress.
type Acquisition struct {
	manager  *Manager
	queue    *keyQueue
	lock     *kvrpcpb.LockInfo
	sequence uint64
}

// BeginAcquisition returns nil if key has no waiters, and otherwise calls buildLock.
func (m *Manager) BeginAcquisition(key []byte, buildLock func() *kvrpcpb.LockInfo) *Acquisition {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := m.queues[string(key)]
	if queue == nil {
		return nil
	}
	m.sequence++
	return &Acquisition{manager: m, queue: queue, lock: buildLock(), sequence: m.sequence}
}

// Complete makes the durable lock the holder that the key's waiters wait for.
func (a *Acquisition) Complete() {
	m, queue := a.manager, a.queue
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setHolder(queue, a.lock, a.sequence)
	if a.sequence > queue.acquiredSequence {
		queue.acquiredSequence, queue.acquiredTime = a.sequence, time.Now()
	}
}

// setHolder records the lock seen at sequence, unless a later one is known, and
// redirects the edges of all fair waiters with one detector request.
func (m *Manager) setHolder(queue *keyQueue, lock *kvrpcpb.LockInfo, sequence uint64) {
	if sequence < queue.holderSeenSequence {
		return
	}
	queue.holderSeenSequence = sequence
	if queue.holder.LockVersion == lock.LockVersion {
		return
	}
	queue.holderChangeTime = m.startTimes.readClock()
	if queue.edgeCount > 0 {
		m.Detector.SendUpdate(&deadlockpb.DeadlockRequest{ReplaceLocksByKeys: &deadlockpb.ReplaceLocksByKeysRequest{
			Items: []*deadlockpb.ReplaceLockByKeyItem{{
				KeyHash:   farm.Fingerprint64(lock.Key),
				OldLockTs: queue.holder.LockVersion,
				NewLockTs: lock.LockVersion,
			}},
		}})
	}
	if queue.holder.LockType == kvrpcpb.Op_SharedLock {
		for _, waiter := range queue.waiters {
			if waiter.IsFair() {
				m.addEdge(queue, waiter, lock)
			}
		}
	}
	queue.holder, queue.holderChangeSequence = lock, sequence
}

// ListWaits returns one entry for each queued waiter, in no fixed order. WaitForTxn is 0 while the key is free.
func (m *Manager) ListWaits() (entries []*deadlockpb.WaitForEntry) {
	m.visitWaiters(func(waiter *Waiter, queue *keyQueue) {
		entry := waiter.buildEntry(queue.getBlockerTS())
		entries = append(entries, &entry)
	})
	return entries
}

// ListEdges implements deadlock.Waits.
func (m *Manager) ListEdges() (requests []*deadlockpb.DeadlockRequest) {
	m.visitWaiters(func(waiter *Waiter, queue *keyQueue) {
		if waiter.hasEdge {
			requests = append(requests, queue.buildResentRequest(waiter))
		}
	})
	return requests
}

func (q *keyQueue) buildResentRequest(waiter *Waiter) *deadlockpb.DeadlockRequest {
	return deadlock.MarkResent(waiter.buildDetectRequest(q.holder.LockVersion, q.getStartTime(waiter)))
}

func (m *Manager) visitWaiters(visit func(*Waiter, *keyQueue)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, queue := range m.queues {
		for _, waiter := range queue.waiters {
			visit(waiter, queue)
		}
	}
}

// findWaiter returns the request of entry's transaction for its key, or nil, and the key's queue.
// Of several requests of one transaction, the latest is the one that is in use.
func (m *Manager) findWaiter(entry *deadlockpb.WaitForEntry) (latest *Waiter, queue *keyQueue) {
	if queue = m.queues[string(entry.Key)]; queue == nil {
		return nil, nil
	}
	for _, waiter := range queue.waiters {
		if waiter.Request.StartVersion == entry.Txn && (latest == nil || waiter.arrival > latest.arrival) {
			latest = waiter
		}
	}
	return latest, queue
}

// HasWait implements deadlock.Waits.
func (m *Manager) HasWait(entry *deadlockpb.WaitForEntry) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	waiter, queue := m.findWaiter(entry)
	return waiter != nil && queue.getBlockerTS() == entry.WaitForTxn
}

// ResendEdge implements deadlock.Waits.
func (m *Manager) ResendEdge(entry *deadlockpb.WaitForEntry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if waiter, queue := m.findWaiter(entry); waiter != nil && waiter.hasEdge {
		m.Detector.SendUpdate(queue.buildResentRequest(waiter))
	}
}

// OnDeadlock fails the waiter that closed a cycle, if it still waits for the
// same holder.
func (m *Manager) OnDeadlock(response *deadlockpb.DeadlockResponse) {
	victim := response.Entry
	victim.WaitTime = 0 // The start time is not for clients.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest, queue := m.findWaiter(&victim)
	if latest == nil || queue.getBlockerTS() != victim.WaitForTxn {
		return
	}
	deadlockCounter.Inc()
	m.interrupt(latest, Outcome{Kind: Deadlocked, Deadlock: &kvrpcpb.Deadlock{
		LockTs:          victim.WaitForTxn,
		LockKey:         victim.Key,
		DeadlockKeyHash: response.DeadlockKeyHash,
		WaitChain:       append(response.WaitChain, &victim),
	}})
}
