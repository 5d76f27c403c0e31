package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeHistoryPair(f *testing.F) {
	f.Add(makeHistoryKey([]byte("key"), 7), encodeRecord(&Record{Type: RecordDelete, StartTS: 5, CommitTS: 7}))
	f.Fuzz(func(t *testing.T, storeKey, value []byte) {
		// A store key always starts with its table's byte.
		if len(storeKey) > 0 {
			if key, suffix, err := parseEncodedKey(storeKey); err == nil {
				require.Equal(t, storeKey, append(makeEncodedKey(storeKey[0], key, len(suffix)), suffix...))
			}
		}
		_, _ = NewBounds(storeKey, value)
		if record, err := decodeRecord(value); err == nil {
			again, err := decodeRecord(encodeRecord(record))
			require.NoError(t, err)
			require.Equal(t, record, again)
		}
	})
}
