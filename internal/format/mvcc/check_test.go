package mvcc

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestCheckReportsEachKindOfDamage(t *testing.T) {
	key := []byte("key")
	chunkPrefix := makeChunkPrefix(Transactional, key, ChunkID{1, 1})
	set := func(key, value []byte) []kv.Mutation { return []kv.Mutation{{Type: kv.Set, Key: key, Value: value}} }
	remove := func(key []byte) []kv.Mutation { return []kv.Mutation{{Type: kv.Clear, Key: key}} }
	damages := map[string][]kv.Mutation{
		"":                        nil,
		"invalid lock encoding":   set(LockKey(key), []byte{1}),
		"invalid head":            set(HeadKey(Transactional, key), []byte{0xff}),
		"chunk 0 is missing":      remove(makeChunkKey(chunkPrefix, 0)),
		"is incomplete":           remove(makeChunkKey(chunkPrefix, 1)),
		"have no owner":           remove(makeHistoryKey(key, 10)),
		"garbage marker present":  remove(makeEncodedKey(historyTable, key, 0)),
		"not older than the head": set(makeHistoryKey(key, 30), encodeRecord(&Record{Type: RecordLock, CommitTS: 30})),
		"history bound":           set(makeHistoryKey(key, 15), encodeRecord(&Record{Type: RecordLock, CommitTS: 15})),
		"rollback bound":          set(makeHistoryKey(key, 5), encodeRecord(&Record{Type: RecordRollback, StartTS: 5, CommitTS: 5})),
		"invalid key encoding":    set(append(makeEncodedKey(historyTable, key, 0)[:4], 0xff), nil),
		"match its store key":     set(makeHistoryKey(key, 5), encodeRecord(&Record{Type: RecordLock, CommitTS: 6})),
	}
	for expected, damage := range damages {
		db := memkv.New()
		state := &KeyState{Key: key}
		state.PushChange(Change{CommitTS: 10, Record: &Record{Type: RecordPut, CommitTS: 10, Value: NewValue(make([]byte, maxChunkBytes+1))}})
		state.PushChange(Change{CommitTS: 20, Record: &Record{Type: RecordDelete, CommitTS: 20}})
		batch := Batch{FirstGeneration: 1, Format: &Format{Limits: db.Limits(), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}}
		require.NoError(t, batch.AddKey(emptyStore{}, state))
		version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
		require.NoError(t, err)
		_, err = db.Commit(t.Context(), &kv.Commit{ReadVersion: version, Mutations: append(batch.MakePlan(Transactional, 1<<20).Steps[0], damage...)})
		require.NoError(t, err)

		report, err := Check(t.Context(), db)
		require.NoError(t, err)
		if damage == nil {
			require.Equal(t, CheckReport{KeyCount: 1, RecordCount: 2, ChunkCount: 2}, report)
			continue
		}
		require.NotEmpty(t, report.Problems, expected)
		require.Contains(t, report.Problems[0].Description, expected)
	}
}

// expiringStore returns a few pairs at a time, and fails every 16th read as if its version had expired.
type expiringStore struct {
	kv.DB
	readCount atomic.Int64
}

func (s *expiringStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if s.readCount.Add(1)%16 == 0 {
		return nil, kv.ErrTooOld
	}
	for index := range queries {
		queries[index].Limit = 3
	}
	return s.DB.Read(ctx, version, queries)
}

// GetSplitPoints ignores the minimum size of a part.
func (s *expiringStore) GetSplitPoints(ctx context.Context, keys kv.Range, _ int64) ([][]byte, error) {
	return s.DB.GetSplitPoints(ctx, keys, 10*maxChunkBytes)
}

func TestCheckCountsEachKeyOnceAcrossVersionsAndSpans(t *testing.T) {
	const keyCount = 100
	db := memkv.New()
	for index := range uint64(keyCount) {
		state := &KeyState{Key: fmt.Appendf(nil, "key%d", index)}
		state.PushChange(Change{CommitTS: 10, Record: &Record{Type: RecordPut, CommitTS: 10, Value: NewValue(make([]byte, maxChunkBytes+1))}})
		state.PushChange(Change{CommitTS: 20, Record: &Record{Type: RecordPut, CommitTS: 20}})
		batch := Batch{Format: &Format{Limits: db.Limits(), NewChunkID: func() ChunkID { return ChunkID{1, 1 + index} }}}
		require.NoError(t, batch.AddKey(emptyStore{}, state))
		mutations := batch.MakePlan(Transactional, 1<<20).Steps[0]
		if index%10 == 0 {
			mutations = append(mutations, kv.Mutation{Type: kv.Set, Key: LockKey(state.Key), Value: []byte{1}})
		}
		version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
		require.NoError(t, err)
		_, err = db.Commit(t.Context(), &kv.Commit{ReadVersion: version, Mutations: mutations})
		require.NoError(t, err)
	}
	expected, err := Check(t.Context(), db)
	require.NoError(t, err)
	require.Equal(t, CheckReport{
		KeyCount: keyCount, RecordCount: 2 * keyCount, ChunkCount: 2 * keyCount, ProblemCount: keyCount / 10, Problems: expected.Problems,
	}, expected)

	var total CheckReport
	for _, span := range []Span{{End: []byte("key50")}, {Start: []byte("key50")}} {
		report, err := CheckSpan(t.Context(), &expiringStore{DB: db}, CheckOptions{Span: span, Concurrency: 1})
		require.NoError(t, err)
		total.add(report)
	}
	require.Equal(t, expected, total)
}
