package tables

import (
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The chunks of a value are named by its head, so a cold read of a wide row would take two round trips. In a region
// whose recent cold reads went on to chunks, the read of a head therefore also fetches its key's last chunks into the cache.
// See journal/wide-rows.md.
const (
	maxReadAheadKeys = 16
	// A region's score rises with each cold read that used chunks, and falls with each other.
	minReadAheadScore, maxReadAheadScore = 3, 4
)

// chunkState is one reader's use of chunks.
type chunkState struct {
	// readAhead joins the next store read.
	readAhead []kv.Query
	// hasReadHeads means that a store read could have taken readAhead.
	isLoadingHeads, hasReadHeads bool
	hitCount, missCount          int
}

// CopyChunk implements mvcc.ChunkCache.
func (r *Reader) CopyChunk(target, key []byte) (isCached bool) {
	if isCached = r.tables.chunks.CopyTo(target, key); isCached {
		r.chunks.hitCount++
	} else {
		r.chunks.missCount++
	}
	return isCached
}

// AddChunk implements mvcc.ChunkCache.
func (r *Reader) AddChunk(key, chunk []byte) {
	if r.Purpose != ForBackground && r.CacheFill == FillAll {
		r.tables.chunks.Put(key, chunk)
	}
}

// planReadAhead precedes the read of the heads of states. endReadAhead follows it.
func (r *Reader) planReadAhead(states []*mvcc.KeyState) {
	r.chunks.isLoadingHeads = r.LimitsValues && r.CacheFill == FillAll && r.tables.chunks != nil && len(states) <= maxReadAheadKeys
	if r.chunks.isLoadingHeads && r.region.readAheadScore.Load() >= minReadAheadScore {
		for _, state := range states {
			r.chunks.readAhead = append(r.chunks.readAhead, mvcc.MakeLastChunksQuery(r.Keyspace, state.Key))
		}
	}
}

func (r *Reader) endReadAhead() {
	r.chunks.readAhead, r.chunks.isLoadingHeads = nil, false
}

// takeReadAhead returns the queries of a store read, to which it may have added some for keepReadAhead.
func (r *Reader) takeReadAhead(queries []kv.Query) []kv.Query {
	c := &r.chunks
	if c.hasReadHeads = c.hasReadHeads || c.isLoadingHeads; len(c.readAhead) > 0 {
		queries, c.readAhead = slices.Concat(queries, c.readAhead), nil
	}
	return queries
}

// keepReadAhead caches the results after the first queryCount, and returns those.
func (r *Reader) keepReadAhead(results []kv.Result, queryCount int) []kv.Result {
	for _, result := range results[queryCount:] {
		for _, pair := range result.Pairs {
			r.AddChunk(pair.Key, pair.Value)
		}
	}
	return results[:queryCount]
}

// recordChunkUse ends a command. The score tolerates lost updates.
func (r *Reader) recordChunkUse() {
	c := &r.chunks
	addCount(chunkCacheHits, c.hitCount)
	addCount(chunkCacheMisses, c.missCount)
	if !c.hasReadHeads {
		return
	}
	if score := r.region.readAheadScore.Load(); c.hitCount+c.missCount > 0 && score < maxReadAheadScore {
		r.region.readAheadScore.Store(score + 1)
	} else if c.hitCount+c.missCount == 0 && score > 0 {
		r.region.readAheadScore.Store(score - 1)
	}
}

// isChunkRead reports whether query can use an older version than the latest, because any version that has a chunk gives its content.
func isChunkRead(query *kv.Query) bool {
	return query.End == nil && mvcc.IsChunkKey(query.Begin)
}

func lacksChunk(queries []kv.Query, results []kv.Result) bool {
	for index := range queries {
		if len(results[index].Pairs) == 0 && isChunkRead(&queries[index]) {
			return true
		}
	}
	return false
}
