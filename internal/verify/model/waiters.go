package model

import (
	"slices"

	"github.com/dgryski/go-farm"
	"github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// waiter is a queued PessimisticLock request. The model has no clock: TiKV's
// wake-up delay elapses within the releasing command, and timeouts elapse only
// in ExpireWaiters.
type waiter struct {
	id       int
	storeID  uint64
	request  *kvrpcpb.PessimisticLockRequest
	mutation *kvrpcpb.Mutation
	// holder is the lock that a timeout reports.
	holder *kvrpcpb.LockInfo
	// edgeTS is the transaction that the deadlock detector sees it wait for, or 0.
	edgeTS uint64
	// hasSeenNewLock says that the key was locked anew during the wait.
	hasSeenNewLock bool
}

// ListWaiters returns what each queued request waits for, by start_ts.
func (m *Model) ListWaiters() []*deadlock.WaitForEntry {
	var entries []*deadlock.WaitForEntry
	for _, w := range m.waiters {
		entries = append(entries, w.toEntry(w.holder.LockVersion))
	}
	return entries
}

// ExpireWaiters lets every queued request time out. Any positive
// duration_to_last_update_ms is reported as 1.
func (m *Model) ExpireWaiters() []Reply {
	var replies []Reply
	for _, w := range m.waiters {
		holder := *w.holder
		if w.hasSeenNewLock {
			holder.DurationToLastUpdateMs = 1
		}
		replies = append(replies, Reply{w.id, w.newFailedResponse(newLocked(&holder))})
	}
	m.waiters = nil
	return replies
}

func (e *execution) getLockWaitInfo(_ *kvrpcpb.GetLockWaitInfoRequest, response *kvrpcpb.GetLockWaitInfoResponse) *failure {
	for _, w := range e.waiters {
		if w.storeID == e.call.StoreID {
			response.Entries = append(response.Entries, w.toEntry(w.holder.LockVersion))
		}
	}
	return nil
}

func (w waiter) toEntry(holderTS uint64) *deadlock.WaitForEntry {
	return &deadlock.WaitForEntry{
		Txn: w.request.StartVersion, WaitForTxn: holderTS, Key: w.mutation.Key,
		KeyHash: farm.Fingerprint64(w.mutation.Key), ResourceGroupTag: w.request.Context.GetResourceGroupTag(),
	}
}

func (w waiter) newFailedResponse(err *failure) *kvrpcpb.PessimisticLockResponse {
	response := &kvrpcpb.PessimisticLockResponse{}
	err.writeTo(response)
	if isForced(w.request) {
		response.Results = []*kvrpcpb.PessimisticLockKeyResult{{Type: kvrpcpb.PessimisticLockKeyResultType_LockResultFailed}}
	}
	return response
}

func (e *execution) enqueueWaiter(w waiter) {
	index := 0
	for ; index < len(e.waiters) && e.waiters[index].request.StartVersion <= w.request.StartVersion; index++ {
		if e.waiters[index].request.StartVersion == w.request.StartVersion {
			e.result.Unspecified = "a transaction has two waiting requests"
		}
	}
	if isForced(w.request) && isSharedOp(w.mutation) {
		e.result.Unspecified = "TiKV resumes a shared request in WakeUpModeForceLock as an exclusive one"
	}
	e.waiters, e.isQueued = slices.Insert(e.waiters, index, w), true
}

// addEdge records that w waits for its holder, unless that closes a cycle.
func (e *execution) addEdge(w *waiter) *failure {
	w.edgeTS = 0
	if w.request.IsFirstLock || w.holder.LockType == kvrpcpb.Op_SharedLock {
		return nil
	}
	if e.closesCycleWithLeakedEdge(w.request.StartVersion, w.holder.LockVersion) {
		e.result.UnsafeReason = "a wait closes a cycle with an edge of an ended wait, which the detector keeps for 3 s"
	}
	chain := e.findWaitChain(w.holder.LockVersion, w.request.StartVersion)
	// The detector only refreshes an edge that it already has.
	isKnownEdge := slices.ContainsFunc(e.waiters, func(other waiter) bool {
		return other.request.StartVersion == w.request.StartVersion && other.edgeTS == w.holder.LockVersion
	})
	if chain == nil || isKnownEdge {
		w.edgeTS = w.holder.LockVersion
		return nil
	}
	return &failure{keyError: &kvrpcpb.KeyError{Deadlock: &kvrpcpb.Deadlock{
		LockTs: w.holder.LockVersion, LockKey: w.mutation.Key,
		// The hash is of the key that the victim holds, not of the one it asked for.
		DeadlockKeyHash: chain[len(chain)-1].KeyHash,
		WaitChain:       append(chain, w.toEntry(w.holder.LockVersion)),
	}}}
}

// closesCycleWithLeakedEdge reports whether the edge from waiterTS to holderTS
// lies on a cycle that has an edge whose wait has ended.
func (e *execution) closesCycleWithLeakedEdge(waiterTS, holderTS uint64) bool {
	isLeaked := map[[2]uint64]bool{}
	for _, w := range e.waiters {
		isLeaked[[2]uint64{w.request.StartVersion, w.edgeTS}] = false
	}
	for _, edge := range e.leakedEdges {
		isLeaked[edge] = true
	}
	var search func(path []uint64, hasLeakedEdge bool) bool
	search = func(path []uint64, hasLeakedEdge bool) bool {
		lastTS := path[len(path)-1]
		if lastTS == waiterTS {
			return hasLeakedEdge
		}
		for edge := range isLeaked {
			if edge[0] == lastTS && !slices.Contains(path, edge[1]) && search(append(path, edge[1]), hasLeakedEdge || isLeaked[edge]) {
				return true
			}
		}
		return false
	}
	return search([]uint64{holderTS}, isLeaked[[2]uint64{waiterTS, holderTS}])
}

// findWaitChain follows edges from fromTS and returns them if they reach toTS.
// A transaction has one edge, so a chain without toTS ends within the bound.
func (e *execution) findWaitChain(fromTS, toTS uint64) []*deadlock.WaitForEntry {
	var chain []*deadlock.WaitForEntry
	for range e.waiters {
		index := slices.IndexFunc(e.waiters, func(w waiter) bool { return w.request.StartVersion == fromTS && w.edgeTS != 0 })
		if index < 0 {
			break
		}
		fromTS = e.waiters[index].edgeTS
		if chain = append(chain, e.waiters[index].toEntry(fromTS)); fromTS == toTS {
			return chain
		}
	}
	return nil
}

// updateWaiters tells a key's waiters about its new holder. Only the edges of
// WakeUpModeForceLock waiters are redone.
func (e *execution) updateWaiters(key string) {
	for index := 0; index < len(e.waiters); index++ {
		w := &e.waiters[index]
		if string(w.mutation.Key) != key {
			continue
		}
		w.hasSeenNewLock = true
		holder := e.keys[key].locks.toInfo(key)
		if holder.LockVersion == w.holder.LockVersion {
			continue
		}
		if w.holder = holder; !isForced(w.request) {
			if w.edgeTS != 0 {
				// When the wait ends, TiKV removes an edge to the new holder, which never existed.
				e.leakedEdges = append(slices.Clip(e.leakedEdges), [2]uint64{w.request.StartVersion, w.edgeTS})
			}
			continue
		}
		if err := e.addEdge(w); err != nil {
			e.reply(*w, w.newFailedResponse(err))
			e.waiters = slices.Delete(e.waiters, index, index+1)
			index--
		}
	}
}

// wakeWaiters serves a key's queue after a release. A normal waiter is only
// told to retry, and after the wake-up delay so are those behind it. The first
// forced waiter runs again, which ends the pass if it takes the lock.
func (e *execution) wakeWaiters(released release) {
	hasResumed := false
	for {
		index := slices.IndexFunc(e.waiters, func(w waiter) bool { return string(w.mutation.Key) == released.key })
		if index < 0 {
			return
		}
		if hasResumed {
			e.result.UnsafeReason = "a forced waiter that takes no lock leaves the others waiting for a free key"
		}
		w := e.waiters[index]
		e.waiters = slices.Delete(e.waiters, index, index+1)
		if isForced(w.request) {
			if e.resumeWaiter(w); !e.keys[released.key].locks.isEmpty() {
				return
			}
			hasResumed = true
			continue
		}
		releaser := record{startTS: released.startTS, commitTS: released.commitTS}
		e.reply(w, w.newFailedResponse(newRetryConflict(w.request, w.mutation, releaser)))
	}
}

// resumeWaiter runs a forced request again. The key is free at this point,
// unless a duplicate key in the releasing command has resumed another waiter.
func (e *execution) resumeWaiter(w waiter) {
	resumed := e.newExecution(Call{Request: w.request, StoreID: w.storeID})
	resumed.result = e.result
	var result *kvrpcpb.PessimisticLockKeyResult
	err := resumed.checkRegion(access{})
	if err == nil {
		result, err = resumed.lockKey(w.request, w.mutation)
	}
	if err == nil {
		resumed.keepLocksInMemory(w.request)
		err = resumed.apply()
	}
	if err == nil {
		e.reply(w, &kvrpcpb.PessimisticLockResponse{Results: []*kvrpcpb.PessimisticLockKeyResult{result}})
		return
	}
	if err.keyError.GetLocked() != nil {
		e.result.Unspecified = "one command releases a key twice"
	}
	e.reply(w, w.newFailedResponse(err))
}

func (e *execution) reply(w waiter, response *kvrpcpb.PessimisticLockResponse) {
	e.result.Replies = append(e.result.Replies, Reply{w.id, response})
}
