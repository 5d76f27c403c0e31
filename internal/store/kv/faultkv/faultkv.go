// Package faultkv wraps a kv.DB for tests and injects the faults that
// FoundationDB can show a client, at random or at chosen requests.
package faultkv

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// DB is one client's connection to a store. Several can wrap the same store.
// All methods are safe for concurrent use.
type DB struct {
	inner kv.DB
	// lifetime ends at Close. It bounds commits that outlive their caller.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex       sync.Mutex
	faults      Faults
	random      *rand.Rand
	commitRules []commitRule
	readRules   []readRule
	// reconnected is non-nil while the client is cut off, and is closed afterwards.
	reconnected chan struct{}
	// commitsUntilCutOff is the count of commits that may still reach the store; 0 means no limit.
	commitsUntilCutOff int
	// deliveryCount counts the commits in flight that are neither held nor late.
	deliveryCount int
	// recoveryEndTime is when the current recovery's stall ends.
	recoveryEndTime time.Time
	// recoveryVersion is the lowest read version that a commit may use.
	recoveryVersion kv.Version
	stats           Stats

	// partners passes a commit to another that waits to share its version.
	partners chan *sharedCommit
}

var _ kv.DB = (*DB)(nil)

// Stats count a DB's requests and injected faults.
type Stats struct {
	// CommitCount counts the commits that were passed to the store.
	CommitCount, ReadCount                        int
	ErrorCount, SharedVersionCount, RecoveryCount int
}

// Wrap returns a connection to inner that injects no fault yet. Closing it
// leaves inner open.
func Wrap(inner kv.DB) *DB {
	lifetime, cancel := context.WithCancel(context.Background())
	db := &DB{inner: inner, lifetime: lifetime, cancel: cancel, partners: make(chan *sharedCommit)}
	db.SetFaults(Faults{})
	return db
}

// GetStats returns the counts since Wrap.
func (db *DB) GetStats() Stats {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return db.stats
}

// CutOff makes every request and every pending reply wait until Reconnect,
// Close or the end of its context.
func (db *DB) CutOff() {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.cutOffLocked()
}

func (db *DB) cutOffLocked() {
	if db.reconnected == nil {
		db.reconnected = make(chan struct{})
	}
}

// CutOffAfterCommits lets commitCount more commits reach the store and then
// calls CutOff, before the last one's reply. Followed by Close, it simulates a
// crash at that point. Read-only commits are not counted.
func (db *DB) CutOffAfterCommits(commitCount int) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.commitsUntilCutOff = commitCount
	if commitCount == 0 {
		db.cutOffLocked()
	}
}

// IsCutOff reports whether the client is cut off and the store has executed the
// commits that were sent before, except those that are held or late.
func (db *DB) IsCutOff() bool {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return db.reconnected != nil && db.deliveryCount == 0
}

// Reconnect ends a cut-off and cancels a scheduled one.
func (db *DB) Reconnect() {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.commitsUntilCutOff = 0
	if db.reconnected != nil {
		close(db.reconnected)
		db.reconnected = nil
	}
}

// StartRecovery stalls read versions and commits for stall, and makes commits
// with an earlier read version fail with kv.ErrTooOld. If the store has a
// ForceRecovery method, as memkv does, its version also jumps, for all clients.
func (db *DB) StartRecovery(ctx context.Context, stall time.Duration) error {
	if store, canRecover := db.inner.(interface{ ForceRecovery() }); canRecover {
		store.ForceRecovery()
	}
	version, err := kv.Transact(ctx, db.inner, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.AddWriteConflict(kv.Range{}) // only advances the version
		return nil
	})
	if err != nil {
		return err
	}
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.recoveryVersion = max(db.recoveryVersion, version)
	db.recoveryEndTime = time.Now().Add(stall)
	db.stats.RecoveryCount++
	return nil
}

// waitForSignal waits until signal is closed, ctx ends or db is closed.
func (db *DB) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-db.lifetime.Done():
		return kv.ErrClosed
	}
}

func (db *DB) sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	elapsed := make(chan struct{})
	defer time.AfterFunc(duration, func() { close(elapsed) }).Stop()
	return db.waitForSignal(ctx, elapsed)
}

// waitUntilConnected calls onConnected, if set, with the mutex held.
func (db *DB) waitUntilConnected(ctx context.Context, onConnected func()) error {
	for db.lifetime.Err() == nil {
		db.mutex.Lock()
		reconnected := db.reconnected
		if reconnected == nil && onConnected != nil {
			onConnected()
		}
		db.mutex.Unlock()
		if reconnected == nil {
			return nil
		}
		if err := db.waitForSignal(ctx, reconnected); err != nil {
			return err
		}
	}
	return kv.ErrClosed
}

func (db *DB) waitForRecovery(ctx context.Context) error {
	db.mutex.Lock()
	remaining := time.Until(db.recoveryEndTime)
	db.mutex.Unlock()
	return db.sleep(ctx, remaining)
}

// runSteps runs the steps in order until one fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// GetReadVersion implements kv.DB.
func (db *DB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	var version kv.Version
	var latency time.Duration
	err := runSteps(
		func() error {
			return db.waitUntilConnected(ctx, func() { latency = db.drawLatency(db.faults.MaxReadVersionLatency) })
		},
		func() error { return db.waitForRecovery(ctx) },
		func() (err error) { version, err = db.inner.GetReadVersion(ctx, priority); return err },
		func() error { return db.sleep(ctx, latency) },
		func() error { return db.waitUntilConnected(ctx, nil) },
	)
	if err != nil {
		return 0, err
	}
	return version, nil
}

// Read implements kv.DB.
func (db *DB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	var plan readPlan
	var results []kv.Result
	err := runSteps(
		func() error { return db.waitUntilConnected(ctx, func() { plan = db.planRead(queries) }) },
		func() error { return db.waitForRelease(ctx, plan.hold, BeforeStore) },
		func() error { return plan.err },
		func() (err error) { results, err = db.inner.Read(ctx, version, queries); return err },
		func() error { return db.waitForRelease(ctx, plan.hold, AfterStore) },
		func() error { return db.sleep(ctx, plan.latency) },
		func() error { return db.waitUntilConnected(ctx, nil) },
	)
	if err != nil {
		return nil, err
	}
	for index, result := range results {
		if plan.maxPairCount > 0 && len(result.Pairs) > plan.maxPairCount {
			results[index] = kv.Result{Pairs: result.Pairs[:plan.maxPairCount], More: true}
		}
	}
	return results, nil
}

// EstimateSize implements kv.DB.
func (db *DB) EstimateSize(ctx context.Context, keys kv.Range) (int64, error) {
	if err := db.waitUntilConnected(ctx, nil); err != nil {
		return 0, err
	}
	return db.inner.EstimateSize(ctx, keys)
}

// GetSplitPoints implements kv.DB.
func (db *DB) GetSplitPoints(ctx context.Context, keys kv.Range, partBytes int64) ([][]byte, error) {
	if err := db.waitUntilConnected(ctx, nil); err != nil {
		return nil, err
	}
	return db.inner.GetSplitPoints(ctx, keys, partBytes)
}

// Limits implements kv.DB.
func (db *DB) Limits() kv.Limits {
	return db.inner.Limits()
}

// Close fails the waiting requests. A commit that is held before the store can
// still be released afterwards, like a message that was already sent.
func (db *DB) Close() error {
	db.cancel()
	return nil
}

// newUnknownResult describes cause without wrapping it, because it may satisfy kv.IsNotCommitted.
func newUnknownResult(cause error) error {
	return fmt.Errorf("%w: %s", kv.ErrUnknownResult, cause.Error())
}
