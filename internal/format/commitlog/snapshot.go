package commitlog

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// snapshotCacheBytes holds the indexes and the blocks that consecutive pages of a few dozen scans share.
const snapshotCacheBytes = 64 << 20

// Snapshot reads the tables at one version, with packed rows unpacked and the live entries of all logs applied.
type Snapshot struct {
	read   ReadFunc
	source packed.Source
	// mutations are in key order.
	mutations []kv.Mutation
}

// ReadStore runs the queries. It fails as kv.DB.Read does once the version has expired.
func (s *Snapshot) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	patches := make([]Patch, len(queries))
	for index, query := range queries {
		patches[index] = MakePatch(&query)
		patches[index].Source = s.visitMutations
		s.visitMutations(query, func(mutation kv.Mutation) bool { return patches[index].Add(&query, mutation) })
	}
	return ReadPatched(func(queries []kv.Query) ([]kv.Result, error) { return s.source.Read(s.read, queries) }, queries, patches)
}

// visitMutations is a MutationSource that also takes point queries.
func (s *Snapshot) visitMutations(query kv.Query, visit func(kv.Mutation) bool) {
	end := query.End
	if end == nil {
		end = kv.KeyAfter(query.Begin)
	}
	covered := s.mutations[s.seek(query.Begin):s.seek(end)]
	ordered := slices.All(covered)
	if query.Reverse {
		ordered = slices.Backward(covered)
	}
	ordered(func(_ int, mutation kv.Mutation) bool { return visit(mutation) })
}

// ReadStored runs the queries on the pairs that the store has at the snapshot's version.
func (s *Snapshot) ReadStored(queries []kv.Query) ([]kv.Result, error) { return s.read(queries) }

func (s *Snapshot) seek(key []byte) int {
	index, _ := slices.BinarySearchFunc(s.mutations, key, func(m kv.Mutation, key []byte) int { return bytes.Compare(m.Key, key) })
	return index
}

// SnapshotSource gives snapshots to a reader that owns no region. It keeps a copy of
// every log, so that a later snapshot reads only the new records.
type SnapshotSource struct {
	DB kv.DB

	mutex  sync.Mutex
	logs   map[uint64]*Log
	cache  *packed.Cache
	latest *Snapshot
}

// GetSnapshot returns the latest snapshot, or a new one if that is expired, which may be nil.
func (s *SnapshotSource) GetSnapshot(ctx context.Context, expired *Snapshot) (*Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest != expired {
		return s.latest, nil
	}
	s.latest = nil
	version, err := s.DB.GetReadVersion(ctx, kv.PriorityDefault)
	if err != nil {
		return nil, err
	}
	readStored := func(queries []kv.Query) ([]kv.Result, error) { return s.DB.Read(ctx, version, queries) }
	read := func(queries []kv.Query) ([]kv.Result, error) { return sentinel.Read(readStored, queries) }
	headers, err := ReadHeaders(read)
	if err != nil {
		return nil, err
	}
	previous := s.logs
	s.logs = map[uint64]*Log{}
	for _, header := range headers {
		s.logs[header.Incarnation] = cmp.Or(previous[header.Incarnation], &Log{})
	}
	var live []Stream
	for _, header := range headers {
		log := s.logs[header.Incarnation]
		if err := log.Update(read, header); err != nil {
			return nil, err
		}
		streams, err := SelectUnadopted(read, header.Incarnation, log.ListStreams())
		if err != nil {
			return nil, err
		}
		live = append(live, streams...)
	}
	if s.cache == nil {
		s.cache = packed.NewCache(snapshotCacheBytes)
	}
	s.latest = &Snapshot{read: read, source: packed.Source{Cache: s.cache}, mutations: Resolve(live...)}
	return s.latest, nil
}
