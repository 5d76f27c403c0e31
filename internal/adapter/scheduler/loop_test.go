package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
)

type testJob struct {
	run        func(ctx context.Context)
	isFinished bool
}

func (j *testJob) Run(ctx context.Context) { j.run(ctx) }
func (j *testJob) Finish()                 { j.isFinished = true }

func submit(q *Queue, run func(ctx context.Context)) *testJob {
	job := &testJob{run: run}
	q.Submit(job)
	return job
}

func newDrivenLoop() *Loop {
	l := NewLoop()
	l.Events.Attach(func() {})
	return l
}

func runIteration(l *Loop) {
	l.Events.Poll(time.Now())
	l.Events.Flush(time.Now())
}

// runWithLoop gives test a loop that only it drives.
func runWithLoop(t *testing.T, test func(t *testing.T, l *Loop, q *Queue)) {
	synctest.Test(t, func(t *testing.T) {
		l := newDrivenLoop()
		defer l.Events.Detach()
		defer l.Close()
		test(t, l, l.NewQueue(t.Context()))
	})
}

func TestWaitersResumeInOrderOfArrival(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		var event Event
		var order []string
		for index := range 3 {
			submit(q, func(ctx context.Context) {
				isSet := event.Suspend(ctx)
				order = append(order, fmt.Sprint(index, isSet, GetLoop(ctx) == l))
			})
		}
		submit(q, func(ctx context.Context) {
			l.Defer(func() { order = append(order, "deferred") })
			event.Set()
		})
		runIteration(l)
		if expected := []string{"0 true true", "1 true true", "2 true true", "deferred"}; !slices.Equal(order, expected) {
			t.Errorf("order = %q, expected %q", order, expected)
		}
	})
}

func TestUnknownWaitDoesNotBlockLoop(t *testing.T) {
	for name, derive := range map[string]func(context.Context) context.Context{
		"task":          func(ctx context.Context) context.Context { return ctx },
		"WithoutCancel": WithoutCancel,
		"Timeout": func(ctx context.Context) context.Context {
			var timeout Timeout
			timeout.Start(ctx, time.Hour)
			return WithoutCancel(&timeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
				release := make(chan struct{})
				waiting := submit(q, func(ctx context.Context) {
					select {
					case <-derive(ctx).Done():
					case <-release:
					}
				})
				releasing := submit(q, func(context.Context) { close(release) })
				runIteration(l)
				synctest.Wait()
				if runIteration(l); !waiting.isFinished || !releasing.isFinished {
					t.Errorf("finished: waiting job %v, releasing job %v", waiting.isFinished, releasing.isFinished)
				}
			})
		})
	}
}

func TestLongSuspensionObservesTimeout(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, _ *Queue) {
		l.Events.Detach()
		var event Event
		startTime := time.Now()
		l.Do(t.Context(), func(ctx context.Context) {
			var timeout Timeout
			timeout.Start(ctx, time.Second)
			defer timeout.Stop()
			if GetLoop(&timeout) != l || event.Suspend(&timeout) || time.Since(startTime) != MaxSuspension {
				t.Errorf("the task left the loop after %v, expected %v", time.Since(startTime), MaxSuspension)
			}
			if <-timeout.Done(); !errors.Is(timeout.Err(), context.DeadlineExceeded) || time.Since(startTime) != time.Second {
				t.Errorf("error %v after %v, expected a timeout after 1s", timeout.Err(), time.Since(startTime))
			}
		})
	})
}

func TestCancellationDetachesOnlyItsQueuesTasks(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		var event Event
		ctx, cancel := context.WithCancel(t.Context())
		canceledQueue, wait := l.NewQueue(ctx), func(ctx context.Context) { event.Suspend(ctx) }
		earlier, other := submit(canceledQueue, wait), submit(q, wait)
		runIteration(l)
		cancel()
		synctest.Wait()
		runIteration(l)
		later := submit(canceledQueue, wait)
		runIteration(l)
		synctest.Wait()
		if runIteration(l); !earlier.isFinished || !later.isFinished || other.isFinished {
			t.Errorf("finished: earlier %v, later %v, other queue's %v", earlier.isFinished, later.isFinished, other.isFinished)
		}
	})
}

func TestLateWakeUpDoesNotResumeCoroutinesNextTask(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		var first, second Event
		abandoning := submit(q, func(ctx context.Context) { first.Suspend(ctx) })
		for !abandoning.isFinished {
			runIteration(l)
			time.Sleep(time.Millisecond)
		}
		next := submit(q, func(ctx context.Context) { second.Suspend(ctx) })
		runIteration(l)
		first.Set()
		if runIteration(l); next.isFinished || len(l.idle) != 0 {
			t.Fatalf("next job finished: %v; %d idle coroutines; expected it suspended on the only one", next.isFinished, len(l.idle))
		}
		second.Set()
		if runIteration(l); !next.isFinished {
			t.Error("the job did not resume")
		}
	})
}

func TestLargeMessageDoesNotDelayOtherQueue(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		runCount := 0
		for range 10_000 {
			submit(q, func(context.Context) { runCount++ })
		}
		other := submit(l.NewQueue(t.Context()), func(context.Context) {})
		if runIteration(l); !other.isFinished || runCount != maxIterationCost/commandCost-1 {
			t.Errorf("other queue finished: %v, after %d jobs of the first", other.isFinished, runCount)
		}
		for l.HasBacklog() {
			if l.Events.Park() {
				t.Fatal("the loop parked with a backlog")
			}
			runIteration(l)
		}
		if runCount != 10_000 {
			t.Errorf("%d jobs ran, expected 10000", runCount)
		}
	})
}

func TestRowsCountTowardBudgets(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		loopRowCount := 0
		for range 10 {
			submit(q, func(ctx context.Context) {
				for range 1000 {
					if AddRows(ctx, 256); GetLoop(ctx) != nil {
						loopRowCount += 256
					}
				}
			})
		}
		if runIteration(l); loopRowCount != maxIterationCost {
			t.Errorf("the iteration processed %d rows, expected %d", loopRowCount, maxIterationCost)
		}
	})
}

func TestWorkAroundParkingIsNotLost(t *testing.T) {
	for name, addWork := range map[string]func(*Loop, *Queue, *Event){
		"Submit": func(_ *Loop, q *Queue, _ *Event) { submit(q, func(context.Context) {}) },
		"Set":    func(_ *Loop, _ *Queue, e *Event) { e.Set() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
				wakeCount := 0
				l.Events.Attach(func() { wakeCount++ })
				var before, after Event
				submit(q, func(ctx context.Context) { before.Suspend(ctx) })
				submit(q, func(ctx context.Context) { after.Suspend(ctx) })
				runIteration(l)
				wakeCount = 0
				if addWork(l, q, &before); l.Events.Park() || wakeCount != 0 {
					t.Fatalf("work before Park: the loop parked, or was woken %d times", wakeCount)
				}
				if runIteration(l); !l.Events.Park() {
					t.Fatal("an idle loop did not park")
				}
				addWork(l, q, &after)
				if l.Events.Wake(); wakeCount != 1 {
					t.Errorf("work after Park: %d wake-ups, expected 1", wakeCount)
				}
			})
		})
	}
}

func TestDrivenQueueRunsBeforeCommandsUntilStopped(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		var order []string
		completions := eventqueue.New()
		stop := l.DriveQueue(completions)
		submit(q, func(context.Context) { order = append(order, "command") })
		completions.Post(func() { order = append(order, "completion") })
		runIteration(l)
		stop()
		runIteration(l)
		completions.Post(func() { order = append(order, "completion without the loop") })
		if synctest.Wait(); !slices.Equal(order, []string{"completion", "command", "completion without the loop"}) {
			t.Errorf("order = %q", order)
		}
	})
}

func TestEventWakesTasksOfSeveralLoops(t *testing.T) {
	loops := []*Loop{NewLoop(), NewLoop()}
	for _, l := range loops {
		defer l.Close()
	}
	for range 200 {
		var event Event
		var group sync.WaitGroup
		for index := range 8 {
			group.Go(func() {
				loops[index%2].Do(t.Context(), func(ctx context.Context) {
					if !event.Suspend(ctx) && GetLoop(ctx) != nil {
						t.Error("a task resumed on its loop before the event")
					}
				})
			})
		}
		group.Go(event.Set)
		group.Wait()
	}
}

// BenchmarkSuspension is one command that waits once, among 256 that do.
func BenchmarkSuspension(b *testing.B) {
	l := newDrivenLoop()
	defer l.Events.Detach()
	defer l.Close()
	var event Event
	q, job := l.NewQueue(b.Context()), &testJob{run: func(ctx context.Context) { event.Suspend(ctx) }}
	b.ReportAllocs()
	for count := 0; count < b.N; count += 256 {
		event = Event{}
		for range 256 {
			q.Submit(job)
		}
		runIteration(l)
		event.Set()
		runIteration(l)
	}
}
