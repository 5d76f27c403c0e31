package mvcc

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// minCoalescedQueries is the query count from which a range read is tried in their place.
	minCoalescedQueries = 32
	// coalescedLimitFactor is the pair count that such a read requests for each query.
	coalescedLimitFactor = 4
	// Range reads continue while an answered query costs at most this much.
	maxPairsPerAnswer = 16
	maxBytesPerAnswer = 8 << 10
)

// coalescedRead answers many short queries with range reads where their keys are dense, as
// the old versions of a scan's rows are. The store charges far more for a query than for a pair.
type coalescedRead struct {
	store   StoreReader
	queries []kv.Query
	results []kv.Result
}

// readCoalesced is store.ReadStore for queries that are disjoint and not reversed. It reads the archive last; see setHistory.
func readCoalesced(store StoreReader, queries []kv.Query) ([]kv.Result, error) {
	if len(queries) < minCoalescedQueries {
		return store.ReadStore(queries)
	}
	var archiveIndexes, otherIndexes []int
	for index, query := range queries {
		if query.Begin[0] == archiveTable {
			archiveIndexes = append(archiveIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	read := coalescedRead{store: store, queries: queries, results: make([]kv.Result, len(queries))}
	if err := read.answerQueries(otherIndexes); err != nil {
		return nil, err
	}
	return read.results, read.answerQueries(archiveIndexes)
}

// groupByPrefix sorts indexes by key, and divides them by table and by generation of the archive.
func (r *coalescedRead) groupByPrefix(indexes []int) (groups [][]int) {
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(r.queries[a].Begin, r.queries[b].Begin) })
	for len(indexes) > 0 {
		prefix, count := r.queries[indexes[0]].Begin[:1], 1
		if prefix[0] == archiveTable {
			prefix = prefix[:1+generationBytes]
		}
		for count < len(indexes) && bytes.HasPrefix(r.queries[indexes[count]].Begin, prefix) {
			count++
		}
		groups, indexes = append(groups, indexes[:count]), indexes[count:]
	}
	return groups
}

func (r *coalescedRead) answerQueries(indexes []int) error {
	var sparseIndexes []int
	for groups := r.groupByPrefix(indexes); len(groups)+len(sparseIndexes) > 0; {
		var denseGroups [][]int
		var queries []kv.Query
		for _, group := range groups {
			if len(group) < minCoalescedQueries {
				sparseIndexes = append(sparseIndexes, group...)
				continue
			}
			denseGroups, queries = append(denseGroups, group), append(queries, kv.Query{Begin: r.queries[group[0]].Begin,
				End: getQueryEnd(r.queries[group[len(group)-1]]), Limit: coalescedLimitFactor * len(group), ByteLimit: ScanPageBytes})
		}
		for _, index := range sparseIndexes {
			queries = append(queries, r.queries[index])
		}
		results, err := r.store.ReadStore(queries)
		if err != nil {
			return err
		}
		for offset, index := range sparseIndexes {
			r.results[index] = results[len(denseGroups)+offset]
		}
		groups, sparseIndexes = nil, nil
		for offset, group := range denseGroups {
			if rest, isDense := r.distributePage(group, results[offset]); isDense && len(rest) > 0 {
				groups = append(groups, rest)
			} else {
				sparseIndexes = append(sparseIndexes, rest...)
			}
		}
	}
	return nil
}

func getQueryEnd(query kv.Query) []byte {
	if query.End == nil {
		return kv.KeyAfter(query.Begin)
	}
	return query.End
}

// distributePage answers the queries of group that page covers completely, and returns the others.
func (r *coalescedRead) distributePage(group []int, page kv.Result) (rest []int, isDense bool) {
	findIndex := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(page.Pairs, key, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
		return index
	}
	for rest = group; len(rest) > 0; rest = rest[1:] {
		query := r.queries[rest[0]]
		endIndex := findIndex(getQueryEnd(query))
		if page.More && endIndex == len(page.Pairs) {
			break
		}
		result := kv.Result{Pairs: page.Pairs[findIndex(query.Begin):endIndex]}
		if query.Limit > 0 && len(result.Pairs) > query.Limit {
			result = kv.Result{Pairs: result.Pairs[:query.Limit], More: true}
		}
		r.results[rest[0]] = result
	}
	answerCount, pageBytes := len(group)-len(rest), 0
	for _, pair := range page.Pairs {
		pageBytes += len(pair.Key) + len(pair.Value)
	}
	return rest, answerCount >= minCoalescedQueries && len(page.Pairs) <= answerCount*maxPairsPerAnswer && pageBytes <= answerCount*maxBytesPerAnswer
}
