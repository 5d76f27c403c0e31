package reference

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/gogo/protobuf/proto"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/encryptionpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

type downloadRequest = import_sstpb.DownloadRequest

var backupNamePattern = regexp.MustCompile(`^\d+/\d+_\d+_([0-9a-f]{8})[0-9a-f]{56}_\d{13}_`)

// sendBackup returns the restore of a backup of the session's keys at its last timestamp, and the answer without what must differ.
func (s *session) sendBackup(adjust func(*brpb.BackupRequest)) (*backuptest.Restore, string) {
	directory := s.t.TempDir()
	request := &brpb.BackupRequest{StartKey: s.start, EndKey: s.end, EndVersion: s.lastTS, StorageBackend: backuptest.NewLocalBackend(directory)}
	if adjust != nil {
		adjust(request)
	}
	responses, err := backuptest.ReadResponses(s.t.Context(), s.connections[s.leader.StoreId], request)
	var texts []string
	for _, response := range responses {
		response = proto.Clone(response).(*brpb.BackupResponse)
		for _, file := range response.Files {
			if request.StorageBackend.GetLocal() != nil {
				content, err := os.ReadFile(filepath.Join(directory, file.Name))
				require.NoError(s.t, err)
				require.Len(s.t, content, int(file.Size_))
				require.Equal(s.t, sha256.Sum256(content), [sha256.Size]byte(file.Sha256))
			}
			require.Len(s.t, file.CipherIv, 16)
			file.Name, file.Size_, file.Sha256, file.CipherIv = backupNamePattern.ReplaceAllString(file.Name, "${1}_"), 0, nil, nil
		}
		texts = append(texts, strings.TrimSpace(response.String()))
	}
	if err != nil {
		texts = append(texts, formatImportAnswer(nil, err))
	}
	return &backuptest.Restore{Backup: responses, Storage: request.StorageBackend, Cipher: request.CipherInfo, IsRaw: request.IsRawKv}, strings.Join(texts, " | ")
}

func (s *session) compareBackup(label string, adjust func(*brpb.BackupRequest)) *backuptest.Restore {
	restore, text := s.sendBackup(adjust)
	s.recordText(label, text)
	return restore
}

// commitBackupRows writes keys under "a", with every kind of record. It returns a timestamp in the middle of that history.
func (s *session) commitBackupRows() (middleTS uint64) {
	long := strings.Repeat("l", 256)
	s.commitMutations(kvrpcpb.Op_Put, "old", s.makeKey("a1"), s.makeKey("a2"), s.makeKey("a3"), s.makeKey("a4"), s.makeKey("a5"), s.makeKey("a6"))
	s.commitMutations(kvrpcpb.Op_Put, long, s.makeKey("a2-long"), s.makeKey("a7"))
	s.commitMutations(kvrpcpb.Op_Del, "", s.makeKey("a6"))
	middleTS = s.lastTS
	s.commitMutations(kvrpcpb.Op_Put, long+long, s.makeKey("a1"))
	s.commitMutations(kvrpcpb.Op_Put, "", s.makeKey("a2"))
	s.commitMutations(kvrpcpb.Op_Del, "", s.makeKey("a3"), s.makeKey("a8"))
	s.commitMutations(kvrpcpb.Op_Lock, "", s.makeKey("a4"), s.makeKey("a9"))
	s.requireSuccess(&kvrpcpb.BatchRollbackRequest{StartVersion: s.allocateTS(), Keys: [][]byte{s.makeKey("a5")}})
	return middleTS
}

func compareBackups(s *session) {
	s.compareBackup("no rows", nil)
	middleTS := s.commitBackupRows()
	for _, test := range []struct {
		label  string
		adjust func(*brpb.BackupRequest)
	}{
		{"full", nil},
		{"earlier", func(r *brpb.BackupRequest) { r.EndVersion = middleTS }},
		{"before a Delete", func(r *brpb.BackupRequest) { r.EndVersion = middleTS - 1 }},
		{"incremental", func(r *brpb.BackupRequest) { r.StartVersion = middleTS }},
		{"incremental before a Delete", func(r *brpb.BackupRequest) { r.StartVersion = middleTS - 1 }},
		{"incremental without changes", func(r *brpb.BackupRequest) { r.StartVersion = r.EndVersion }},
		{"inverted versions", func(r *brpb.BackupRequest) { r.StartVersion, r.EndVersion = r.EndVersion, middleTS }},
		{"no version", func(r *brpb.BackupRequest) { r.EndVersion = 0 }},
		{"short values", func(r *brpb.BackupRequest) { r.StartKey, r.EndKey = s.makeKey("a3"), s.makeKey("a7") }},
		{"long value", func(r *brpb.BackupRequest) { r.StartKey = s.makeKey("a7") }},
		{"sub_ranges", func(r *brpb.BackupRequest) {
			r.SubRanges = []*kvrpcpb.KeyRange{{StartKey: s.makeKey("a2"), EndKey: s.makeKey("a2-")}, {StartKey: s.makeKey("b"), EndKey: s.makeKey("c")}}
		}},
		{"other settings", func(r *brpb.BackupRequest) {
			r.EndKey, r.Cf, r.Concurrency, r.RateLimit, r.CompressionType, r.CompressionLevel = s.makeKey("a2"), "write", 9, 1<<30, brpb.CompressionType_ZSTD, 9
		}},
		{"invalid cf", func(r *brpb.BackupRequest) { r.Cf = "other" }},
	} {
		s.compareBackup(test.label, test.adjust)
	}
	responses, err := backuptest.ReadResponses(s.t.Context(), s.connections[s.follower.StoreId],
		&brpb.BackupRequest{StartKey: s.start, EndKey: s.end, EndVersion: s.lastTS, StorageBackend: backuptest.NewLocalBackend(s.t.TempDir())})
	s.recordText("follower", fmt.Sprint(responses, err))
	check := func(label string, adjust func(*brpb.BackupRequest), tikvPattern, kvbridgePattern string) {
		_, text := s.sendBackup(adjust)
		s.checkDeviation(label, text, tikvPattern, kvbridgePattern)
	}
	check("missing directory", func(r *brpb.BackupRequest) { r.StorageBackend.GetLocal().Path += "/missing" }, `^error:<msg:"Io\(.*NotFound`, `^error:<msg:"Io\(NotFound`)
	check("other cluster", func(r *brpb.BackupRequest) { r.ClusterId = 1 }, `files`, `cluster_id_error`)
	check("replica_read", func(r *brpb.BackupRequest) { r.ReplicaRead = true }, `files`, `does not serve replica_read`)
	check("API V2", func(r *brpb.BackupRequest) { r.DstApiVersion = kvrpcpb.APIVersion_V2 }, `files`, `only API V1`)
}

func compareBackupsWithLocks(s *session) {
	s.commitMutations(kvrpcpb.Op_Put, "old", s.makeKey("a"), s.makeKey("b"), s.makeKey("c"))
	s.requireSuccess(buildLockRequest(s.allocateTS(), kvrpcpb.Op_PessimisticLock, s.makeKey("a")))
	s.requireSuccess(buildPrewrite(s.allocateTS(), kvrpcpb.Op_Lock, nil, s.makeKey("b")))
	s.compareBackup("locks that write nothing", nil)
	lockTS := s.allocateTS()
	s.requireSuccess(buildPrewrite(lockTS, kvrpcpb.Op_Put, []byte("new"), s.makeKey("c")))
	s.compareBackup("lock", nil)
	s.compareBackup("incremental", func(r *brpb.BackupRequest) { r.StartVersion = lockTS - 1 })
	s.compareBackup("later lock", func(r *brpb.BackupRequest) { r.EndVersion = lockTS - 1 })
	s.compareBackup("lock after the range", func(r *brpb.BackupRequest) { r.EndKey = s.makeKey("c") })
	s.compareBackup("resolved_locks", func(r *brpb.BackupRequest) { r.Context = &kvrpcpb.Context{ResolvedLocks: []uint64{lockTS}} })
	s.compareBackup("committed_locks", func(r *brpb.BackupRequest) { r.Context = &kvrpcpb.Context{CommittedLocks: []uint64{lockTS}} })
	s.compareBackup("read committed", func(r *brpb.BackupRequest) { r.Context = &kvrpcpb.Context{IsolationLevel: kvrpcpb.IsolationLevel_RC} })
}

// newDownloads returns the requests that restore the keys under "a" under newPrefix.
func (s *session) newDownloads(restore *backuptest.Restore, newPrefix string) (requests []*downloadRequest) {
	makeKey := s.makeKey
	if restore.IsRaw {
		makeKey = s.makeRawKey
	}
	restore.OldPrefix, restore.NewPrefix = makeKey("a"), makeKey(newPrefix)
	for _, file := range restore.Backup[0].Files {
		requests = append(requests, restore.NewDownloadRequest(file, s.region, mvcc.Span{Start: restore.NewPrefix, End: makeKey(newPrefix + "\xff")}))
	}
	return requests
}

// compareRestore records the answers of the downloads, on which all peers must agree, and of their ingest.
func (s *session) compareRestore(label string, requests []*downloadRequest) {
	var metas []*sstMeta
	for _, request := range requests {
		meta, err := (&backuptest.Client{Connections: s.connections}).Download(s.t.Context(), s.region, request)
		require.NoError(s.t, err, label)
		if s.recordText(label+": "+request.Sst.CfName, meta.GetRange()); meta != nil {
			metas = append(metas, meta)
		}
	}
	s.recordText(label+": ingest", s.formatIngest(s.newContext(), metas...))
}

// encodePrefix returns the part of a memcomparable key that all keys with the prefix key share.
func encodePrefix(key []byte) []byte {
	return topology.EncodeKey(key)[:len(key)+len(key)/8]
}

func compareDownloadRanges(s *session) {
	s.commitBackupRows()
	restore, _ := s.sendBackup(nil)
	setRange := func(start, end []byte, isExclusive bool) func(*downloadRequest) {
		return func(r *downloadRequest) {
			r.Sst.Range, r.Sst.EndKeyExclusive = &import_sstpb.Range{Start: start, End: end}, isExclusive
		}
	}
	setLegacyRange := func(start, end []byte, isExclusive bool) func(*downloadRequest) {
		return func(r *downloadRequest) {
			rule := &r.RewriteRule
			r.RequestType, rule.OldKeyPrefix, rule.NewKeyPrefix = import_sstpb.DownloadRequestType_Legacy, encodePrefix(rule.OldKeyPrefix), encodePrefix(rule.NewKeyPrefix)
			setRange(start, end, isExclusive)(r)
		}
	}
	setPrefixes := func(oldPrefix, newPrefix []byte) func(*downloadRequest) {
		return func(r *downloadRequest) {
			r.RewriteRule.OldKeyPrefix, r.RewriteRule.NewKeyPrefix, r.Sst.Range = oldPrefix, newPrefix, nil
		}
	}
	encoded := topology.EncodeKey(s.makeKey("b4"))
	for _, test := range []struct {
		label  string
		adjust func(*downloadRequest)
	}{
		{"whole prefix", setRange(s.makeKey("b"), s.makeKey("c"), true)},
		{"unbounded", setRange(nil, nil, false)},
		{"exclusive end", setRange(s.makeKey("b2"), s.makeKey("b4"), true)},
		{"inclusive end", setRange(s.makeKey("b2"), s.makeKey("b4"), false)},
		{"after a key", setRange(s.makeKey("b2\x00"), s.makeKey("b4\x00"), true)},
		{"between keys", setRange(s.makeKey("b3"), s.makeKey("b4"), true)},
		{"after all keys", setRange(s.makeKey("b9"), nil, true)},
		{"inverted", setRange(s.makeKey("b5"), s.makeKey("b1"), true)},
		{"legacy", setLegacyRange(topology.EncodeKey(s.makeKey("b2")), encoded, false)},
		{"legacy, end above the versions", setLegacyRange(nil, append(bytes.Clone(encoded), 0xff), false)},
		{"legacy, start above the versions", setLegacyRange(append(bytes.Clone(encoded), 0xff), nil, false)},
		{"new timestamp", func(r *downloadRequest) { r.RewriteRule.NewTimestamp = 77 }},
		{"no rule", setPrefixes(nil, nil)},
		{"equal prefixes", setPrefixes(s.makeKey("a"), s.makeKey("a"))},
		{"added prefix", setPrefixes(nil, []byte("x"))},
		{"removed prefix", setPrefixes(s.makeKey("a2"), nil)},
		{"no length", func(r *downloadRequest) { r.Sst.Length = 0 }},
		{"unknown region", func(r *downloadRequest) { r.Sst.RegionId = 1 << 40 }},
	} {
		for _, request := range s.newDownloads(restore, "b") {
			test.adjust(request)
			s.recordText(test.label+": "+request.Sst.CfName, formatImportAnswer(s.getImportClient().Download(s.t.Context(), request)))
		}
	}
}

func compareDownloadErrors(s *session) {
	s.commitBackupRows()
	restore, _ := s.sendBackup(nil)
	directory := restore.Storage.GetLocal().Path
	content, err := os.ReadFile(filepath.Join(directory, restore.Backup[0].Files[1].Name))
	require.NoError(s.t, err)
	useFile := func(content []byte) func(*downloadRequest) {
		return func(r *downloadRequest) {
			r.Name, r.Sst.Length = "damaged.sst", uint64(len(content))
			require.NoError(s.t, os.WriteFile(filepath.Join(directory, r.Name), content, 0o600))
		}
	}
	// The texts differ, so each engine has a pattern.
	for _, test := range []struct {
		label                        string
		adjust                       func(*downloadRequest)
		tikvPattern, kvbridgePattern string
	}{
		{"missing file", func(r *downloadRequest) { r.Name += "x" }, `No such file`, `no such file`},
		{"wrong length", func(r *downloadRequest) { r.Sst.Length++ }, `downloaded size \d+, expected \d+`, `downloaded size \d+, expected \d+`},
		{"truncated", useFile(content[:len(content)-9]), `Corruption`, `corrupt`},
		{"changed byte", useFile(slices.Concat(content[:9], []byte{^content[9]}, content[10:])), `Corruption`, `corrupt`},
		{"start without the prefix", func(r *downloadRequest) { r.Sst.Range.Start = s.start }, `SST start range has wrong prefix`, `SST start range has wrong prefix`},
		{"end without the prefix", func(r *downloadRequest) { r.Sst.Range.End = s.end }, `SST end range has wrong prefix`, `SST end range has wrong prefix`},
		{"key without the prefix", func(r *downloadRequest) { r.Sst.Range, r.RewriteRule.OldKeyPrefix = nil, s.makeKey("a1") }, `in SST has wrong prefix`, `in SST has wrong prefix`},
		{"short uuid", func(r *downloadRequest) { r.Sst.Uuid = r.Sst.Uuid[1:] }, `invalid bytes length`, `uuid has 15 bytes`},
		{"several files", func(r *downloadRequest) { r.Ssts = map[string]*sstMeta{"a": {}} }, `single-file requests`, `single-file requests`},
		{"wrong key", func(r *downloadRequest) {
			r.CipherInfo = &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES128_CTR, CipherKey: make([]byte, 16)}
		}, `Corruption`, `corrupt`},
	} {
		request := s.newDownloads(restore, "b")[1]
		test.adjust(request)
		response, err := s.getImportClient().Download(s.t.Context(), request)
		require.NoError(s.t, err)
		s.checkDeviation(test.label, response.Error.GetMessage(), test.tikvPattern, test.kvbridgePattern)
		response.Error = nil
		s.recordText(test.label, response)
		// After a wrong prefix, TiKV keeps an unfinished file.
		if len(request.Sst.Uuid) == 16 && request.Sst.Range != nil {
			s.recordText(test.label+": ingest", s.formatIngest(s.newContext(), &request.Sst))
		}
	}
	request := s.newDownloads(restore, "b")[1]
	request.RewriteRule.IgnoreAfterTimestamp = s.lastTS
	s.checkDeviation("ignore_after_timestamp", formatImportAnswer(s.getImportClient().Download(s.t.Context(), request)), `^range:<start`, `log backup`)
	s.recordText("speed limit", formatImportAnswer(s.getImportClient().SetDownloadSpeedLimit(s.t.Context(), &import_sstpb.SetDownloadSpeedLimitRequest{})))
}

func compareRestoredRows(s *session) {
	middleTS := s.commitBackupRows()
	full, _ := s.sendBackup(func(r *brpb.BackupRequest) {
		r.EndVersion, r.CipherInfo = middleTS, &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES256_CTR, CipherKey: make([]byte, 32)}
	})
	incremental, _ := s.sendBackup(func(r *brpb.BackupRequest) { r.StartVersion = middleTS })
	s.compareRestore("full", s.newDownloads(full, "b"))
	s.compareRestore("incremental", s.newDownloads(incremental, "b"))
	s.compareRestore("full again", s.newDownloads(full, "cc"))
	incremental.NewTimestamp = s.allocateTS()
	s.compareRestore("incremental at a new timestamp", s.newDownloads(incremental, "cc"))
	for _, ts := range []uint64{middleTS, s.lastTS - 1, s.lastTS} {
		s.compareScan(fmt.Sprintf("at %d", ts), ts)
	}
	for _, suffix := range []string{"b1", "b2", "b3", "b4", "b6", "b8", "cc1", "cc3"} {
		s.compareAnswer(suffix, &kvrpcpb.MvccGetByKeyRequest{Key: s.makeKey(suffix)})
	}
	requests := s.newDownloads(full, "d")
	for _, request := range requests {
		request.RewriteRule.NewKeyPrefix, request.Sst.Range = s.end, nil
	}
	s.compareRestore("outside the region", requests)
}

func compareRawBackup(s *session) {
	for suffix, value := range map[string]string{"a1": "v", "a2": strings.Repeat("l", 5000), "a3": "", "b2": "old", "b4": "old"} {
		s.requireSuccess(&kvrpcpb.RawPutRequest{Key: s.makeRawKey(suffix), Value: []byte(value)})
	}
	restore := s.compareBackup("raw", func(r *brpb.BackupRequest) {
		r.IsRawKv, r.StartKey, r.EndKey, r.StartVersion = true, s.region.StartKey, s.makeRawKey("b"), 1
	})
	s.compareBackup("no rows", func(r *brpb.BackupRequest) {
		r.IsRawKv, r.StartKey, r.EndKey = true, s.makeRawKey("c"), s.region.EndKey
	})
	s.compareRestore("rewritten", s.newDownloads(restore, "b"))
	requests := s.newDownloads(restore, "c")
	requests[0].Sst.Range.End, requests[0].Sst.EndKeyExclusive = s.makeRawKey("c2"), false
	s.compareRestore("inclusive end", requests)
	s.compareAnswer("rows", &kvrpcpb.RawScanRequest{StartKey: s.region.StartKey, EndKey: s.region.EndKey, Limit: 100})
	_, text := s.sendBackup(func(r *brpb.BackupRequest) {
		r.IsRawKv, r.Cf, r.StartKey, r.EndKey = true, "write", s.region.StartKey, s.region.EndKey
	})
	s.checkDeviation("raw family write", text, `^start_key`, `column family default`)
}
