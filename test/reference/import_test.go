package reference

import (
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/ops/importclient"
)

const (
	importRecordingPath = "testdata/import-answers.txt"
	// importBaseTS is in 2023. It is fixed, so that the recorded answers have the same timestamps.
	importBaseTS = 1_700_000_000_000 << 18
)

var recordsImport = flag.Bool("record-import", false, "rewrite "+importRecordingPath+" with TiKV's answers")

var importScenarios = map[string]func(*session){
	"import_write": compareWrites, "import_ingest": compareIngestErrors, "import_versions": compareIngestedVersions,
	"import_raw": compareRawImport, "import_duplicates": compareDuplicates, "import_many": compareManyDuplicates,
	"import_epoch": compareImportAcrossChanges, "import_tuning": compareTuningCalls,
	"restore_backup": compareBackups, "restore_locks": compareBackupsWithLocks, "restore_ranges": compareDownloadRanges,
	"restore_errors": compareDownloadErrors, "restore_rows": compareRestoredRows, "restore_raw": compareRawBackup,
}

func collectImportAnswers(t *testing.T, e *engine) string {
	return collectAnswers(t, e, importScenarios)
}

func collectAnswers(t *testing.T, e *engine, recordedScenarios map[string]func(*session)) string {
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(recordedScenarios)) {
		s := e.openSession(t, name, importBaseTS)
		recordedScenarios[name](s)
		for _, answer := range s.answers {
			if len(answer.text) > 600 {
				answer.text = fmt.Sprintf("%.200s... (%d bytes, CRC-32 %08x)", answer.text, len(answer.text), crc32.ChecksumIEEE([]byte(answer.text)))
			}
			fmt.Fprintf(&lines, "%s: %s => %s\n", name, answer.label, answer.text)
		}
	}
	return lines.String()
}

func requireRecordedImportAnswers(t *testing.T, answers string) {
	requireRecordedAnswers(t, importRecordingPath, answers)
}

func requireRecordedAnswers(t *testing.T, path, answers string) {
	recording, err := os.ReadFile(path)
	require.NoError(t, err)
	expected, actual := strings.Split(string(recording), "\n"), strings.Split(answers, "\n")
	require.Len(t, actual, len(expected))
	for index := range expected {
		if expected[index] != actual[index] {
			t.Errorf("\nrecorded: %s\nactual:   %s", expected[index], actual[index])
		}
	}
}

func TestImportAnswersMatchTheRecording(t *testing.T) {
	requireRecordedImportAnswers(t, collectImportAnswers(t, startWithStorage(t)))
}

func TestImportRecordingMatchesTiKV(t *testing.T) {
	// With Titan, every DuplicateDetect with key_only fails.
	answers := collectImportAnswers(t, startSSTCluster(t, "rocksdb.titan.enabled=false").engine)
	if *recordsImport {
		require.NoError(t, os.WriteFile(importRecordingPath, []byte(answers), 0o600))
	}
	requireRecordedImportAnswers(t, answers)
}

// formatImportAnswer is formatAnswer with the text of a transport error, which import tools match.
func formatImportAnswer(response proto.Message, err error) string {
	if err == nil {
		return formatAnswer(response, nil)
	}
	text := status.Code(err).String() + ": " + status.Convert(err).Message()
	for _, replacement := range replacements {
		text = replacement.pattern.ReplaceAllString(text, replacement.text)
	}
	return text
}

func (s *session) newPut(suffix, value string) *import_sstpb.Pair {
	return &import_sstpb.Pair{Key: s.makeKey(suffix), Value: []byte(value)}
}

func (s *session) newDelete(suffix string) *import_sstpb.Pair {
	return &import_sstpb.Pair{Key: s.makeKey(suffix), Op: import_sstpb.Pair_Delete}
}

func (s *session) openWriter(meta *import_sstpb.SSTMeta, isRaw bool) *importclient.Writer {
	var peers []*grpc.ClientConn
	for _, peer := range s.region.Peers {
		peers = append(peers, s.connections[peer.StoreId])
	}
	return importclient.OpenWriter(s.t.Context(), peers, meta, isRaw)
}

// openFile starts a transactional file, once every peer has the region's epoch.
func (s *session) openFile() *importclient.Writer {
	s.waitUntil("the epoch on all peers", func() bool {
		_, err := s.openWriter(importclient.NewMeta(s.region), false).Close()
		return err == nil
	})
	return s.openWriter(importclient.NewMeta(s.region), false)
}

func (s *session) closeFile(writer *importclient.Writer) []*import_sstpb.SSTMeta {
	s.t.Helper()
	metas, err := writer.Close()
	require.NoError(s.t, err, "isTiKV=%t", s.isTiKV)
	return metas
}

func formatWrite(writer *importclient.Writer) string {
	metas, err := writer.Close()
	for _, meta := range metas {
		meta.Uuid = nil
	}
	return formatImportAnswer(&import_sstpb.WriteResponse{Metas: metas}, err)
}

func (s *session) getImportClient() import_sstpb.ImportSSTClient {
	return import_sstpb.NewImportSSTClient(s.connections[s.leader.StoreId])
}

func (s *session) formatIngest(requestContext *kvrpcpb.Context, metas ...*import_sstpb.SSTMeta) string {
	return formatImportAnswer(s.getImportClient().MultiIngest(s.t.Context(), &import_sstpb.MultiIngestRequest{Context: requestContext, Ssts: metas}))
}

func (s *session) importPairs(commitTS uint64, pairs ...*import_sstpb.Pair) {
	s.ingestFiles(s.closeFile(s.openFile().SendPairs(commitTS, pairs...))...)
}

func (s *session) compareScan(label string, ts uint64) {
	s.compareAnswer(label, &kvrpcpb.ScanRequest{StartKey: s.start, EndKey: s.end, Version: ts, Limit: 100})
}

func (s *session) compareDetection(label string, request *import_sstpb.DuplicateDetectRequest) {
	if request.Context == nil {
		request.Context = s.newContext()
	}
	if request.StartKey == nil {
		request.StartKey = s.start // TiKV panics on a start key outside the region.
	}
	responses, err := importclient.DetectDuplicates(s.t.Context(), s.connections[s.leader.StoreId], request)
	// The engines divide the pairs among the responses differently.
	total := &import_sstpb.DuplicateDetectResponse{}
	for _, response := range responses {
		total.Pairs, total.RegionError, total.KeyError = append(total.Pairs, response.Pairs...), response.RegionError, response.KeyError
	}
	s.recordText(label, formatImportAnswer(total, err))
}
