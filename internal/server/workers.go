package server

import "sync"

// maxIdleWorkers bounds the goroutines that wait for a command.
const maxIdleWorkers = 1024

// workerPool reuses goroutines, because a new one grows its stack several times
// in the course of a command. It never queues: without an idle worker it starts
// another. The most recently used worker is taken first, as its stack is cached.
type workerPool struct {
	mutex    sync.Mutex
	idle     []chan batchCall
	isClosed bool
}

func (p *workerPool) start(call batchCall) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(call)
		return
	}
	worker := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	worker <- call
}

func (p *workerPool) runWorker(call batchCall) {
	calls := make(chan batchCall, 1)
	for isOpen := true; isOpen; call, isOpen = <-calls {
		call.execute()
		if call = (batchCall{}); !p.addIdle(calls) {
			return
		}
	}
}

func (p *workerPool) addIdle(worker chan batchCall) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, worker)
	return true
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.idle {
		close(worker)
	}
	p.idle, p.isClosed = nil, true
}
