package lockwait

import (
	"container/heap"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// WakeUp holds the waiters that one release takes from a queue, from before the
// release is committed until its result is known. Exactly one of Complete,
// Abort and Fail ends it.
type WakeUp struct {
	manager *Manager
	queue   *keyQueue
	release Release
	// sequence separates the waiters that arrived before the release from later ones.
	sequence uint64
	// waiters is the head of the queue, and all shared requests directly behind
	// a shared head.
	waiters []*Waiter
	// execution is the outcome for waiters[0] if the releaser ran its request.
	execution *Outcome
}

// BeginWakeUp takes the waiters that the release of key wakes. It returns nil if
// there are none.
func (m *Manager) BeginWakeUp(key []byte, release Release) *WakeUp {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := m.queues[string(key)]
	if queue == nil || len(queue.waiters) == 0 {
		return nil
	}
	return m.takeHead(queue, release)
}

// ContinueWakeUp follows a woken fair waiter of key that has ended outside the releaser's write. If that
// has left the key free, it wakes the next waiter with the same release. It needs no latch.
func (m *Manager) ContinueWakeUp(key []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if queue := m.queues[string(key)]; queue != nil && queue.isFree() && len(queue.waiters) > 0 && queue.wakingCount == 0 {
		m.takeHead(queue, queue.lastRelease).endWaits()
	}
}

func (m *Manager) takeHead(queue *keyQueue, release Release) *WakeUp {
	waiters := []*Waiter{heap.Pop(&queue.waiters).(*Waiter)}
	for waiters[0].isShared() && len(queue.waiters) > 0 && queue.waiters[0].isShared() {
		waiters = append(waiters, heap.Pop(&queue.waiters).(*Waiter))
	}
	if len(queue.waiters) >= minHotWaiterCount {
		m.hotKeyEnd.Store(new(time.Now().Add(hotKeyDuration)))
	}
	queue.wakingCount += len(waiters)
	m.sequence++
	return &WakeUp{manager: m, queue: queue, release: release, sequence: m.sequence, waiters: waiters}
}

// GetFairWaiter returns the waiter whose request the releaser should run in the
// same store commit, or nil.
func (w *WakeUp) GetFairWaiter() *Waiter {
	if head := w.waiters[0]; head.IsFair() {
		return head
	}
	return nil
}

// SetResult records the result of the fair waiter's request. Without it the
// waiter is resumed and runs the request itself.
func (w *WakeUp) SetResult(result *kvrpcpb.PessimisticLockKeyResult, err error) {
	w.execution = &Outcome{Kind: Executed, Result: result, Err: err}
}

// IsGrant reports whether the releaser has given the lock to the fair waiter.
func (w *WakeUp) IsGrant() bool {
	return w.execution != nil && w.execution.Err == nil
}

// Complete wakes the waiters after the release became durable.
func (w *WakeUp) Complete() {
	w.manager.mutex.Lock()
	defer w.manager.mutex.Unlock()
	w.queue.lastRelease, w.queue.releaseSequence = w.release, max(w.queue.releaseSequence, w.sequence)
	w.endWaits()
}

func (w *WakeUp) endWaits() {
	m, queue := w.manager, w.queue
	hasNormalWaiter := false
	for index, waiter := range w.waiters {
		outcome := Outcome{Kind: Resumed}
		if index == 0 && w.execution != nil {
			outcome = *w.execution
		} else if !waiter.IsFair() {
			outcome = Outcome{Kind: Released, Release: w.release}
			hasNormalWaiter = true
		}
		queue.wakingCount--
		m.endWait(queue, waiter, outcome)
	}
	if hasNormalWaiter && len(queue.waiters) > 0 {
		queue.delaySequence = max(queue.delaySequence, w.sequence)
		m.scheduleDelayedWakeUp(queue)
	}
}

// Abort returns the waiters to the queue after the release was not applied.
func (w *WakeUp) Abort() {
	m, queue := w.manager, w.queue
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, waiter := range w.waiters {
		queue.wakingCount--
		heap.Push(&queue.waiters, waiter)
		if waiter.interruption != nil {
			m.interrupt(waiter, *waiter.interruption)
		}
	}
}

// Fail ends the waits with err when the outcome of the release, and so of a
// grant, is unknown.
func (w *WakeUp) Fail(err error) {
	m, queue := w.manager, w.queue
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, waiter := range w.waiters {
		queue.wakingCount--
		m.endWait(queue, waiter, Outcome{Kind: Canceled, Err: err})
	}
}

// ResumeWaiters resumes the queued waiters of each key for which hasMoved returns true.
func (m *Manager) ResumeWaiters(hasMoved func(key []byte) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, queue := range m.queues {
		if len(queue.waiters) > 0 && hasMoved(queue.waiters[0].Mutation.Key) {
			for len(queue.waiters) > 0 {
				m.endWait(queue, heap.Pop(&queue.waiters).(*Waiter), Outcome{Kind: Resumed})
			}
		}
	}
}

// scheduleDelayedWakeUp starts or restarts the timer that covers a woken
// normal-mode waiter that never retries.
func (m *Manager) scheduleDelayedWakeUp(queue *keyQueue) {
	if queue.delayTimer == nil {
		queue.delayTimer = time.AfterFunc(wakeUpDelay, func() { m.wakeUpDelayed(queue) })
	} else {
		queue.delayTimer.Reset(wakeUpDelay)
	}
}

// wakeUpDelayed wakes waiters in queue order. It stops before one that arrived
// after the last wake-up, and after the first fair one.
func (m *Manager) wakeUpDelayed(queue *keyQueue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(queue.waiters) > 0 && queue.waiters[0].arrival < queue.delaySequence {
		waiter := heap.Pop(&queue.waiters).(*Waiter)
		if waiter.IsFair() {
			m.endWait(queue, waiter, Outcome{Kind: Resumed})
			return
		}
		m.endWait(queue, waiter, Outcome{Kind: Released, Release: queue.lastRelease})
	}
}
