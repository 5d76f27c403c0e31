package command

import (
	"sync"
	"time"
)

const (
	statusShardBits = 6
	// statusRetention is how long an entry stays at least, unless its shard fills.
	statusRetention = 30 * time.Second
	// maxStatusShardEntries bounds one generation of a shard: 2 million entries in
	// all, or 70,000 transactions a second for statusRetention.
	maxStatusShardEntries = 1 << 15
)

// statusCache remembers recently ended transactions. It only marks a late
// prewrite as a retry and never answers a status query, so it may lose entries.
type statusCache struct {
	shards [1 << statusShardBits]statusShard
}

// statusShard maps start timestamps to whether they committed. It expires entries
// a generation at a time.
type statusShard struct {
	mutex             sync.Mutex
	current, previous map[uint64]bool
	// maxCurrentTS and maxPreviousTS bound the keys, and spare a new transaction the maps' cache misses.
	maxCurrentTS, maxPreviousTS uint64
	rotationTime                time.Time
}

func (c *statusCache) getShard(startTS uint64) *statusShard {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &c.shards[startTS*fibonacciMultiplier>>(64-statusShardBits)]
}

// add keeps the first outcome that it is given for startTS.
func (c *statusCache) add(startTS uint64, isCommitted bool) {
	shard := c.getShard(startTS)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if _, found := shard.current[startTS]; found {
		return
	}
	if len(shard.current) >= maxStatusShardEntries || time.Since(shard.rotationTime) >= statusRetention {
		shard.previous, shard.current = shard.current, make(map[uint64]bool, len(shard.current))
		shard.maxPreviousTS, shard.maxCurrentTS, shard.rotationTime = shard.maxCurrentTS, 0, time.Now()
	}
	if startTS <= shard.maxPreviousTS {
		if earlier, found := shard.previous[startTS]; found {
			isCommitted = earlier
		}
	}
	shard.current[startTS], shard.maxCurrentTS = isCommitted, max(shard.maxCurrentTS, startTS)
}

// IsKnownCommitted implements txn.Inputs.Commits.
func (c *statusCache) IsKnownCommitted(startTS uint64) bool {
	shard := c.getShard(startTS)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return startTS <= shard.maxCurrentTS && shard.current[startTS] || startTS <= shard.maxPreviousTS && shard.previous[startTS]
}
