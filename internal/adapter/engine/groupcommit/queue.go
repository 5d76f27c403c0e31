// Package groupcommit merges concurrent writes into few store commits.
package groupcommit

import (
	"sync"
	"time"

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
	// SkipsCommitInterval makes the group leave at once, at most once in each Config.Interval.
	SkipsCommitInterval bool
	Completion          Completion
}

// Completion receives the result of a Request. Its methods run on the slot's goroutine and must not block.
type Completion interface {
	// OnCommitted takes the outcome. After a success, version is at or above the commit's version.
	OnCommitted(version kv.Version, err error)
	// OnGroupCommitted follows OnCommitted of every request in the group.
	OnGroupCommitted()
}

// CompletionFunc is a Completion that has only OnCommitted.
type CompletionFunc func(version kv.Version, err error)

// OnCommitted implements Completion.
func (f CompletionFunc) OnCommitted(version kv.Version, err error) { f(version, err) }

// OnGroupCommitted implements Completion.
func (CompletionFunc) OnGroupCommitted() {}

// CommitFunc commits a group and returns when its outcome is settled.
type CommitFunc func(group []Request) (kv.Version, error)

// Config bounds the groups of a Queue.
type Config struct {
	// Interval is the least time between two small commits that overlap. It grows
	// to a third of the commits' duration, up to maxIntervalFactor times.
	Interval                  time.Duration
	MaxRequestCount, MaxBytes int
}

const maxIntervalFactor = 3

// Queue sends a request at once if no commit is in flight. Otherwise the request
// joins the next group, which leaves when the last commit returns or, on a free
// slot, one interval after the previous group. The queue has at most one entry for
// each write that the caller has admitted.
type Queue struct {
	config    Config
	slotCount int

	mutex sync.Mutex
	// lastStart is when a slot was last started or took a group.
	lastStart time.Time
	// lastEarlyStart is when a request last shortened the interval.
	lastEarlyStart time.Time
	// meanDuration is a moving average over the commits.
	meanDuration time.Duration
	timer        *time.Timer
	isTimerArmed bool
	requests     []Request
	requestBytes int
	idleSlots    []*slot
}

// slot carries one store commit at a time.
type slot struct {
	commit CommitFunc
	group  []Request
	// lastDuration is how long the previous commit took.
	lastDuration time.Duration
}

// NewQueue returns a queue that has one commit in flight for each of slots.
func NewQueue(config Config, slots []CommitFunc) *Queue {
	q := &Queue{config: config, slotCount: len(slots)}
	for _, commit := range slots {
		q.idleSlots = append(q.idleSlots, &slot{commit: commit})
	}
	q.timer = time.AfterFunc(time.Hour, q.onIntervalEnd)
	q.timer.Stop()
	return q
}

// Submit enqueues the requests, in order.
func (q *Queue) Submit(requests ...Request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	skipsInterval := false
	for _, request := range requests {
		q.requests, q.requestBytes = append(q.requests, request), q.requestBytes+request.Bytes
		skipsInterval = skipsInterval || request.SkipsCommitInterval
	}
	q.startSlotIfDue(skipsInterval)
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

func (q *Queue) onIntervalEnd() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isTimerArmed = false
	q.startSlotIfDue(false)
}

// startSlotIfDue requires q.mutex.
func (q *Queue) startSlotIfDue(skipsInterval bool) {
	if last := len(q.idleSlots) - 1; last >= 0 && q.isGroupDue(q.slotCount-len(q.idleSlots), skipsInterval) {
		go q.runSlot(q.idleSlots[last])
		q.idleSlots = q.idleSlots[:last]
	}
}

// isGroupDue reports whether a group may leave beside inFlightCount other commits.
// If so it notes the time, and otherwise it arms the timer. It requires q.mutex.
func (q *Queue) isGroupDue(inFlightCount int, skipsInterval bool) bool {
	if len(q.requests) == 0 {
		return false
	}
	now, interval := time.Now(), min(max(q.config.Interval, q.meanDuration/3), maxIntervalFactor*q.config.Interval)
	isLarge := len(q.requests) >= q.config.MaxRequestCount || q.requestBytes >= q.config.MaxBytes/2
	if remaining := interval - now.Sub(q.lastStart); inFlightCount > 0 && !isLarge && remaining > 0 {
		if !skipsInterval || now.Sub(q.lastEarlyStart) < interval {
			if !q.isTimerArmed {
				q.isTimerArmed = true
				q.timer.Reset(remaining)
			}
			return false
		}
		q.lastEarlyStart = now
	}
	q.lastStart = now
	return true
}

// takeGroup moves the next group from the queue to s, or makes s idle.
func (q *Queue) takeGroup(s *slot, isDue bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !isDue {
		q.meanDuration += (s.lastDuration - q.meanDuration) / 16
	}
	if len(q.requests) == 0 || !isDue && !q.isGroupDue(q.slotCount-len(q.idleSlots)-1, false) {
		q.idleSlots = append(q.idleSlots, s)
		return false
	}
	count, groupBytes := 1, q.requests[0].Bytes
	for count < min(len(q.requests), q.config.MaxRequestCount) && groupBytes+q.requests[count].Bytes <= q.config.MaxBytes {
		count, groupBytes = count+1, groupBytes+q.requests[count].Bytes
	}
	q.requestBytes -= groupBytes
	s.group = append(s.group[:0], q.requests[:count]...)
	clear(q.requests[:count])
	if count == len(q.requests) {
		q.requests = q.requests[:0]
	} else {
		q.requests = q.requests[count:]
		q.startSlotIfDue(false)
	}
	return true
}

func (q *Queue) runSlot(s *slot) {
	for isFirst := true; q.takeGroup(s, isFirst); isFirst = false {
		start := time.Now()
		version, err := s.commit(s.group)
		s.lastDuration = time.Since(start)
		for _, request := range s.group {
			request.Completion.OnCommitted(version, err)
		}
		for _, request := range s.group {
			request.Completion.OnGroupCommitted()
		}
		clear(s.group)
	}
}
