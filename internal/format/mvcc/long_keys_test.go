package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttachedKeySurvivesTheEncodingOfARollback(t *testing.T) {
	key, rollback := append(make([]byte, OrderedKeyBytes), "tail"...), &Record{Type: RecordRollback, StartTS: 7, CommitTS: 7}
	require.Same(t, rollback, AttachKey(key[:OrderedKeyBytes], rollback))
	decoded, err := decodeRecord(encodeRecord(AttachKey(key, rollback)))
	require.NoError(t, err)
	tail, detached, err := splitKeyTail(decoded, decoded.Value.data)
	require.NoError(t, err)
	require.Equal(t, "tail", string(tail))
	require.Equal(t, encodeRecord(rollback), encodeRecord(detached))
}

func TestOrderedSpanEndsAfterItsLastKey(t *testing.T) {
	key := bytes.Repeat([]byte{0xff}, OrderedKeyBytes+1)
	require.Equal(t, Span{Start: key[:OrderedKeyBytes]}, GetOrderedSpan(key))
	key[1] = 1
	require.Equal(t, Span{Start: key[:OrderedKeyBytes], End: []byte{0xff, 2}}, GetOrderedSpan(key))
}

func FuzzSplitKeyTail(f *testing.F) {
	f.Add([]byte("\x04tailvalue"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if tail, record, err := splitKeyTail(&Record{HasKey: true}, data); err == nil {
			require.True(t, bytes.HasSuffix(data, append(bytes.Clone(tail), record.Value.data...)))
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
