package kv

import (
	"context"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
)

// AsyncDB is a DB that runs calls without a goroutine for each. Callers use the functions
// of the same names, which describe the methods.
//
// These methods are not part of DB, so that a wrapper which embeds a DB and
// overrides its blocking methods is never bypassed.
type AsyncDB interface {
	DB
	StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority Priority, onDone func(Version, error))
	StartRead(ctx context.Context, events *eventqueue.Queue, version Version, queries []Query, onDone func([]Result, error))
	StartCommit(ctx context.Context, events *eventqueue.Queue, commit *Commit, onDone func(Version, error))
}

// StartGetReadVersion is DB.GetReadVersion in the form of StartRead.
func StartGetReadVersion(ctx context.Context, db DB, events *eventqueue.Queue, priority Priority, onDone func(Version, error)) {
	if async, isAsync := db.(AsyncDB); isAsync {
		async.StartGetReadVersion(ctx, events, priority, onDone)
	} else {
		StartBlockingCall(events, func() (Version, error) { return db.GetReadVersion(ctx, priority) }, onDone)
	}
}

// StartRead is DB.Read without the wait, and any goroutine can call it. The request may not leave
// before events.Flush. A later events.Poll calls onDone exactly once, also after ctx has ended
// or db was closed. The caller must not modify the arguments until then.
func StartRead(ctx context.Context, db DB, events *eventqueue.Queue, version Version, queries []Query, onDone func([]Result, error)) {
	if async, isAsync := db.(AsyncDB); isAsync {
		async.StartRead(ctx, events, version, queries, onDone)
	} else {
		StartBlockingCall(events, func() ([]Result, error) { return db.Read(ctx, version, queries) }, onDone)
	}
}

// StartCommit is DB.Commit in the form of StartRead.
func StartCommit(ctx context.Context, db DB, events *eventqueue.Queue, commit *Commit, onDone func(Version, error)) {
	if async, isAsync := db.(AsyncDB); isAsync {
		async.StartCommit(ctx, events, commit, onDone)
	} else {
		StartBlockingCall(events, func() (Version, error) { return db.Commit(ctx, commit) }, onDone)
	}
}

// StartBlockingCall runs call on a new goroutine, and posts its result. An AsyncDB uses it for rare cases.
func StartBlockingCall[T any](events *eventqueue.Queue, call func() (T, error), onDone func(T, error)) {
	go func() {
		result, err := call()
		PostResult(events, result, err, onDone)
	}()
}

// PostResult makes events.Poll call onDone.
func PostResult[T any](events *eventqueue.Queue, result T, err error, onDone func(T, error)) {
	events.Post(func() { onDone(result, err) })
}
