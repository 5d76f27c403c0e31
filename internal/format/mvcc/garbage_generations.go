package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// generationsPerRead is how many consecutive generations one store read probes.
	generationsPerRead = 32
	// maxSmallGenerationPairs bounds what a frequent collection removes key by key although a range clear would soon do so.
	// A large cluster has about a hundred old versions for each region and generation.
	maxSmallGenerationPairs = 32
)

// CollectGenerations searches the archive and the garbage queue of span. It passes to
// collect the keys that need RemoveGarbage, and to clearRanges the store ranges that are
// garbage as a whole. Nothing may be added to the generations before that of safePoint.
//
// It must precede every other RemoveGarbage at safePoint: a head can still point to an
// expired Put, which the removal of the next Delete would expose.
//
// The generation of safePoint is only partly garbage, and is collected key by key. With
// isFrequent it is left to a later safe point, unless it is small.
func CollectGenerations(
	store StoreReader, span Span, safePoint uint64, isFrequent bool, collect func(keys [][]byte) error, clearRanges func([]kv.Range) error,
) error {
	current := GetGeneration(safePoint)
	for _, table := range [...]byte{archiveTable, queueTable} {
		generations, err := listGenerations(store, table, span, current+1)
		var expired []kv.Range
		for _, generation := range generations {
			if keys := makeGenerationRange(table, generation, span); generation < current {
				if expired = append(expired, keys); err == nil && table == queueTable {
					err = searchGeneration(store, keys, false, safePoint, collect)
				}
			}
		}
		if err == nil && len(expired) > 0 {
			err = clearRanges(expired)
		}
		if err == nil && slices.Contains(generations, current) {
			err = searchGeneration(store, makeGenerationRange(table, current, span), isFrequent, safePoint, collect)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listGenerations returns the generations below end in which table has a key of span.
func listGenerations(store StoreReader, table byte, span Span, end Generation) (generations []Generation, err error) {
	for next := Generation(0); next < end; {
		first, err := findGeneration(store, table, span, next, end)
		if err != nil || first == end {
			return generations, err
		}
		var queries []kv.Query
		for next = first; next < min(end, first+generationsPerRead); next++ {
			keys := makeGenerationRange(table, next, span)
			queries = append(queries, kv.Query{Begin: keys.Begin, End: keys.End, Limit: 1})
		}
		results, err := store.ReadStore(queries)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			if len(result.Pairs) > 0 {
				generations = append(generations, first+Generation(index))
			}
		}
	}
	return generations, nil
}

// findGeneration returns the first generation from start on in which table may have a key of span, or end.
func findGeneration(store StoreReader, table byte, span Span, start, end Generation) (Generation, error) {
	keys := kv.Range{Begin: makeGenerationKey(table, start, span.Start), End: makeGenerationPrefix(table, end, 0)}
	queries := []kv.Query{{Begin: keys.Begin, End: keys.End, Limit: 1}}
	if table == archiveTable {
		// A query of several generations sees no runs, and a segment can start below span.
		queries = append(queries, segment.MakeQuery(kv.Range{Begin: makeGenerationPrefix(table, start, 0), End: keys.End}))
		queries[1].Limit = 1
	}
	results, err := store.ReadStore(queries)
	for index := 0; err == nil && index < len(results); index++ {
		if len(results[index].Pairs) == 0 {
			continue
		}
		storeKey := results[index].Pairs[0].Key
		if index > 0 {
			storeKey, _, err = segment.ParseKey(storeKey)
		}
		if len(storeKey) <= generationBytes {
			return 0, fmt.Errorf("%w: key of %d bytes in table %q", ErrCorrupt, len(storeKey), table)
		}
		end = min(end, Generation(binary.BigEndian.Uint32(storeKey[1:])))
	}
	return end, err
}

// ListGenerationClears returns the mutations that remove keys, which CollectGenerations has passed to clearRanges.
// They remove a segment that spans a bound of keys as a whole, since all of its generation is garbage.
func ListGenerationClears(store StoreReader, keys kv.Range) ([]kv.Mutation, error) {
	mutations := []kv.Mutation{clearRange(keys)}
	if keys.Begin[0] != archiveTable {
		return mutations, nil
	}
	manifests, err := segment.ReadManifests(store.ReadStore, keys)
	if err != nil || len(manifests) == 0 {
		return mutations, err
	}
	if begin := manifests[0].Keys.Begin; !keys.Contains(begin) {
		mutations = append(mutations, segment.ListClears(kv.KeyRange(begin))...)
	}
	return append(mutations, segment.ListClears(keys)...), nil
}

func searchGeneration(store StoreReader, keys kv.Range, onlyIfSmall bool, safePoint uint64, collect func(keys [][]byte) error) error {
	limit := garbageSearchPairs
	if onlyIfSmall {
		limit = maxSmallGenerationPairs
	}
	// A page can end before its limit.
	for pairCount := 0; ; {
		results, err := store.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: limit, ByteLimit: ScanPageBytes}})
		if err != nil {
			return err
		} else if pairCount += len(results[0].Pairs); onlyIfSmall && pairCount >= limit {
			return nil
		}
		var candidates [][]byte
		for _, pair := range results[0].Pairs {
			key, suffix, err := parseEncodedKey(pair.Key)
			if err != nil {
				return err
			}
			if d := newDecoder(suffix); len(suffix) == 0 || ^d.ReadBigEndian() <= safePoint {
				candidates = append(candidates, key)
			}
			keys.Begin = pair.Key
		}
		if err := collect(slices.CompactFunc(candidates, bytes.Equal)); err != nil || !results[0].More {
			return err
		}
		keys.Begin = kv.KeyAfter(keys.Begin)
	}
}
