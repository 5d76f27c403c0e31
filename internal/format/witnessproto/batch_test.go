package witnessproto

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var exampleMessage = Message{ClusterID: 1 << 60, BootID: 2, SyncedCount: 3, IsComplete: true,
	Batch: Batch{Incarnation: 4, Floor: 5, Entries: []Entry{{Index: 6, Data: []byte("a")}, {Index: 300, Data: []byte("bc")}}}}

func TestOnlyTheWholeMessageDecodes(t *testing.T) {
	encoded := exampleMessage.Encode()
	decoded, err := DecodeMessage(encoded)
	require.NoError(t, err)
	require.Equal(t, exampleMessage, decoded)

	unordered := Message{Batch: Batch{Entries: []Entry{{Index: 2}, {Index: 2}}}}
	invalid := [][]byte{append(exampleMessage.Encode(), 0), unordered.Encode()}
	for length := range encoded {
		invalid = append(invalid, encoded[:length])
	}
	for _, data := range invalid {
		_, err := DecodeMessage(data)
		require.ErrorIs(t, err, ErrInvalidEncoding, "%X", data)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(exampleMessage.Encode())
	f.Add(exampleMessage.Batch.Append(exampleMessage.Batch.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := DecodeMessage(data); err == nil {
			decoded, err := DecodeMessage(message.Encode())
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
		batches, _ := DecodeBatches(data)
		for _, batch := range batches {
			decoded, err := DecodeBatches(batch.Append(nil))
			require.NoError(t, err)
			require.Equal(t, []Batch{batch}, decoded)
		}
	})
}
