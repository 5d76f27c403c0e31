package writelog

import (
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
)

// checkpointRound submits steps together, so that they share store commits: when all are
// prepared, or after checkpointInterval. It submits a slower step as soon as that is prepared.
type checkpointRound struct {
	queue *groupcommit.Queue
	// submitted is closed at the first submission.
	submitted chan struct{}

	mutex sync.Mutex
	// timer is nil after the first submission.
	timer            *time.Timer
	preparationCount int
	requests         []groupcommit.Request
}

// newCheckpointRound returns a round with one preparation, which the caller ends when it adds no more.
func newCheckpointRound(queue *groupcommit.Queue) *checkpointRound {
	r := &checkpointRound{queue: queue, submitted: make(chan struct{}), preparationCount: 1}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(checkpointInterval, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.submitRequests()
	})
	return r
}

func (r *checkpointRound) beginPreparation() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.preparationCount++
}

// endPreparation takes the step's request, or nil if there is none.
func (r *checkpointRound) endPreparation(request *groupcommit.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request != nil {
		r.requests = append(r.requests, *request)
	}
	if r.preparationCount--; r.preparationCount == 0 || r.timer == nil {
		r.submitRequests()
	}
}

// submitRequests requires r.mutex.
func (r *checkpointRound) submitRequests() {
	if r.timer != nil {
		r.timer.Stop()
		r.timer = nil
		close(r.submitted)
	}
	r.queue.Submit(r.requests...)
	r.requests = nil
}
