// Package latch orders the writes of one region.
//
// A write requests all its latches in one step, and runs after the writes that requested
// any of them earlier. So the order is first come, first served and has no cycle.
// The package never blocks: it tells a request which other one to wait for.
package latch

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
)

// maxRetainedLatches is the count of keys or of requests after which an idle table frees its
// map, because a map never shrinks.
const maxRetainedLatches = 64

var hashSeed = maphash.MakeSeed()

// Request is one write's position in the order. It must not be copied after AddKey.
type Request struct {
	// Outcome is resolved by the request's owner after Table.Remove.
	Outcome future.Future
	// IsForeground marks a client's small command. It must not change after Table.Enqueue.
	IsForeground bool
	isCommitting atomic.Bool

	keyHashes    []uint64
	hashBuffer   [4]uint64
	predecessors []*Request
	// index is the index in Table.requests.
	index int
}

// AddKey precedes Table.Enqueue. Keys may repeat.
func (r *Request) AddKey(key []byte) {
	if r.keyHashes == nil {
		r.keyHashes = r.hashBuffer[:0]
	}
	r.keyHashes = append(r.keyHashes, maphash.Bytes(hashSeed, key))
}

// FindBlocker returns an earlier request whose Outcome is unresolved, or nil once r holds
// all its latches. Only the request's owner may call it.
func (r *Request) FindBlocker() *Request {
	for ; len(r.predecessors) > 0; r.predecessors = r.predecessors[1:] {
		if !r.predecessors[0].Outcome.IsResolved() {
			return r.predecessors[0]
		}
	}
	r.predecessors = nil // Otherwise each write of a hot key would keep all earlier ones in memory.
	return nil
}

// MarkCommitting records that the write may reach the store from now on.
func (r *Request) MarkCommitting() {
	r.isCommitting.Store(true)
}

// Table holds the requests of one region. It is not safe for concurrent use. The zero value is empty.
type Table struct {
	// requests holds every enqueued request, latest the last one for each key
	// hash, and exclusive the last one that covers all keys.
	requests  []*Request
	latest    map[uint64]*Request
	exclusive *Request
	// idleID is 0, or the result of GetIdleID since the last request.
	idleID uint64
}

// Enqueue requests the latches of request's keys.
func (t *Table) Enqueue(request *Request) {
	if t.latest == nil {
		t.latest = map[uint64]*Request{}
	}
	if t.exclusive != nil {
		request.predecessors = append(request.predecessors, t.exclusive)
	}
	for _, keyHash := range request.keyHashes {
		holder := t.latest[keyHash]
		if count := len(request.predecessors); holder != nil && holder != request && (count == 0 || request.predecessors[count-1] != holder) {
			request.predecessors = append(request.predecessors, holder)
		}
		t.latest[keyHash] = request
	}
	t.addRequest(request)
}

// EnqueueExclusive requests the latches of all keys.
func (t *Table) EnqueueExclusive() *Request {
	t.exclusive = &Request{predecessors: slices.Clone(t.requests)}
	t.addRequest(t.exclusive)
	return t.exclusive
}

func (t *Table) addRequest(request *Request) {
	request.index, t.requests, t.idleID = len(t.requests), append(t.requests, request), 0
}

// Remove ends a request. One with keys must have no blocker, because later requests of its keys wait only for it.
func (t *Table) Remove(request *Request) {
	for _, keyHash := range request.keyHashes {
		if t.latest[keyHash] == request {
			delete(t.latest, keyHash)
		}
	}
	if t.exclusive == request {
		t.exclusive = nil
	}
	last := len(t.requests) - 1
	t.requests[request.index], t.requests[last].index = t.requests[last], request.index
	t.requests[last], t.requests = nil, t.requests[:last]
	if t.IsEmpty() && max(len(request.keyHashes), cap(t.requests)) > maxRetainedLatches {
		t.latest, t.requests = nil, nil
	}
}

// IsEmpty reports whether no request is enqueued.
func (t *Table) IsEmpty() bool {
	return len(t.requests) == 0
}

// GetIdleID returns 0 while a request is enqueued. Otherwise it returns a random number that stays
// the same until the next request, so two equal results prove that no write ran between them.
func (t *Table) GetIdleID() uint64 {
	for t.idleID == 0 && t.IsEmpty() {
		t.idleID = rand.Uint64()
	}
	return t.idleID
}

// ListRequests returns the enqueued requests, or only those that are committing.
func (t *Table) ListRequests(onlyCommitting bool) (requests []*Request) {
	for _, request := range t.requests {
		if !onlyCommitting || request.isCommitting.Load() {
			requests = append(requests, request)
		}
	}
	return requests
}
