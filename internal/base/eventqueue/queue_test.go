package eventqueue

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// counterSource completes the work that add has announced.
type counterSource struct {
	queue                    *Queue
	pendingCount, totalCount atomic.Int64
	onFlush                  func(now time.Time) time.Time
}

func (s *counterSource) add() {
	s.pendingCount.Add(1)
	s.queue.Wake()
}

func (s *counterSource) Poll()      { s.totalCount.Add(s.pendingCount.Swap(0)) }
func (s *counterSource) Park() bool { return s.pendingCount.Load() == 0 }

func (s *counterSource) Flush(now time.Time) time.Time {
	if s.onFlush == nil {
		return time.Time{}
	}
	return s.onFlush(now)
}

func TestOnlyParkedLoopIsWoken(t *testing.T) {
	q, wakeCount := New(), 0
	source := &counterSource{queue: q}
	q.AddSource(source)
	q.Attach(func() { wakeCount++ })
	var order []int
	q.Poll(time.Now())
	q.Post(func() { order = append(order, 1) })
	require.False(t, q.Park(), "a task was posted after Poll")
	q.Poll(time.Now())
	source.add()
	require.False(t, q.Park(), "the source has work")
	q.Poll(time.Now())
	require.True(t, q.Park())
	require.Zero(t, wakeCount)

	q.Post(func() { order = append(order, 2) })
	q.Post(func() { order = append(order, 3) })
	source.add()
	require.Equal(t, 1, wakeCount)
	q.Poll(time.Now())
	require.Equal(t, []int{1, 2, 3}, order)
	require.EqualValues(t, 2, source.totalCount.Load())
}

func TestFlushOrderAndDeadline(t *testing.T) {
	q, start := New(), time.Now()
	var order []string
	newSource := func(name string, deadline time.Time) Source {
		return &counterSource{onFlush: func(time.Time) time.Time {
			order = append(order, name)
			return deadline
		}}
	}
	q.AddSource(newSource("first", start.Add(time.Hour)))
	backEnd := q.GetBackEnd("key", func(*Queue) Source { return newSource("back end", time.Time{}) })
	q.AddSource(newSource("second", start.Add(time.Minute)))
	require.Same(t, backEnd, q.GetBackEnd("key", nil))
	require.Equal(t, start.Add(time.Minute), q.Flush(start))
	require.Equal(t, []string{"second", "first", "back end"}, order)
}

func TestQueueWithoutLoopMeetsDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, start := New(), time.Now()
		var flushTimes []time.Duration
		q.AddSource(&counterSource{onFlush: func(now time.Time) time.Time {
			if flushTimes = append(flushTimes, now.Sub(start)); len(flushTimes) == 3 {
				return time.Time{}
			}
			return now.Add(time.Millisecond)
		}})
		q.Notify()
		time.Sleep(time.Second)
		q.Attach(func() {})
		require.Equal(t, []time.Duration{0, time.Millisecond, 2 * time.Millisecond}, flushTimes)
	})
}

// A lost wake-up is a deadlock of the bubble, and two drivers are a race on taskCount.
func TestNoWorkIsLostWhileDriversParkAndChange(t *testing.T) {
	const senderCount, roundCount = 3, 5000
	synctest.Test(t, func(t *testing.T) {
		q, taskCount := New(), 0
		source := &counterSource{queue: q}
		q.AddSource(source)
		var senders sync.WaitGroup
		for range senderCount {
			senders.Go(func() {
				done := make(chan struct{}, 1)
				for range roundCount {
					q.Post(func() {
						taskCount++
						done <- struct{}{}
					})
					<-done
					source.add()
				}
			})
		}
		finished, woken := make(chan struct{}), make(chan struct{}, 1)
		go func() {
			senders.Wait()
			close(finished)
		}()
		for isFinished := false; !isFinished; q.Detach() {
			q.Attach(func() {
				select {
				case woken <- struct{}{}:
				default:
				}
			})
			for range 10 {
				if q.Poll(time.Now()); q.Park() {
					select {
					case <-woken:
					case <-finished:
						isFinished = true
					}
				}
			}
		}
		synctest.Wait()
		require.Equal(t, senderCount*roundCount, taskCount)
		require.EqualValues(t, senderCount*roundCount, source.totalCount.Load())
	})
}
