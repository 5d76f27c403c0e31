package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// chunkStore answers its first availableReadCount reads from mutations, and fails the others.
type chunkStore struct {
	mutations          []kv.Mutation
	availableReadCount int
}

func (s *chunkStore) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	if s.availableReadCount--; s.availableReadCount < 0 {
		return nil, kv.ErrThrottled
	}
	results := make([]kv.Result, len(queries))
	for index, query := range queries {
		for _, mutation := range s.mutations {
			if bytes.Equal(mutation.Key, query.Begin) {
				results[index].Pairs = []kv.Pair{{Key: mutation.Key, Value: mutation.Value}}
			}
		}
	}
	return results, nil
}

// A commit continues after a failed read for its lock's next holder, and reports the same record to the change feed.
func TestFailedLoadLeavesTheValueUnloaded(t *testing.T) {
	content := bytes.Repeat([]byte("v"), chunkReadBytes*3/2)
	format := Format{Version: FormatVersion3, InlineValueBytes: 4096, Limits: kv.DefaultLimits(), NewChunkID: func() ChunkID { return ChunkID{1, 1} }}
	written, batch := &KeyState{Key: []byte("row")}, Batch{Format: &format}
	written.PushChange(Change{CommitTS: 10, Record: &Record{Type: RecordPut, CommitTS: 10, Value: NewValue(content)}})
	require.NoError(t, batch.AddKey(emptyStore{}, written))

	state := &KeyState{Key: written.Key}
	require.NoError(t, state.SetHead(batch.Updates[0].Head))
	loadValue := func(availableReadCount int) (data []byte, isLoaded bool, err error) {
		_, err = LoadVersionValues(&chunkStore{batch.chunks, availableReadCount}, []*KeyState{state}, MaxTimestamp, nil, nil, 1)
		data, isLoaded = state.GetStoredNewest().Value.Bytes()
		return data, isLoaded, err
	}
	for availableReadCount := range 2 {
		_, isLoaded, err := loadValue(availableReadCount)
		require.ErrorIs(t, err, kv.ErrThrottled)
		require.False(t, isLoaded, "after %d of 2 reads", availableReadCount)
	}
	data, isLoaded, err := loadValue(2)
	require.NoError(t, err)
	require.True(t, isLoaded && bytes.Equal(content, data))
}
