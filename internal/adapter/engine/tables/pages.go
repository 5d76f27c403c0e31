package tables

import (
	"errors"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// DefaultPageRows is the row limit of a scan's first page, if the scan's length is unknown.
const DefaultPageRows = 256

// Page is one step of a scan. The caller sets all fields but Heads. A read shortens Span to the keys that it
// has covered. Among deleted keys it can return no row, although IsLast is false.
type Page struct {
	Span      mvcc.Span
	IsReverse bool
	// IsLast means that Span still reaches the end of the scan.
	IsLast bool
	// NeedsHeads and NeedsLocks select what is read. Without NeedsLocks, the caller supplies Locks.
	NeedsHeads, NeedsLocks bool
	RowLimit               int
	// SkipsCorruptLocks omits a lost or damaged lock. Otherwise the page ends before it, and the page that starts at it fails.
	SkipsCorruptLocks bool

	// Heads pairs row keys with encoded heads. Heads and Locks are in scan order, and Locks can extend past Span.
	Heads []kv.Pair
	Locks []locktable.KeyLock
}

// EndAt ends the page at key, which is included or left to the next page.
func (p *Page) EndAt(key []byte, isIncluded bool) {
	if isIncluded != p.IsReverse {
		key = kv.KeyAfter(key)
	}
	if p.IsReverse {
		p.Span = p.Span.Intersect(mvcc.Span{Start: key})
	} else if len(key) > 0 {
		p.Span = p.Span.Intersect(mvcc.Span{End: key})
	} else {
		// An empty end is unbounded, so an empty page needs other bounds.
		p.Span = mvcc.Span{Start: []byte{0}, End: []byte{0}}
	}
	p.IsLast = false
}

// ReadPage reads one page, from the cache of scans if possible.
func (r *Reader) ReadPage(p *Page) error {
	queries := r.appendQueries(make([]kv.Query, 0, 2), p)
	if len(queries) == 0 {
		return nil
	}
	pages := r.tables.pages
	if r.BypassesMemory || r.ReadsLatest || !p.NeedsHeads {
		pages = nil
	}
	version := r.tables.store.Versions.Latest.Load()
	var lastKeys [2][]byte
	results, err := r.readThrough(pages, queries, lastKeys[:])
	if err == nil {
		_, err = r.fillPage(p, results, lastKeys[:], version)
	}
	return err
}

// ReadPages reads pages in one batch. Either all of them need their heads, or none.
func (r *Reader) ReadPages(pages []*Page) error {
	var queries []kv.Query
	for _, p := range pages {
		queries = r.appendQueries(queries, p)
	}
	version := r.tables.store.Versions.Latest.Load()
	if len(queries) == 0 {
		return nil
	}
	lastKeys := make([][]byte, len(queries))
	results, err := r.readBatch(queries, lastKeys)
	for index := 0; err == nil && index < len(pages); index++ {
		results, err = r.fillPage(pages[index], results, lastKeys[len(queries)-len(results):], version)
	}
	return err
}

func (r *Reader) appendQueries(queries []kv.Query, p *Page) []kv.Query {
	addQuery := func(keys kv.Range) {
		queries = append(queries, kv.Query{Begin: keys.Begin, End: keys.End, Limit: p.RowLimit, ByteLimit: mvcc.ScanPageBytes, Reverse: p.IsReverse})
	}
	if p.NeedsHeads {
		addQuery(mvcc.HeadRange(r.Keyspace, p.Span))
	}
	if p.NeedsLocks {
		addQuery(mvcc.LockRange(p.Span))
	}
	return queries
}

// fillPage consumes the results of the page's queries, and returns the rest. version was the latest before the read.
func (r *Reader) fillPage(p *Page, results []kv.Result, lastKeys [][]byte, version kv.Version) (rest []kv.Result, err error) {
	takePairs := func() []kv.Pair {
		result := results[0]
		if lastKey := getLastKey(result, lastKeys[0]); lastKey != nil {
			p.EndAt(mvcc.UserKey(lastKey), true)
		}
		for index := range result.Pairs {
			result.Pairs[index].Key = mvcc.UserKey(result.Pairs[index].Key)
		}
		results, lastKeys = results[1:], lastKeys[1:]
		return result.Pairs
	}
	if p.NeedsHeads {
		p.Heads = takePairs()
	}
	if p.NeedsLocks {
		for _, pair := range takePairs() {
			lock, err := r.decodeLock(pair.Key, pair.Value, version)
			if errors.Is(err, mvcc.ErrCorrupt) {
				if p.SkipsCorruptLocks {
					continue
				} else if p.EndAt(pair.Key, false); !p.Span.IsEmpty() {
					break
				}
			}
			if err != nil {
				return nil, err
			}
			p.Locks = append(p.Locks, locktable.KeyLock{Key: pair.Key, Lock: lock})
		}
	}
	for len(p.Heads) > 0 && !p.Span.Contains(p.Heads[len(p.Heads)-1].Key) {
		p.Heads = p.Heads[:len(p.Heads)-1]
	}
	return results, nil
}

// HasRows reports whether a key of span has a lock, a record or a value.
func (r *Reader) HasRows(keyspace mvcc.Keyspace, span mvcc.Span) (bool, error) {
	var queries []kv.Query
	for _, keys := range mvcc.DataRanges(keyspace, span) {
		queries = append(queries, kv.Query{Begin: keys.Begin, End: keys.End, Limit: 1})
	}
	results, err := r.ReadStore(queries)
	return slices.ContainsFunc(results, func(result kv.Result) bool { return len(result.Pairs) > 0 }), err
}
