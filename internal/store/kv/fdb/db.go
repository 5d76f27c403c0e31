//go:build fdb

package fdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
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
	// connections and threadLoads have one element for each network thread.
	// connectionMutex orders the replacement of the connections and Close.
	connectionMutex sync.Mutex
	connections     []atomic.Pointer[connection]
	threadLoads     threadLoads
	throttle        throttle
	// bytesInFlight bounds the commits of each priority inside the client library.
	bytesInFlight [kv.PriorityImmediate + 1]*semaphore.Weighted
	// instanceID is the first result of GetLocation.
	instanceID atomic.Pointer[string]
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

var _ kv.AsyncDB = (*DB)(nil)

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
	db, err := openConnections(ctx, config, connectionString)
	if err != nil {
		return nil, err
	}
	trackClusterFile(config.ClusterFile)
	go db.pollHealth()
	go followClusterFile(db.lifetime, db, config, connectionString)
	return db, nil
}

func openConnections(ctx context.Context, config Config, connectionString string) (*DB, error) {
	databases, err := openDatabases(connectionString, config.ThreadCount)
	if err != nil {
		return nil, fmt.Errorf("open the FoundationDB cluster of %s: %w", config.ClusterFile, err)
	}
	db := &DB{connections: make([]atomic.Pointer[connection], len(databases)), threadLoads: make(threadLoads, len(databases)), throttle: newThrottle()}
	db.lifetime, db.cancel = context.WithCancel(context.Background())
	for index := range db.bytesInFlight {
		db.bytesInFlight[index] = semaphore.NewWeighted(maxBytesInFlight)
	}
	for index, database := range databases {
		db.connections[index].Store(newConnection(database))
	}
	if err := db.waitUntilConnected(ctx, config); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func (db *DB) getConnection(threadIndex int) *connection {
	return db.connections[threadIndex].Load()
}

// waitUntilConnected probes every connection, so that no later request gets the errors of a first one.
func (db *DB) waitUntilConnected(ctx context.Context, config Config) error {
	results := make(chan error, len(db.connections))
	for index := range db.connections {
		go func() { results <- db.getConnection(index).probeCluster(ctx, config) }()
	}
	for range db.connections {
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

func (c *connection) probeCluster(ctx context.Context, config Config) error {
	t, err := c.acquireTransaction()
	if err != nil {
		return err
	}
	defer t.release()
	return retryProbe(func() error {
		return t.runCall(ctx, func(batch *libfdb.Batch) {
			// The timeout counts from the creation of the transaction.
			batch.SetIntegerOption(libfdb.TimeoutMilliseconds, max(config.ConnectTimeout.Milliseconds(), 1))
			if batch.SetOption(libfdb.PriorityImmediate); config.AcceptsLockedDatabase {
				batch.SetOption(libfdb.ReadLockAware)
			}
			batch.GetReadVersion()
		}, nil)
	}, getErrorCode, func(code int) error {
		// A first connection always reports cluster_version_changed.
		return t.backOff(ctx, code)
	})
}

// backOff returns nil, after a delay and a reset of t, if the error code allows a retry.
func (t *transaction) backOff(ctx context.Context, code int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return t.runCall(ctx, func(batch *libfdb.Batch) { batch.OnError(code) }, nil)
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
	err = db.runReadOnly(ctx, singleCall{
		func(batch *libfdb.Batch) { batch.Get([]byte(key)) },
		func(call libfdb.Call) { value = call.GetResult(0).CopyValue() }})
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
	db.connectionMutex.Lock()
	defer db.connectionMutex.Unlock()
	db.cancel()
	for index := range db.connections {
		db.getConnection(index).close()
	}
	return nil
}
