package lockwait

import (
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// OutcomeKind says why a wait ended.
type OutcomeKind uint8

const (
	// TimedOut means that the deadline passed. Outcome.Lock is the latest holder.
	TimedOut OutcomeKind = iota
	// Released wakes a normal-mode waiter without the lock. Outcome.Release is set.
	Released
	// Deadlocked means that the waiter closed a cycle. Outcome.Deadlock is set.
	Deadlocked
	// Resumed tells a waiter to run its lock request again. A release resumes only fair waiters.
	Resumed
	// Executed means that the releasing command ran the request of a fair
	// waiter. Either Outcome.Result or Outcome.Err is set.
	Executed
	// Canceled means that the context ended. Outcome.Err is set.
	Canceled
)

// Outcome is the result of one wait.
type Outcome struct {
	Kind     OutcomeKind
	Lock     *kvrpcpb.LockInfo
	Release  Release
	Deadlock *kvrpcpb.Deadlock
	Result   *kvrpcpb.PessimisticLockKeyResult
	Err      error
}

// Release identifies the transaction that removed a lock. CommitTS is 0 after a
// rollback.
type Release struct {
	StartTS, CommitTS uint64
}

// Waiter is one blocked PessimisticLock request. It is enqueued at most once.
type Waiter struct {
	Request *kvrpcpb.PessimisticLockRequest
	// Mutation is the entry of Request whose key is blocked.
	Mutation *kvrpcpb.Mutation
	Deadline time.Time
	// Share, unless nil, counts the waiters of the request's client.
	Share *fairshare.Share

	outcome chan Outcome
	// ended is set after outcome has its element.
	ended scheduler.Event

	// Manager.mutex guards the remaining fields.

	// heapIndex is -1 while the waiter is not in a queue.
	heapIndex int
	// arrival orders waiters with equal start_ts.
	arrival uint64
	// lock is the holder at arrival.
	lock    *kvrpcpb.LockInfo
	keyHash uint64
	// startTime is a result of startTimes.getStartTime.
	startTime uint64
	// hasEdge is set while the deadlock detector knows about this wait.
	hasEdge bool
	// interruption is a timeout, deadlock or cancellation that arrived while a
	// releasing command held the waiter. It applies if that command fails.
	interruption *Outcome
}

// IsFair reports whether the server acquires the lock for the waiter
// (WakeUpModeForceLock) instead of telling the client to retry.
func (w *Waiter) IsFair() bool {
	return w.Request.WakeUpMode == kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
}

func (w *Waiter) isShared() bool {
	return w.Mutation.Op == kvrpcpb.Op_SharedPessimisticLock
}

func (w *Waiter) buildEntry(holderTS uint64) deadlockpb.WaitForEntry {
	return deadlockpb.WaitForEntry{
		Txn:              w.Request.StartVersion,
		WaitForTxn:       holderTS,
		KeyHash:          w.keyHash,
		Key:              w.Mutation.Key,
		ResourceGroupTag: w.Request.Context.GetResourceGroupTag(),
	}
}

func (w *Waiter) buildDetectRequest(holderTS, startTime uint64) *deadlockpb.DeadlockRequest {
	request := &deadlockpb.DeadlockRequest{Tp: deadlockpb.DeadlockRequestType_Detect, Entry: w.buildEntry(holderTS)}
	request.Entry.WaitTime = startTime
	if w.IsFair() {
		request.ReplaceLocksByKeys = &deadlockpb.ReplaceLocksByKeysRequest{}
	}
	return request
}

// waiterHeap implements heap.Interface with the smallest start_ts first.
type waiterHeap []*Waiter

func (h waiterHeap) Len() int { return len(h) }

func (h waiterHeap) Less(i, j int) bool {
	left, right := h[i], h[j]
	if left.Request.StartVersion != right.Request.StartVersion {
		return left.Request.StartVersion < right.Request.StartVersion
	}
	return left.arrival < right.arrival
}

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *waiterHeap) Push(element any) {
	waiter := element.(*Waiter)
	waiter.heapIndex = len(*h)
	*h = append(*h, waiter)
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	waiter := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	waiter.heapIndex = -1
	return waiter
}
