package packed

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Source is what a reader has in memory. Each field may be nil.
type Source struct {
	// Layout is valid at the version of the read, which loads the manifests that it lacks from the store.
	Layout   *Layout
	Cache    *Cache
	Observer Observer
}

// Observer learns of a read's work.
type Observer interface {
	// BeforeLongMerge announces work that can far exceed the results, because it includes deleted rows.
	BeforeLongMerge(rowCount int)
	// OnFetch follows each round trip.
	OnFetch(indexCount, blockCount int)
}

// Read answers logical queries as kv.DB.Read would if no row were packed. Each query must lie within one table, and all
// calls of read must use one version. The keys and values of the results must not be modified. Damage gives a *DamageError.
func (s Source) Read(read ReadFunc, queries []kv.Query) ([]kv.Result, error) {
	if slices.ContainsFunc(queries, isArchiveQuery) {
		return s.readWithArchive(read, queries)
	}
	return s.readTables(read, queries)
}

// readTables is Read without the runs of the archive.
func (s Source) readTables(read ReadFunc, queries []kv.Query) ([]kv.Result, error) {
	if !slices.ContainsFunc(queries, func(query kv.Query) bool { return !s.Layout.isPlain(&query) }) {
		return read(queries)
	}
	r := reader{fetcher: fetcher{cache: s.Cache, observer: s.Observer}, layout: s.Layout}
	return r.answerQueries(read, queries)
}

// ScanRuns calls visit for each row of runs within keys, in ascending order. Of equal keys it gets the first
// run's row, even if that is a tombstone. read may change its version while the runs exist. No block is added to cache.
func ScanRuns(read ReadFunc, cache *Cache, runs []sortedrun.Run, keys kv.Range, visit func(key, value []byte) error) error {
	r := reader{fetcher: fetcher{cache: cache, isBackground: true}, keepsTombstones: true,
		layout: &Layout{Ranges: []kv.Range{keys}, Manifests: []*segment.Manifest{{Keys: keys, Runs: runs}}}}
	for query, hasMore := (kv.Query{Begin: keys.Begin, End: keys.End, ByteLimit: maxWindowBytes}), !keys.IsEmpty(); hasMore; {
		results, err := r.answerQueries(read, []kv.Query{query})
		if err != nil {
			return err
		}
		for _, pair := range results[0].Pairs {
			if err := visit(pair.Key, pair.Value); err != nil {
				return err
			}
		}
		query, hasMore = query.Resume(results[0])
	}
	return nil
}

// reader advances all queries as far as memory allows, fetches what they lack, and repeats.
// The read function is no field, so that it does not escape to the heap.
type reader struct {
	fetcher
	layout          *Layout
	keepsTombstones bool
}

// task is the progress of one query.
type task struct {
	// query loses the keys that result covers.
	query  kv.Query
	result kv.Result
	isDone bool

	// If hasPart is set, part is the first keys of query. They lie in manifest, or in no segment if that is nil.
	hasPart  bool
	part     kv.Range
	manifest *segment.Manifest
	// plainIndex locates the store's result for a part without a manifest, once isSent is set.
	isSent     bool
	plainIndex int
	// runIndex is the first run that may hold the key of a point query.
	runIndex int
	scanState
}

func (t *task) getKeys() kv.Range { return getQueryKeys(t.query) }

func (r *reader) answerQueries(read ReadFunc, queries []kv.Query) ([]kv.Result, error) {
	defer r.returnBlocks()
	var storage [1]task
	tasks := append(storage[:0], make([]task, len(queries))...)
	for index, query := range queries {
		tasks[index].query = query
	}
	for {
		for index := range tasks {
			for t := &tasks[index]; !t.isDone; {
				if !t.hasPart {
					if err := r.locatePart(read, t, tasks); err != nil {
						return nil, err
					}
				}
				if !r.advanceTask(t) {
					break
				}
			}
		}
		if !r.hasRequests() {
			break
		} else if err := r.runRound(read); err != nil {
			return nil, err
		}
	}
	results := make([]kv.Result, len(tasks))
	for index := range tasks {
		results[index] = tasks[index].result
	}
	return results, nil
}

// emptySegment stands for a gap without plain keys.
var emptySegment = &segment.Manifest{}

// locatePart sets the next part of t, which is one of tasks.
func (r *reader) locatePart(read ReadFunc, t *task, tasks []task) error {
	if t.query.End == nil && len(t.query.Begin) > 0 && r.layout.FindRange(t.query.Begin).Contains(t.query.Begin) {
		t.manifest, _ = segment.Find(r.layout.Manifests, t.query.Begin)
		t.hasPart = true
	} else if r.layout.isPlain(&t.query) {
		t.manifest, t.part, t.hasPart = nil, kv.Range{Begin: t.query.Begin, End: t.query.End}, true
		return nil
	}
	for isFirstLoad := true; !t.hasPart; isFirstLoad = false {
		keys := t.getKeys()
		if t.manifest, t.part, t.hasPart = r.layout.findFirstPart(keys, t.query.Reverse); t.hasPart {
			break
		}
		// The queries are usually near each other, so one layout serves all.
		for index := 0; isFirstLoad && index < len(tasks); index++ {
			if other := tasks[index].getKeys(); !tasks[index].isDone && bytes.HasPrefix(other.Begin, keys.Begin[:1]) {
				keys = enclose(keys, other)
			}
		}
		layout, err := readLayout(read, keys, t.query.Reverse)
		if err != nil {
			return err
		}
		r.layout = layout
	}
	if t.manifest == nil && r.layout.HasEmptyGaps(t.query.Begin) {
		t.manifest = emptySegment
	}
	return nil
}

// advanceTask finishes the task's part, or else requests what it lacks and reports false.
func (r *reader) advanceTask(t *task) bool {
	switch {
	case t.manifest == nil && !t.isSent:
		query := t.query
		if query.End != nil {
			query.Begin, query.End = t.part.Begin, t.part.End
			query.Limit, query.ByteLimit = max(query.Limit-len(t.result.Pairs), 0), max(query.ByteLimit-t.resultBytes, 0)
		}
		t.plainIndex, t.isSent = r.addPlainQuery(query), true
		return false
	case t.manifest == nil:
		t.isSent = false
		t.addPlainResult(r.plainResults[t.plainIndex])
		return true
	case t.query.End == nil:
		t.isDone = r.findRow(t)
		return t.isDone
	}
	return r.scanSegment(t)
}

// findRow searches the runs from the newest. It requests at once the blocks of all runs up to the first whose
// filter matches, so only a false positive or an index that is not cached needs a second round.
func (r *reader) findRow(t *task) (isDone bool) {
	key, runs := t.query.Begin, t.manifest.Runs
	hash, isWaiting := sortedrun.HashKey(key), false
	for runIndex := t.runIndex; runIndex < len(runs); runIndex++ {
		stored := &runs[runIndex]
		if !isWaiting {
			t.runIndex = runIndex
		}
		if !stored.Contains(key) {
			continue
		}
		run := r.getRun(t.manifest, stored)
		if run == nil {
			isWaiting = true
			continue
		}
		id := blockID{run, run.index.FindBlock(key)}
		info := run.index.GetInfo(id.blockIndex)
		if !info.MayContain(hash) {
			continue
		}
		rows := r.findBlock(id)
		if rows == nil {
			r.requestBlock(t.manifest, stored, id)
			if isWaiting = true; len(info.Filter) > 0 {
				break
			}
		} else if value, isFound := rows.Find(key); isFound {
			if !isWaiting && len(value) > 0 {
				// A copy does not keep the block in memory.
				t.result.Pairs = []kv.Pair{{Key: key, Value: bytes.Clone(value)}}
			}
			break
		}
	}
	return !isWaiting
}
