package commitlog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Patch holds the logged mutations that one query must see, in the query's order.
type Patch struct {
	mutations           []kv.Mutation
	setCount, byteCount int
	// isTruncated means that further mutations may follow the last, which is a Set.
	isTruncated bool
}

// Add appends the next mutation within query, and reports whether the query needs more.
func (p *Patch) Add(query *kv.Query, mutation kv.Mutation) bool {
	// append would copy a long scan's mutations several times, under the overlay's mutex.
	const minLongCount = 256
	if count := len(p.mutations); count == cap(p.mutations) && count >= minLongCount {
		p.mutations = slices.Grow(p.mutations, min(7*count, max(query.Limit-count, count)))
	}
	if p.mutations = append(p.mutations, mutation); mutation.Type == kv.Set {
		p.setCount, p.byteCount = p.setCount+1, p.byteCount+len(mutation.Key)+len(mutation.Value)
		p.isTruncated = p.setCount == query.Limit || p.byteCount >= cmp.Or(query.ByteLimit, pageBytes)
	}
	return !p.isTruncated
}

// ReadPatched answers the queries from the tables with patches[i] applied to
// queries[i]. patches may be nil. Every call of read must use the same version. A
// point read with a patch costs no store read.
func ReadPatched(read ReadFunc, queries []kv.Query, patches []Patch) ([]kv.Result, error) {
	if patches == nil {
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
			results[index] = patches[index].apply(&queries[index], stored[position])
			if results[index].More && len(results[index].Pairs) == 0 {
				// The patch has cleared the whole page, and More needs a pair.
				next := storeQueries[position]
				next.Limit = 0
				next, _ = next.Resume(stored[position])
				next.Limit = storeQueries[position].Limit
				storeQueries[nextCount], indexes[nextCount] = next, index
				nextCount++
			}
		}
		storeQueries, indexes = storeQueries[:nextCount], indexes[:nextCount]
	}
	return results, nil
}

// adjustQuery ends query where the patch ends, and makes room for the pairs that it clears.
func (p *Patch) adjustQuery(query kv.Query) kv.Query {
	if query.Limit > 0 {
		query.Limit += len(p.mutations) - p.setCount
	}
	if p.isTruncated {
		if lastKey := p.mutations[len(p.mutations)-1].Key; query.Reverse {
			query.Begin = lastKey
		} else {
			query.End = kv.KeyAfter(lastKey)
		}
	}
	return query
}

// apply merges a page of the store with the mutations that it covers, and consumes those.
func (p *Patch) apply(query *kv.Query, stored kv.Result) kv.Result {
	if len(p.mutations) == 0 {
		return stored
	}
	pairs, rest := make([]kv.Pair, 0, len(stored.Pairs)+p.setCount), stored.Pairs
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
			pairs = append(pairs, kv.Pair{Key: mutation.Key, Value: mutation.Value})
		}
		if order >= 0 {
			rest = rest[1:]
		}
	}
	if pairs = append(pairs, rest...); query.Limit > 0 && len(pairs) > query.Limit {
		return kv.Result{Pairs: pairs[:query.Limit], More: true}
	}
	return kv.Result{Pairs: pairs, More: stored.More || p.isTruncated}
}
