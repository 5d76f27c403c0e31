package mvcc

import (
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Every stored run is in a manifest or is staged. So a manifest that the store has lost, and whose
// segment would read as a gap without rows, shows in the runs that it leaves behind.

// readStagedPrefixes returns the prefixes of all staged runs and chunks.
func readStagedPrefixes(store StoreReader) (map[string]bool, error) {
	prefixes := map[string]bool{}
	if err := ScanStore(store, StagedRunRange(), func(pair kv.Pair) (bool, error) {
		prefixes[string(GetStagedRunPrefix(pair.Key))] = true
		return true, nil
	}); err != nil {
		return nil, err
	}
	return prefixes, ScanStore(store, kv.PrefixRange([]byte{stagingTable}), func(pair kv.Pair) (bool, error) {
		prefixes[string(getStagedChunkPrefix(pair))] = true
		return true, nil
	})
}

func makeFirstPairQuery(keys kv.Range) kv.Query {
	return kv.Query{Begin: keys.Begin, End: keys.End, Limit: 1}
}

// rawHeadKeys has the heads of all raw keyspaces.
var rawHeadKeys = kv.Range{Begin: []byte{slices.Min(headTables[Raw:])}, End: []byte{slices.Max(headTables[Raw:]) + 1}}

// RunProbes finds the gaps of several regions in which a run's segment starts. Its first queries are sent before the
// manifests are known, and prove that a table of a region has no run. Segments usually cover the others without a gap.
type RunProbes struct {
	Queries []kv.Query
}

// NewRunProbes takes the ListPackableRanges of each region. Few clusters have raw rows, so one query covers those of all regions.
func NewRunProbes(ranges [][]kv.Range) RunProbes {
	queries := []kv.Query{makeRunProbe(rawHeadKeys)}
	for _, keys := range slices.Concat(ranges...) {
		if !rawHeadKeys.Contains(keys.Begin) {
			queries = append(queries, makeRunProbe(keys))
		}
	}
	return RunProbes{queries}
}

func makeRunProbe(keys kv.Range) kv.Query {
	return makeFirstPairQuery(segment.GetTableRange(segment.RunTable, keys))
}

// SelectGaps takes the results of p.Queries and each region's gaps, and returns those that have a run.
func (p RunProbes) SelectGaps(store StoreReader, results []kv.Result, gaps [][]kv.Range) ([][]kv.Range, error) {
	isEmpty := map[[2]string]bool{}
	for index, query := range p.Queries {
		isEmpty[[2]string{string(query.Begin), string(query.End)}] = len(results[index].Pairs) == 0
	}
	var queries []kv.Query
	var positions [][2]int
	for regionIndex := range gaps {
		for gapIndex, gap := range gaps[regionIndex] {
			if rawHeadKeys.Contains(gap.Begin) && len(results[0].Pairs) == 0 {
				continue
			} else if query := makeRunProbe(gap); !isEmpty[[2]string{string(query.Begin), string(query.End)}] {
				queries, positions = append(queries, query), append(positions, [2]int{regionIndex, gapIndex})
			}
		}
	}
	selected := make([][]kv.Range, len(gaps))
	if len(queries) == 0 {
		return selected, nil
	}
	results, err := store.ReadStore(queries)
	for index, result := range results {
		if regionIndex, gapIndex := positions[index][0], positions[index][1]; len(result.Pairs) > 0 {
			selected[regionIndex] = append(selected[regionIndex], gaps[regionIndex][gapIndex])
		}
	}
	return selected, err
}

// VerifyRunsAreStaged returns ErrCorrupt if gaps have a run that is not staged. No manifest of theirs may be added meanwhile.
func VerifyRunsAreStaged(store StoreReader, gaps []kv.Range) error {
	var queries []kv.Query
	for _, gap := range gaps {
		for rest := segment.GetTableRange(segment.RunTable, gap); !rest.IsEmpty(); {
			results, err := store.ReadStore([]kv.Query{makeFirstPairQuery(rest)})
			if err != nil {
				return err
			} else if len(results[0].Pairs) == 0 {
				break
			}
			key := results[0].Pairs[0].Key
			values := kv.PrefixRange(key[:max(len(key)-sortedrun.ValueIndexBytes, 1)])
			queries, rest.Begin = append(queries, makeFirstPairQuery(values)), values.End
		}
	}
	if len(queries) == 0 {
		return nil
	}
	isStaged, err := readStagedPrefixes(store)
	if queries = slices.DeleteFunc(queries, func(query kv.Query) bool { return isStaged[string(query.Begin)] }); err != nil || len(queries) == 0 {
		return err
	}
	// An abandoned run can have been removed with its staging record since the first read.
	results, err := store.ReadStore(queries)
	for index, result := range results {
		if len(result.Pairs) > 0 {
			return fmt.Errorf("%w: run %x is in no manifest and is not staged", ErrCorrupt, queries[index].Begin)
		}
	}
	return err
}
