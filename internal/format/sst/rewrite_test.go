package sst_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"testing"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/encryptionpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestRewriteSelectsEveryRangeAcrossBlocks(t *testing.T) {
	versions := ssttest.GenerateVersions("old/", 60)
	expected := ssttest.GenerateVersions("longer/", 60)
	files := ssttest.WriteVersions(t, versions, blocktable.WriterOptions{BlockBytes: 300})
	writeTable, err := ssttest.OpenTable(files.Write)
	require.NoError(t, err)
	defaultTable, err := ssttest.OpenTable(files.Default)
	require.NoError(t, err)
	for first := range expected {
		for last := first; last < len(expected); last++ {
			rewrite, err := sst.NewRewrite(&import_sstpb.DownloadRequest{
				RequestType: import_sstpb.DownloadRequestType_Keyspace, RewriteRule: import_sstpb.RewriteRule{OldKeyPrefix: []byte("old/"), NewKeyPrefix: []byte("longer/")},
				Sst: import_sstpb.SSTMeta{Range: &import_sstpb.Range{Start: expected[first].Key, End: expected[last].Key}, EndKeyExclusive: true},
			})
			require.NoError(t, err)
			actual := []ssttest.Version{}
			require.NoError(t, rewrite.VisitVersions(writeTable, defaultTable, func(key []byte, record *mvcc.Record) error {
				version := ssttest.Version{Key: key, Record: *record}
				version.Record.Value = ssttest.NewValue(version.GetValue())
				actual = append(actual, version)
				return nil
			}))
			require.Equal(t, expected[first:last], actual)
			keys, err := rewrite.FindRange(writeTable, false)
			require.NoError(t, err)
			if require.Equal(t, first == last, keys == nil); keys != nil {
				require.Equal(t, mvcc.Span{Start: expected[first].Key, End: kv.KeyAfter(expected[last-1].Key)}, keys.Span)
			}
		}
	}
}

// FuzzRewrite checks that FindRange and a visit agree, for any request.
func FuzzRewrite(f *testing.F) {
	versions, options := ssttest.GenerateVersions("\xff", 40), blocktable.WriterOptions{BlockBytes: 200}
	files := ssttest.WriteVersions(f, versions, options)
	rawFile, _ := ssttest.WriteRawRows(f, versions, options)
	var tables []*blocktable.Reader
	for _, file := range [][]byte{files.Write, files.Default, rawFile} {
		table, err := ssttest.OpenTable(file)
		require.NoError(f, err)
		tables = append(tables, table)
	}
	for flags := range uint8(8) {
		f.Add([]byte("\xff"), []byte("a"), []byte("a000001"), []byte("b"), flags)
		f.Add([]byte("\xff"), []byte{}, []byte{}, []byte{}, flags)
	}
	f.Fuzz(func(t *testing.T, oldPrefix, newPrefix, start, end []byte, flags uint8) {
		isRaw := flags&4 != 0
		rewrite, err := sst.NewRewrite(&import_sstpb.DownloadRequest{
			RequestType: import_sstpb.DownloadRequestType(flags & 1), IsRawKv: isRaw, RewriteRule: import_sstpb.RewriteRule{OldKeyPrefix: oldPrefix, NewKeyPrefix: newPrefix},
			Sst: import_sstpb.SSTMeta{Range: &import_sstpb.Range{Start: start, End: end}, EndKeyExclusive: flags&2 != 0},
		})
		if err != nil {
			return
		}
		var visited [][]byte
		table := tables[0]
		if isRaw {
			table = tables[2]
			err = rewrite.VisitRawRows(table, func(key, _ []byte, _ bool) error { visited = append(visited, key); return nil })
		} else {
			err = rewrite.VisitVersions(table, tables[1], func(key []byte, _ *mvcc.Record) error { visited = append(visited, key); return nil })
		}
		if err != nil {
			require.ErrorIs(t, err, sst.ErrWrongPrefix)
			return
		}
		keys, err := rewrite.FindRange(table, isRaw)
		require.NoError(t, err)
		require.True(t, slices.IsSortedFunc(visited, bytes.Compare))
		if require.Equal(t, len(visited) == 0, keys == nil); keys != nil {
			require.Equal(t, string(visited[0]), string(keys.Span.Start))
			require.Equal(t, kv.KeyAfter(visited[len(visited)-1]), keys.Span.End)
		}
	})
}

func TestCipherAtAnyOffsetEqualsOneStream(t *testing.T) {
	key, iv := make([]byte, 16), [sst.IVBytes]byte(bytes.Repeat([]byte{0xff}, sst.IVBytes))
	iv[3], iv[15] = 1, 0xfd // The counter carries into its upper half.
	block, err := aes.NewCipher(key)
	require.NoError(t, err)
	expected := make([]byte, 100)
	cipher.NewCTR(block, iv[:]).XORKeyStream(expected, expected)
	fileCipher, err := sst.NewCipher(&brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES128_CTR, CipherKey: key})
	require.NoError(t, err)
	for offset := range expected {
		actual := make([]byte, len(expected)-offset)
		fileCipher.Apply(iv, actual, uint64(offset))
		require.Equal(t, expected[offset:], actual)
	}
}
