package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/rowv2"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// wideRow has the columns 1, of one byte, and 2, of 8,191.
var wideRow = append([]byte{rowv2.Version, 0, 2, 0, 0, 0, 1, 2, 1, 0, 0, 32}, make([]byte, 8192)...)

func storeValue(t *testing.T, format Format, keyspace Keyspace, value Value) Value {
	format.Limits, format.NewChunkID = kv.DefaultLimits(), func() ChunkID { return ChunkID{1, 1} }
	state, batch := &KeyState{Keyspace: keyspace, Key: []byte("row")}, Batch{Format: &format}
	state.PushChange(Change{CommitTS: 10, Record: &Record{Type: RecordPut, CommitTS: 10, Value: value}})
	require.NoError(t, batch.AddKey(emptyStore{}, state))
	head, err := decodeHead(batch.Updates[0].Head, new(Record))
	require.NoError(t, err)
	require.LessOrEqual(t, len(batch.Updates[0].Head), head.computeMaxBytes())
	return head.Version.Value
}

func TestChunkedRowIsStoredWithItsExcerpt(t *testing.T) {
	format := Format{Version: FormatVersion3, InlineValueBytes: 4096}
	stored := storeValue(t, format, Transactional, NewValue(wideRow))
	require.True(t, stored.excerpt.HasColumns([]int64{1}))
	require.False(t, stored.excerpt.HasColumns([]int64{2}))
	require.Equal(t, stored, storeValue(t, format, Transactional, stored), "a commit moves the excerpt")

	require.Nil(t, storeValue(t, format, Raw, NewValue(wideRow)).excerpt)
	require.Nil(t, storeValue(t, Format{Version: 2, InlineValueBytes: 4096}, Transactional, NewValue(wideRow)).excerpt, "955d00c cannot decode it")
	require.Nil(t, storeValue(t, Format{Version: FormatVersion3, InlineValueBytes: 8}, Transactional, stored).excerpt, "it counts as an inline value")
}
