package command

import (
	"context"
	"sync"
)

// backgroundTasks runs work that a command starts and that outlives it. The callers bound the number of tasks.
type backgroundTasks struct {
	mutex    sync.Mutex
	lifetime context.Context
	cancel   context.CancelFunc
	isClosed bool
	running  sync.WaitGroup
}

// start runs task on a new goroutine, with a context that close cancels. After close it returns false instead.
func (b *backgroundTasks) start(task func(context.Context)) (isStarted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return false
	}
	if b.lifetime == nil {
		b.lifetime, b.cancel = context.WithCancel(context.Background())
	}
	b.running.Go(func() { task(b.lifetime) })
	return true
}

// close cancels the tasks and waits for them.
func (b *backgroundTasks) close() {
	b.mutex.Lock()
	if b.isClosed = true; b.cancel != nil {
		b.cancel()
	}
	b.mutex.Unlock()
	b.running.Wait()
}
