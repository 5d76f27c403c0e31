package main

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// stepBytes is the size of a checkpoint's commits, as in the adapter.
const stepBytes = 256 << 10

// store is a connection with counters of what it sent and received.
type store struct {
	db kv.DB
	// agedVersion is 250 to 500 ms old, so that storage has applied it.
	agedVersion                                      atomic.Int64
	mutationCount, mutationBytes                     atomic.Int64
	roundTripCount, queryCount, resultBytes, retries atomic.Int64
}

func (s *store) refreshAgedVersion(ctx context.Context) {
	for ctx.Err() == nil {
		version, err := s.db.GetReadVersion(ctx, kv.PriorityImmediate)
		if time.Sleep(250 * time.Millisecond); err == nil {
			s.agedVersion.Store(int64(version))
		}
	}
}

// runWithRetries repeats run while it fails with a retryable error of the store.
func (s *store) runWithRetries(run func() error) error {
	for {
		if err := run(); !kv.IsRetryable(err) {
			return err
		}
		s.retries.Add(1)
		time.Sleep(20 * time.Millisecond)
	}
}

// commitSteps commits idempotent mutations in steps of about stepBytes, and returns the last version.
func (s *store) commitSteps(mutations []kv.Mutation) (version kv.Version, err error) {
	for len(mutations) > 0 && err == nil {
		count, size := 0, 0
		for ; count < len(mutations) && size < stepBytes; count++ {
			size += len(mutations[count].Key) + len(mutations[count].Value)
		}
		s.mutationCount.Add(int64(count))
		s.mutationBytes.Add(int64(size))
		err = s.runWithRetries(func() (err error) {
			version, err = s.db.Commit(context.Background(), &kv.Commit{ReadVersion: kv.Version(s.agedVersion.Load()),
				ReadConflicts: []kv.Range{kv.KeyRange([]byte("fence"))}, Mutations: mutations[:count]})
			return err
		})
		mutations = mutations[count:]
	}
	return version, err
}

// reader reads one snapshot. After its first error, which stays in err, all results are empty.
type reader struct {
	store   *store
	version kv.Version
	err     error
}

// readQueries sends the queries together, and continues forward ranges without a Limit to their ends.
func (r *reader) readQueries(queries ...kv.Query) [][]kv.Pair {
	pairs := make([][]kv.Pair, len(queries))
	if r.err != nil || len(queries) == 0 {
		return pairs
	}
	r.store.roundTripCount.Add(1)
	r.store.queryCount.Add(int64(len(queries)))
	var results []kv.Result
	if results, r.err = r.store.db.Read(context.Background(), r.version, queries); r.err != nil {
		return pairs
	}
	var continuations []kv.Query
	var continuedIndexes []int
	for index, result := range results {
		pairs[index] = result.Pairs
		r.store.resultBytes.Add(int64(countPairBytes(result.Pairs)))
		if query := queries[index]; result.More && query.Limit == 0 {
			query.Begin = kv.KeyAfter(result.Pairs[len(result.Pairs)-1].Key)
			continuations, continuedIndexes = append(continuations, query), append(continuedIndexes, index)
		}
	}
	for position, rest := range r.readQueries(continuations...) {
		pairs[continuedIndexes[position]] = append(pairs[continuedIndexes[position]], rest...)
	}
	return pairs
}

func countPairBytes(pairs []kv.Pair) (size int) {
	for _, pair := range pairs {
		size += len(pair.Key) + len(pair.Value)
	}
	return size
}

func newRangeQuery(prefix []byte, keys kv.Range) kv.Query {
	return kv.Query{Begin: slices.Concat(prefix, keys.Begin), End: slices.Concat(prefix, keys.End)}
}

func newRangeClear(query kv.Query) kv.Mutation {
	return kv.Mutation{Type: kv.ClearRange, Key: query.Begin, Value: query.End}
}

func findPairIndex(pairs []kv.Pair, key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(pairs, key, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
}

// selectPairs returns the part of the sorted pairs that lies in keys.
func selectPairs(pairs []kv.Pair, keys kv.Range) []kv.Pair {
	begin, _ := findPairIndex(pairs, keys.Begin)
	end, _ := findPairIndex(pairs, keys.End)
	return pairs[begin:end]
}

// mergePairs merges two sorted lists. For equal keys it keeps the pair of newer.
func mergePairs(older, newer []kv.Pair) []kv.Pair {
	if len(older) == 0 {
		return newer
	}
	merged := make([]kv.Pair, 0, len(older)+len(newer))
	for _, pair := range newer {
		for ; len(older) > 0; older = older[1:] {
			if order := bytes.Compare(older[0].Key, pair.Key); order > 0 {
				break
			} else if order < 0 {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, pair)
	}
	return append(merged, older...)
}

func removeDeletes(pairs []kv.Pair) []kv.Pair {
	return slices.DeleteFunc(slices.Clone(pairs), func(pair kv.Pair) bool { return pair.Value[0] == deleteKind })
}
