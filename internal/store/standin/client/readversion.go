package client

import (
	"context"
	"errors"
	"sync"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// maxReadVersionRequestCount bounds the requests in flight for one priority.
// Further callers share the next request.
const maxReadVersionRequestCount = 2

// readVersionRound is one request. Callers join it only before it is sent, so
// its version covers every commit acknowledged before their calls.
type readVersionRound struct {
	done    chan struct{}
	version kv.Version
	err     error
}

type readVersionQueue struct {
	mutex        sync.Mutex
	next         *readVersionRound
	requestCount int
}

// GetReadVersion implements kv.DB.
func (db *DB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if err := db.checkOpen(ctx); err != nil {
		return 0, err
	}
	if priority > kv.PriorityImmediate {
		priority = kv.PriorityDefault
	}
	queue := &db.readVersions[priority]
	queue.mutex.Lock()
	if queue.next == nil {
		queue.next = &readVersionRound{done: make(chan struct{})}
		if queue.requestCount < maxReadVersionRequestCount {
			queue.requestCount++
			go db.runReadVersionRounds(queue, priority)
		}
	}
	round := queue.next
	queue.mutex.Unlock()
	select {
	case <-round.done:
		return round.version, round.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (db *DB) runReadVersionRounds(queue *readVersionQueue, priority kv.Priority) {
	for {
		queue.mutex.Lock()
		round := queue.next
		if queue.next = nil; round == nil {
			queue.requestCount--
		}
		queue.mutex.Unlock()
		if round == nil {
			return
		}
		round.version, round.err = db.requestReadVersion(priority)
		close(round.done)
	}
}

// requestReadVersion retries until the DB is closed.
func (db *DB) requestReadVersion(priority kv.Priority) (kv.Version, error) {
	connectionIndex := discovery.DefaultConnection
	if priority == kv.PriorityImmediate {
		connectionIndex = discovery.ControlConnection
	}
	for {
		view, err := db.waitForShards(db.ctx)
		if err != nil {
			return 0, err
		}
		var version kv.Version
		reply, err := view.Leader.Endpoints[connectionIndex].Call(db.ctx, protocol.KindGetReadVersion, []byte{byte(priority)})
		if err == nil {
			version, err = db.decodeVersionReply(reply)
		}
		switch {
		case err == nil:
			return version, nil
		case errors.Is(err, kv.ErrThrottled):
			_ = clock.Sleep(db.ctx, retryInterval)
		default:
			db.waitForRetry(db.ctx, view)
		}
	}
}
