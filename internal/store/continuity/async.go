package continuity

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// These methods leave a request to its blocking form if the guard has failed or must first make another.

var _ kv.AsyncDB = (*Guard)(nil)

// StartGetReadVersion implements kv.AsyncDB.
func (g *Guard) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	if err := g.Err(); err != nil {
		kv.PostResult(events, 0, err, onDone)
		return
	}
	lastCommitVersion := g.getLastCommitVersion()
	kv.StartGetReadVersion(ctx, g.DB, events, priority, func(version kv.Version, err error) { onDone(g.checkReadVersion(lastCommitVersion, version, err)) })
}

// StartRead implements kv.AsyncDB.
func (g *Guard) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	switch expected, isCurrent := g.findExpectation(version); {
	case !isCurrent || g.Err() != nil:
		kv.StartBlockingCall(events, func() ([]kv.Result, error) { return g.Read(ctx, version, queries) }, onDone)
	case expected == nil:
		kv.StartRead(ctx, g.DB, events, version, queries, onDone)
	default:
		kv.StartRead(ctx, g.DB, events, version, expected.extendQueries(queries), func(results []kv.Result, err error) {
			onDone(g.verifyResults(version, expected, results, err))
		})
	}
}

// StartCommit implements kv.AsyncDB.
func (g *Guard) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	if expected, isCurrent := g.findExpectation(commit.ReadVersion); expected != nil || !isCurrent || g.Err() != nil || commit.IsReadOnly() {
		kv.StartBlockingCall(events, func() (kv.Version, error) { return g.Commit(ctx, commit) }, onDone)
		return
	}
	sendTime, sent := time.Now(), g.beginCommit()
	kv.StartCommit(ctx, g.DB, events, g.addProgress(commit, sent), func(version kv.Version, err error) {
		onDone(g.finishCommit(commit, sent, sendTime, version, err))
	})
}
