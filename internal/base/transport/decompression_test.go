package transport

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

const testExpansionBytes = 1 << 20

func newTestGzip() *boundedGzip {
	return newBoundedGzip(encoding.GetCompressor("gzip").(*boundedGzip).Compressor, testExpansionBytes)
}

func compressBytes(t testing.TB, data []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

// splitIntoFrames makes the trailer span buffers.
func splitIntoFrames(compressed []byte) *mem.Reader {
	var frames mem.BufferSlice
	for frame := range slices.Chunk(compressed, 3) {
		frames = append(frames, mem.SliceBuffer(frame))
	}
	return frames.Reader()
}

func (g *boundedGzip) expandMessage(compressed []byte) ([]byte, error) {
	output, err := g.Decompress(splitIntoFrames(compressed))
	if err != nil {
		return nil, err
	}
	defer output.(io.Closer).Close()
	return io.ReadAll(output)
}

func TestConcurrentExpansionsAndTheirQueueAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		compressor, data := newTestGzip(), make([]byte, testExpansionBytes*3/4)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		large, errs := compressBytes(t, data), make(chan error, 1)
		running, err := compressor.Decompress(splitIntoFrames(large))
		require.NoError(t, err)
		var output []byte
		go func() {
			var err error
			output, err = compressor.expandMessage(large)
			errs <- err
		}()
		synctest.Wait()
		require.Empty(t, errs, "the second message must wait")
		_, err = compressor.expandMessage(large)
		require.ErrorContains(t, err, "decompression budget")
		_, err = compressor.expandMessage(compressBytes(t, []byte("small")))
		require.NoError(t, err)

		require.NoError(t, running.(io.Closer).Close())
		require.NoError(t, <-errs)
		require.Equal(t, data, output)
	})
}

func FuzzExpansionStaysWithinItsReservation(f *testing.F) {
	valid := compressBytes(f, make([]byte, 100_000))
	for _, seed := range [][]byte{nil, valid, valid[:20], slices.Concat(valid, compressBytes(f, []byte("short"))), slices.Concat(valid[:len(valid)-4], []byte{1, 0, 0, 0})} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, compressed []byte) {
		compressor := newTestGzip()
		length, err := peekTrailerLength(splitIntoFrames(compressed))
		require.NoError(t, err)
		output, _ := compressor.expandMessage(compressed)
		require.LessOrEqual(t, int64(len(output)), length)
		require.True(t, compressor.large.outputBytes.TryAcquire(testExpansionBytes))
		require.True(t, compressor.small.outputBytes.TryAcquire(testExpansionBytes/smallPoolDivisor))
	})
}
