package sst_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
)

// generateTableRows returns 32 MB of rows with TiDB's record keys. A value alternates between
// words, of which a few are frequent, and random numbers.
func generateTableRows(valueBytes int) (versions []ssttest.Version, rowBytes int64) {
	random := rand.New(rand.NewPCG(1, 1))
	words, wordRanks := make([][]byte, 1000), rand.NewZipf(random, 1.2, 2, 999)
	for index := range words {
		for range 4 + random.IntN(20) {
			words[index] = append(words[index], byte('a'+random.IntN(26)))
		}
	}
	for rowID := int64(0); rowBytes < 32e6; rowID++ {
		var value []byte
		for len(value) < valueBytes {
			value = fmt.Appendf(value, "%d %s ", random.IntN(1e6), words[wordRanks.Uint64()])
		}
		key, startTS := codec.EncodeInt(append(codec.EncodeInt([]byte("t"), 100), "_r"...), rowID), ssttest.BaseTS+uint64(rowID)<<16
		versions = append(versions, ssttest.Version{Key: key, Record: mvcc.Record{StartTS: startTS, CommitTS: startTS + 1<<18, Value: mvcc.NewValue(value[:valueBytes])}})
		rowBytes += int64(len(key) + valueBytes)
	}
	return versions, rowBytes
}

func writeVersions(t testing.TB, versions []ssttest.Version, options blocktable.WriterOptions, output io.Writer) {
	writer, err := sst.NewVersionWriter(output, output, options)
	require.NoError(t, err)
	for index := range versions {
		// Finish repeats the first error.
		_ = writer.AddRecord(versions[index].Key, &versions[index].Record)
	}
	_, _, err = writer.Finish()
	require.NoError(t, err)
}

func countVersions(t testing.TB, files ssttest.Files) (recordCount int) {
	iterator, err := files.OpenVersions()
	require.NoError(t, err)
	for iterator.Next() {
		recordCount++
	}
	require.NoError(t, iterator.Err())
	return recordCount
}

// BenchmarkVersions reports the bytes of user keys and values a second, on one core and in memory.
func BenchmarkVersions(b *testing.B) {
	for _, valueBytes := range []int{8, 200, 1000, 27_000} {
		versions, rowBytes := generateTableRows(valueBytes)
		for _, options := range []blocktable.WriterOptions{
			{}, {Compression: blocktable.CompressionSnappy}, {Compression: blocktable.CompressionLZ4},
			{Compression: blocktable.CompressionZstd}, {Compression: blocktable.CompressionZstd, ZstdLevel: 3},
		} {
			b.Run(fmt.Sprintf("value=%d/%s-%d", valueBytes, options.Compression, options.ZstdLevel), func(b *testing.B) {
				files := ssttest.WriteVersions(b, versions, options)
				b.Run("write", func(b *testing.B) {
					b.SetBytes(rowBytes)
					for b.Loop() {
						writeVersions(b, versions, options, io.Discard)
					}
					b.ReportMetric(float64(len(files.Write)+len(files.Default))/float64(rowBytes), "file/rows")
				})
				b.Run("read", func(b *testing.B) {
					b.SetBytes(rowBytes)
					for b.Loop() {
						require.Equal(b, len(versions), countVersions(b, files))
					}
				})
			})
		}
	}
}
