package groupcommit

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const interval, commitDuration = time.Millisecond, 1300 * time.Microsecond

// timedQueue commits each group in commitDuration.
type timedQueue struct {
	*Queue
	mutex      sync.Mutex
	startTimes []time.Time
}

func newTimedQueue() *timedQueue {
	q := &timedQueue{}
	start := func(_ []Request, onSettled func(kv.Version, error)) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.startTimes = append(q.startTimes, time.Now())
		time.AfterFunc(commitDuration, func() { onSettled(1, nil) })
	}
	q.Queue = NewQueue(Config{Interval: interval, MaxRequestCount: 1000, MaxBytes: 1 << 20}, eventqueue.New(), []StartFunc{start, start, start})
	return q
}

func (q *timedQueue) takeStartTimes() (startTimes []time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	startTimes, q.startTimes = q.startTimes, nil
	return startTimes
}

func (q *timedQueue) submit(request Request) {
	request.Completion = CompletionFunc(func(kv.Version, error) {})
	q.Submit(request)
	synctest.Wait()
}

func (q *timedQueue) measureCommit(request Request) time.Duration {
	startTime := time.Now()
	_, _ = q.CommitRequest(request) // The store has no errors.
	return time.Since(startTime)
}

func TestSerialClientNeverWaitsForItsBackgroundWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTimedQueue()
		for range 500 {
			q.submit(Request{IsDeferrable: true})
			time.Sleep(interval / 2)
			require.Equal(t, commitDuration, q.measureCommit(Request{}))
		}
		require.Len(t, q.takeStartTimes(), 500, "each deferrable request shares the next commit")

		q.submit(Request{IsDeferrable: true})
		time.Sleep(interval + 1)
		require.Len(t, q.takeStartTimes(), 1, "a deferrable request waits one interval")
		require.Equal(t, commitDuration, q.measureCommit(Request{}), "its commit delays no other")

		q.submit(Request{IsDeferrable: true})
		require.Len(t, q.takeStartTimes(), 1)
		q.Expedite()
		synctest.Wait()
		require.Len(t, q.takeStartTimes(), 1)
		time.Sleep(time.Second)
	})
}

func TestBusyQueuesCommitAtTheSameTimesUntilTheLoadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestInterval = time.Second / (2 * maxPacedFactor * minPacedRate)
		queues := []*timedQueue{newTimedQueue(), newTimedQueue()}
		sendRequests := func(duration time.Duration) {
			for index := range 2 * int(duration/requestInterval) {
				time.Sleep(requestInterval/2 + 1)
				queues[index%2].submit(Request{})
			}
			time.Sleep(maxPacedFactor * interval)
		}
		sendRequests(2 * rateWindow)
		queues[0].takeStartTimes()
		queues[1].takeStartTimes()
		sendRequests(100 * maxPacedFactor * interval)
		startTimes := queues[0].takeStartTimes()
		require.InDelta(t, 100, len(startTimes), 1)
		require.Equal(t, startTimes[:99], queues[1].takeStartTimes()[:99])

		require.Equal(t, commitDuration, queues[0].measureCommit(Request{SkipsCommitInterval: true}))
		time.Sleep(10 * rateWindow)
		require.Equal(t, commitDuration, queues[0].measureCommit(Request{}))
	})
}

func TestPacingDoesNotDelayAClosedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, roundCount = 16, 300
		q, startTime := newTimedQueue(), time.Now()
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for range roundCount {
					q.measureCommit(Request{})
				}
			})
		}
		clients.Wait()
		require.NotZero(t, q.schedule.pacedInterval)
		require.Less(t, time.Since(startTime), roundCount*commitDuration*5/4)
	})
}

// The test is the driver, so it fixes the order of every arrival, completion and Park.
func TestUnsettledGroupHoldsOnlyItsSlot(t *testing.T) {
	events, wakeCount := eventqueue.New(), 0
	events.Attach(func() { wakeCount++ })
	var inFlight []func(kv.Version, error)
	start := func(_ []Request, onSettled func(kv.Version, error)) { inFlight = append(inFlight, onSettled) }
	q := NewQueue(Config{MaxRequestCount: 10, MaxBytes: 100}, events, []StartFunc{start, start})
	outcomes := map[string]error{}
	submit := func(name string) {
		q.Submit(Request{Completion: CompletionFunc(func(_ kv.Version, err error) { outcomes[name] = err })})
	}
	runIteration := func() {
		events.Poll(time.Now())
		require.Zero(t, events.Flush(time.Now()))
	}
	submit("first")
	runIteration()
	submit("second")
	require.False(t, events.Park(), "a request has arrived after Flush")
	runIteration()
	submit("third")
	runIteration()
	require.Len(t, inFlight, 2)
	require.True(t, events.Park())
	require.Equal(t, 1, wakeCount, "only the first request found the driver parked")

	inFlight[1](2, nil)
	require.Equal(t, 2, wakeCount, "the free slot can take the third request")
	runIteration()
	inFlight[2](3, nil)
	require.Equal(t, map[string]error{"second": nil, "third": nil}, outcomes)
	failure := errors.New("unknown outcome")
	inFlight[0](0, failure)
	require.Equal(t, map[string]error{"first": failure, "second": nil, "third": nil}, outcomes)
}

func TestEarlyStartsAllowABurstAndThenOneInEachInterval(t *testing.T) {
	s, now := schedule{interval: interval}, time.Unix(1000, 0)
	countEarlyStarts := func(duration time.Duration) (startCount int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(interval / 100) {
			s.addRequest(&Request{SkipsCommitInterval: true, IsDeferrable: true})
			if !s.getDueTime(now).After(now) {
				s.startGroup(now, true)
				startCount++
			}
		}
		return startCount
	}
	require.Equal(t, maxEarlyStartBurst, countEarlyStarts(interval/2))
	require.Equal(t, 20, countEarlyStarts(20*interval))
}

func TestSlotQueueHasDelayOnlyWhileGroupsAreFull(t *testing.T) {
	for requestBytes, hasDelay := range map[int]bool{1 << 10: false, 1 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			q := newTimedQueue()
			var delay time.Duration
			// The slots commit 2,300 groups a second.
			for range 10 {
				for range 100 {
					q.submit(Request{Bytes: requestBytes, SkipsCommitInterval: true})
					time.Sleep(100 * time.Microsecond)
				}
				delay = q.SlotQueue.TakeDelay()
			}
			require.Equal(t, hasDelay, delay > 0)
			time.Sleep(time.Second)
			require.Zero(t, q.SlotQueue.TakeDelay())
		})
	}
}
