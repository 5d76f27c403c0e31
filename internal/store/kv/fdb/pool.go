package fdb

import (
	"context"
	"sync"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxIdleTransactions bounds a transactionPool. The rest are left to the finalizer.
const maxIdleTransactions = 1024

// pooledTransaction is the part of the binding's Transaction that a transactionPool uses.
type pooledTransaction interface {
	comparable
	Cancel()
	Reset()
}

// transactionPool reuses transactions, canceled ones too, because the binding frees
// one only in a finalizer, and the garbage collector does not see its C memory.
type transactionPool[T pooledTransaction] struct {
	mutex sync.Mutex
	// createTransaction is called with mutex held.
	createTransaction func() (T, error)
	idle              []T
	active            map[T]struct{}
	isClosed          bool
}

func newTransactionPool[T pooledTransaction](createTransaction func() (T, error)) *transactionPool[T] {
	return &transactionPool[T]{createTransaction: createTransaction, active: map[T]struct{}{}}
}

// acquireTransaction returns a transaction in its initial state.
func (p *transactionPool[T]) acquireTransaction() (transaction T, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return transaction, kv.ErrClosed
	}
	if last := len(p.idle) - 1; last >= 0 {
		transaction, p.idle = p.idle[last], p.idle[:last]
	} else if transaction, err = p.createTransaction(); err != nil {
		return transaction, err
	}
	p.active[transaction] = struct{}{}
	return transaction, nil
}

// releaseTransaction ends the use of transaction, which no other goroutine may still cancel.
func (p *transactionPool[T]) releaseTransaction(transaction T) {
	// The mutex keeps Reset, which is not thread-safe, apart from closeDatabase.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isCurrent := p.active[transaction]
	delete(p.active, transaction)
	if isCurrent && !p.isClosed {
		transaction.Reset()
		if len(p.idle) < maxIdleTransactions {
			p.idle = append(p.idle, transaction)
		}
	}
}

// bindContext cancels transaction when ctx ends. The caller calls release in place of releaseTransaction.
func (p *transactionPool[T]) bindContext(ctx context.Context, transaction T) (release func()) {
	var cancellation sync.Once
	stopCancellation := context.AfterFunc(ctx, func() { cancellation.Do(transaction.Cancel) })
	return func() {
		stopCancellation()
		// This waits for a running Cancel and prevents a later one, which would fail the transaction's next use.
		cancellation.Do(func() {})
		p.releaseTransaction(transaction)
	}
}
