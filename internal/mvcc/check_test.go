package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/kv"
	"github.com/parvane/kvbridge/internal/kv/memkv"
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
		"garbage marker present":  remove(makeGarbageMarkerKey(key)),
		"not older than the head": set(makeHistoryKey(key, 30), encodeRecord(&Record{Type: RecordLock, CommitTS: 30})),
		"history bound":           set(makeHistoryKey(key, 15), encodeRecord(&Record{Type: RecordLock, CommitTS: 15})),
		"rollback bound":          set(makeHistoryKey(key, 5), encodeRecord(&Record{Type: RecordRollback, StartTS: 5, CommitTS: 5})),
		"match its store key":     set(makeHistoryKey(key, 5), encodeRecord(&Record{Type: RecordLock, CommitTS: 6})),
	}
	for expected, damage := range damages {
		db := memkv.New()
		state := &KeyState{Key: key}
		state.PushChange(Change{CommitTS: 10, Record: &Record{Type: RecordPut, CommitTS: 10, Value: NewValue(make([]byte, maxChunkBytes+1))}})
		state.PushChange(Change{CommitTS: 20, Record: &Record{Type: RecordDelete, CommitTS: 20}})
		batch := Batch{Format: &Format{Limits: db.Limits(), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}}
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
