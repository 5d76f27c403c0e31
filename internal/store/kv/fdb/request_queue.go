//go:build fdb

package fdb

import (
	"context"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

// queuedRequest is a request without a goroutine.
type queuedRequest struct {
	*request
	// onDone runs in Poll.
	onDone func(error)
	// onAbandoned, unless nil, replaces onDone and takes over the call in flight if ctx ends first.
	onAbandoned func()
	// stopWakeUps is nil until the driver has parked with the request in flight.
	stopWakeUps [2]func() bool
}

// requestQueue is the eventqueue.Source that drives the requests of one event queue. Flush starts
// their calls in one cgo call, and Poll reads their state from memory. A completion or the end of
// a context wakes a thread only while the driver is parked.
type requestQueue struct {
	events *eventqueue.Queue

	mutex  sync.Mutex
	unsent []*queuedRequest

	// The fields below belong to the driver.
	inFlight []*queuedRequest
	batch    libfdb.Batch
	calls    []libfdb.Call
	// waiter is not 0 from a Park with calls in flight until the next Poll.
	waiter libfdb.Waiter
}

type requestQueueKey struct{}

// startRequest is the asynchronous form of request.run.
func startRequest(events *eventqueue.Queue, r *queuedRequest) {
	q := events.GetBackEnd(requestQueueKey{}, func(events *eventqueue.Queue) eventqueue.Source { return &requestQueue{events: events} })
	q.(*requestQueue).addUnsent(r)
	events.Wake()
}

func (q *requestQueue) addUnsent(r *queuedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unsent = append(q.unsent, r)
}

// Flush implements eventqueue.Source.
func (q *requestQueue) Flush(time.Time) (deadline time.Time) {
	firstIndex := len(q.inFlight)
	q.mutex.Lock()
	q.inFlight = append(q.inFlight, q.unsent...)
	clear(q.unsent)
	q.unsent = q.unsent[:0]
	q.mutex.Unlock()
	if started := q.inFlight[firstIndex:]; len(started) > 0 {
		for _, r := range started {
			r.encodeCall(&q.batch)
		}
		q.calls = q.batch.Start(q.calls[:0])
		for index, r := range started {
			r.call = q.calls[index]
		}
	}
	return deadline
}

// Poll implements eventqueue.Source.
func (q *requestQueue) Poll() {
	if q.waiter != 0 {
		for _, r := range q.inFlight {
			r.call.Disarm(q.waiter)
		}
		q.waiter.Close()
		q.waiter = 0
	}
	remaining := q.inFlight[:0]
	for _, r := range q.inFlight {
		if r.call.IsDone() || r.getInterruption() != nil {
			q.endCall(r)
		} else {
			remaining = append(remaining, r)
		}
	}
	clear(q.inFlight[len(remaining):])
	q.inFlight = remaining
}

func (q *requestQueue) endCall(r *queuedRequest) {
	if r.stopWakeUps[0] != nil {
		r.stopWakeUps[0]()
		r.stopWakeUps[1]()
		clear(r.stopWakeUps[:])
	}
	if r.onAbandoned != nil && !r.call.IsDone() {
		r.onAbandoned()
	} else if continues, err := r.endCall(); continues {
		q.addUnsent(r)
	} else {
		r.onDone(err)
	}
}

// Park implements eventqueue.Source.
func (q *requestQueue) Park() bool {
	q.mutex.Lock()
	hasUnsent := len(q.unsent) > 0
	if q.mutex.Unlock(); hasUnsent || len(q.inFlight) == 0 {
		return !hasUnsent
	}
	notify := q.events.Notify
	if q.waiter == 0 {
		q.waiter = libfdb.NewWaiter(notify)
	}
	for _, r := range q.inFlight {
		if !r.call.Arm(q.waiter) {
			return false
		}
		if r.stopWakeUps[0] == nil {
			r.stopWakeUps = [2]func() bool{context.AfterFunc(r.ctx, notify), context.AfterFunc(r.transaction.connection.lifetime, notify)}
		}
	}
	return true
}
