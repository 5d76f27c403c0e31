package main

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// deltaLayout is blocks with deltas: a head overrides its block. The blocks lie among the heads, or in their own table.
type deltaLayout struct {
	config *layoutConfig
	bounds kv.Range
	base   blockList
	// heads has the keys of the stored heads, without values. It stands for a counter for each span and a filter.
	heads []kv.Pair
}

func (l deltaLayout) isInterleaved() bool { return bytes.Equal(l.base.prefix, headPrefix) }

// getMergeScale returns blockInfo.mergeScale for the blocks that sweep writes. The import is sweep 0.
func getMergeScale(sweep uint32) float64 {
	if sweep == 0 {
		return 1 - rand.Float64()
	}
	return 1
}

// mergeSpan is the blocks [first, end) of a base, which hold keys.
type mergeSpan struct {
	first, end int
	keys       kv.Range
}

// selectSpans returns the spans in which heads exceed the configured share of the rows. It joins adjacent ones.
func (l deltaLayout) selectSpans(heads []kv.Pair) (spans []mergeSpan) {
	blocks, begin := l.base.blocks, l.bounds.Begin
	for first := 0; first < len(blocks); first += l.config.spanBlockCount {
		end, rowCount := min(first+l.config.spanBlockCount, len(blocks)), 0
		for _, block := range blocks[first:end] {
			rowCount += block.rowCount
		}
		keys := kv.Range{Begin: begin, End: append(bytes.Clone(blocks[end-1].lastKey), 1)}
		if begin = keys.End; float64(len(selectPairs(heads, keys))) <= l.config.mergeShare*blocks[first].mergeScale*float64(rowCount) {
			continue
		}
		if last := len(spans) - 1; last >= 0 && spans[last].end == first {
			spans[last].end, spans[last].keys.End = end, keys.End
		} else {
			spans = append(spans, mergeSpan{first, end, keys})
		}
	}
	return spans
}

func (l deltaLayout) applyUpdates(r *reader, sweep uint32, updates []kv.Pair) (layout, []kv.Mutation) {
	updates, tail := l.base.splitTail(updates)
	updatedKeys := make([]kv.Pair, len(updates))
	for index, update := range updates {
		updatedKeys[index].Key = update.Key
	}
	heads := mergePairs(l.heads, updatedKeys)
	next := deltaLayout{config: l.config, bounds: l.bounds, base: blockList{prefix: l.base.prefix}}
	var mutations []kv.Mutation
	unmerged, firstKept := l.bounds, 0
	keepUntil := func(endKey []byte, endIndex int) {
		kept := kv.Range{Begin: unmerged.Begin, End: endKey}
		next.base.blocks = append(next.base.blocks, l.base.blocks[firstKept:endIndex]...)
		next.heads = append(next.heads, selectPairs(heads, kept)...)
		mutations = appendSets(mutations, headPrefix, selectPairs(updates, kept))
	}
	for spans := range slices.Chunk(l.selectSpans(heads), 16) {
		var queries []kv.Query
		queryEnds := make([]int, len(spans))
		for index, span := range spans {
			queries = append(queries, newRangeQuery(l.base.prefix, span.keys))
			if !l.isInterleaved() && len(selectPairs(l.heads, span.keys)) > 0 {
				queries = append(queries, newRangeQuery(headPrefix, span.keys))
			}
			queryEnds[index] = len(queries)
		}
		results, queryIndex := r.readQueries(queries...), 0
		for index, span := range spans {
			keepUntil(span.keys.Begin, span.first)
			var stored []kv.Pair
			for ; queryIndex < queryEnds[index]; queryIndex++ {
				stored, mutations = append(stored, results[queryIndex]...), append(mutations, newRangeClear(queries[queryIndex]))
			}
			rows := removeDeletes(mergePairs(r.decodeStored(stored, span.keys), selectPairs(updates, span.keys)))
			mutations = append(mutations, next.base.appendBlocks(rows, l.config.blockBytes, 1)...)
			unmerged.Begin, firstKept = span.keys.End, span.end
		}
	}
	keepUntil(unmerged.End, len(l.base.blocks))
	firstTail := len(next.base.blocks)
	mutations = append(mutations, next.base.appendBlocks(removeDeletes(tail), l.config.blockBytes, 1)...)
	for index := firstTail; index < len(next.base.blocks); index++ {
		next.base.blocks[index].mergeScale = getMergeScale(sweep)
	}
	return next, mutations
}

func (l deltaLayout) getRow(r *reader, key []byte) []kv.Pair {
	headQuery, keys := kv.Query{Begin: slices.Concat(headPrefix, key)}, kv.KeyRange(key)
	seekQuery := newRangeQuery(l.base.prefix, kv.Range{Begin: key, End: l.bounds.End})
	seekQuery.Limit = 1
	blockIndex := l.base.findBlock(key)
	if blockIndex == len(l.base.blocks) {
		return nil
	}
	blockQuery := kv.Query{Begin: l.base.encodeStoreKey(l.base.blocks[blockIndex].lastKey)}
	_, hasHead := findPairIndex(l.heads, key)
	var queries []kv.Query
	switch lookup := l.config.lookup; {
	case lookup == "filter" && hasHead:
		queries = []kv.Query{headQuery}
	case lookup == "filter":
		queries = []kv.Query{blockQuery}
	case lookup == "index":
		queries = []kv.Query{headQuery, blockQuery}
	case l.isInterleaved():
		// Without an index, the read continues over other keys' heads until it meets the key or a block.
		for seekQuery.Limit = 2; ; seekQuery.Limit *= 4 {
			stored := r.readQueries(seekQuery)[0]
			isFinal := func(pair kv.Pair) bool { return pair.Value[0] == blockKind || bytes.Equal(pair.Key[1:], key) }
			if index := slices.IndexFunc(stored, isFinal); index >= 0 || len(stored) == 0 {
				return r.decodeStored(stored[:index+1], keys)
			}
			seekQuery.Begin = kv.KeyAfter(stored[len(stored)-1].Key)
		}
	case lookup == "filter-seek" && hasHead:
		queries = []kv.Query{headQuery}
	case lookup == "filter-seek":
		queries = []kv.Query{seekQuery}
	default:
		queries = []kv.Query{headQuery, seekQuery}
	}
	results := r.readQueries(queries...)
	if len(results[0]) == 0 {
		results = results[len(results)-1:]
	}
	return r.decodeStored(results[0], keys)
}

func (l deltaLayout) scanRows(r *reader, keys kv.Range, _ int) []kv.Pair {
	var queries []kv.Query
	if query, hasBlocks := l.base.newQuery(keys); hasBlocks {
		queries = append(queries, query)
	}
	if !l.isInterleaved() {
		queries = append(queries, newHeadQuery(keys, 0))
	}
	return r.decodeStored(slices.Concat(r.readQueries(queries...)...), keys)
}
