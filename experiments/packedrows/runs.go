package main

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// keysPerFilterWord gives a Bloom filter 16 bits a key and about 0.5% false positives.
const keysPerFilterWord = 4

// sortedRun is the blocks that one checkpoint or merge wrote in front of the base.
type sortedRun struct {
	blockList
	level, rowCount int
	filter          []uint64
	// resident has the stored blocks, if the adapter keeps them in memory.
	resident []kv.Pair
}

func (s *sortedRun) locateFilterBits(key []byte) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	return &s.filter[hash>>32%uint64(len(s.filter))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// runLayout writes each checkpoint as a run. It merges config.fanout runs of one level into
// one of the next, and all runs into the base once they exceed config.mergeShare of its rows.
type runLayout struct {
	config *layoutConfig
	bounds kv.Range
	base   blockList
	// runs are ordered from the oldest.
	runs []*sortedRun
}

func (l runLayout) applyUpdates(r *reader, sweep uint32, updates []kv.Pair) (layout, []kv.Mutation) {
	updates, tail := l.base.splitTail(updates)
	next, runRowCount, baseRowCount := l, len(updates), 0
	for _, run := range l.runs {
		runRowCount += run.rowCount
	}
	for _, block := range l.base.blocks {
		baseRowCount += block.rowCount
	}
	var mutations []kv.Mutation
	switch {
	case len(updates) == 0:
	case float64(runRowCount) > l.config.mergeShare*l.base.blocks[0].mergeScale*float64(baseRowCount):
		tail = append(mergePairs(l.scanRows(r, l.bounds, 0), updates), tail...)
		mutations = append(l.clearRuns(l.runs), newRangeClear(newRangeQuery(blockPrefix, l.bounds)))
		next.runs, next.base.blocks = nil, nil
	default:
		level, keptCount := 0, len(l.runs)
		for others := l.config.fanout - 1; others > 0 && keptCount >= others && l.runs[keptCount-others].level == level; level++ {
			keptCount -= others
		}
		merged := l.runs[keptCount:]
		updates = mergePairs(runLayout{runs: merged}.scanRows(r, l.bounds, 0), updates)
		run := &sortedRun{blockList: blockList{prefix: encodeSweepPrefix('r', sweep)}, level: level,
			rowCount: len(updates), filter: make([]uint64, len(updates)/keysPerFilterWord+1)}
		for _, update := range updates {
			word, mask := run.locateFilterBits(update.Key)
			*word |= mask
		}
		mutations = run.appendBlocks(updates, l.config.blockBytes, 1)
		if l.config.name == "resident" {
			for _, mutation := range mutations {
				run.resident = append(run.resident, kv.Pair{Key: mutation.Key, Value: mutation.Value})
			}
		}
		mutations, next.runs = append(mutations, l.clearRuns(merged)...), append(slices.Clone(l.runs[:keptCount]), run)
	}
	next.base.blocks = slices.Clip(next.base.blocks)
	return &next, append(mutations, next.base.appendBlocks(removeDeletes(tail), l.config.blockBytes, getMergeScale(sweep))...)
}

func (l runLayout) clearRuns(runs []*sortedRun) (mutations []kv.Mutation) {
	for _, run := range runs {
		mutations = append(mutations, newRangeClear(newRangeQuery(run.prefix, l.bounds)))
	}
	return mutations
}

// readRuns merges the rows in keys of runs, which are ordered from the oldest. It reads the store in one round trip.
func readRuns(r *reader, runs []*sortedRun, keys kv.Range) (rows []kv.Pair) {
	stored := make([][]kv.Pair, len(runs))
	var queries []kv.Query
	var queriedIndexes []int
	for index, run := range runs {
		query, hasBlocks := run.newQuery(keys)
		if !hasBlocks {
			continue
		} else if run.resident != nil {
			stored[index] = selectPairs(run.resident, kv.Range{Begin: query.Begin, End: query.End})
			continue
		}
		if first := run.findBlock(keys.Begin); first == run.findBlock(keys.End) {
			query = kv.Query{Begin: run.encodeStoreKey(run.blocks[first].lastKey)}
		}
		queries, queriedIndexes = append(queries, query), append(queriedIndexes, index)
	}
	for position, result := range r.readQueries(queries...) {
		stored[queriedIndexes[position]] = result
	}
	for _, blocks := range slices.Backward(stored) {
		rows = mergePairs(r.decodeStored(blocks, keys), rows)
	}
	return rows
}

// getRow tries the newest run whose filter has the key. A false positive costs another round trip.
func (l runLayout) getRow(r *reader, key []byte) []kv.Pair {
	for _, run := range slices.Backward(l.runs) {
		if word, mask := run.locateFilterBits(key); *word&mask == mask {
			if rows := readRuns(r, []*sortedRun{run}, kv.KeyRange(key)); len(rows) > 0 {
				return rows
			}
		}
	}
	return readRuns(r, []*sortedRun{{blockList: l.base}}, kv.KeyRange(key))
}

func (l runLayout) scanRows(r *reader, keys kv.Range, _ int) []kv.Pair {
	return readRuns(r, append([]*sortedRun{{blockList: l.base}}, l.runs...), keys)
}
