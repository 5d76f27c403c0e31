package mvcc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// versionWriter appends versions to the keys of db.
type versionWriter struct {
	t  *testing.T
	db kv.DB
	// lastSequence numbers the versions. Each has a generation and a chunk ID of that number.
	lastSequence uint64
}

func (w *versionWriter) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	version, err := w.db.GetReadVersion(w.t.Context(), kv.PriorityDefault)
	require.NoError(w.t, err)
	return w.db.Read(w.t.Context(), version, queries)
}

func (w *versionWriter) commitMutations(mutations ...kv.Mutation) {
	version, err := w.db.GetReadVersion(w.t.Context(), kv.PriorityDefault)
	require.NoError(w.t, err)
	_, err = w.db.Commit(w.t.Context(), &kv.Commit{ReadVersion: version, Mutations: mutations})
	require.NoError(w.t, err)
}

func (w *versionWriter) appendVersion(key string, valueBytes int) {
	w.lastSequence++
	state, commitTS := &KeyState{Key: []byte(key)}, w.lastSequence<<generationShift
	results, err := w.ReadStore([]kv.Query{{Begin: HeadKey(Transactional, state.Key)}})
	require.NoError(w.t, err)
	for _, pair := range results[0].Pairs {
		require.NoError(w.t, state.SetHead(pair.Value))
	}
	state.PushChange(Change{CommitTS: commitTS, Record: &Record{Type: RecordPut, CommitTS: commitTS, Value: NewValue(make([]byte, valueBytes))}})
	batch := Batch{Format: &Format{
		Limits: w.db.Limits(), InlineValueBytes: 1, NewChunkID: func() ChunkID { return ChunkID{1, w.lastSequence} },
	}}
	require.NoError(w.t, batch.AddKey(w, state))
	w.commitMutations(batch.MakePlan(Transactional, 1<<20).Steps[0]...)
}

// shortVersionStore expires each version after 20 reads, and calls onNewVersion before it gives the next.
type shortVersionStore struct {
	kv.DB
	readCount    int
	onNewVersion func()
}

func (s *shortVersionStore) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	s.readCount = 0
	s.onNewVersion()
	return s.DB.GetReadVersion(ctx, priority)
}

func (s *shortVersionStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if s.readCount++; s.readCount > 20 {
		return nil, kv.ErrTooOld
	}
	return s.DB.Read(ctx, version, queries)
}

func TestCheckVerifiesAKeyThatOutlastsAVersionBesideWrites(t *testing.T) {
	const valueBytes = 1000
	writer := &versionWriter{t: t, db: memkv.New()}
	for range 100 {
		writer.appendVersion("large", valueBytes)
	}
	writer.appendVersion("a", valueBytes)
	writer.appendVersion("z", valueBytes)
	for expectedProblemCount := range 2 {
		versionCount := 0
		store := &shortVersionStore{DB: writer.db, onNewVersion: func() {
			versionCount++
			writer.appendVersion("large", valueBytes)
		}}
		report, err := CheckSpan(t.Context(), store, CheckOptions{Concurrency: 1, PageBytes: valueBytes})
		require.NoError(t, err)
		require.Greater(t, versionCount, 5, "versions that pages of PageBytes need")
		require.Equal(t, 3, report.KeyCount)
		require.Greater(t, report.RecordCount, 102)
		require.Equal(t, expectedProblemCount, report.ProblemCount, report.Problems)
		writer.commitMutations(kv.Mutation{Type: kv.Clear, Key: makeChunkKey(makeChunkPrefix(Transactional, []byte("large"), ChunkID{1, 70}), 0)})
	}
}

func TestCheckReportsAMissingArchivedVersionAboveTheSafePoint(t *testing.T) {
	writer := &versionWriter{t: t, db: memkv.New()}
	for range 3 {
		writer.appendVersion("key", 1)
	}
	writer.commitMutations(kv.Mutation{Type: kv.Clear, Key: archivePointer{commitTS: 2 << generationShift, generation: 3}.makeKey([]byte("key"))})
	for safePoint, expectedProblemCount := range map[uint64]int{0: 1, 2 << generationShift: 1, 4<<generationShift - 1: 1, 4 << generationShift: 0} {
		report, err := CheckSpan(t.Context(), writer.db, CheckOptions{GetSafePoint: func() (uint64, error) { return safePoint, nil }})
		require.NoError(t, err)
		require.Equal(t, expectedProblemCount, report.ProblemCount, "safe point %d", safePoint)
	}
}
