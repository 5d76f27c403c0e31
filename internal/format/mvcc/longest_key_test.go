package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestFormat1StoresTheLongestWholeRawKey(t *testing.T) {
	for keyBytes, expected := range map[int]error{8854: nil, 8855: nil, 8856: ErrKeyTooLarge} {
		batch, key := Batch{Format: &Format{Version: 1, Limits: kv.DefaultLimits().WithKeyPrefix(3), InlineValueBytes: 100}}, make([]byte, keyBytes)
		record := &Record{Type: RecordPut, StartTS: RawTimestamp, CommitTS: RawTimestamp, Value: NewValue([]byte("value"))}
		storedKeys, writeIndex := batch.Format.ListStoredKeys(key, Span{})
		state := &KeyState{Keyspace: Raw, Key: storedKeys[writeIndex]}
		state.PushChange(Change{CommitTS: RawTimestamp, Record: AttachKey(key, record)})
		require.ErrorIs(t, batch.AddKey(emptyStore{}, state), expected, "key of %d bytes", keyBytes)
		require.Equal(t, record, state.changes[0].Record)
	}
}
