package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/encryptionpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/ssttest"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// startWithBackup returns the restore under "b" of one default and one write file.
func startWithBackup(t *testing.T) (*fixture, *backuptest.Restore) {
	f := startFixture(t, 0)
	f.writeRows("a", 3000, 1, 200, 1000)
	return f, f.backUp(f.newRequest("a"), "b")
}

// newDownloads returns the requests for the first response of restore, in the region of its new prefix.
func (f *fixture) newDownloads(restore *backuptest.Restore) (requests []*import_sstpb.DownloadRequest) {
	prefix := string(restore.NewPrefix)
	for _, file := range restore.Backup[0].Files {
		requests = append(requests, restore.NewDownloadRequest(file, f.getRegion(prefix).Meta, getPrefixSpan(prefix)))
	}
	return requests
}

func (f *fixture) download(requests ...*import_sstpb.DownloadRequest) (metas []*import_sstpb.SSTMeta) {
	f.t.Helper()
	for _, request := range requests {
		var meta *import_sstpb.SSTMeta
		// A connection to a restarted adapter can be in its backoff.
		require.Eventually(f.t, func() (isAnswered bool) {
			var err error
			meta, err = f.client.Download(f.ctx, f.getRegion("b").Meta, request)
			return err == nil
		}, testTimeout, pollInterval)
		metas = append(metas, meta)
	}
	return metas
}

// ingest sends metas to the present owner of "b", and returns the error's text or "".
func (f *fixture) ingest(metas ...*import_sstpb.SSTMeta) string {
	region := f.getRegion("b")
	response, err := import_sstpb.NewImportSSTClient(f.client.Connections[region.Leader.StoreId]).MultiIngest(f.ctx, &import_sstpb.MultiIngestRequest{
		Context: &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader}, Ssts: metas}, grpc.WaitForReady(true))
	if err != nil {
		return err.Error()
	}
	return response.String()
}

func (f *fixture) requireNothingRestored() {
	f.t.Helper()
	require.Zero(f.t, f.computeChecksum("b", "a", f.getTimestamp()))
	report, err := upload.Check(f.ctx, f.DB)
	require.NoError(f.t, err)
	require.Zero(f.t, report)
}

var damages = map[string]func(content []byte) []byte{
	"empty":           func([]byte) []byte { return nil },
	"truncated":       func(content []byte) []byte { return content[:len(content)-1] },
	"extended":        func(content []byte) []byte { return append(content, 0) },
	"bit in the data": func(content []byte) []byte { content[len(content)*2/3] ^= 1; return content },
	"zeroed page":     func(content []byte) []byte { clear(content[len(content)/2:][:4096]); return content },
	"bit in the end":  func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
}

// forEachDamage calls check with a function that damages one of the files, which it repairs afterwards.
func (f *fixture) forEachDamage(restore *backuptest.Restore, check func(name string, applyDamage func())) {
	for _, file := range restore.Backup[0].Files {
		path := filepath.Join(f.directory, file.Name)
		original, err := os.ReadFile(path)
		require.NoError(f.t, err)
		for name, damage := range damages {
			check(file.Cf+": "+name, func() { require.NoError(f.t, os.WriteFile(path, damage(slices.Clone(original)), 0o600)) })
			f.requireNothingRestored()
			require.NoError(f.t, os.WriteFile(path, original, 0o600))
		}
	}
}

func TestDamagedFileIngestsNothing(t *testing.T) {
	f, restore := startWithBackup(t)
	f.forEachDamage(restore, func(name string, applyDamage func()) {
		applyDamage()
		for _, hasLength := range []bool{true, false} {
			var failures []error
			for _, request := range f.newDownloads(restore) {
				if !hasLength {
					request.Sst.Length = 0
				}
				_, err := f.client.Download(f.ctx, f.getRegion("b").Meta, request)
				failures = append(failures, err)
			}
			require.Regexp(t, `file "\d+/.*\.sst": .*SST file is corrupt`, errors.Join(failures...), name)
		}
	})
	restore.Cipher = &brpb.CipherInfo{CipherType: encryptionpb.EncryptionMethod_AES128_CTR, CipherKey: make([]byte, 16)}
	require.ErrorContains(t, f.client.Restore(f.ctx, restore), "SST file is corrupt")
	restore.Cipher = nil
	f.requireRestore(restore)
}

func TestFileThatChangesAfterItsDownloadIngestsNothing(t *testing.T) {
	f, restore := startWithBackup(t)
	f.forEachDamage(restore, func(name string, applyDamage func()) {
		metas := f.download(f.newDownloads(restore)...)
		applyDamage()
		require.Contains(t, f.ingest(metas...), "SST file is corrupt", name)
	})

	request := f.newRequest("a")
	request.EndKey = makeKey("a", 100)
	requests, shorter := f.newDownloads(restore), f.backUp(request, "").Backup[0].Files[1]
	requests[1].Sst.Length = 0
	metas, path := f.download(requests...), filepath.Join(f.directory, requests[1].Name)
	require.NoError(t, os.Rename(filepath.Join(f.directory, shorter.Name), path))
	require.Contains(t, f.ingest(metas...), "its keys have changed since its download")
	require.NoError(t, os.Remove(path))
	require.Contains(t, f.ingest(metas...), "Io(NotFound)")
	f.requireNothingRestored()
}

func TestIngestNeedsBothFamilies(t *testing.T) {
	f, restore := startWithBackup(t)
	metas := f.download(f.newDownloads(restore)...)
	require.Contains(t, f.ingest(metas[0]), "must be ingested with its file of write")
	require.Contains(t, f.ingest(metas[1]), "the default file lacks the value of a Put")
	require.Contains(t, f.ingest(&f.newDownloads(restore)[0].Sst, metas[1]), "stale_command")
	f.requireNothingRestored()

	// One ingest can have the same files under several rules, and the families can share a UUID.
	other := *restore
	other.NewPrefix = []byte("c")
	requests := f.newDownloads(&other)
	requests[0].Sst.Uuid = requests[1].Sst.Uuid
	require.Empty(t, f.ingest(append(metas, f.download(requests[1], requests[0])...)...))
	for _, prefix := range []string{"b", "c"} {
		require.Equal(t, restore.Backup.GetChecksum(), f.computeChecksum(prefix, "a", f.getTimestamp()))
	}
}

func TestIngestOfDownloadsSurvivesMovesAndRestarts(t *testing.T) {
	f, restore := startWithBackup(t)
	restartAll := func() {
		for index := range adapterCount {
			f.KillAdapter(index)
		}
		for index := range adapterCount {
			f.RestartAdapter(index)
		}
		f.computeChecksum("c", "c", f.getTimestamp())
	}
	metas := f.download(f.newDownloads(restore)...)
	restartAll()
	require.Contains(t, f.ingest(metas...), "stale_command")
	f.requireNothingRestored()

	// The region moves while its owner stages the rows. The next owner does not read the files again.
	metas = f.download(f.newDownloads(restore)...)
	hold, result := f.faults[f.FindOwner([]byte("b"))].HoldCommit(faultkv.MatchWrittenKey([]byte("b000000")), faultkv.BeforeStore), make(chan string)
	go func() { result <- f.ingest(metas...) }()
	<-hold.Reached()
	f.moveRegion("b")
	require.Contains(t, f.ingest(metas...), "server_is_busy")
	hold.Release()
	require.Contains(t, <-result, "not_leader")
	require.NoError(t, os.RemoveAll(f.directory))
	require.Empty(t, f.ingest(metas...))

	// An error would say that nothing was applied.
	restartAll()
	require.Empty(t, f.ingest(metas...))
	require.Equal(t, restore.Backup.GetChecksum(), f.computeChecksum("b", "a", f.getTimestamp()))
	f.checkStore()
}

func TestDownloadReplacesAnIngestedFile(t *testing.T) {
	f, restore := startWithBackup(t)
	requests := f.newDownloads(restore)
	for range 2 {
		require.Empty(t, f.ingest(f.download(requests...)...))
		require.Equal(t, restore.Backup.GetChecksum(), f.computeChecksum("b", "a", f.getTimestamp()))
		_, err := f.client.DeleteRange(f.ctx, []byte("b"), kv.PrefixEnd([]byte("b")), 1)
		require.NoError(t, err)
	}
}

// TiKV v8.5.8 wrote these incremental backups. Backing their rows up again must give the same records.
func TestFilesOfTiKVAreRestoredWithAllFields(t *testing.T) {
	directory, err := filepath.Abs("../../format/sst/testdata")
	require.NoError(t, err)
	f := startFixture(t, 0, directory)
	for _, name := range []string{"lz4", "snappy", "zstd", "format-5-3"} {
		prefix := name + "/"
		require.NoError(t, f.client.Restore(f.ctx, &backuptest.Restore{
			Backup:  backuptest.Backup{{Files: []*brpb.File{{Name: name + "_write.sst", Cf: sst.WriteFamily}, {Name: name + "_default.sst", Cf: sst.DefaultFamily}}}},
			Storage: backuptest.NewLocalBackend(directory), OldPrefix: []byte(ssttest.GoldenPrefix), NewPrefix: []byte(prefix),
		}))
		request := f.newRequest(prefix)
		request.StartVersion = 1
		files := f.backUp(request, "").Backup[0].Files
		var contents ssttest.Files
		for index, content := range []*[]byte{&contents.Default, &contents.Write} {
			*content, err = os.ReadFile(filepath.Join(f.directory, files[index].Name))
			require.NoError(t, err)
		}
		contents.RequireVersions(t, ssttest.GenerateVersions(prefix, ssttest.GoldenKeyCount))
	}
	f.checkStore()
}
