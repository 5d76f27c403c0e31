package kvtest

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// UseAsyncCalls returns a view of db whose blocking methods wait for its asynchronous ones.
func UseAsyncCalls(db kv.DB) kv.DB {
	return asyncView{DB: db, events: eventqueue.New()}
}

type asyncView struct {
	kv.DB
	events *eventqueue.Queue
}

func waitForResult[T any](start func(onDone func(T, error))) (result T, err error) {
	done := make(chan struct{})
	start(func(actual T, actualErr error) {
		result, err = actual, actualErr
		close(done)
	})
	<-done
	return result, err
}

func (v asyncView) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	return waitForResult(func(onDone func(kv.Version, error)) { kv.StartGetReadVersion(ctx, v.DB, v.events, priority, onDone) })
}

func (v asyncView) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	return waitForResult(func(onDone func([]kv.Result, error)) { kv.StartRead(ctx, v.DB, v.events, version, queries, onDone) })
}

func (v asyncView) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	return waitForResult(func(onDone func(kv.Version, error)) { kv.StartCommit(ctx, v.DB, v.events, commit, onDone) })
}

// testLoop drives an event queue on the test's goroutine.
type testLoop struct {
	*eventqueue.Queue
	woken     chan struct{}
	isPolling bool
}

func newTestLoop() *testLoop {
	l := &testLoop{Queue: eventqueue.New(), woken: make(chan struct{}, 1)}
	l.Attach(func() {
		select {
		case l.woken <- struct{}{}:
		default:
		}
	})
	return l
}

// runUntil parks whenever it can, so a lost wake-up ends in the case's timeout.
func (l *testLoop) runUntil(c *tester, isDone func() bool) {
	for {
		l.isPolling = true
		l.Poll(time.Now())
		if l.isPolling = false; isDone() {
			return
		}
		if l.Flush(time.Now()); l.Park() {
			select {
			case <-l.woken:
			case <-c.ctx.Done():
				require.FailNow(c, "the loop was not woken before the case's timeout")
			}
		}
	}
}

// testCallsInFlight cancels every third call, and closes the store during the last round.
func testCallsInFlight(c *tester) {
	const roundCount, callCount = 20, 30
	var mutations []kv.Mutation
	for index := range callCount {
		mutations = append(mutations, newSet(fmt.Sprint("key", index), fmt.Sprint(index)))
	}
	c.write(mutations...)
	loop := newTestLoop()
	defer loop.Detach()
	for round := range roundCount {
		version, isLast := c.getReadVersion(), round == roundCount-1
		canceled, cancel := context.WithCancel(c.ctx)
		doneCount, errs := 0, make([]error, callCount)
		for index := range callCount {
			ctx, mayFail := c.ctx, isLast || index%3 == 0
			if index%3 == 0 {
				ctx = canceled
			}
			isDone, key := false, fmt.Appendf(nil, "key%d", index)
			finish := func(err error) {
				require.True(c, loop.isPolling && !isDone, "call %d has ended outside Poll, or twice", index)
				// The store must have no reference to the key any more.
				clear(key)
				if isDone, doneCount = true, doneCount+1; !mayFail {
					errs[index] = err
				}
			}
			if index%4 == 0 {
				commit := &kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{{Key: key, Value: mutations[index].Value}}}
				kv.StartCommit(ctx, c.db, loop.Queue, commit, func(_ kv.Version, err error) { finish(err) })
				continue
			}
			queries := []kv.Query{{Begin: key}, {End: []byte("key"), Limit: 1}}
			kv.StartRead(ctx, c.db, loop.Queue, version, queries, func(results []kv.Result, err error) {
				if finish(err); err == nil {
					require.Equal(c, []string{fmt.Sprintf("key%d=%d", index, index)}, formatPairs(results[0].Pairs))
					require.Empty(c, results[1].Pairs, "a commit has used its key after its end")
				}
			})
		}
		if round%2 == 1 {
			loop.Flush(time.Now())
		}
		if cancel(); isLast {
			require.NoError(c, c.db.Close())
		}
		loop.runUntil(c, func() bool { return doneCount == callCount })
		for _, err := range errs {
			c.requireError(err, nil)
		}
	}
}
