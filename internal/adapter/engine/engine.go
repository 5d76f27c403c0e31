// Package engine runs commands on the regions that an adapter owns.
//
// Each key has one fenced writer, so commands are ordered by latches in memory
// and the store serves as a durable, atomic batch writer. PendingWrite describes the stages
// of a write. A read takes no latch: it raises max_ts, looks at the lock table and then reads the tables.
//
// This package holds the command path, and joins three packages that do not import each other:
// latch orders writes, writelog makes them durable, and tables reads rows.
//
// A write is published in this order: the overlay, the key filter, the cache, and last
// the lock table together with the pending marks. A reader that finds no lock
// therefore finds the record that replaced it.
//
// Range.mutex, the log's mutex and an overlay's mutex are never held together.
package engine

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Lease is the right of one adapter incarnation to serve its regions.
type Lease = fencedstore.Lease

// Witnesses hold log entries durably until the store has them.
type Witnesses = writelog.Witnesses

// Engine holds what the regions of one incarnation share.
type Engine struct {
	store  *fencedstore.Store
	config Config
	format atomic.Pointer[mvcc.Format]
	log    *writelog.Log
	tables *tables.Tables

	lockBudget    locktable.Budget
	confirmations confirmations
	// ingestSteps has maxIngestStepBytes.
	ingestSteps *memory.Account
	// garbageSteps has maxGarbageKeysInFlight.
	garbageSteps *semaphore.Weighted

	maxTS atomicmax.Value[uint64]
	// maxCommitTS covers every Put and Delete that has begun to commit, also under an earlier owner.
	maxCommitTS atomicmax.Value[uint64]
	lastChunkID atomic.Uint64
	recordTimes *recordTimes
}

// NewEngine starts the engine of the incarnation that lease belongs to.
func NewEngine(db kv.DB, lease Lease, config Config) *Engine {
	e := &Engine{store: fencedstore.Open(db, lease, config.StoreTimeout), config: config,
		ingestSteps: &memory.Account{Capacity: maxIngestStepBytes}, garbageSteps: semaphore.NewWeighted(maxGarbageKeysInFlight)}
	e.recordTimes = &recordTimes{seed: maphash.MakeSeed()}
	if config.Loop != nil {
		context.AfterFunc(e.store.Lifetime, config.Loop.DriveQueue(e.store.Events))
	}
	e.tables = tables.New(e.store, tables.Config{CacheBytes: config.CacheBytes, InlineValueBytes: config.InlineValueBytes})
	e.format.Store(&mvcc.Format{Limits: db.Limits(), InlineValueBytes: config.InlineValueBytes, NewChunkID: func() mvcc.ChunkID {
		return mvcc.ChunkID{Incarnation: lease.Incarnation(), Sequence: e.lastChunkID.Add(1)}
	}})
	e.log = writelog.Start(e.store, writelog.Config{
		CommitsInFlight: config.CommitsInFlight, BulkCommitsInFlight: config.BulkCommitsInFlight, CommitInterval: config.CommitInterval,
		LogBytes: config.LogBytes, CheckpointDelay: config.CheckpointDelay, Witnesses: config.Witnesses, ReadStore: e.tables.ReadStore,
		Packing: config.Packing, GetFormat: e.format.Load})
	e.lockBudget.LimitBytes = int64(config.LockTableBytes)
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

// TakeQueueDelays returns the least waits of small commands for a store commit and for a store read since its previous call.
func (e *Engine) TakeQueueDelays() (commit, read time.Duration) {
	return e.log.TakeCommitDelay(), e.tables.TakeReadDelay()
}

// SetClusterFormat selects the format of later writes. Every node must be able to read it.
func (e *Engine) SetClusterFormat(version uint64) {
	format := *e.format.Load()
	if format.Version >= version {
		return
	}
	format.Version = version
	e.format.Store(&format)
}

// GetBaseCommitLatency is writelog.Log.GetBaseCommitLatency.
func (e *Engine) GetBaseCommitLatency() time.Duration {
	return e.log.GetBaseCommitLatency()
}

// ExpediteCheckpoints makes all later checkpoints of closing ranges take the largest steps, for a shutdown.
func (e *Engine) ExpediteCheckpoints() {
	e.log.ExpediteCheckpoints()
}

// WaitUntilWitnessesUnneeded returns once a failover would not need the witnesses, or the
// lease is lost. Witnesses.IsAvailable must stay false.
func (e *Engine) WaitUntilWitnessesUnneeded() {
	e.log.WaitUntilWitnessesUnneeded()
}

// PrefetchLog is writelog.Log.PrefetchLog.
func (e *Engine) PrefetchLog(ctx context.Context, incarnation uint64) {
	e.log.PrefetchLog(ctx, incarnation)
}

// CollectRevokedLogs is writelog.Log.CollectRevokedLogs.
func (e *Engine) CollectRevokedLogs() (regionKeys [][]byte, err error) {
	return e.log.CollectRevokedLogs()
}
