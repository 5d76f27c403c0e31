package commitlog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// A query's first patch has up to Limit+extraClearCount Clears. Each further one has twice as many, up to maxPatchClearCount.
	extraClearCount    = 16
	maxPatchClearCount = 8192
	// ReadPatched continues a page that Clears have reduced below 1/minFillDivisor of its limits.
	minFillDivisor = 8
)

// MutationSource calls visit for the mutations within a range query, in the query's order, until visit returns false.
type MutationSource func(query kv.Query, visit func(kv.Mutation) bool)

// Patch holds the first logged mutations that one query must see, in the query's order.
type Patch struct {
	// Source must be set if NeedsSource reports true. It has the same state as the source of the added mutations.
	Source MutationSource

	mutations           []kv.Mutation
	setCount, byteCount int
	maxClearCount       int
	// lastKey is the last added key if further mutations may follow it, and otherwise nil.
	lastKey []byte
}

// MakePatch returns the empty patch for Add, whose size is bounded by the limits of query.
func MakePatch(query *kv.Query) Patch {
	return Patch{maxClearCount: min(cmp.Or(query.Limit, maxPatchClearCount)+extraClearCount, maxPatchClearCount)}
}

// Add appends the next mutation within query, and reports whether the patch takes more.
func (p *Patch) Add(query *kv.Query, mutation kv.Mutation) bool {
	// append would copy a long scan's mutations several times, under the overlay's mutex.
	const minLongCount = 256
	if count := len(p.mutations); count == cap(p.mutations) && count >= minLongCount {
		p.mutations = slices.Grow(p.mutations, min(7*count, max(query.Limit-count, count)))
	}
	p.mutations = append(p.mutations, mutation)
	var isFull bool
	if mutation.Type == kv.Set {
		p.setCount, p.byteCount = p.setCount+1, p.byteCount+len(mutation.Key)+len(mutation.Value)
		isFull = p.setCount == query.Limit || p.byteCount >= cmp.Or(query.ByteLimit, pageBytes)
	} else {
		isFull = p.countClears() == p.maxClearCount
	}
	if isFull {
		p.lastKey = mutation.Key
	}
	return !isFull
}

// GetMutationCount returns the number of mutations that the patch holds.
func (p *Patch) GetMutationCount() int { return len(p.mutations) }

func (p *Patch) countClears() int { return len(p.mutations) - p.setCount }

// NeedsSource reports whether the patch ends at its bound of Clears, so that ReadPatched may need the mutations after it.
func (p *Patch) NeedsSource() bool {
	return p.lastKey != nil && p.countClears() == p.maxClearCount
}

// ReadPatched answers the queries from the tables with patches[i] applied to
// queries[i]. patches may be nil. Every call of read must use the same version. A
// point read with a patch costs no store read.
func ReadPatched(read ReadFunc, queries []kv.Query, patches []Patch) ([]kv.Result, error) {
	return ReadPatchedPages(read, queries, patches, nil)
}

// ReadPatchedPages is ReadPatched if lastKeys is nil. Otherwise it calls read at most once, so that the queries' limits
// bound its work, and a result with More can have no pair. lastKeys[i] becomes the last key that a result with More
// covers, or nil if that is the key of its last pair.
func ReadPatchedPages(read ReadFunc, queries []kv.Query, patches []Patch, lastKeys [][]byte) ([]kv.Result, error) {
	if clear(lastKeys); patches == nil {
		return read(queries)
	}
	results := make([]kv.Result, len(queries))
	// storeQueries[i] continues queries[indexes[i]].
	var storeQueries []kv.Query
	var indexes []int
	for index, query := range queries {
		if patch := &patches[index]; query.End != nil || len(patch.mutations) == 0 {
			storeQueries, indexes = append(storeQueries, patch.adjustQuery(query)), append(indexes, index)
		} else if mutation := patch.mutations[0]; mutation.Type == kv.Set {
			results[index].Pairs = []kv.Pair{{Key: mutation.Key, Value: mutation.Value}}
		}
	}
	for len(storeQueries) > 0 {
		stored, err := read(storeQueries)
		if err != nil {
			return nil, err
		}
		nextCount := 0
		for position, index := range indexes {
			patch, query, result := &patches[index], &queries[index], &results[index]
			clearCount := patch.countClears()
			lastKey := patch.apply(query, stored[position], result)
			if lastKeys != nil {
				lastKeys[index] = lastKey
			} else if lastKey != nil && patch.countClears() < clearCount && isUnderfilled(query, result.Pairs) {
				storeQueries[nextCount], indexes[nextCount] = patch.resumeQuery(*query, lastKey), index
				nextCount++
			}
		}
		storeQueries, indexes = storeQueries[:nextCount], indexes[:nextCount]
	}
	return results, nil
}

// isUnderfilled is true without a pair, because More needs one. For a caller that asks for many pairs, a short
// page would also make each later read pass the same Clears again.
func isUnderfilled(query *kv.Query, pairs []kv.Pair) bool {
	if len(pairs) >= query.Limit/minFillDivisor {
		return len(pairs) == 0
	}
	byteCount := 0
	for _, pair := range pairs {
		byteCount += len(pair.Key) + len(pair.Value)
	}
	return byteCount <= cmp.Or(query.ByteLimit, pageBytes)/minFillDivisor
}

// resumeQuery returns the store's query for the keys of query after lastKey. It refills a patch that ends at lastKey.
func (p *Patch) resumeQuery(query kv.Query, lastKey []byte) kv.Query {
	if query.Reverse {
		query.End = lastKey
	} else {
		query.Begin = kv.KeyAfter(lastKey)
	}
	if len(p.mutations) == 0 && p.lastKey != nil {
		next := &Patch{Source: p.Source, maxClearCount: min(2*p.maxClearCount, maxPatchClearCount)}
		p.Source(query, func(mutation kv.Mutation) bool { return next.Add(&query, mutation) })
		*p = *next
	}
	return p.adjustQuery(query)
}

// adjustQuery ends query where the patch ends, and makes room for the pairs that it clears.
func (p *Patch) adjustQuery(query kv.Query) kv.Query {
	if query.Limit > 0 {
		query.Limit += p.countClears()
	}
	if p.lastKey != nil && query.Reverse {
		query.Begin = p.lastKey
	} else if p.lastKey != nil {
		query.End = kv.KeyAfter(p.lastKey)
	}
	return query
}

// apply appends to result a page of the store, merged with the mutations that it covers, and consumes those.
// It returns the last key that result covers, or nil if result is complete or cannot be extended.
func (p *Patch) apply(query *kv.Query, stored kv.Result, result *kv.Result) (lastKey []byte) {
	if len(p.mutations) == 0 && len(result.Pairs) == 0 && (query.Limit == 0 || len(stored.Pairs) <= query.Limit) {
		*result = stored
		return nil
	}
	pairs, rest := slices.Grow(result.Pairs, len(stored.Pairs)+p.setCount), stored.Pairs
	for len(p.mutations) > 0 && (len(rest) > 0 || !stored.More) {
		// order is negative if the mutation comes first.
		mutation, order := p.mutations[0], -1
		if len(rest) > 0 {
			if order = bytes.Compare(mutation.Key, rest[0].Key); query.Reverse {
				order = -order
			}
		}
		if order > 0 {
			pairs = append(pairs, rest[0])
		} else if p.mutations = p.mutations[1:]; mutation.Type == kv.Set {
			pairs, p.setCount = append(pairs, kv.Pair{Key: mutation.Key, Value: mutation.Value}), p.setCount-1
		}
		if order >= 0 {
			rest = rest[1:]
		}
	}
	if pairs = append(pairs, rest...); query.Limit > 0 && len(pairs) > query.Limit {
		*result = kv.Result{Pairs: pairs[:query.Limit], More: true}
		return nil
	}
	if lastKey = p.lastKey; stored.More {
		lastKey = stored.Pairs[len(stored.Pairs)-1].Key
	}
	*result = kv.Result{Pairs: pairs, More: lastKey != nil}
	return lastKey
}
