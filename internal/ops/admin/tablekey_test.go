package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
)

func FuzzKeyLocation(f *testing.F) {
	encodeInt := func(prefix string, value int64) []byte { return codec.EncodeInt([]byte(prefix), value) }
	table := encodeInt("t", 18)
	for expected, key := range map[string]Key{
		"":                 Key("mDB:1"),
		"table 18":         table,
		"table 18 row -3":  slices.Concat(table, encodeInt("_r", -3)),
		"table 18 index 2": slices.Concat(table, encodeInt("_i", 2)),

		`table 18 row "a\x1b", 5`:             slices.Concat(table, codec.EncodeBytes([]byte("_r\x01"), []byte("a\x1b")), codec.EncodeUint([]byte{4}, 5)),
		"table 18 index 2 entry 7, NULL, ...": slices.Concat(table, encodeInt("_i", 2), encodeInt("\x03", 7), []byte{0, 6, 1}),
	} {
		require.Equal(f, expected, key.Location())
		f.Add([]byte(key))
	}
	require.Empty(f, Key("transaction-log").Location())
	f.Fuzz(func(t *testing.T, key []byte) { require.Regexp(t, `^[ -~]*$`, Key(key).Describe()) })
}
