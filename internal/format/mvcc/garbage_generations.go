package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// generationsPerRead is how many consecutive generations one store read probes.
const generationsPerRead = 32

// CollectGenerations searches the archive and the garbage queue of span. It passes to
// collect the keys that need RemoveGarbage, and to clearRanges the store ranges that are
// garbage as a whole. Nothing may be added to the generations before that of safePoint.
//
// It must precede every other RemoveGarbage at safePoint: a head can still point to an
// expired Put, which the removal of the next Delete would expose.
//
// The generation of safePoint is only partly garbage, and is collected key by key. With
// isFrequent it is left to a later safe point, unless it fits in one page.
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
		results, err := store.ReadStore([]kv.Query{{Begin: makeGenerationKey(table, next, span.Start), End: makeGenerationPrefix(table, end, 0), Limit: 1}})
		if err != nil || len(results[0].Pairs) == 0 {
			return generations, err
		}
		storeKey := results[0].Pairs[0].Key
		if len(storeKey) <= generationBytes {
			return nil, fmt.Errorf("%w: key of %d bytes in table %q", ErrCorrupt, len(storeKey), table)
		}
		first := Generation(binary.BigEndian.Uint32(storeKey[1:]))
		var queries []kv.Query
		for next = first; next < min(end, first+generationsPerRead); next++ {
			keys := makeGenerationRange(table, next, span)
			queries = append(queries, kv.Query{Begin: keys.Begin, End: keys.End, Limit: 1})
		}
		if results, err = store.ReadStore(queries); err != nil {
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

func searchGeneration(store StoreReader, keys kv.Range, onlyIfSmall bool, safePoint uint64, collect func(keys [][]byte) error) error {
	for {
		results, err := store.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: garbageSearchPairs, ByteLimit: ScanPageBytes}})
		if err != nil || onlyIfSmall && len(results[0].Pairs) == garbageSearchPairs {
			return err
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
