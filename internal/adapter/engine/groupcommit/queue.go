// Package groupcommit merges concurrent writes into few store commits.
package groupcommit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/base/queuedelay"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Request is one write that waits for a group commit.
type Request struct {
	// Step is written as it is, and Entry, unless its Sequence is 0, into the log.
	Step  mvcc.Step
	Entry commitlog.Entry
	// DependencyEntries are earlier entries, in flight in other requests, that must not land after Entry.
	DependencyEntries []commitlog.Entry
	// Bytes is what the request adds to the size of a commit.
	Bytes int
	// SkipsCommitInterval makes the group leave at once, on average at most once in each Config.Interval.
	SkipsCommitInterval bool
	// IsDeferrable means that no client waits for the commit, so the request waits for one that a client does.
	IsDeferrable bool
	Completion   Completion

	// overflowTime is when a group first left without the request, or zero.
	overflowTime time.Time
}

// Completion receives the result of a Request. It runs where the StartFunc reports the outcome, and must not block.
type Completion interface {
	// OnCommitted takes the outcome. After a success, version is at or above the commit's version.
	OnCommitted(version kv.Version, err error)
}

// CompletionFunc is a function that implements Completion.
type CompletionFunc func(version kv.Version, err error)

// OnCommitted implements Completion.
func (f CompletionFunc) OnCommitted(version kv.Version, err error) { f(version, err) }

// StartFunc starts to commit a group, and does not block. Any goroutine then calls onSettled, once.
type StartFunc func(group []Request, onSettled func(kv.Version, error))

// Config bounds the groups of a Queue.
type Config struct {
	// Interval is the unit of the times between commits, which type schedule describes.
	Interval                  time.Duration
	MaxRequestCount, MaxBytes int
}

// Queue is an eventqueue.Source that starts a group on a free slot in the first iteration
// in which it is due. It has at most one entry for each write that the caller has admitted.
type Queue struct {
	// SlotQueue has a delay only while no group can take all requests. Slow commits alone make groups larger.
	SlotQueue queuedelay.Meter

	config Config
	events *eventqueue.Queue
	// hasChanged means that a request has arrived or a slot has become free since the last Flush.
	hasChanged atomic.Bool

	mutex        sync.Mutex
	schedule     schedule
	requests     []Request
	requestBytes int
	idleSlots    []*slot
}

// slot carries one store commit at a time.
type slot struct {
	start     StartFunc
	onSettled func(kv.Version, error)
	group     []Request
	flight    flight
}

// NewQueue returns a queue that events drives. It has one commit in flight for each of slots.
func NewQueue(config Config, events *eventqueue.Queue, slots []StartFunc) *Queue {
	q := &Queue{config: config, events: events, schedule: schedule{interval: config.Interval}}
	for _, start := range slots {
		s := &slot{start: start}
		s.onSettled = func(version kv.Version, err error) { q.finishGroup(s, version, err) }
		q.idleSlots = append(q.idleSlots, s)
	}
	events.AddSource(q)
	return q
}

// Submit enqueues the requests, in order.
func (q *Queue) Submit(requests ...Request) {
	q.mutex.Lock()
	for index := range requests {
		q.requests, q.requestBytes = append(q.requests, requests[index]), q.requestBytes+requests[index].Bytes
		q.schedule.addRequest(&requests[index])
	}
	q.unlockAndWake()
}

// Expedite treats the queued requests as if a client waited for them.
func (q *Queue) Expedite() {
	q.mutex.Lock()
	q.schedule.queuedCount = max(q.schedule.queuedCount, min(len(q.requests), 1))
	q.unlockAndWake()
}

// HasAwaitedRequests reports whether a request that is not deferrable lacks its outcome.
func (q *Queue) HasAwaitedRequests() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.schedule.queuedCount+q.schedule.inFlightCount > 0
}

func (q *Queue) unlockAndWake() {
	hasRequests := len(q.requests) > 0
	if q.mutex.Unlock(); hasRequests {
		q.hasChanged.Store(true)
		q.events.Wake()
	}
}

// Commit commits step and waits until its outcome is settled.
func (q *Queue) Commit(step mvcc.Step) (kv.Version, error) {
	return q.CommitRequest(Request{Step: step, Bytes: step.Size()})
}

// CommitRequest is Commit for a request without a Completion.
func (q *Queue) CommitRequest(request Request) (version kv.Version, err error) {
	done := make(chan struct{})
	request.Completion = CompletionFunc(func(commitVersion kv.Version, commitErr error) {
		version, err = commitVersion, commitErr
		close(done)
	})
	q.Submit(request)
	<-done
	return version, err
}

// Poll implements eventqueue.Source.
func (*Queue) Poll() {}

// Park implements eventqueue.Source.
func (q *Queue) Park() bool {
	return !q.hasChanged.Load()
}

// Flush implements eventqueue.Source.
func (q *Queue) Flush(now time.Time) time.Time {
	q.hasChanged.Store(false)
	for {
		s, deadline := q.takeDueGroup(now)
		if s == nil {
			return deadline
		}
		s.start(s.group, s.onSettled)
	}
}

// takeDueGroup moves the next group from the queue to a free slot. If it returns none, one can be due at deadline.
func (q *Queue) takeDueGroup(now time.Time) (_ *slot, deadline time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	last := len(q.idleSlots) - 1
	if len(q.requests) == 0 || last < 0 {
		return nil, deadline
	}
	isLarge := len(q.requests) >= q.config.MaxRequestCount || q.requestBytes >= q.config.MaxBytes/2
	if deadline = q.schedule.getDueTime(now); !isLarge && deadline.After(now) {
		return nil, deadline
	}
	count, groupBytes := 1, q.requests[0].Bytes
	for count < min(len(q.requests), q.config.MaxRequestCount) && groupBytes+q.requests[count].Bytes <= q.config.MaxBytes {
		count, groupBytes = count+1, groupBytes+q.requests[count].Bytes
	}
	s := q.idleSlots[last]
	q.idleSlots, q.requestBytes = q.idleSlots[:last], q.requestBytes-groupBytes
	s.flight = q.schedule.startGroup(now, count == len(q.requests))
	if count == len(q.requests) {
		s.group, q.requests = q.requests, s.group[:0]
		q.SlotQueue.Record(0)
	} else {
		for index := len(q.requests) - 1; index >= count && q.requests[index].overflowTime.IsZero(); index-- {
			q.requests[index].overflowTime = now
		}
		q.SlotQueue.Record(now.Sub(q.requests[count].overflowTime))
		s.group = append(s.group[:0], q.requests[:count]...)
		clear(q.requests[:count])
		q.requests = q.requests[count:]
	}
	return s, time.Time{}
}

func (q *Queue) finishGroup(s *slot, version kv.Version, err error) {
	// This precedes the answers, so that a client is not counted twice.
	q.mutex.Lock()
	q.schedule.finishGroup(s.flight, time.Now())
	q.mutex.Unlock()
	for index := range s.group {
		s.group[index].Completion.OnCommitted(version, err)
	}
	clear(s.group)
	q.mutex.Lock()
	q.idleSlots = append(q.idleSlots, s)
	q.unlockAndWake()
}
