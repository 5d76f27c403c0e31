package sst_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
)

// TiKV v8.5.8 wrote the files in testdata. To write them again:
//
//	go test ./test/reference -run SSTFiles -record-sst

func readGoldenFile(t *testing.T, name string) []byte {
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return content
}

func TestBackupFilesOfTiKV(t *testing.T) {
	versions := ssttest.GenerateVersions(ssttest.GoldenPrefix, ssttest.GoldenKeyCount)
	ownFiles := ssttest.WriteVersions(t, versions, blocktable.WriterOptions{})
	for _, name := range []string{"lz4", "snappy", "zstd", "format-5-3", "format-4-5"} {
		t.Run(name, func(t *testing.T) {
			files := ssttest.Files{Write: readGoldenFile(t, name+"_write.sst"), Default: readGoldenFile(t, name+"_default.sst")}
			files.RequireVersions(t, versions)
			requireSeeks(t, files, versions)
			ssttest.RequireEqualProperties(t, files.Default, ownFiles.Default)

			var checksums []sst.Checksum
			require.NoError(t, json.Unmarshal(readGoldenFile(t, name+".json"), &checksums))
			require.Equal(t, checksums, []sst.Checksum{ownFiles.WriteSummary.Checksum, ownFiles.DefaultSummary.Checksum})

			// Each checksum type detects damage to a data block.
			for _, file := range [][]byte{files.Write, files.Default} {
				file[100] ^= 1
				_, err := files.ReadVersions()
				require.ErrorContains(t, err, "data block at offset 0: SST file is corrupt: checksum is")
				file[100] ^= 1
			}
		})
	}
}

func TestImportFilesOfTiKV(t *testing.T) {
	versions := ssttest.ConvertToImport(ssttest.GenerateVersions(ssttest.GoldenPrefix, ssttest.GoldenKeyCount))
	files := ssttest.Files{Write: readGoldenFile(t, "import_write.sst"), Default: readGoldenFile(t, "import_default.sst")}
	files.RequireVersions(t, versions)
	ownFiles := ssttest.WriteVersions(t, versions, blocktable.WriterOptions{})
	ssttest.RequireEqualProperties(t, files.Write, ownFiles.Write)
	ssttest.RequireEqualProperties(t, files.Default, ownFiles.Default)
}

func TestRawFileOfTiKV(t *testing.T) {
	versions := ssttest.GenerateVersions(string(codec.EncodeBytes(nil, []byte("raw/")))+"/", ssttest.GoldenKeyCount)
	file := readGoldenFile(t, "raw.sst")
	ssttest.RequireRawRows(t, file, versions)
	ownFile, _ := ssttest.WriteRawRows(t, versions, blocktable.WriterOptions{})
	ssttest.RequireRawRows(t, ownFile, versions)
	ssttest.RequireEqualProperties(t, file, ownFile)
}
