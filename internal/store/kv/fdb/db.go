//go:build fdb

package fdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// statusKey is answered by the cluster controller, which contacts every process.
	statusKey = "\xff\xff/status/json"
	// healthKey is answered by a proxy from the ratekeeper's last report.
	healthKey          = "\xff\xff/metrics/health/aggregate"
	healthPollInterval = 100 * time.Millisecond
	healthTimeout      = 2 * time.Second
)

// DB is a connection to a FoundationDB cluster.
type DB struct {
	// handles and threadLoads have one element for each network thread.
	handles     []*handle
	threadLoads threadLoads
	throttle    throttle
	// bytesInFlight bounds the commits of each priority inside the client library.
	bytesInFlight [kv.PriorityImmediate + 1]*semaphore.Weighted
	// instanceID is the first result of GetLocation.
	instanceID atomic.Pointer[string]
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

var _ kv.DB = (*DB)(nil)

// Open connects to the cluster. It fails if the cluster does not supply a read
// version within config.ConnectTimeout.
func Open(ctx context.Context, config Config) (*DB, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config = config.fillDefaults()
	connectionString, err := config.readConnectionString()
	if err != nil {
		return nil, err
	}
	db, err := connectHandles(ctx, config, connectionString)
	if err != nil {
		return nil, err
	}
	trackClusterFile(config.ClusterFile)
	go db.pollHealth()
	go followClusterFile(db.lifetime, db, config, connectionString)
	return db, nil
}

func connectHandles(ctx context.Context, config Config, connectionString string) (*DB, error) {
	databases, err := openDatabases(connectionString, config.ThreadCount)
	if err != nil {
		return nil, fmt.Errorf("open the FoundationDB cluster of %s: %w", config.ClusterFile, err)
	}
	db := &DB{threadLoads: make(threadLoads, len(databases)), throttle: newThrottle()}
	db.lifetime, db.cancel = context.WithCancel(context.Background())
	for index := range db.bytesInFlight {
		db.bytesInFlight[index] = semaphore.NewWeighted(maxBytesInFlight)
	}
	for _, database := range databases {
		db.handles = append(db.handles, newHandle(database))
	}
	if err := db.waitUntilConnected(ctx, config); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// waitUntilConnected probes every handle, because Cancel has no effect on a
// handle that has never reached the cluster.
func (db *DB) waitUntilConnected(ctx context.Context, config Config) error {
	results := make(chan error, len(db.handles))
	for _, current := range db.handles {
		go func() { results <- probeHandle(current, config) }()
	}
	for range db.handles {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-results:
			if err != nil {
				return describeConnectError(config, err)
			}
		}
	}
	return nil
}

func probeHandle(current *handle, config Config) error {
	transaction, err := current.acquireTransaction()
	if err != nil {
		return err
	}
	defer current.releaseTransaction(transaction)
	options := transaction.Options()
	if err := options.SetTimeout(max(config.ConnectTimeout.Milliseconds(), 1)); err != nil {
		return err
	}
	return retryProbe(func() error {
		err := options.SetPrioritySystemImmediate()
		if err == nil && config.AcceptsLockedDatabase {
			err = options.SetReadLockAware()
		}
		if err == nil {
			_, err = transaction.GetReadVersion().Get()
		}
		return err
	}, getErrorCode, func(code int) error {
		// A first connection always reports cluster_version_changed. OnError keeps the timeout running.
		return transaction.OnError(binding.Error{Code: code}).Get()
	})
}

func describeConnectError(config Config, err error) error {
	switch getErrorCode(err) {
	case codeTimedOut:
		return fmt.Errorf("the FoundationDB cluster of %s is not available after %v; check it with `fdbcli -C %[1]s --exec status`",
			config.ClusterFile, config.ConnectTimeout)
	case codeIncompatibleClient:
		return fmt.Errorf("libfdb_c does not match the FoundationDB cluster of %s; install the client package of the cluster's version: %w",
			config.ClusterFile, err)
	}
	return fmt.Errorf("connect to the FoundationDB cluster of %s: %w", config.ClusterFile, err)
}

// pollHealth feeds the throttle until Close. While the cluster reports nothing,
// as during a recovery, the last rates stay in force.
func (db *DB) pollHealth() {
	for db.lifetime.Err() == nil {
		if document, err := db.readKeyWithTimeout(healthKey, healthTimeout); err != nil || document == nil {
			slog.Debug("FoundationDB reports no health metrics", "error", err)
		} else if state, err := decodeHealth(document); err != nil {
			slog.Debug("FoundationDB reports invalid health metrics", "error", err)
		} else {
			db.throttle.setHealth(state)
		}
		time.Sleep(healthPollInterval)
	}
}

func (db *DB) readKeyWithTimeout(key string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(db.lifetime, timeout)
	defer cancel()
	return db.readSpecialKey(ctx, key)
}

// readSpecialKey reads a key that starts with "\xff\xff", which needs no read version.
func (db *DB) readSpecialKey(ctx context.Context, key string) (value []byte, err error) {
	err = db.runReadOnly(ctx, 1, func(transaction binding.Transaction) (err error) {
		value, err = transaction.Get(binding.Key(key)).Get()
		return err
	})
	return value, err
}

// ReadHealth implements kv.HealthReporter.
func (db *DB) ReadHealth(ctx context.Context) (kv.Health, error) {
	document, err := db.readSpecialKey(ctx, statusKey)
	if err != nil {
		return kv.Health{}, fmt.Errorf("read FoundationDB's status: %w", err)
	}
	return decodeStatus(document)
}

// Limits implements kv.DB.
func (db *DB) Limits() kv.Limits {
	return kv.DefaultLimits()
}

// Close implements kv.DB. Commits in flight get an unknown result.
func (db *DB) Close() error {
	db.cancel()
	for _, current := range db.handles {
		current.closeDatabase()
	}
	return nil
}
