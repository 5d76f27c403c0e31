// Package cache keeps recently used heads, chunks and pages of scans in memory.
package cache

import (
	"encoding/binary"
	"sync"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	stripeCount = 1 << 14
	// maxCacheEntryBytes keeps the lengths in a ring within 16 bits.
	maxCacheEntryBytes = 60 << 10
	// cacheKeyBufferBytes covers the usual row and index keys without an allocation.
	cacheKeyBufferBytes = 96
)

// Heads is a write-through cache of encoded heads, absent ones included.
// A nil Heads holds nothing. A position is a count of the writes published so far.
type Heads struct {
	entries *ring
	stripes [stripeCount]stripe
}

type stripe struct {
	mutex sync.Mutex
	// published is the highest position at which a record of one of the stripe's keys changed.
	published uint64
}

// Scope names one keyspace during one period of ownership. A new epoch
// makes all earlier entries unreachable.
type Scope struct {
	Epoch    uint64
	Keyspace mvcc.Keyspace
}

func (s Scope) appendKey(buffer, key []byte) []byte {
	return append(append(binary.AppendUvarint(buffer, s.Epoch), byte(s.Keyspace)), key...)
}

// New returns a cache of capacityBytes, or nil if that is 0.
func New(capacityBytes int) *Heads {
	if capacityBytes == 0 {
		return nil
	}
	return &Heads{entries: newRing(capacityBytes)}
}

// Close frees the entries.
func (c *Heads) Close() {
	if c != nil {
		c.entries.close()
	}
}

// Get returns the encoded head of key, which is empty if the key has none.
func (c *Heads) Get(scope Scope, key []byte) (head []byte, isCached bool) {
	if c == nil {
		return nil, false
	}
	var buffer [cacheKeyBufferBytes]byte
	return c.entries.get(scope.appendKey(buffer[:0], key))
}

// Fill caches a head that was read after position, unless a later write to its
// stripe was published meanwhile.
func (c *Heads) Fill(scope Scope, key []byte, keyHash uint64, head []byte, position uint64) {
	c.RunIfUnchanged(keyHash, position, func() { c.set(scope, key, head) })
}

// Publish records a change of records that reads begun at position or later can see.
// Unless isKept is set, it removes a replaced head and does not cache the new one.
func (c *Heads) Publish(scope Scope, update *mvcc.KeyUpdate, keyHash uint64, position uint64, isKept bool) {
	if c == nil {
		return
	}
	stripe := &c.stripes[keyHash%stripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.published = max(stripe.published, position)
	switch {
	case !update.HasHeadChange:
	case isKept:
		c.set(scope, update.Key, update.Head)
	default:
		c.remove(scope, update.Key)
	}
}

// RunIfUnchanged calls run, and delays Publish meanwhile, if no record of the key
// was published after position. It can skip the call for an unchanged key.
func (c *Heads) RunIfUnchanged(keyHash, position uint64, run func()) {
	if c == nil {
		return
	}
	stripe := &c.stripes[keyHash%stripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.published <= position {
		run()
	}
}

// set replaces the entry of key, or removes it if head is too large.
func (c *Heads) set(scope Scope, key, head []byte) {
	var buffer [cacheKeyBufferBytes]byte
	if cacheKey := scope.appendKey(buffer[:0], key); len(cacheKey)+len(head) <= maxCacheEntryBytes {
		c.entries.set(cacheKey, head)
	} else {
		c.remove(scope, key)
	}
}

func (c *Heads) remove(scope Scope, key []byte) {
	var buffer [cacheKeyBufferBytes]byte
	c.entries.remove(scope.appendKey(buffer[:0], key))
}
