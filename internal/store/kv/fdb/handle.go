//go:build fdb

package fdb

import (
	"sync"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"
)

// handle is the connection of one network thread.
type handle struct {
	*transactionPool[binding.Transaction]
	// database is guarded by the pool's mutex.
	database binding.Database

	// snapshotMutex is taken before mutex. snapshots is ordered by last use.
	snapshotMutex sync.Mutex
	snapshots     []*sharedSnapshot
}

func newHandle(database binding.Database) *handle {
	h := &handle{database: database}
	h.transactionPool = newTransactionPool(func() (binding.Transaction, error) { return h.database.CreateTransaction() })
	return h
}

// swapDatabase cancels the active transactions, and exchanges databases with other, which must be unused.
func (h *handle) swapDatabase(other *handle) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return
	}
	for transaction := range h.active {
		transaction.Cancel()
	}
	clear(h.active)
	h.database, other.database, h.idle = other.database, h.database, nil
}

// closeDatabase cancels the active transactions and refuses new ones.
func (h *handle) closeDatabase() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return
	}
	h.isClosed, h.idle = true, nil
	for transaction := range h.active {
		transaction.Cancel()
	}
	h.database.Close()
}
