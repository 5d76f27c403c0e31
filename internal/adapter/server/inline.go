package server

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/adapter/command"
)

const (
	// maxInlineReadKeys bounds how long one read occupies the stream's goroutine.
	maxInlineReadKeys = 64
	// maxUncollectedCalls bounds the requests that wait for finishPending to look at them.
	maxUncollectedCalls = 256
)

// pendingCall is an inline write whose response waits for its commit.
type pendingCall struct {
	batchCall
	response *tikvpb.BatchCommandsResponse_Response
	write    *command.PendingWrite
}

func canRunInline(request *tikvpb.BatchCommandsRequest_Request) bool {
	isLocal := func(request *kvrpcpb.Context) bool { return !request.GetReplicaRead() && !request.GetStaleRead() }
	switch command := request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		return isLocal(command.Get.GetContext())
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		return isLocal(command.BatchGet.GetContext()) && len(command.BatchGet.GetKeys()) <= maxInlineReadKeys
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock,
		*tikvpb.BatchCommandsRequest_Request_Prewrite,
		*tikvpb.BatchCommandsRequest_Request_Commit:
		return true
	}
	return false
}

// start runs a command on the stream's goroutine if it needs no wait other than
// for its commit, and otherwise on a worker. The caller must flush the stream.
func (b *batchStream) start(call batchCall) {
	if canRunInline(call.request) {
		response := call.dispatch(b.inline)
		write, wouldBlock := b.inline.TakeOutcome()
		if write != nil {
			b.addPending(pendingCall{batchCall: call, response: response, write: write})
			return
		}
		if !wouldBlock {
			call.complete(response)
			return
		}
	}
	b.startWorker(call)
}

func (b *batchStream) startWorker(call batchCall) {
	b.service.workers.start(func() {
		call.complete(call.dispatch(b.ctx))
		b.flush()
	})
}

func (b *batchStream) addPending(call pendingCall) {
	b.mutex.Lock()
	if call.write.NotifiesWaiters() || len(b.newPending) >= maxUncollectedCalls {
		b.mutex.Unlock()
		b.finishOnWorker(call)
		return
	}
	b.newPending = append(b.newPending, call)
	wasFinishing := b.isFinishing
	b.isFinishing = true
	hasMissedSignal := call.write.CanFinish()
	b.mutex.Unlock()
	if hasMissedSignal {
		b.inline.Signal()
	}
	if !wasFinishing {
		b.service.workers.start(b.finishPending)
	}
}

// finishOnWorker keeps lock waits and memory independent of finishPending, which
// blocks while this client does not read.
func (b *batchStream) finishOnWorker(call pendingCall) {
	b.service.workers.start(func() {
		call.finish()
		b.flush()
	})
}

// finishPending answers the pending writes as their commits end, those of one
// commit in one message. It returns when none is left, even if the stream has ended.
func (b *batchStream) finishPending() {
	for b.collectPending() {
		remaining := b.pending[:0]
		for _, call := range b.pending {
			if call.write.CanFinish() {
				call.finish()
			} else {
				remaining = append(remaining, call)
			}
		}
		clear(b.pending[len(remaining):])
		b.pending = remaining
		if b.flush(); len(remaining) > 0 {
			b.inline.WaitForProgress(remaining[0].write)
		}
	}
}

// collectPending moves b.newPending to b.pending and reports whether that has any call.
func (b *batchStream) collectPending() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pending = append(b.pending, b.newPending...)
	clear(b.newPending)
	b.newPending, b.isFinishing = b.newPending[:0], len(b.pending) > 0
	return b.isFinishing
}

func (c *pendingCall) finish() {
	isApplied, err := c.write.Finish()
	if !isApplied && err == nil {
		c.stream.startWorker(c.batchCall)
		return
	}
	c.err = err
	c.complete(c.response)
}
