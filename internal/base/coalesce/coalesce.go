// Package coalesce lets concurrent callers share one call. Unlike with singleflight, a caller
// joins a call only before it starts, so its result is never older than the caller's request.
package coalesce

import (
	"context"
	"sync"
)

// Group shares the calls of one function. The zero value is ready to use.
type Group[T any] struct {
	mutex       sync.Mutex
	next        *round[T]
	workerCount int
}

type round[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// Call returns the result of a run of call that starts after Call does. At most
// maxConcurrency run at a time, and they continue when ctx ends.
func (g *Group[T]) Call(ctx context.Context, maxConcurrency int, call func() (T, error)) (value T, err error) {
	g.mutex.Lock()
	if g.next == nil {
		g.next = &round[T]{done: make(chan struct{})}
		if g.workerCount < maxConcurrency {
			g.workerCount++
			go g.runRounds(call)
		}
	}
	joined := g.next
	g.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.value, joined.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (g *Group[T]) runRounds(call func() (T, error)) {
	for {
		g.mutex.Lock()
		current := g.next
		if g.next = nil; current == nil {
			g.workerCount--
		}
		g.mutex.Unlock()
		if current == nil {
			return
		}
		current.value, current.err = call()
		close(current.done)
	}
}
