package packer

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// minLockClearCount clears cost the store enough to justify a read. See journal/stored-locks.md.
	minLockClearCount = 64
	// One read has up to lockQueryCount queries, each for lockClearsPerQuery clears, whose locks usually fit in a page.
	lockQueryCount, lockClearsPerQuery = 8, 256
)

// takeLockClears returns the prefix of mutations that clears locks, as far as one read covers it and up to maxBytes.
func takeLockClears(mutations []kv.Mutation, maxBytes int) []kv.Mutation {
	mutations = mutations[:min(len(mutations), lockQueryCount*lockClearsPerQuery)]
	for index, mutation := range mutations {
		if maxBytes -= mutation.Size() + sentinel.CountBytes(mutation); maxBytes < 0 || mutation.Type != kv.Clear || mvcc.GetTableClass(mutation.Key) != mvcc.LockClass {
			return mutations[:index]
		}
	}
	return mutations
}

// addLockClears adds the ascending clears. Those with no other stored lock between them become a range clear. Only a
// Change writes the region's stored locks, so none can appear before the commit. A lost lock reads as a stored one.
func (c *Change) addLockClears(clears []kv.Mutation) {
	groups := slices.Collect(slices.Chunk(clears, lockClearsPerQuery))
	queries := make([]kv.Query, len(groups))
	for index, group := range groups {
		queries[index] = kv.Query{Begin: group[0].Key, End: group[len(group)-1].Key, Limit: 2 * len(group), ByteLimit: mvcc.ScanPageBytes}
	}
	results, err := c.region.Store.ReadStore(queries)
	if c.hasFailedLockRead = err != nil; err != nil {
		// Single clears need no read.
		c.AddMutations(clears...)
		return
	}
	for index, group := range groups {
		c.addClearsAround(group, results[index])
	}
}

// addClearsAround takes the first page of the stored locks from the first of clears until before the last.
func (c *Change) addClearsAround(clears []kv.Mutation, stored kv.Result) {
	start, end := 0, 0
	for _, lock := range stored.Pairs {
		for bytes.Compare(clears[end].Key, lock.Key) < 0 {
			end++
		}
		if bytes.Equal(clears[end].Key, lock.Key) {
			end++
		} else {
			c.addAdjacentClears(clears[start:end])
			start = end
		}
	}
	if !stored.More {
		end = len(clears)
	}
	c.addAdjacentClears(clears[start:end])
	c.AddMutations(clears[end:]...)
}

func (c *Change) addAdjacentClears(clears []kv.Mutation) {
	if last := len(clears) - 1; last > 1 {
		// The key after the last one can exceed the store's limit.
		c.clearRange(kv.Range{Begin: clears[0].Key, End: clears[last].Key})
		clears = clears[last:]
	}
	c.AddMutations(clears...)
}
