package ownershiptest

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// delayedDB adds a fixed latency to the transactional calls of a store.
type delayedDB struct {
	kv.DB
	latency time.Duration
}

func (db delayedDB) delayReply(ctx context.Context) { _ = clock.Sleep(ctx, db.latency) }

func (db delayedDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	defer db.delayReply(ctx)
	return db.DB.GetReadVersion(ctx, priority)
}

func (db delayedDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	defer db.delayReply(ctx)
	return db.DB.Read(ctx, version, queries)
}

func (db delayedDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	defer db.delayReply(ctx)
	return db.DB.Commit(ctx, commit)
}
