package trace

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/model"
)

const (
	// maxLockWait is TiKV's default and maximum for one wait.
	maxLockWait = time.Second
	// detectionDelay gives a new waiter's edge time to reach the deadlock
	// detector, so that the request that closes a cycle is its victim.
	detectionDelay = 2 * time.Millisecond
)

// backgroundRequest is a PessimisticLock that waits while later steps run.
type backgroundRequest struct {
	startTime time.Time
	timeout   time.Duration
	regions   []model.Region
	// response and err are set when done is closed.
	done     chan struct{}
	response proto.Message
	err      error
}

// startWaiter sends a request that the model queues. It returns nil, nil once
// the store lists it as waiting, and its response if that comes first.
func (r *run) startWaiter(ctx context.Context, c *command, transport Transport) (proto.Message, error) {
	call := c.current.call
	request := call.Request.(*kvrpcpb.PessimisticLockRequest)
	w := &backgroundRequest{startTime: time.Now(), timeout: maxLockWait, regions: r.regions, done: make(chan struct{})}
	if request.WaitTimeout > 0 && request.WaitTimeout < maxLockWait.Milliseconds() {
		w.timeout = time.Duration(request.WaitTimeout) * time.Millisecond
	}
	go func() {
		defer close(w.done)
		w.response, w.err = r.cluster.Send(ctx, call.StoreID, request, transport)
	}()
	pollCount := 0
	for backoff := newBackoff(r.options.RetryTimeout); backoff.wait(ctx); pollCount++ {
		select {
		case <-w.done:
			if w.err == nil && time.Since(w.startTime) >= w.timeout && pollCount < 8 {
				return nil, errors.New("the wait timed out before it could be observed")
			}
			return w.response, w.err
		default:
		}
		info, _ := r.cluster.Send(ctx, call.StoreID, &kvrpcpb.GetLockWaitInfoRequest{}, TransportUnary)
		if info, isAnswered := info.(*kvrpcpb.GetLockWaitInfoResponse); isAnswered && slices.ContainsFunc(info.Entries, func(entry *deadlock.WaitForEntry) bool {
			return entry.Txn == request.StartVersion && bytes.HasPrefix(entry.Key, r.prefix)
		}) {
			r.waiters[c.index] = w
			return nil, clock.Sleep(ctx, detectionDelay)
		}
	}
	return nil, errors.New("the request neither waits nor returns")
}

// enqueueInCandidates returns the states in which the command waits.
func (r *run) enqueueInCandidates(c *command) []*model.Model {
	var states []*model.Model
	for _, candidate := range r.candidates {
		if after := c.current.applyTo(candidate, model.Variation{}); after.Response == nil {
			states = append(states, after.state)
		}
	}
	return states
}

// isWaiterNearTimeout reports whether a waiter could have timed out by now.
func (r *run) isWaiterNearTimeout(now time.Time) bool {
	for _, w := range r.waiters {
		if now.Sub(w.startTime) > w.timeout*3/4 {
			return true
		}
	}
	return false
}

// hasRoutingChangedSince reports whether a region has changed unasked during
// one of the waits. A release at a new leader wakes no waiter at the old one.
func (r *run) hasRoutingChangedSince(ctx context.Context, waiters ...*backgroundRequest) bool {
	if len(waiters) == 0 || r.refreshRegions(ctx) != nil {
		return false
	}
	return slices.ContainsFunc(waiters, func(w *backgroundRequest) bool { return !reflect.DeepEqual(w.regions, r.regions) })
}

// isDetectionVariation reports whether two responses differ as best-effort
// detection allows, since the detector can move or lose an edge at any time: a
// deadlock is missed, or another victim is chosen on a cycle that exists.
func (r *run) isDetectionVariation(expected, actual proto.Message) bool {
	reported, isAllowed := getDeadlock(actual), !r.options.IsExact || r.options.MayMissDeadlocks
	if !isAllowed || reported == nil {
		return isAllowed && getDeadlock(expected) != nil
	}
	return r.isKnownCycle(reported)
}

func (r *run) isKnownCycle(reported *kvrpcpb.Deadlock) bool {
	for index, edge := range reported.WaitChain {
		isHeld := slices.ContainsFunc(r.candidates[0].ListLockViews(edge.Key), func(l *kvrpcpb.MvccLock) bool { return l.StartTs == edge.WaitForTxn })
		if edge.WaitForTxn != reported.WaitChain[(index+1)%len(reported.WaitChain)].Txn || (!isHeld && !r.seenWaits[[2]uint64{edge.Txn, edge.WaitForTxn}]) {
			return false
		}
	}
	return len(reported.WaitChain) > 1
}

// hasOtherVictim reports whether the detector has ended a wait that the model continues.
func (r *run) hasOtherVictim() bool {
	for _, w := range r.waiters {
		select {
		case <-w.done:
			if reported := getDeadlock(w.response); reported != nil && r.isKnownCycle(reported) {
				return true
			}
		default:
		}
	}
	return false
}

// recordWaits remembers who waits for whom now, because a deadlock is compared
// only when the model ends the wait, and the holders may have changed by then.
func (r *run) recordWaits() {
	for _, entry := range r.candidates[0].ListWaiters() {
		r.seenWaits[[2]uint64{entry.Txn, entry.WaitForTxn}] = true
	}
}

func getDeadlock(response proto.Message) *kvrpcpb.Deadlock {
	if response, isLock := response.(*kvrpcpb.PessimisticLockResponse); isLock && len(response.Errors) > 0 {
		return response.Errors[0].Deadlock
	}
	return nil
}

// collectReplies compares the responses of the waiters that the model answered.
// With mayRace, a difference can be a timeout that won against the wake-up.
func (r *run) collectReplies(ctx context.Context, replies []model.Reply, mayRace bool) error {
	for _, reply := range replies {
		index := reply.WaiterID - 1
		w := r.waiters[index]
		delete(r.waiters, index)
		select {
		case <-w.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		switch {
		case w.err == nil && Compare(reply.Response, w.response) == nil:
			r.Stats.WaitCount++
			r.Stats.countDeadlock(w.response)
			if err := r.checkAnswer(index, reply.Response, w.response); err != nil {
				return err
			}
		case w.err != nil:
			return errors.Join(errAbandoned, w.err)
		case mayRace || isRetryable(getRegionError(w.response)) || r.isDetectionVariation(reply.Response, w.response) ||
			r.hasRoutingChangedSince(ctx, w):
			return newAbandonment(r.newMismatch(index, reply.Response, w.response))
		default:
			return r.newMismatch(index, reply.Response, w.response)
		}
	}
	return nil
}

func (r *run) expireWaiters(ctx context.Context) error {
	mayRace := r.isWaiterNearTimeout(time.Now()) || len(r.candidates) > 1
	var replies []model.Reply
	for _, candidate := range r.candidates {
		replies = candidate.ExpireWaiters()
	}
	return r.collectReplies(ctx, replies, mayRace)
}

// expireWaitersBeforeSafePoint ends the waits if one has a start_ts at or below safePoint.
// Like that of a new command, its later response would depend on the progress of garbage collection.
func (r *run) expireWaitersBeforeSafePoint(ctx context.Context, safePoint uint64) error {
	if !slices.ContainsFunc(r.candidates[0].ListWaiters(), func(entry *deadlock.WaitForEntry) bool { return entry.Txn <= safePoint }) {
		return nil
	}
	return r.expireWaiters(ctx)
}
