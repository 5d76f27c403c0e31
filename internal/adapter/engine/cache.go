package engine

import (
	"encoding/binary"
	"sync"

	"github.com/VictoriaMetrics/fastcache"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	cacheStripeCount = 1 << 14
	// maxCacheEntryBytes is below the size at which fastcache ignores a Set.
	maxCacheEntryBytes = 60 << 10
	// cacheKeyBufferBytes covers the usual row and index keys without an allocation.
	cacheKeyBufferBytes = 96
)

// headCache is a write-through cache of encoded heads, absent ones included.
// A nil headCache holds nothing.
type headCache struct {
	entries *fastcache.Cache
	stripes [cacheStripeCount]cacheStripe
}

type cacheStripe struct {
	mutex sync.Mutex
	// published is the highest version at which a record of one of the stripe's keys changed.
	published kv.Version
}

// cacheScope names one keyspace during one period of ownership. A new epoch
// makes all earlier entries unreachable.
type cacheScope struct {
	epoch    uint64
	keyspace mvcc.Keyspace
}

func (s cacheScope) appendKey(buffer, key []byte) []byte {
	return append(append(binary.AppendUvarint(buffer, s.epoch), byte(s.keyspace)), key...)
}

func newHeadCache(capacityBytes int) *headCache {
	if capacityBytes == 0 {
		return nil
	}
	return &headCache{entries: fastcache.New(capacityBytes)}
}

func (c *headCache) close() {
	if c != nil {
		c.entries.Reset()
	}
}

func (c *headCache) get(scope cacheScope, key []byte) (head []byte, isCached bool) {
	if c == nil {
		return nil, false
	}
	var buffer [cacheKeyBufferBytes]byte
	return c.entries.HasGet(nil, scope.appendKey(buffer[:0], key))
}

// fill caches a head that was read at version, unless a later write to its
// stripe was published meanwhile.
func (c *headCache) fill(scope cacheScope, key []byte, keyHash uint64, head []byte, version kv.Version) {
	if c == nil {
		return
	}
	stripe := &c.stripes[keyHash%cacheStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.published <= version {
		c.set(scope, key, head)
	}
}

// publish records a change of records that was committed at or before version.
// Unless isKept is set, it removes a replaced head and does not cache the new one.
func (c *headCache) publish(scope cacheScope, update *mvcc.KeyUpdate, keyHash uint64, version kv.Version, isKept bool) {
	if c == nil {
		return
	}
	stripe := &c.stripes[keyHash%cacheStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.published = max(stripe.published, version)
	switch {
	case !update.HasHeadChange:
	case isKept:
		c.set(scope, update.Key, update.Head)
	default:
		c.remove(scope, update.Key)
	}
}

// isUnchangedSince reports whether no record of the key was published after version.
// It can return false for an unchanged key.
func (c *headCache) isUnchangedSince(keyHash uint64, version kv.Version) bool {
	if c == nil {
		return false
	}
	stripe := &c.stripes[keyHash%cacheStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return stripe.published <= version
}

// set replaces the entry of key, or removes it if head is too large.
func (c *headCache) set(scope cacheScope, key, head []byte) {
	var buffer [cacheKeyBufferBytes]byte
	if cacheKey := scope.appendKey(buffer[:0], key); len(cacheKey)+len(head) <= maxCacheEntryBytes {
		c.entries.Set(cacheKey, head)
	} else {
		c.remove(scope, key)
	}
}

func (c *headCache) remove(scope cacheScope, key []byte) {
	var buffer [cacheKeyBufferBytes]byte
	c.entries.Del(scope.appendKey(buffer[:0], key))
}
