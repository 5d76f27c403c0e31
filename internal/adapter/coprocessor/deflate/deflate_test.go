package deflate

import (
	"bytes"
	"compress/zlib"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Package comparison checks that the bytes equal TiKV's.

func ignoreWork(int) error { return nil }

func FuzzStreamInflatesToItsInput(f *testing.F) {
	f.Add([]byte{}, uint8(1))
	f.Add([]byte("abracadabra, abracadabra"), uint8(200))
	encoder := new(Encoder)
	f.Fuzz(func(t *testing.T, part []byte, repeatCount uint8) {
		input := bytes.Repeat(part, int(repeatCount))
		stream, err := encoder.AppendStream(nil, input, ignoreWork)
		require.NoError(t, err)
		reader, err := zlib.NewReader(bytes.NewReader(stream))
		require.NoError(t, err)
		inflated, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(input, inflated))
	})
}

func TestEncoderStopsAtAnErrorAndIsReusable(t *testing.T) {
	input, encoder, errDeadline := make([]byte, 100_000), new(Encoder), errors.New("deadline")
	for index := range input {
		input[index] = byte(rand.IntN(16))
	}
	_, err := encoder.AppendStream(nil, input, func(int) error { return errDeadline })
	require.ErrorIs(t, err, errDeadline)
	stream, err := encoder.AppendStream(nil, []byte("a"), ignoreWork)
	require.NoError(t, err)
	require.Equal(t, []byte("\x78\x9c\x4b\x04\x00\x00\x62\x00\x62"), stream)
}

func BenchmarkShortText(b *testing.B) {
	encoder, input := new(Encoder), []byte("The quick brown fox jumps over the lazy dog, and the lazy dog does not mind.")
	for output := []byte(nil); b.Loop(); {
		output, _ = encoder.AppendStream(output[:0], input, ignoreWork)
	}
}
