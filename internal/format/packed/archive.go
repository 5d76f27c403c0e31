package packed

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The archive has a range of keys for each generation and region, so no Directory lists its segments, and no split
// cuts them. A segment that spans a region's bound can therefore not change, and plain keys override the runs.

// isArchiveQuery reports whether query lies within one generation of the archive. Others see only its plain keys.
func isArchiveQuery(query kv.Query) bool {
	if !segment.IsArchiveKey(query.Begin) || query.Reverse {
		return false
	}
	return query.End == nil || bytes.Compare(query.Begin, query.End) < 0 && bytes.Compare(query.End, segment.GetGenerationKeys(query.Begin).End) <= 0
}

func getQueryKeys(query kv.Query) kv.Range {
	if query.End == nil {
		return kv.KeyRange(query.Begin)
	}
	return kv.Range{Begin: query.Begin, End: query.End}
}

// readWithArchive reads the plain keys and the manifests of all generations in one round trip, and then the runs.
func (s Source) readWithArchive(read ReadFunc, queries []kv.Query) ([]kv.Result, error) {
	var generations []kv.Range
	for _, query := range queries {
		if !isArchiveQuery(query) {
			continue
		}
		index, isFound := slices.BinarySearchFunc(generations, segment.GetGenerationKeys(query.Begin), func(keys, generation kv.Range) int {
			if generation.Contains(keys.Begin) {
				return 0
			}
			return bytes.Compare(keys.Begin, generation.Begin)
		})
		if isFound {
			generations[index] = enclose(generations[index], getQueryKeys(query))
		} else {
			generations = slices.Insert(generations, index, getQueryKeys(query))
		}
	}
	extended := slices.Clip(queries)
	for _, keys := range generations {
		extended = append(extended, segment.MakeOverlapQueries(keys)...)
	}
	results, err := s.readTables(read, extended)
	if err != nil {
		return nil, err
	}
	// results have the plain keys, so the gaps count as empty.
	layout := &Layout{Ranges: []kv.Range{kv.PrefixRange([]byte{segment.ArchiveTable})}, IsPacked: true}
	for index, keys := range generations {
		manifests, err := segment.FinishManifests(read, keys, results[len(queries)+index*segment.OverlapQueryCount:])
		if err != nil {
			return nil, err
		}
		layout.Manifests = append(layout.Manifests, manifests...)
	}
	err = s.addArchivedRuns(read, layout, queries, results)
	if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged {
		// Its keys are those of one generation, and so name no span of rows.
		err = damage.Cause
	}
	return results[:len(queries)], err
}

// addArchivedRuns completes the plain results of the queries on the archive.
func (s Source) addArchivedRuns(read ReadFunc, layout *Layout, queries []kv.Query, results []kv.Result) error {
	var packedQueries []kv.Query
	var indexes []int
	for index, query := range queries {
		isOverridden := query.End == nil && len(results[index].Pairs) > 0
		if isArchiveQuery(query) && !isOverridden && len(segment.Select(layout.Manifests, getQueryKeys(query))) > 0 {
			packedQueries, indexes = append(packedQueries, query), append(indexes, index)
		}
	}
	r := reader{fetcher: fetcher{cache: s.Cache, observer: s.Observer}, layout: layout}
	packedResults, err := r.answerQueries(read, packedQueries)
	for position, result := range packedResults {
		results[indexes[position]] = mergeResults(results[indexes[position]], result, packedQueries[position].Limit)
	}
	return err
}

// mergeResults joins two ascending results of one query. Of equal keys it keeps the pair of newer.
func mergeResults(newer, older kv.Result, limit int) (merged kv.Result) {
	merged.Pairs = make([]kv.Pair, 0, len(newer.Pairs)+len(older.Pairs))
	for len(newer.Pairs)+len(older.Pairs) > 0 && (len(newer.Pairs) > 0 || !newer.More) && (len(older.Pairs) > 0 || !older.More) {
		if limit > 0 && len(merged.Pairs) == limit {
			break
		}
		order := len(older.Pairs) - len(newer.Pairs)
		if len(newer.Pairs) > 0 && len(older.Pairs) > 0 {
			order = bytes.Compare(newer.Pairs[0].Key, older.Pairs[0].Key)
		}
		if order <= 0 {
			merged.Pairs, newer.Pairs = append(merged.Pairs, newer.Pairs[0]), newer.Pairs[1:]
		} else {
			merged.Pairs = append(merged.Pairs, older.Pairs[0])
		}
		if order >= 0 {
			older.Pairs = older.Pairs[1:]
		}
	}
	merged.More = newer.More || older.More || len(newer.Pairs)+len(older.Pairs) > 0
	return merged
}
