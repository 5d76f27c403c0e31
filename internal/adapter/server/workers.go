package server

import "sync"

// maxIdleWorkers bounds the goroutines that wait for a job.
const maxIdleWorkers = 1024

// workerPool reuses goroutines, because a new one grows its stack several times
// in the course of a command. It never queues: without an idle worker it starts
// another. The most recently used worker is taken first, as its stack is cached.
type workerPool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
}

func (p *workerPool) start(job func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(job)
		return
	}
	worker := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	worker <- job
}

func (p *workerPool) runWorker(job func()) {
	jobs := make(chan func(), 1)
	for job(); p.addIdle(jobs); job() {
		if job = <-jobs; job == nil {
			return
		}
	}
}

func (p *workerPool) addIdle(worker chan func()) bool {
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
