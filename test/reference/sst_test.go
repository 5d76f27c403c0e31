package reference

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/debugpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
)

const goldenSSTDirectory = "../../internal/format/sst/testdata"

var recordsSSTFiles = flag.Bool("record-sst", false, "rewrite the files in "+goldenSSTDirectory+" with the running TiKV's")

// sstKeyCount gives the range indexes several points, by keys in the write file and by bytes in the default file.
const sstKeyCount = 45_000

var backupCompressions = []brpb.CompressionType{brpb.CompressionType_LZ4, brpb.CompressionType_SNAPPY, brpb.CompressionType_ZSTD}

// TestSSTFilesMatchTiKV exchanges files in both directions with a TiKV that has its default table options.
func TestSSTFilesMatchTiKV(t *testing.T) {
	cluster := startSSTCluster(t)
	// These come first: a region's properties also count a flushed file of its neighbors that spans it.
	for _, compression := range ssttest.Compressions {
		name := "download-" + compression.String()
		t.Run(name, func(t *testing.T) { checkDownload(cluster.openSession(t, name, sstReadTS), compression) })
	}
	for name, run := range map[string]func(*session){
		"backup":     checkBackupFiles,
		"golden":     cluster.checkGoldenFiles,
		"write":      cluster.checkWriteFiles,
		"raw":        cluster.checkRawFiles,
		"rewrite":    checkDownloadWithRewrite,
		"upload":     checkUploadOfHistories,
		"fenced-put": checkFencedPut,
	} {
		t.Run(name, func(t *testing.T) { run(cluster.openSession(t, name, sstReadTS)) })
	}
}

// TestSSTFilesOfConfiguredTiKV reads the other format versions and checksum types.
func TestSSTFilesOfConfiguredTiKV(t *testing.T) {
	for name, settings := range map[string][]string{
		"format-5-3": {"writecf.format-version=5", "writecf.checksum=xxh3", "defaultcf.format-version=3", "defaultcf.checksum=xxhash64"},
		"format-4-5": {"writecf.format-version=4", "writecf.block-size=1KiB", "defaultcf.format-version=5", "defaultcf.checksum=xxh3"},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range settings {
				settings[index] = "rocksdb." + settings[index]
			}
			s := startSSTCluster(t, settings...).openSession(t, "golden", sstReadTS)
			versions := ssttest.GenerateVersions(ssttest.GoldenPrefix, ssttest.GoldenKeyCount)
			s.commitVersions(versions)
			files := s.backUpRegion(&brpb.BackupRequest{StartVersion: 1, CompressionType: brpb.CompressionType_ZSTD})
			files.RequireVersions(t, versions)
			recordGoldenFiles(t, name, files)
		})
	}
}

func recordGoldenFiles(t *testing.T, name string, files ssttest.Files) {
	recordGoldenFile(t, name+"_write.sst", files.Write)
	recordGoldenFile(t, name+"_default.sst", files.Default)
	// Only a backup reports checksums.
	if files.WriteSummary.FileBytes > 0 {
		checksums, err := json.Marshal([]sst.Checksum{files.WriteSummary.Checksum, files.DefaultSummary.Checksum})
		require.NoError(t, err)
		recordGoldenFile(t, name+".json", append(checksums, '\n'))
	}
}

func recordGoldenFile(t *testing.T, name string, content []byte) {
	if *recordsSSTFiles {
		require.NoError(t, os.WriteFile(filepath.Join(goldenSSTDirectory, name), content, 0o644))
	}
}

func (c sstCluster) checkGoldenFiles(s *session) {
	versions := ssttest.GenerateVersions(ssttest.GoldenPrefix, ssttest.GoldenKeyCount)
	s.commitVersions(versions)
	for _, compression := range backupCompressions {
		files := s.backUpRegion(&brpb.BackupRequest{StartVersion: 1, CompressionType: compression})
		files.RequireVersions(s.t, versions)
		recordGoldenFiles(s.t, strings.ToLower(compression.String()), files)
	}
	recordGoldenFiles(s.t, "import", c.writeImportFiles(s, ssttest.ConvertToImport(versions)))
}

// generateLargeVersions includes an incompressible span, whose blocks are stored uncompressed, and a value of 2 MiB.
func generateLargeVersions(prefix []byte) []ssttest.Version {
	versions, random := ssttest.GenerateVersions(string(prefix), sstKeyCount), rand.NewChaCha8([32]byte{})
	versions[1000].Record.Value = mvcc.NewValue(make([]byte, 2<<20))
	for _, version := range versions[:2000] {
		_, _ = random.Read(version.GetValue())
	}
	return versions
}

func requireEqualChecksums(t *testing.T, expected, actual ssttest.Files) {
	require.Equal(t, expected.WriteSummary.Checksum, actual.WriteSummary.Checksum)
	require.Equal(t, expected.DefaultSummary.Checksum, actual.DefaultSummary.Checksum)
}

// checkBackupFiles reads full and incremental backups, and compares their checksums with the writer's.
func checkBackupFiles(s *session) {
	versions := generateLargeVersions(s.start)
	s.commitVersions(versions)
	for startVersion, expected := range [][]ssttest.Version{ssttest.SelectPuts(versions), versions} {
		ownFiles := ssttest.WriteVersions(s.t, expected, blocktable.WriterOptions{})
		for _, compression := range backupCompressions {
			files := s.backUpRegion(&brpb.BackupRequest{StartVersion: uint64(startVersion), CompressionType: compression})
			files.RequireVersions(s.t, expected)
			requireEqualChecksums(s.t, files, ownFiles)
			ssttest.RequireEqualProperties(s.t, files.Default, ownFiles.Default)
		}
	}
}

// checkWriteFiles reads the files of ImportSST's Write, and compares their properties with the writer's.
func (c sstCluster) checkWriteFiles(s *session) {
	versions := ssttest.ConvertToImport(generateLargeVersions(s.start))
	files := c.writeImportFiles(s, versions)
	files.RequireVersions(s.t, versions)
	ownFiles := ssttest.WriteVersions(s.t, versions, blocktable.WriterOptions{})
	ssttest.RequireEqualProperties(s.t, files.Write, ownFiles.Write)
	ssttest.RequireEqualProperties(s.t, files.Default, ownFiles.Default)
}

// checkRawFiles reads the files of RawWrite and of a raw backup, and ingests a raw file with tombstones.
func (c sstCluster) checkRawFiles(s *session) {
	versions := ssttest.GenerateVersions(string(s.makeRawKey("/")), ssttest.GoldenKeyCount)
	ownFile, ownSummary := ssttest.WriteRawRows(s.t, versions, blocktable.WriterOptions{Compression: blocktable.CompressionLZ4})

	stream, err := import_sstpb.NewImportSSTClient(s.connections[s.leader.StoreId]).RawWrite(s.t.Context())
	require.NoError(s.t, err)
	require.NoError(s.t, stream.Send(&import_sstpb.RawWriteRequest{Context: s.newContext(), Chunk: &import_sstpb.RawWriteRequest_Meta{Meta: s.newSSTMeta("", nil)}}))
	require.NoError(s.t, stream.Send(&import_sstpb.RawWriteRequest{Chunk: &import_sstpb.RawWriteRequest_Batch{Batch: &import_sstpb.RawWriteBatch{Pairs: buildImportPairs(versions)}}}))
	response, err := stream.CloseAndRecv()
	require.NoError(s.t, err)
	require.Len(s.t, response.Metas, 1)
	file := c.readImportedFile(s, response.Metas[0])
	ssttest.RequireRawRows(s.t, file, versions)
	ssttest.RequireEqualProperties(s.t, file, ownFile)
	recordGoldenFile(s.t, "raw.sst", file)

	oldRows := &kvrpcpb.RawBatchPutRequest{}
	for _, version := range versions {
		oldRows.Pairs = append(oldRows.Pairs, &kvrpcpb.KvPair{Key: version.Key, Value: []byte("replaced or deleted")})
	}
	s.requireSuccess(oldRows)
	s.ingestFiles(s.uploadFile("default", ownFile))
	backup := s.backUpRegion(&brpb.BackupRequest{IsRawKv: true, Cf: "default"})
	ssttest.RequireRawRows(s.t, backup.Default, ssttest.SelectPuts(versions))
	require.Equal(s.t, backup.DefaultSummary.Checksum, ownSummary.Checksum)
}

// requireRows reads the region with scans in both directions, with point reads and with the checksum request.
func (s *session) requireRows(versions []ssttest.Version) {
	var checksum sst.Checksum
	puts := ssttest.SelectPuts(versions)
	for page := range slices.Chunk(puts, 2000) {
		keys := make([][]byte, len(page))
		for index, version := range page {
			keys[index] = version.Key
			checksum.AddRow(version.Key, version.GetValue())
		}
		limit := uint32(len(page))
		forward := s.readPairs(&kvrpcpb.ScanRequest{StartKey: keys[0], EndKey: s.end, Version: sstReadTS, Limit: limit})
		reverse := s.readPairs(&kvrpcpb.ScanRequest{StartKey: append(bytes.Clone(keys[limit-1]), 0), EndKey: s.start, Reverse: true, Version: sstReadTS, Limit: limit})
		slices.Reverse(reverse)
		points := s.readPairs(&kvrpcpb.BatchGetRequest{Keys: keys, Version: sstReadTS})
		for _, pairs := range [][]*kvrpcpb.KvPair{forward, reverse, points} {
			require.Equal(s.t, len(page), len(pairs))
			for index, pair := range pairs {
				require.True(s.t, bytes.Equal(page[index].Key, pair.Key) && bytes.Equal(page[index].GetValue(), pair.Value), "row %q", page[index].Key)
			}
		}
	}
	const checksumRequestType = 105
	request, err := (&tipb.ChecksumRequest{}).Marshal()
	require.NoError(s.t, err)
	response := s.requireSuccess(&coprocessor.Request{Tp: checksumRequestType, Data: request, StartTs: sstReadTS, Ranges: []*coprocessor.KeyRange{{Start: s.start, End: s.end}}})
	var result tipb.ChecksumResponse
	require.NoError(s.t, result.Unmarshal(response.(*coprocessor.Response).Data))
	require.Equal(s.t, checksum, sst.Checksum{CRC64XOR: result.Checksum, RowCount: result.TotalKvs, RowBytes: result.TotalBytes})
}

// checkDownload restores without a rewrite, so that TiKV ingests the files unchanged.
func checkDownload(s *session, compression blocktable.Compression) {
	versions := generateLargeVersions(s.start)
	files := ssttest.WriteVersions(s.t, versions, blocktable.WriterOptions{Compression: compression})
	s.ingestFiles(s.downloadFile("default", files.Default, nil), s.downloadFile("write", files.Write, nil))

	response, err := debugpb.NewDebugClient(s.connections[s.leader.StoreId]).GetRegionProperties(s.t.Context(), &debugpb.GetRegionPropertiesRequest{RegionId: s.region.Id})
	require.NoError(s.t, err)
	properties := map[string]string{}
	for _, property := range response.Props {
		properties[property.Name] = property.Value
	}
	require.Equal(s.t, strconv.Itoa(len(versions)), properties["mvcc.num_versions"])
	require.NotEmpty(s.t, properties["region.middle_key_by_approximate_size"])

	s.requireRows(versions)
	backup := s.backUpRegion(&brpb.BackupRequest{StartVersion: 1})
	backup.RequireVersions(s.t, versions)
	requireEqualChecksums(s.t, backup, files)
}

// checkDownloadWithRewrite makes TiKV seek in the files, and copy a part of them under another prefix.
func checkDownloadWithRewrite(s *session) {
	const first, end = 10_000, 30_000
	files := ssttest.WriteVersions(s.t, generateLargeVersions([]byte("source/")), blocktable.WriterOptions{Compression: blocktable.CompressionZstd, ZstdLevel: 3})
	expected := generateLargeVersions(s.start)[first:end]
	adjust := func(request *import_sstpb.DownloadRequest) {
		request.RequestType = import_sstpb.DownloadRequestType_Keyspace
		request.RewriteRule = import_sstpb.RewriteRule{OldKeyPrefix: []byte("source/"), NewKeyPrefix: s.start}
		request.Sst.Range, request.Sst.EndKeyExclusive = &import_sstpb.Range{Start: expected[0].Key, End: s.makeKey(fmt.Sprintf("%07d", end))}, true
	}
	s.ingestFiles(s.downloadFile("default", files.Default, adjust), s.downloadFile("write", files.Write, adjust))
	s.requireRows(expected)
}

// checkUploadOfHistories ingests every record type, in blocks of one entry, and compares TiKV's description of them.
func checkUploadOfHistories(s *session) {
	key, longValue := s.makeKey("key"), bytes.Repeat([]byte("long"), 100)
	var versions []ssttest.Version
	for _, record := range []mvcc.Record{
		{Type: mvcc.RecordLock, StartTS: 90, CommitTS: 95, LastChange: mvcc.LastChange{CommitTS: 65, VersionCount: 300}},
		{Type: mvcc.RecordRollback, StartTS: 80, CommitTS: 80, IsProtected: true},
		{Type: mvcc.RecordRollback, StartTS: 70, CommitTS: 70},
		{Type: mvcc.RecordPut, StartTS: 60, CommitTS: 65, Value: mvcc.NewValue(longValue), HasOverlappedRollback: true},
		{Type: mvcc.RecordDelete, StartTS: 50, CommitTS: 55},
		{Type: mvcc.RecordPut, StartTS: 40, CommitTS: 45, Value: mvcc.NewValue([]byte("short"))},
		{Type: mvcc.RecordPut, StartTS: 30, CommitTS: 35, Value: mvcc.NewValue(longValue[1:])},
	} {
		versions = append(versions, ssttest.Version{Key: key, Record: record})
	}
	files := ssttest.WriteVersions(s.t, versions, blocktable.WriterOptions{BlockBytes: 1})
	s.ingestFiles(s.uploadFile("default", files.Default), s.uploadFile("write", files.Write))

	require.Equal(s.t, &kvrpcpb.MvccInfo{
		Writes: []*kvrpcpb.MvccWrite{
			{Type: kvrpcpb.Op_Lock, StartTs: 90, CommitTs: 95},
			{Type: kvrpcpb.Op_Rollback, StartTs: 80, CommitTs: 80, ShortValue: []byte("p")},
			{Type: kvrpcpb.Op_Rollback, StartTs: 70, CommitTs: 70},
			{Type: kvrpcpb.Op_Put, StartTs: 60, CommitTs: 65},
			{Type: kvrpcpb.Op_Del, StartTs: 50, CommitTs: 55},
			{Type: kvrpcpb.Op_Put, StartTs: 40, CommitTs: 45, ShortValue: []byte("short")},
			{Type: kvrpcpb.Op_Put, StartTs: 30, CommitTs: 35},
		},
		Values: []*kvrpcpb.MvccValue{{StartTs: 60, Value: longValue}, {StartTs: 30, Value: longValue[1:]}},
	}, s.requireSuccess(&kvrpcpb.MvccGetByKeyRequest{Key: key}).(*kvrpcpb.MvccGetByKeyResponse).Info)
	for ts, expected := range map[uint64]string{34: "", 35: string(longValue[1:]), 45: "short", 55: "", 65: string(longValue), 100: string(longValue)} {
		require.Equal(s.t, expected, string(s.requireSuccess(&kvrpcpb.GetRequest{Key: key, Version: ts}).(*kvrpcpb.GetResponse).Value), "timestamp %d", ts)
	}
	// TiKV shows a record's last change only in the next lock.
	s.requireSuccess(buildPrewrite(100, kvrpcpb.Op_Lock, nil, key))
	lock := s.requireSuccess(&kvrpcpb.MvccGetByKeyRequest{Key: key}).(*kvrpcpb.MvccGetByKeyResponse).Info.Lock
	require.Equal(s.t, []uint64{65, 301}, []uint64{lock.LastChangeTs, lock.VersionsToLastChange})
}

// checkFencedPut shows why the reader drops a gc_fence: restored with it, a row of the backup vanishes on TiKV.
func checkFencedPut(s *session) {
	key := s.makeKey("key")
	backedUp := ssttest.Version{Key: key, Record: mvcc.Record{StartTS: 10, CommitTS: 20, Value: ssttest.NewValue([]byte("old"))}}
	s.commitVersions([]ssttest.Version{backedUp})
	s.commitVersions([]ssttest.Version{{Key: key, Record: mvcc.Record{StartTS: sstReadTS + 1, CommitTS: sstReadTS + 2, Value: ssttest.NewValue([]byte("new"))}}})
	s.requireSuccess(&kvrpcpb.CleanupRequest{Key: key, StartVersion: backedUp.Record.CommitTS})
	backedUp.Record.HasOverlappedRollback = true
	files := s.backUpRegion(&brpb.BackupRequest{})
	files.RequireVersions(s.t, []ssttest.Version{backedUp})

	ownFiles := ssttest.WriteVersions(s.t, []ssttest.Version{backedUp}, blocktable.WriterOptions{})
	for expected, file := range map[string][]byte{"not_found:true": files.Write, `value:"old"`: ownFiles.Write} {
		s.requireSuccess(&kvrpcpb.DeleteRangeRequest{StartKey: s.start, EndKey: s.end})
		s.ingestFiles(s.downloadFile("write", file, nil))
		require.Equal(s.t, expected, formatAnswer(s.sendRequest(&kvrpcpb.GetRequest{Key: key, Version: sstReadTS + 3})))
	}
}
