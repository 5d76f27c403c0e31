//go:build fdb

package fdb

import (
	"sync"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxIdleTransactions bounds a handle's pool. The rest are left to the finalizer.
const maxIdleTransactions = 1024

// handle is the connection of one network thread.
//
// It reuses transactions because the binding frees one only in a finalizer, and
// the garbage collector does not see the C memory of a large commit.
type handle struct {
	mutex    sync.Mutex
	database binding.Database
	idle     []binding.Transaction
	active   map[binding.Transaction]struct{}
	isClosed bool

	// snapshotMutex is taken before mutex. snapshots is ordered by last use.
	snapshotMutex sync.Mutex
	snapshots     []*sharedSnapshot
}

func newHandle(database binding.Database) *handle {
	return &handle{database: database, active: map[binding.Transaction]struct{}{}}
}

// acquireTransaction returns a transaction in its initial state.
func (h *handle) acquireTransaction() (transaction binding.Transaction, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return transaction, kv.ErrClosed
	}
	if last := len(h.idle) - 1; last >= 0 {
		transaction, h.idle = h.idle[last], h.idle[:last]
	} else if transaction, err = h.database.CreateTransaction(); err != nil {
		return transaction, err
	}
	h.active[transaction] = struct{}{}
	return transaction, nil
}

// releaseTransaction ends the use of transaction. isReusable is false if
// another goroutine may still cancel it.
func (h *handle) releaseTransaction(transaction binding.Transaction, isReusable bool) {
	// The mutex keeps Reset, which is not thread-safe, apart from closeDatabase.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isCurrent := h.active[transaction]
	delete(h.active, transaction)
	if isReusable && isCurrent && !h.isClosed {
		transaction.Reset()
		if len(h.idle) < maxIdleTransactions {
			h.idle = append(h.idle, transaction)
		}
	}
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
