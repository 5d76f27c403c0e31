package witnessproto

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func FuzzEnvelopeMatchesProtobuf(f *testing.F) {
	seed := Message{SyncedCount: 3, Batch: Batch{Incarnation: 1, Entries: []Entry{{Index: 1, Data: []byte("lock")}}}}
	f.Add(seed.AppendEnvelope(nil))
	f.Add([]byte{0x0a, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeEnvelope(data)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidEncoding)
			return
		}
		var envelope wrapperspb.BytesValue
		require.NoError(t, proto.Unmarshal(data, &envelope))
		expected, err := DecodeMessage(envelope.Value)
		require.NoError(t, err)
		require.Equal(t, expected, message)
		encoded, err := proto.Marshal(&wrapperspb.BytesValue{Value: message.Encode()})
		require.NoError(t, err)
		require.Equal(t, encoded, message.AppendEnvelope(nil))
	})
}
