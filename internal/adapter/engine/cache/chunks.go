package cache

// Chunks caches the chunks of long values by their store keys. A chunk never changes and its
// key is never reused, so no entry is ever invalidated. A nil Chunks holds nothing.
type Chunks struct {
	entries *ring
}

// NewChunks returns a cache of capacityBytes, or nil if that is 0.
func NewChunks(capacityBytes int) *Chunks {
	if capacityBytes == 0 {
		return nil
	}
	return &Chunks{entries: newRing(capacityBytes)}
}

// Close frees the entries.
func (c *Chunks) Close() {
	if c != nil {
		c.entries.close()
	}
}

// CopyTo fills target with the chunk at key, and reports false if no chunk of that length is cached.
// A hit renews an entry in the older half of the cache, so a chunk in repeated use is not evicted.
func (c *Chunks) CopyTo(target, key []byte) (isCached bool) {
	if c == nil {
		return false
	}
	isCached, isOld := c.entries.copyTo(target, key)
	if isOld {
		c.entries.set(key, target)
	}
	return isCached
}

// Put caches a copy of chunk unless it is large.
func (c *Chunks) Put(key, chunk []byte) {
	if c != nil && len(key)+len(chunk) <= maxCacheEntryBytes {
		c.entries.set(key, chunk)
	}
}
