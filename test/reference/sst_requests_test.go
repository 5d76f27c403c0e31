package reference

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/google/uuid"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
)

// sstReadTS is above every timestamp of ssttest.GenerateVersions.
const sstReadTS = ssttest.BaseTS + 1000

// sstCluster is a TiKV cluster whose import and backup services exchange files with the test.
type sstCluster struct {
	*engine
	nodes []launcher.NodeInfo
}

func startSSTCluster(t *testing.T, settings ...string) sstCluster {
	flags := []string{"--cores", "4", "--cache-mib", "128", "--balance-leaders=false"}
	for _, setting := range settings {
		flags = append(flags, "--tikv-setting", setting)
	}
	info := tikvtest.Start(t, flags...)
	return sstCluster{engine: connectEngine(t, info.PDAddresses, true), nodes: info.Nodes}
}

// commitVersions writes Puts and Deletes with transactions, at their own timestamps.
func (s *session) commitVersions(versions []ssttest.Version) {
	transactions := map[uint64][]ssttest.Version{}
	for _, version := range versions {
		transactions[version.Record.StartTS] = append(transactions[version.Record.StartTS], version)
	}
	for startTS, members := range transactions {
		for batch := range slices.Chunk(members, 2000) {
			prewrite := &kvrpcpb.PrewriteRequest{Context: s.newContext(), StartVersion: startTS, PrimaryLock: members[0].Key}
			prewrite.Context.TxnSource = members[0].Record.TxnSource
			commit := &kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: members[0].Record.CommitTS}
			for _, version := range batch {
				op := map[mvcc.RecordType]kvrpcpb.Op{mvcc.RecordPut: kvrpcpb.Op_Put, mvcc.RecordDelete: kvrpcpb.Op_Del}[version.Record.Type]
				prewrite.Mutations = append(prewrite.Mutations, &kvrpcpb.Mutation{Op: op, Key: version.Key, Value: version.GetValue()})
				commit.Keys = append(commit.Keys, version.Key)
			}
			s.requireSuccess(prewrite)
			s.requireSuccess(commit)
		}
	}
	for _, version := range versions {
		if version.Record.HasOverlappedRollback {
			s.requireSuccess(&kvrpcpb.CleanupRequest{Key: version.Key, StartVersion: version.Record.CommitTS})
		}
	}
}

// readPairs does not format the response, which would take seconds. A failed read has no pairs.
func (s *session) readPairs(request proto.Message) []*kvrpcpb.KvPair {
	response, err := s.sendRequest(request)
	require.NoError(s.t, err)
	return response.(interface{ GetPairs() []*kvrpcpb.KvPair }).GetPairs()
}

// backUpRegion sends request for the session's region to its leader, and returns the files.
func (s *session) backUpRegion(request *brpb.BackupRequest) (files ssttest.Files) {
	directory := s.t.TempDir()
	request.ClusterId, request.StorageBackend = s.pd.GetClusterID(s.t.Context()), backuptest.NewLocalBackend(directory)
	request.StartKey, request.EndKey, request.EndVersion = s.start, s.end, sstReadTS
	if request.IsRawKv {
		request.StartKey, request.EndKey, request.EndVersion = s.region.StartKey, s.region.EndKey, 0
	}
	responses, err := backuptest.ReadResponses(s.t.Context(), s.connections[s.leader.StoreId], request)
	require.NoError(s.t, err)
	for _, response := range responses {
		require.Nil(s.t, response.Error)
		for _, file := range response.Files {
			content, summary := &files.Default, &files.DefaultSummary
			if file.Cf == "write" {
				content, summary = &files.Write, &files.WriteSummary
			}
			require.Nil(s.t, *content, "second file of column family %s", file.Cf)
			*summary = sst.FileSummary{FileBytes: file.Size_, Checksum: sst.Checksum{CRC64XOR: file.Crc64Xor, RowCount: file.TotalKvs, RowBytes: file.TotalBytes}}
			*content, err = os.ReadFile(filepath.Join(directory, file.Name))
			require.NoError(s.t, err)
		}
	}
	return files
}

// newSSTMeta describes a file whose keys lie in the session's region.
func (s *session) newSSTMeta(family string, file []byte) *import_sstpb.SSTMeta {
	id := uuid.New()
	return &import_sstpb.SSTMeta{
		Uuid: id[:], CfName: family, RegionId: s.region.Id, RegionEpoch: s.region.RegionEpoch, Length: uint64(len(file)), Crc32: crc32.ChecksumIEEE(file),
		Range: &import_sstpb.Range{Start: s.region.StartKey, End: codec.EncodeBytes(nil, s.makeKey("\xff"))},
	}
}

// downloadFile lets every peer download file, and returns what to ingest. adjust may be nil.
func (s *session) downloadFile(family string, file []byte, adjust func(*import_sstpb.DownloadRequest)) *import_sstpb.SSTMeta {
	directory := s.t.TempDir()
	require.NoError(s.t, os.WriteFile(filepath.Join(directory, "file.sst"), file, 0o600))
	request := &import_sstpb.DownloadRequest{Sst: *s.newSSTMeta(family, file), Name: "file.sst", StorageBackend: backuptest.NewLocalBackend(directory)}
	if adjust != nil {
		adjust(request)
	}
	meta := request.Sst
	for _, connection := range s.connections {
		response, err := import_sstpb.NewImportSSTClient(connection).Download(s.t.Context(), request)
		require.NoError(s.t, err)
		require.Nil(s.t, response.Error)
		require.False(s.t, response.IsEmpty)
		meta.Range = &response.Range
	}
	return &meta
}

// uploadFile sends file to every peer, and returns what to ingest.
func (s *session) uploadFile(family string, file []byte) *import_sstpb.SSTMeta {
	meta := s.newSSTMeta(family, file)
	for _, connection := range s.connections {
		stream, err := import_sstpb.NewImportSSTClient(connection).Upload(s.t.Context())
		require.NoError(s.t, err)
		require.NoError(s.t, stream.Send(&import_sstpb.UploadRequest{Chunk: &import_sstpb.UploadRequest_Meta{Meta: meta}}))
		for chunk := range slices.Chunk(file, 1<<20) {
			require.NoError(s.t, stream.Send(&import_sstpb.UploadRequest{Chunk: &import_sstpb.UploadRequest_Data{Data: chunk}}))
		}
		_, err = stream.CloseAndRecv()
		require.NoError(s.t, err)
	}
	return meta
}

func (s *session) ingestFiles(metas ...*import_sstpb.SSTMeta) {
	client := import_sstpb.NewImportSSTClient(s.connections[s.leader.StoreId])
	response, err := client.MultiIngest(s.t.Context(), &import_sstpb.MultiIngestRequest{Context: s.newContext(), Ssts: metas})
	require.NoError(s.t, err)
	require.Nil(s.t, response.Error)
}

func buildImportPairs(versions []ssttest.Version) (pairs []*import_sstpb.Pair) {
	for _, version := range versions {
		pair := &import_sstpb.Pair{Key: version.Key, Value: version.GetValue()}
		if version.Record.Type == mvcc.RecordDelete {
			pair.Op = import_sstpb.Pair_Delete
		}
		pairs = append(pairs, pair)
	}
	return pairs
}

// writeImportFiles sends versions to the leader's Write, and returns the files that it has produced.
func (c sstCluster) writeImportFiles(s *session, versions []ssttest.Version) ssttest.Files {
	stream, err := import_sstpb.NewImportSSTClient(s.connections[s.leader.StoreId]).Write(s.t.Context())
	require.NoError(s.t, err)
	require.NoError(s.t, stream.Send(&import_sstpb.WriteRequest{Context: s.newContext(), Chunk: &import_sstpb.WriteRequest_Meta{Meta: s.newSSTMeta("", nil)}}))
	for batch := range slices.Chunk(versions, 1) {
		require.NoError(s.t, stream.Send(&import_sstpb.WriteRequest{Chunk: &import_sstpb.WriteRequest_Batch{
			Batch: &import_sstpb.WriteBatch{CommitTs: batch[0].Record.CommitTS, Pairs: buildImportPairs(batch)}}}))
	}
	response, err := stream.CloseAndRecv()
	require.NoError(s.t, err)
	require.Len(s.t, response.Metas, 2)

	return ssttest.Files{Default: c.readImportedFile(s, response.Metas[0]), Write: c.readImportedFile(s, response.Metas[1])}
}

// readImportedFile returns the file that Write or RawWrite has produced on the leader.
func (c sstCluster) readImportedFile(s *session, meta *import_sstpb.SSTMeta) []byte {
	node := c.nodes[slices.IndexFunc(c.nodes, func(node launcher.NodeInfo) bool { return node.Address == s.addresses[s.leader.StoreId] })]
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "data", "import", uuid.UUID(meta.Uuid).String()+"*_"+meta.CfName+"*.sst"))
	require.NoError(s.t, err)
	require.Len(s.t, paths, 1)
	file, err := os.ReadFile(paths[0])
	require.NoError(s.t, err)
	return file
}
