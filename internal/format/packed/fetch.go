package packed

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxQueryValueCount blocks fit one reply of FoundationDB. More are read by concurrent queries.
const maxQueryValueCount = 16

// A read decodes up to maxBorrowedCount blocks that the cache does not take in the memory of blockPool.
// A longer one would gain nothing, because it must copy their rows.
const maxBorrowedCount = 16

var blockPool = sync.Pool{New: func() any { return new(block.Block) }}

// fetcher collects what the queries of one read lack, and fetches all of it in one round trip.
type fetcher struct {
	cache    *Cache
	observer Observer
	// isBackground leaves the cached blocks as they are.
	isBackground bool

	// plainQueries are sent as they are, and plainResults answer those of the last round.
	plainQueries []kv.Query
	plainResults []kv.Result
	requests     []request
	// runs has the indexes of all rounds and blocks the blocks of the last, so that a read ends whatever the cache evicts.
	runs   map[string]*cachedRun
	blocks map[blockID]*block.Block
	// borrowed are the blocks from blockPool. No result may alias them.
	borrowed []*block.Block
}

// returnBlocks ends the read.
func (f *fetcher) returnBlocks() {
	for _, rows := range f.borrowed {
		blockPool.Put(rows)
	}
	f.borrowed, f.blocks = nil, nil
}

type blockID struct {
	run        *cachedRun
	blockIndex int
}

// request asks for a block, or for the index if blockID.run is nil.
type request struct {
	blockID
	manifest *segment.Manifest
	stored   *sortedrun.Run
	extent   sortedrun.Extent
}

// addPlainQuery returns the index of the query's result in plainResults after the next round.
func (f *fetcher) addPlainQuery(query kv.Query) int {
	f.plainQueries = append(f.plainQueries, query)
	return len(f.plainQueries) - 1
}

// getRun returns the run with its index, or else requests that and returns nil.
func (f *fetcher) getRun(manifest *segment.Manifest, stored *sortedrun.Run) *cachedRun {
	if run := f.runs[string(stored.Prefix)]; run != nil {
		return run
	} else if run = f.cache.findRun(stored.Prefix); run != nil {
		return run
	} else if stored.BlockValueCount < stored.ValueCount {
		f.requests = append(f.requests, request{manifest: manifest, stored: stored, extent: stored.GetIndexExtent()})
		return nil
	}
	index, _ := stored.DecodeIndex(nil) // A run of one block has no stored index that could be damaged.
	return f.addRun(stored, index)
}

func (f *fetcher) addRun(stored *sortedrun.Run, index *sortedrun.Index) *cachedRun {
	if f.runs == nil {
		f.runs = map[string]*cachedRun{}
	}
	run := f.cache.addIndex(stored.Prefix, index)
	f.runs[run.prefix] = run
	return run
}

// findBlock returns nil unless the block is in memory.
func (f *fetcher) findBlock(id blockID) *block.Block {
	if rows := f.blocks[id]; rows != nil {
		return rows
	}
	cached := id.run.blocks[id.blockIndex].Load()
	if cached == nil {
		return nil
	} else if !f.isBackground {
		cached.markUsed()
	}
	return cached.rows
}

func (f *fetcher) requestBlock(manifest *segment.Manifest, stored *sortedrun.Run, id blockID) {
	f.requests = append(f.requests, request{blockID: id, manifest: manifest, stored: stored, extent: id.run.index.GetInfo(id.blockIndex).Extent})
}

func (f *fetcher) hasRequests() bool { return len(f.plainQueries)+len(f.requests) > 0 }

// runRound fetches all that was requested since the last round.
func (f *fetcher) runRound(read ReadFunc) error {
	slices.SortFunc(f.requests, func(a, b request) int {
		return cmp.Or(bytes.Compare(a.stored.Prefix, b.stored.Prefix), a.extent.Start-b.extent.Start)
	})
	requests := slices.CompactFunc(f.requests, func(a, b request) bool {
		return a.extent == b.extent && bytes.Equal(a.stored.Prefix, b.stored.Prefix)
	})
	queries, plainCount := f.plainQueries, len(f.plainQueries)
	f.plainQueries, f.requests = nil, requests[:0]
	for rest := requests; len(rest) > 0; {
		count := countAdjacent(rest)
		queries, rest = append(queries, rest[0].stored.MakeQuery(sortedrun.Extent{Start: rest[0].extent.Start, End: rest[count-1].extent.End})), rest[count:]
	}
	results, err := read(queries)
	if err == nil {
		err = completeResults(read, queries[plainCount:], results[plainCount:])
	}
	if err != nil {
		return err
	}
	f.plainResults = results[:plainCount]
	if clear(f.blocks); f.observer != nil {
		indexCount := countIndexRequests(requests)
		f.observer.OnFetch(indexCount, len(requests)-indexCount)
	}
	canBorrow := !f.isBackground && len(f.borrowed)+len(requests) <= maxBorrowedCount
	for _, result := range results[plainCount:] {
		count, pairs := countAdjacent(requests), result.Pairs
		for _, r := range requests[:count] {
			if err := f.decodeRequest(r, pairs, canBorrow); err != nil {
				return locateDamage(r.manifest.Keys, err)
			}
			pairs = pairs[r.extent.End-r.extent.Start:]
		}
		requests = requests[count:]
	}
	return nil
}

func countIndexRequests(requests []request) (count int) {
	for _, r := range requests {
		if r.run == nil {
			count++
		}
	}
	return count
}

// countAdjacent returns how many of the first requests share a query.
func countAdjacent(requests []request) int {
	count := 1
	for ; count < len(requests); count++ {
		if next := &requests[count]; next.extent.Start != requests[count-1].extent.End ||
			next.extent.End-requests[0].extent.Start > maxQueryValueCount || !bytes.Equal(next.stored.Prefix, requests[0].stored.Prefix) {
			break
		}
	}
	return count
}

// completeResults continues each query that the store has ended before its Limit or its end.
func completeResults(read ReadFunc, queries []kv.Query, results []kv.Result) error {
	for {
		var resumed []kv.Query
		var indexes []int
		for index, query := range queries {
			if next, hasNext := query.Resume(results[index]); hasNext {
				resumed, indexes = append(resumed, next), append(indexes, index)
			}
		}
		if len(resumed) == 0 {
			return nil
		}
		continued, err := read(resumed)
		if err != nil {
			return err
		}
		for position, index := range indexes {
			results[index] = kv.Result{Pairs: append(results[index].Pairs, continued[position].Pairs...), More: continued[position].More}
		}
	}
}

func (f *fetcher) decodeRequest(r request, pairs []kv.Pair, canBorrow bool) error {
	if r.run == nil {
		index, err := r.stored.DecodeIndex(pairs)
		if err == nil {
			f.addRun(r.stored, index)
		}
		return err
	}
	var rows *block.Block
	isBorrowed := canBorrow && !f.cache.admitBlock(r.blockID)
	if isBorrowed {
		rows, _ = blockPool.Get().(*block.Block)
		f.borrowed = append(f.borrowed, rows)
	} else {
		rows = &block.Block{}
	}
	if err := r.stored.DecodeBlockInto(rows, r.extent, pairs); err != nil {
		return err
	}
	if f.blocks == nil {
		f.blocks = map[blockID]*block.Block{}
	}
	if f.blocks[r.blockID] = rows; !f.isBackground && !isBorrowed {
		f.cache.addBlock(r.run, r.blockIndex, rows, false)
	}
	return nil
}
