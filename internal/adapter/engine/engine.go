// Package engine runs commands on the regions that an adapter owns.
//
// Each key has one fenced writer, so commands are ordered by latches in memory
// and the store serves as a durable, atomic batch writer. A write takes its
// latches, runs its rule, joins a group commit, publishes its result to memory
// and releases the latches. A read takes no latch: it raises max_ts, looks at
// the lock table and then reads the cache or the store.
//
// A group commit appends one record to the engine's commit log. Each range keeps its
// logged writes in an overlay, through which all reads of the tables go, until a
// checkpoint has written them to the tables.
//
// A write is published in this order: the overlay, the key filter, the cache, and last
// the lock table together with the pending marks. A reader that finds no lock
// therefore finds the record that replaced it.
//
// Range.mutex, logState.mutex and an overlay's mutex are never held together.
package engine

import (
	"context"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Lease is the right of one adapter incarnation to serve its regions.
type Lease = fencedstore.Lease

// Engine holds what the regions of one incarnation share.
type Engine struct {
	store  *fencedstore.Store
	config Config
	format atomic.Pointer[mvcc.Format]
	// stepBytes bounds the mutations of one store commit.
	stepBytes int
	tables    *tables.Tables

	// background carries checkpoints. recovery carries what a region must commit before it
	// serves reads, at a priority that a store with a nearly full disk still accepts.
	foreground, bulk, background, recovery *groupcommit.Queue
	slotCount                              int
	lockBudget                             locktable.Budget

	log     logState
	revoked revokedLogs
	// expeditesCheckpoints is set by ExpediteCheckpoints.
	expeditesCheckpoints atomic.Bool

	maxTS atomicmax.Value[uint64]
	// maxCommitTS covers every Put and Delete that has begun to commit, also under an earlier owner.
	maxCommitTS atomicmax.Value[uint64]
	// maxCollectedTS is the result of GetMaxCollectedTS.
	maxCollectedTS atomicmax.Value[uint64]
	// lastID numbers chunk identifiers and streams.
	lastID atomic.Uint64
}

// maxStepBytes keeps commits at the size that FoundationDB recommends.
const maxStepBytes = 1 << 20

const backgroundSlotCount, recoverySlotCount = 4, 4

// NewEngine starts the engine of the incarnation that lease belongs to.
func NewEngine(db kv.DB, lease Lease, config Config) *Engine {
	limits := db.Limits()
	e := &Engine{
		store:     fencedstore.Open(db, lease, config.StoreTimeout),
		config:    config,
		stepBytes: min(maxStepBytes, limits.TransactionBytes/2),
	}
	e.tables = tables.New(e.store, tables.Config{CacheBytes: config.CacheBytes, InlineValueBytes: config.InlineValueBytes})
	e.format.Store(&mvcc.Format{Limits: limits, InlineValueBytes: config.InlineValueBytes, NewChunkID: func() mvcc.ChunkID {
		return mvcc.ChunkID{Incarnation: lease.Incarnation(), Sequence: e.lastID.Add(1)}
	}})
	e.log.nextSequence, e.log.hasWork, e.revoked.logs = 1, make(chan struct{}, 1), map[uint64]*revokedLog{}
	e.lockBudget.LimitBytes = int64(config.LockTableBytes)
	e.foreground = e.newCommitQueue(kv.PriorityDefault, config.CommitsInFlight)
	e.bulk = e.newCommitQueue(kv.PriorityBatch, config.BulkCommitsInFlight)
	e.background = e.newCommitQueue(kv.PriorityDefault, backgroundSlotCount)
	e.recovery = e.newCommitQueue(kv.PriorityImmediate, recoverySlotCount)
	return e
}

// Close stops the engine. Writes in flight end with ErrUnknownOutcome.
func (e *Engine) Close() {
	e.store.Close()
	e.tables.Close()
}

// RaiseMaxTS makes every later async or one-phase commit take a timestamp above
// ts. It ignores mvcc.MaxTimestamp.
func (e *Engine) RaiseMaxTS(ts uint64) {
	if ts != mvcc.MaxTimestamp {
		e.maxTS.Raise(ts)
	}
}

// GetMaxTS returns the highest timestamp passed to RaiseMaxTS.
func (e *Engine) GetMaxTS() uint64 {
	return e.maxTS.Load()
}

// ConfirmFence returns nil if the store had not revoked the fence when the call began.
// Unlike the lease, it does not depend on the clock. Concurrent calls share one store read.
func (e *Engine) ConfirmFence(ctx context.Context) error {
	if e.config.OwnershipCheck != CheckLease {
		return nil // Each read and write has checked the fence.
	}
	return e.store.RefreshVersion(ctx)
}
