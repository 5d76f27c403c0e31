package client

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// maxReadVersionRequestCount bounds the requests in flight for one priority.
// Further callers share the next request.
const maxReadVersionRequestCount = 2

// GetReadVersion implements kv.DB.
func (db *DB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if err := db.checkOpen(ctx); err != nil {
		return 0, err
	}
	if priority > kv.PriorityImmediate {
		priority = kv.PriorityDefault
	}
	return db.readVersions[priority].Call(ctx, maxReadVersionRequestCount, func() (kv.Version, error) { return db.requestReadVersion(priority) })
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
