// Package fencecheck verifies that every store write of an adapter is fenced. The simulation and
// testcluster wrap each adapter's store in it, so a new kind of write is checked by any test that causes it.
package fencecheck

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// topologyHeaderKey is written by each change of the topology. Such a change compares
// the fence in the topology's records, or is the registration that creates the fence.
const topologyHeaderKey = "Rh"

var fencePrefix = bytes.TrimRight(topology.FenceKey(0), "\x00")

// DB is the store of one adapter.
type DB struct {
	kv.DB
	// OnViolation receives an error for each commit that has mutations and no read conflict on a fence.
	OnViolation func(error)
}

var _ kv.AsyncDB = DB{}

func (d DB) checkCommit(commit *kv.Commit) {
	isFence := func(keys kv.Range) bool { return bytes.HasPrefix(keys.Begin, fencePrefix) }
	isHeader := func(mutation kv.Mutation) bool { return string(mutation.Key) == topologyHeaderKey }
	if len(commit.Mutations) > 0 && !slices.ContainsFunc(commit.ReadConflicts, isFence) && !slices.ContainsFunc(commit.Mutations, isHeader) {
		d.OnViolation(fmt.Errorf("an adapter writes the store key %q without its fence", commit.Mutations[0].Key))
	}
}

// Commit implements kv.DB.
func (d DB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	d.checkCommit(commit)
	return d.DB.Commit(ctx, commit)
}

// StartCommit implements kv.AsyncDB.
func (d DB) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	d.checkCommit(commit)
	kv.StartCommit(ctx, d.DB, events, commit, onDone)
}

// StartRead implements kv.AsyncDB.
func (d DB) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	kv.StartRead(ctx, d.DB, events, version, queries, onDone)
}

// StartGetReadVersion implements kv.AsyncDB.
func (d DB) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	kv.StartGetReadVersion(ctx, d.DB, events, priority, onDone)
}
