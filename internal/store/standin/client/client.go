// Package client implements kv.DB on the stand-in store.
package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/coalesce"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// retryInterval is the longest wait for a new view before a request is sent again.
const retryInterval = 20 * time.Millisecond

// Config describes how to reach the store.
type Config struct {
	// LogAddresses holds at least one log node. The others are discovered.
	LogAddresses []string
	Dial         wire.DialFunc
	// Limits defaults to kv.DefaultLimits. Its version window must be the servers'.
	Limits kv.Limits
}

// DB is a connection to the stand-in store.
type DB struct {
	config  Config
	tracker *discovery.Tracker
	// ctx ends when the DB is closed.
	ctx    context.Context
	cancel context.CancelFunc

	readVersions [kv.PriorityImmediate + 1]coalesce.Group[kv.Version]
	// highestVersion is the newest version that this client has received.
	highestVersion atomicmax.Value[kv.Version]
	bulkCount      atomic.Uint32

	routesMutex sync.Mutex
	routes      atomic.Pointer[routes]
}

var _ kv.DB = (*DB)(nil)

// Open returns at once. Calls wait until the store is available.
func Open(config Config) (*DB, error) {
	config.Limits = cmp.Or(config.Limits, kv.DefaultLimits())
	tracker, err := discovery.Start(config.Dial, config.LogAddresses)
	if err != nil {
		return nil, err
	}
	db := &DB{config: config, tracker: tracker}
	db.ctx, db.cancel = context.WithCancel(context.Background())
	db.routes.Store(&routes{})
	return db, nil
}

// Limits implements kv.DB.
func (db *DB) Limits() kv.Limits { return db.config.Limits }

// Close implements kv.DB.
func (db *DB) Close() error {
	db.cancel()
	db.tracker.Close()
	db.routesMutex.Lock()
	defer db.routesMutex.Unlock()
	for _, node := range db.routes.Load().nodes {
		node.close()
	}
	return nil
}

// checkOpen returns the reason why no further request may be sent, or nil.
func (db *DB) checkOpen(ctx context.Context) error {
	if db.ctx.Err() != nil {
		return kv.ErrClosed
	}
	return ctx.Err()
}

// waitForShards returns a view that has a leader and shards.
func (db *DB) waitForShards(ctx context.Context) (*discovery.View, error) {
	for {
		if err := db.checkOpen(ctx); err != nil {
			return nil, err
		}
		view := db.tracker.GetView()
		if view.Map != nil && len(view.Map.Shards) > 0 {
			return view, nil
		}
		select {
		case <-view.Changed():
		case <-ctx.Done():
		case <-db.ctx.Done():
		}
	}
}

// waitForRetry pauses after view proved outdated. The caller then rechecks ctx.
func (db *DB) waitForRetry(ctx context.Context, view *discovery.View) {
	_ = db.tracker.Refresh(ctx, view, retryInterval)
}
