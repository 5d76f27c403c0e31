package topology

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// A delta embeds a header, adapters and regions, so this covers every decoder.
func FuzzDecodeDelta(f *testing.F) {
	f.Add(encodeDelta(&delta{
		token: 1, header: header{sequence: 2, lastID: 3, isSchedulingPaused: true}, deletedRegionIDs: []uint64{4},
		adapters: []*Adapter{{StoreID: 1, Address: "a:1", State: AdapterRunning, Labels: map[string]string{"zone": "a"}}},
		regions:  []*Region{{ID: 2, EndKey: EncodeKey([]byte("m")), Peers: []Peer{{3, 1}}, IsInFlashback: true}},
	}))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := decodeDelta(input)
		if err != nil {
			return
		}
		encoded := encodeDelta(decoded)
		again, err := decodeDelta(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, encodeDelta(again))
		require.Equal(t, decoded.regions, again.regions)
	})
}

func FuzzDecodeKey(f *testing.F) {
	f.Add(EncodeKey([]byte("a key of two groups")))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\xf7"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if raw, err := DecodeKey(input); err == nil {
			require.True(t, bytes.Equal(input, EncodeKey(raw)), "a key has two encodings")
		}
		raw, err := DecodeKey(EncodeKey(input))
		require.NoError(t, err)
		require.True(t, bytes.Equal(input, raw))
	})
}

func FuzzDecodeCompactRegion(f *testing.F) {
	f.Add(encodeStoredRegion(&Region{ID: 2, EndKey: EncodeKey([]byte("m")), Peers: []Peer{{3, 1}}}, 0))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeRegion(input); err == nil {
			again, err := decodeRegion(encodeStoredRegion(decoded, 0))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
