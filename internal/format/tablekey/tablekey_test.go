package tablekey

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
)

func appendID(prefix string, id int64) string { return string(codec.EncodeInt([]byte(prefix), id)) }

func TestParseIDs(t *testing.T) {
	table := appendID("t", 18)
	for key, expected := range map[string][2]uint64{
		table:                             {18, 0},
		appendID(table+"_r", 312):         {18, 0},
		appendID(table+"_i", 2) + "value": {18, 2},
		table + "_iplain text":            {18, 0},
		appendID("t", 1<<48-1):            {1<<48 - 1, 0},
		appendID("t", -1):                 {},
		appendID("_i", 2):                 {},
		"tenant-alice":                    {},
		table[:8]:                         {},
	} {
		tableID, indexID := ParseIDs([]byte(key))
		require.Equal(t, expected, [2]uint64{tableID, indexID}, "%q", key)
	}
}

func FuzzParseIDs(f *testing.F) {
	f.Add([]byte(appendID(appendID("t", 18)+"_i", 2)))
	f.Fuzz(func(t *testing.T, key []byte) {
		if tableID, indexID := ParseIDs(key); indexID != 0 {
			require.True(t, bytes.HasPrefix(key, []byte(appendID(appendID("t", int64(tableID))+"_i", int64(indexID)))))
		} else if tableID != 0 {
			require.True(t, bytes.HasPrefix(key, []byte(appendID("t", int64(tableID)))))
		}
	})
}
