//go:build fdb

package fdb

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

const (
	maxSharedSnapshots = 4
	// maxSnapshotReads bounds what the library accumulates in one transaction.
	maxSnapshotReads = 256
)

// errConnectionClosed ends the requests of a connection that was closed or replaced.
var errConnectionClosed error = libfdb.Error(codeCancelled)

// connection belongs to one network thread.
type connection struct {
	// lifetime ends at close.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex    sync.Mutex
	database libfdb.Database
	// snapshots is ordered by last use, and holds one reference to each.
	snapshots []*transaction
}

// transaction is destroyed with its last reference.
type transaction struct {
	libfdb.Transaction
	connection     *connection
	referenceCount atomic.Int32
	// version and readCount describe an element of connection.snapshots.
	version   kv.Version
	readCount int
}

func newConnection(database libfdb.Database) *connection {
	c := &connection{database: database}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

// close ends the requests in flight, and refuses new ones.
func (c *connection) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return
	}
	c.cancel()
	for len(c.snapshots) > 0 {
		c.removeSnapshot(c.snapshots[0])
	}
	c.database.Destroy()
}

// acquireTransaction returns a new transaction with one reference.
func (c *connection) acquireTransaction() (*transaction, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.createTransaction()
}

// createTransaction requires the mutex.
func (c *connection) createTransaction() (*transaction, error) {
	if c.lifetime.Err() != nil {
		return nil, errConnectionClosed
	}
	created, err := c.database.CreateTransaction()
	if err != nil {
		return nil, err
	}
	t := &transaction{Transaction: created, connection: c}
	t.referenceCount.Store(1)
	return t, nil
}

func (t *transaction) release() {
	if t.referenceCount.Add(-1) == 0 {
		t.Destroy()
	}
}

// acquireSnapshot returns a reference to the transaction that the reads at version share. Creating
// and destroying a transaction each wake the network thread. See journal/commit-log.md.
func (c *connection) acquireSnapshot(version kv.Version) (*transaction, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.snapshots, func(t *transaction) bool { return t.version == version })
	if index < 0 {
		created, err := c.createSnapshot(version)
		if err != nil {
			return nil, err
		}
		if len(c.snapshots) == maxSharedSnapshots {
			c.removeSnapshot(c.snapshots[0])
		}
		index, c.snapshots = len(c.snapshots), append(c.snapshots, created)
	}
	t := c.snapshots[index]
	c.snapshots = append(slices.Delete(c.snapshots, index, index+1), t)
	t.referenceCount.Add(1)
	if t.readCount++; t.readCount == maxSnapshotReads {
		c.removeSnapshot(t)
	}
	return t, nil
}

// createSnapshot requires the mutex.
func (c *connection) createSnapshot(version kv.Version) (*transaction, error) {
	t, err := c.createTransaction()
	if err != nil {
		return nil, err
	}
	var batch libfdb.Batch
	batch.BeginCall(t.Transaction)
	batch.SetOption(libfdb.DisableReadYourWrites)
	batch.SetReadVersion(version)
	call := batch.Start(nil)[0] // A call without results is done at once.
	t.version, err = version, call.ReadResults()
	if call.Destroy(); err != nil {
		t.release()
		return nil, err
	}
	return t, nil
}

// retireSnapshot gives t no further reads.
func (c *connection) retireSnapshot(t *transaction) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeSnapshot(t)
}

// removeSnapshot requires the mutex.
func (c *connection) removeSnapshot(t *transaction) {
	if index := slices.Index(c.snapshots, t); index >= 0 {
		c.snapshots = slices.Delete(c.snapshots, index, index+1)
		t.release()
	}
}
