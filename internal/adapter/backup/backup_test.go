package backup_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gogo/protobuf/proto"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/encryptionpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	logbackup "github.com/pingcap/kvproto/pkg/logbackuppb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/rawkv"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage/s3test"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// mixedLengths has values in the write file, in the default file and in chunks.
var mixedLengths = []int{1, 255, 256, 1000, 30_000}

func TestFullAndIncrementalBackupsRestoreTheRows(t *testing.T) {
	server := s3test.Start(t)
	f := startFixture(t, 1<<20, server.GetAllowListEntry())
	f.splitRegions("a000300", "a000301", "local000500")
	f.moveRegion("a000301")
	f.writeRows("a", 900, 1, mixedLengths...)
	fullTS := f.getTimestamp()
	f.writeRows("a", 1200, 7, 0, 10, 300, 9000)
	for newPrefix, change := range map[string]func(*brpb.BackupRequest){
		"local": func(*brpb.BackupRequest) {},
		"s3": func(request *brpb.BackupRequest) {
			request.StorageBackend, request.CompressionType = server.NewBackend("daily"), brpb.CompressionType_ZSTD
			request.CipherInfo = &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES192_CTR, CipherKey: make([]byte, 24)}
		},
	} {
		request := f.newRequest("a")
		change(&request)
		request.EndVersion = fullTS
		full := f.backUp(request, newPrefix)
		require.Greater(t, len(full.Backup), 4, "a region has several sets of files")
		require.Equal(t, f.computeChecksum("a", "a", fullTS), full.Backup.GetChecksum())
		f.requireRestore(full)

		request.StartVersion, request.EndVersion = fullTS, f.getTimestamp()
		incremental := f.backUp(request, newPrefix)
		require.EqualValues(t, 172, incremental.Backup.GetChecksum().RowCount)
		if newPrefix == "s3" {
			incremental.NewTimestamp = f.getTimestamp()
		}
		require.NoError(t, f.client.Restore(f.ctx, incremental))
		require.Equal(t, f.computeChecksum("a", "a", request.EndVersion), f.computeChecksum(newPrefix, "a", f.getTimestamp()))
		require.Equal(t, full.Backup.GetChecksum(), f.computeChecksum(newPrefix, "a", fullTS))
	}
	for _, response := range f.backUp(f.newRequest("a"), "").Backup {
		for _, file := range response.Files {
			content, err := os.ReadFile(filepath.Join(f.directory, file.Name))
			require.NoError(t, err)
			require.Len(t, content, int(file.Size_))
			require.Equal(t, sha256.Sum256(content), [sha256.Size]byte(file.Sha256))
		}
	}
	f.checkStore()
}

func TestRawBackupRestoresTheRows(t *testing.T) {
	f := startFixture(t, 1<<20)
	f.splitRegions("a000200", "b000100")
	client, err := rawkv.NewClientWithOpts(f.ctx, f.PlacementAddresses())
	require.NoError(t, err)
	defer client.Close()
	var keys, values [][]byte
	var expected sst.Checksum
	for index := range 400 {
		keys, values = append(keys, makeKey("a", index)), append(values, bytes.Repeat([]byte{byte(index)}, mixedLengths[index%len(mixedLengths)]))
		expected.AddRow(keys[index], values[index])
	}
	require.NoError(t, client.BatchPut(f.ctx, keys, values))
	request := f.newRequest("a")
	request.IsRawKv = true
	restore := f.backUp(request, "b")
	require.Equal(t, expected, restore.Backup.GetChecksum())
	require.NoError(t, f.client.Restore(f.ctx, restore))
	actualKeys, actualValues, err := client.Scan(f.ctx, []byte("b"), nil, 1000)
	require.NoError(t, err)
	require.Equal(t, values, actualValues)
	require.Equal(t, makeKey("b", 399), actualKeys[399])
}

// startPausedBackup sends request to the owner of its first key, and returns while the upload of the first 5 MiB is stalled.
// The backup has then read at most 21 MiB.
func (f *fixture) startPausedBackup(pause *uploadPause, request brpb.BackupRequest) (finish func() backuptest.Backup) {
	isReached, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan backuptest.Backup, 1)
	release := sync.OnceFunc(func() { close(isReleased) })
	f.t.Cleanup(release)
	pause.wait.Store(new(sync.OnceFunc(func() { close(isReached); <-isReleased })))
	request.StorageBackend = pause.NewBackend("")
	owner := f.getOwner(string(request.StartKey))
	go func() {
		responses, _ := backuptest.ReadResponses(f.ctx, owner, &request) // The test checks the responses.
		result <- responses
	}()
	<-isReached
	return func() backuptest.Backup {
		release()
		return <-result
	}
}

// uploadPause is an S3 server whose requests call wait first.
type uploadPause struct {
	s3test.Server
	wait atomic.Pointer[func()]
}

// startLongRegion returns a cluster with 30 MB of rows under "a", in one region.
func startLongRegion(t *testing.T) (*fixture, *uploadPause) {
	pause := &uploadPause{}
	pause.Server = s3test.StartMock(t, func(http.ResponseWriter, *http.Request) bool {
		(*pause.wait.Load())()
		return false
	})
	f := startFixture(t, 0, pause.GetAllowListEntry())
	f.writeRows("a", 1000, 1, 30_000)
	return f, pause
}

func TestBackupKeepsItsSnapshotThroughWritesAMoveAndASplit(t *testing.T) {
	f, pause := startLongRegion(t)
	request := f.newRequest("a")
	expected := f.computeChecksum("a", "a", request.EndVersion)
	finish := f.startPausedBackup(pause, request)
	f.writeRows("a", 1100, 3, 0, 100)
	f.moveRegion("a")
	f.splitRegions("a000900")
	f.writeRows("a", 1100, 5, 200, 0)
	backup := finish()
	require.Equal(t, expected, backup.GetChecksum())
	f.requireRestore(&backuptest.Restore{Backup: backup, Storage: pause.NewBackend(""), OldPrefix: []byte("a"), NewPrefix: []byte("b")})
}

func TestBackupHasAllOrNoneOfAnIngestOrARangeDeletion(t *testing.T) {
	f, pause := startLongRegion(t)
	f.writeRows("b", 1000, 111, 10)
	restore, request := f.backUp(f.newRequest("b"), "a"), f.newRequest("a")
	finish := f.startPausedBackup(pause, request)
	require.NoError(t, f.client.Restore(f.ctx, restore))
	require.Equal(t, f.computeChecksum("a", "a", request.EndVersion), finish().GetChecksum())

	finish = f.startPausedBackup(pause, request)
	_, err := f.client.DeleteRange(f.ctx, makeKey("a", 10), makeKey("a", 990), 1)
	require.NoError(t, err)
	backup := finish()
	require.EqualValues(t, 20, backup.GetChecksum().RowCount)
	f.requireRestore(&backuptest.Restore{Backup: backup, Storage: pause.NewBackend(""), OldPrefix: []byte("a"), NewPrefix: []byte("c")})
}

func TestBackupFailsOnceTheSafePointHasPassedIt(t *testing.T) {
	f, pause := startLongRegion(t)
	request := f.newRequest("a")
	finish := f.startPausedBackup(pause, request)
	safePoint, err := f.client.PD.UpdateGCSafePoint(f.ctx, f.getTimestamp())
	require.NoError(t, err)
	responses := finish()
	require.Len(t, responses, 1)
	require.Contains(t, responses[0].Error.GetMsg(), "has passed the backup's version")

	request = f.newRequest("b")
	request.StartVersion = safePoint - 1
	_, err = f.client.BackUp(f.ctx, request)
	require.ErrorContains(t, err, "has passed the backup's version")
	request.StartVersion = safePoint
	f.backUp(request, "")
}

func TestOnePhaseCommitLandsAboveAnEarlierBackup(t *testing.T) {
	f := startFixture(t, 0)
	startTS, request := f.getTimestamp(), f.newRequest("a")
	request.EndVersion += 5000 << 18 // The safe timestamp raises max_ts only to the present.
	require.Zero(t, f.backUp(request, "").Backup.GetChecksum())
	region := f.getRegion("a")
	response, err := tikvpb.NewTikvClient(f.getOwner("a")).KvPrewrite(f.ctx, &kvrpcpb.PrewriteRequest{
		Context:   &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader},
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("a"), Value: []byte("v")}}, PrimaryLock: []byte("a"), StartVersion: startTS, TryOnePc: true,
	})
	require.NoError(t, err)
	require.Greater(t, response.OnePcCommitTs, request.EndVersion)
}

func TestFailedUploadCoversNoRange(t *testing.T) {
	server := s3test.StartMock(t, func(response http.ResponseWriter, request *http.Request) bool {
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(http.StatusForbidden)
		return true
	})
	f := startFixture(t, 0, server.GetAllowListEntry())
	f.writeRows("a", 10, 1, mixedLengths...)
	request := f.newRequest("a")
	request.StorageBackend = server.NewBackend("")
	responses, err := backuptest.ReadResponses(f.ctx, f.getOwner("a"), &request)
	require.NoError(t, err)
	require.Len(t, responses, 1)
	require.Contains(t, responses[0].Error.GetMsg(), "Io(PermissionDenied): write ")
	require.Empty(t, responses[0].Files)
}

func TestUnservedBackupsAreRefusedClearly(t *testing.T) {
	f := startFixture(t, 0)
	f.writeRows("a", 1, 1, 1)
	for expected, change := range map[string]func(*brpb.BackupRequest){
		"only API V1":           func(r *brpb.BackupRequest) { r.DstApiVersion = kvrpcpb.APIVersion_V2 },
		"replica_read":          func(r *brpb.BackupRequest) { r.ReplicaRead = true },
		"column family default": func(r *brpb.BackupRequest) { r.IsRawKv, r.Cf = true, "write" },
		"cluster_id_error":      func(r *brpb.BackupRequest) { r.ClusterId = 1 },
		"--external-storage":    func(r *brpb.BackupRequest) { r.StorageBackend = backuptest.NewLocalBackend(t.TempDir()) },
		"Io(NotFound)":          func(r *brpb.BackupRequest) { r.StorageBackend = backuptest.NewLocalBackend(f.directory + "/missing") },
		"local, s3 and noop":    func(r *brpb.BackupRequest) { r.StorageBackend = nil },
		"PLAINTEXT or AES": func(r *brpb.BackupRequest) {
			r.CipherInfo = &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_SM4_CTR}
		},
		"needs 32": func(r *brpb.BackupRequest) {
			r.CipherInfo = &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES256_CTR}
		},
	} {
		request := f.newRequest("a")
		change(&request)
		responses, err := backuptest.ReadResponses(f.ctx, f.getOwner("a"), &request)
		require.NoError(t, err)
		require.Len(t, responses, 1)
		require.Contains(t, responses[0].Error.String(), expected)
	}
	entries, err := os.ReadDir(f.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	_, err = logbackup.NewLogBackupClient(f.getOwner("a")).FlushNow(f.ctx, &logbackup.FlushNowRequest{})
	require.ErrorContains(t, err, "does not serve log backup")
	_, err = brpb.NewBackupClient(f.getOwner("a")).Prepare(f.ctx, &brpb.PrepareRequest{})
	require.ErrorContains(t, err, "does not serve volume snapshots")
}

// FuzzBackup sends any request, with the storage noop. Each response has an error or a range within the request's.
func FuzzBackup(f *testing.F) {
	cluster := startFixture(f, 0)
	cluster.writeRows("a", 20, 1, mixedLengths...)
	for _, request := range []brpb.BackupRequest{cluster.newRequest("a"), {IsRawKv: true}, {EndVersion: 1<<64 - 1, CompressionLevel: -9, CompressionType: 3},
		{SubRanges: []*kvrpcpb.KeyRange{{}, {StartKey: []byte("b"), EndKey: []byte("a")}}, StartVersion: 9, EndVersion: 3}} {
		data, err := proto.Marshal(&request)
		require.NoError(f, err)
		f.Add(data)
	}
	owner := cluster.getOwner("a")
	f.Fuzz(func(t *testing.T, data []byte) {
		var request brpb.BackupRequest
		if proto.Unmarshal(data, &request) != nil {
			return
		}
		request.StorageBackend, request.RateLimit = &brpb.StorageBackend{Backend: &brpb.StorageBackend_Noop{Noop: &brpb.Noop{}}}, 0
		responses, err := backuptest.ReadResponses(t.Context(), owner, &request)
		if err != nil {
			require.ErrorContains(t, err, "InvalidCf")
		}
		require.False(t, len(request.SubRanges) == 0 && slices.ContainsFunc(responses, func(response *brpb.BackupResponse) bool {
			return response.Error == nil && (!bytes.Equal(response.StartKey, request.StartKey) || !bytes.Equal(response.EndKey, request.EndKey))
		}))
	})
}

func TestBackupTestsCatchBugs(t *testing.T) {
	mutation.Suite{SourceDirectory: "..", IsSlow: true}.Run(t, []mutation.Bug{
		{Name: "safe point is ignored", File: "backup/service.go", Original: "oldestTS < safePoint", Replacement: "oldestTS < safePoint&0",
			Test: "TestBackupFailsOnceTheSafePointHasPassedIt"},
		{Name: "repeated read keeps its files", File: "command/backup.go", Original: "sink.Reset()", Replacement: "",
			Test: "TestBackupHasAllOrNoneOfAnIngestOrARangeDeletion"},
		{Name: "backup keeps max_ts", File: "command/backup.go", Original: "{Timestamp: read.EndTS,", Replacement: "{KeepMaxTS: true, Timestamp: read.EndTS,",
			Test: "TestOnePhaseCommitLandsAboveAnEarlierBackup"},
		{Name: "backup passes a prepared flashback", File: "command/backup.go", Original: "IsFlashback: read.IsRaw", Replacement: "IsFlashback: true",
			Test: "TestBackupsBesideAPreparedFlashbackHaveItsRows"},
		{Name: "index is unbounded", File: "backup/writer.go", Original: " || w.open.getIndexBytes() >= maxIndexBytes", Replacement: "",
			Test: "TestLongKeysEndAFileBeforeItsIndexIsTooLarge"},
		{Name: "truncated read covers its span", File: "command/backup.go", Original: "endKey = queue.endKey", Replacement: "",
			Test: "TestRawBackupCompletesWhileItsStorageStallsAndRawWritesContinue"},
		{Name: "safe point is read once", File: "backup/service.go", Original: "for err != nil && clock", Replacement: "for false && clock",
			Test: "TestFinishedScanOutlastsAPlacementFailover"},
		{Name: "owner verifies no block", File: "importsst/download.go", Original: "err = table.VerifyBlocks()", Replacement: "",
			Test: "TestDamagedFileIngestsNothing"},
		{Name: "replaced file is ingested", File: "importsst/restore.go", Original: "writer.endRows(); err == nil &&", Replacement: "writer.endRows(); false &&",
			Test: "TestFileThatChangesAfterItsDownloadIngestsNothing"},
		{Name: "download keeps an earlier marker", File: "importsst/download.go", Original: "return files[0].Remove(ctx, s.config.DB)", Replacement: "_ = files\n\treturn nil",
			Test: "TestDownloadReplacesAnIngestedFile"},
		{Name: "repeated ingest needs the default file", File: "importsst/restore.go", Original: "writer.file.IsDownloaded = true", Replacement: "",
			Test: "TestIngestOfDownloadsSurvivesMovesAndRestarts"},
	})
}
