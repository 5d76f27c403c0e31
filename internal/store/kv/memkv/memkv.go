// Package memkv is an in-memory kv.DB for tests. It has FoundationDB's versions,
// conflicts, limits and errors, and no durability.
package memkv

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// recoveryVersionJump is the amount by which a recovery advances the version.
const recoveryVersionJump = 100 * kv.VersionsPerSecond

// defaultByteLimit is the size of one FoundationDB storage reply.
const defaultByteLimit = 80_000

// Options configure a DB. The zero value behaves as FoundationDB does.
type Options struct {
	// Limits are the enforced limits. A zero field takes its default.
	Limits kv.Limits
	// ManualClock stops versions from advancing with time. They then advance by
	// one per commit, and through AdvanceVersion and ForceRecovery.
	ManualClock bool
}

// DB is an in-memory store. Besides the live data it holds only what was
// overwritten within the version window.
type DB struct {
	limits      kv.Limits
	manualClock bool
	startTime   time.Time

	mutex sync.RWMutex
	// version is the highest version returned to a caller. Commits use higher ones.
	version kv.Version
	// clockOffset is the version that corresponds to startTime.
	clockOffset kv.Version
	data        *table
	conflicts   *conflictHistory
	isClosed    bool
}

var _ kv.DB = (*DB)(nil)

// New returns an empty store with FoundationDB's limits.
func New() *DB {
	return NewWithOptions(Options{})
}

// NewWithOptions returns an empty store.
func NewWithOptions(options Options) *DB {
	return &DB{
		limits:      fillDefaultLimits(options.Limits),
		manualClock: options.ManualClock,
		startTime:   time.Now(),
		version:     recoveryVersionJump,
		clockOffset: recoveryVersionJump,
		data:        newTable(),
		conflicts:   newConflictHistory(),
	}
}

func fillDefaultLimits(limits kv.Limits) kv.Limits {
	defaults := kv.DefaultLimits()
	return kv.Limits{
		KeyBytes:         cmp.Or(limits.KeyBytes, defaults.KeyBytes),
		ValueBytes:       cmp.Or(limits.ValueBytes, defaults.ValueBytes),
		TransactionBytes: cmp.Or(limits.TransactionBytes, defaults.TransactionBytes),
		VersionWindow:    cmp.Or(limits.VersionWindow, defaults.VersionWindow),
	}
}

// AdvanceVersion advances the version by delta, as if that much time had passed.
func (db *DB) AdvanceVersion(delta kv.Version) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.version = db.getCurrentVersion() + delta
	db.clockOffset += delta
}

// ForceRecovery makes the version jump, so that every earlier version fails
// with kv.ErrTooOld.
func (db *DB) ForceRecovery() {
	db.AdvanceVersion(max(recoveryVersionJump, db.limits.VersionWindow+1))
}

// getCurrentVersion requires the mutex in either mode.
func (db *DB) getCurrentVersion() kv.Version {
	if db.manualClock {
		return db.version
	}
	return max(db.version, db.clockOffset+kv.Version(time.Since(db.startTime).Microseconds()))
}

// checkOpen requires the mutex in either mode.
func (db *DB) checkOpen(ctx context.Context) error {
	if db.isClosed {
		return kv.ErrClosed
	}
	return ctx.Err()
}

// checkVersion requires the mutex in either mode.
func (db *DB) checkVersion(version kv.Version) error {
	switch {
	case version > db.version:
		return kv.ErrFutureVersion
	case version < db.getCurrentVersion()-db.limits.VersionWindow:
		return kv.ErrTooOld
	}
	return nil
}

// GetReadVersion implements kv.DB.
func (db *DB) GetReadVersion(ctx context.Context, _ kv.Priority) (kv.Version, error) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if err := db.checkOpen(ctx); err != nil {
		return 0, err
	}
	db.version = db.getCurrentVersion()
	return db.version, nil
}

// Read implements kv.DB.
func (db *DB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	for _, query := range queries {
		if err := kv.ValidateQuery(query); err != nil {
			return nil, err
		}
	}
	db.mutex.RLock()
	defer db.mutex.RUnlock()
	if err := db.checkOpen(ctx); err != nil {
		return nil, err
	}
	if err := db.checkVersion(version); err != nil {
		return nil, err
	}
	results := make([]kv.Result, len(queries))
	for index, query := range queries {
		if query.End != nil {
			results[index] = db.readRange(version, query)
		} else if value, found := db.data.get(query.Begin, version); found {
			results[index].Pairs = []kv.Pair{clonePair(query.Begin, value)}
		}
	}
	return results, nil
}

func (db *DB) readRange(version kv.Version, query kv.Query) kv.Result {
	var result kv.Result
	remainingBytes := cmp.Or(query.ByteLimit, defaultByteLimit)
	db.data.scan(kv.Range{Begin: query.Begin, End: query.End}, version, query.Reverse, func(key, value []byte) bool {
		result.Pairs = append(result.Pairs, clonePair(key, value))
		remainingBytes -= len(key) + len(value)
		// As in FoundationDB, reaching a limit sets More even if no pair follows.
		result.More = len(result.Pairs) == query.Limit || remainingBytes <= 0
		return !result.More
	})
	return result
}

func clonePair(key, value []byte) kv.Pair {
	buffer := make([]byte, len(key)+len(value))
	copy(buffer[copy(buffer, key):], value)
	return kv.Pair{Key: buffer[:len(key):len(key)], Value: buffer[len(key):]}
}

// Commit implements kv.DB.
func (db *DB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.IsReadOnly() {
		return commit.ReadVersion, nil
	}
	if err := db.limits.ValidateCommit(commit); err != nil {
		return 0, err
	}
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if err := db.checkOpen(ctx); err != nil {
		return 0, err
	}
	// Fixing the version first keeps the pruning horizon at or below the one
	// that checkVersion applies from now on.
	db.version = db.getCurrentVersion()
	if err := db.checkVersion(commit.ReadVersion); err != nil {
		return 0, err
	}
	for _, keys := range commit.ReadConflicts {
		if db.conflicts.isWrittenAfter(keys, commit.ReadVersion) {
			return 0, kv.ErrConflict
		}
	}
	db.version++
	oldestVersion := db.version - db.limits.VersionWindow
	db.conflicts.prune(oldestVersion)
	for _, keys := range commit.WriteConflicts {
		db.conflicts.add(keys, db.version)
	}
	for _, mutation := range commit.Mutations {
		db.data.apply(mutation, db.version)
	}
	db.data.prune(oldestVersion)
	return db.version, nil
}

// EstimateSize implements kv.DB. The result is exact.
func (db *DB) EstimateSize(ctx context.Context, keys kv.Range) (int64, error) {
	var totalBytes int64
	err := db.scanSizes(ctx, keys, func(_ []byte, pairBytes int64) { totalBytes += pairBytes })
	return totalBytes, err
}

// GetSplitPoints implements kv.DB.
func (db *DB) GetSplitPoints(ctx context.Context, keys kv.Range, partBytes int64) ([][]byte, error) {
	var points [][]byte
	var currentBytes int64
	err := db.scanSizes(ctx, keys, func(key []byte, pairBytes int64) {
		if currentBytes >= max(partBytes, 1) {
			points = append(points, bytes.Clone(key))
			currentBytes = 0
		}
		currentBytes += pairBytes
	})
	return points, err
}

func (db *DB) scanSizes(ctx context.Context, keys kv.Range, visit func(key []byte, pairBytes int64)) error {
	if err := kv.ValidateRange(keys); err != nil {
		return err
	}
	db.mutex.RLock()
	defer db.mutex.RUnlock()
	if err := db.checkOpen(ctx); err != nil {
		return err
	}
	db.data.scan(keys, db.version, false, func(key, value []byte) bool {
		visit(key, int64(len(key)+len(value)))
		return true
	})
	return nil
}

// Limits implements kv.DB.
func (db *DB) Limits() kv.Limits {
	return db.limits
}

// Close implements kv.DB. It closes the store for every user of db.
func (db *DB) Close() error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.isClosed = true
	return nil
}
