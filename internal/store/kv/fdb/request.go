//go:build fdb

package fdb

import (
	"context"
	"sync"

	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

// exchange is the part of a request that depends on its kind.
type exchange interface {
	// encode adds the operations of the next call.
	encode(batch *libfdb.Batch)
	// decode copies the results of a successful call, and reports whether another call must follow.
	decode(call libfdb.Call) (continues bool)
}

// request is a series of calls on one transaction. Either run or a requestQueue drives it.
// It fails once ctx has ended or its connection is closed, and its last call is then canceled.
type request struct {
	ctx         context.Context
	transaction *transaction
	exchange    exchange
	call        libfdb.Call
}

func (r *request) encodeCall(batch *libfdb.Batch) {
	batch.BeginCall(r.transaction.Transaction)
	r.exchange.encode(batch)
}

// getInterruption returns why the request must end without its results, or nil.
func (r *request) getInterruption() error {
	if r.transaction.connection.lifetime.Err() != nil {
		return errConnectionClosed
	}
	return r.ctx.Err()
}

// endCall requires that the call is done or interrupted.
func (r *request) endCall() (continues bool, err error) {
	defer r.call.Destroy()
	if !r.call.IsDone() {
		return false, r.getInterruption()
	}
	if err := r.call.ReadResults(); err != nil {
		return false, err
	}
	return r.exchange.decode(r.call), nil
}

var batchPool = sync.Pool{New: func() any { return new(libfdb.Batch) }}

// run blocks until the request has ended.
func (r *request) run() error {
	for {
		r.startCall()
		r.waitForCall(r.ctx)
		if continues, err := r.endCall(); !continues {
			return err
		}
	}
}

func (r *request) startCall() {
	batch := batchPool.Get().(*libfdb.Batch)
	defer batchPool.Put(batch)
	r.encodeCall(batch)
	r.call = batch.Start(nil)[0]
}

// waitForCall returns false if ctx has ended first. Otherwise the call is done, or its connection is closed.
func (r *request) waitForCall(ctx context.Context) bool {
	done := make(chan struct{})
	waiter := libfdb.NewWaiter(func() { close(done) })
	defer waiter.Close()
	if r.call.Arm(waiter) {
		defer r.call.Disarm(waiter)
		select {
		case <-done:
		case <-r.transaction.connection.lifetime.Done():
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// singleCall is an exchange of one call. copyResults may be nil.
type singleCall struct {
	addOperations func(*libfdb.Batch)
	copyResults   func(libfdb.Call)
}

func (s singleCall) encode(batch *libfdb.Batch) { s.addOperations(batch) }

func (s singleCall) decode(call libfdb.Call) bool {
	if s.copyResults != nil {
		s.copyResults(call)
	}
	return false
}

// runCall blocks until one call has ended.
func (t *transaction) runCall(ctx context.Context, addOperations func(*libfdb.Batch), copyResults func(libfdb.Call)) error {
	return (&request{ctx: ctx, transaction: t, exchange: singleCall{addOperations, copyResults}}).run()
}
