package backup_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/rawkv"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage/s3test"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

func (f *fixture) newContext(key string) *kvrpcpb.Context {
	region := f.getRegion(key)
	return &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader}
}

func (f *fixture) newRawClient() *rawkv.Client {
	client, err := rawkv.NewClientWithOpts(f.ctx, f.PlacementAddresses())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestBackupsBesideAPreparedFlashbackHaveItsRows(t *testing.T) {
	f := startFixture(t, 0)
	f.writeRows("a", 1, 1, 10)
	f.writeRows("b", 10, 1, 10)
	version := f.getTimestamp()
	f.writeRows("a", 1, 1, 20) // The marker is outside the backup.
	f.writeRows("b", 10, 1, 20)
	earlier, startTS, owner := f.newRequest("b"), f.getTimestamp(), tikvpb.NewTikvClient(f.getOwner("a"))
	prepared, err := owner.KvPrepareFlashbackToVersion(f.ctx, &kvrpcpb.PrepareFlashbackToVersionRequest{
		Context: f.newContext("a"), StartKey: []byte("a"), EndKey: []byte("c"), Version: version, StartTs: startTS})
	require.NoError(t, err)
	require.Empty(t, prepared.String())
	commitTS := f.getTimestamp()
	require.EqualValues(t, 10, f.backUp(earlier, "").Backup.GetChecksum().RowCount)

	request := f.newRequest("b")
	responses, err := backuptest.ReadResponses(f.ctx, f.getOwner("b"), &request)
	require.NoError(t, err)
	require.Len(t, responses, 1)
	restored, err := owner.KvFlashbackToVersion(f.ctx, &kvrpcpb.FlashbackToVersionRequest{
		Context: f.newContext("a"), StartKey: []byte("a"), EndKey: []byte("c"), Version: version, StartTs: startTS, CommitTs: commitTS})
	require.NoError(t, err)
	require.Empty(t, restored.String())
	expected := f.computeChecksum("b", "b", request.EndVersion)
	require.NotNil(t, responses[0].Error.GetRegionError().GetFlashbackInProgress(), "the backup has %+v, and its snapshot %+v", responses.GetChecksum(), expected)
	require.Equal(t, expected, f.backUp(request, "").Backup.GetChecksum())
}

func TestLongKeysEndAFileBeforeItsIndexIsTooLarge(t *testing.T) {
	f := startFixture(t, 0)
	transaction, err := f.client.Begin()
	require.NoError(t, err)
	// Each block ends between two keys that differ only in their last byte, and its index key shares little with the previous one.
	for index := 1; index <= 900; index++ {
		key := append(makeKey("a", index/2), strings.Repeat("k", 7000)+strconv.Itoa(index%2)...)
		require.NoError(t, transaction.Set(key, make([]byte, []int{26_000, 256}[index%2])))
	}
	require.NoError(t, transaction.Commit(f.ctx))
	restore := f.backUp(f.newRequest("a"), "b")
	for _, response := range restore.Backup {
		for _, file := range response.Files {
			content, err := os.ReadFile(filepath.Join(f.directory, file.Name))
			require.NoError(t, err)
			_, err = blocktable.Open(bytes.NewReader(content), int64(len(content)), blocktable.ReaderOptions{MaxBlockBytes: 3 << 20})
			require.NoError(t, err)
		}
	}
	require.EqualValues(t, 900, restore.Backup.GetChecksum().RowCount)
	f.requireRestore(restore)
}

func TestLongRawKeysAreRestored(t *testing.T) {
	f := startFixture(t, 0)
	client := f.newRawClient().SetAtomicForCAS(true)
	var expectedKeys, expectedValues [][]byte
	for index, length := range []int{mvcc.OrderedKeyBytes, mvcc.OrderedKeyBytes + 1, mvcc.ShortenedKeyBytes, mvcc.ShortenedKeyBytes + 1, 20_000, 60_000} {
		suffix, value := strings.Repeat("k", length-1), bytes.Repeat([]byte{byte(index)}, mixedLengths[index%len(mixedLengths)])
		require.NoError(t, client.Put(f.ctx, []byte("a"+suffix), value))
		expectedKeys, expectedValues = append(expectedKeys, []byte("b"+suffix)), append(expectedValues, value)
	}
	require.NoError(t, client.Put(f.ctx, expectedKeys[4], []byte("replaced")))
	request := f.newRequest("a")
	request.IsRawKv = true
	require.NoError(t, f.client.Restore(f.ctx, f.backUp(request, "b")))
	keys, values, err := client.Scan(f.ctx, []byte("b"), nil, 100)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(expectedKeys, keys, bytes.Equal))
	require.Equal(t, expectedValues, values)
	values, err = client.BatchGet(f.ctx, expectedKeys)
	require.NoError(t, err)
	require.Equal(t, expectedValues, values)

	request.StartKey, request.EndKey = expectedKeys[4], []byte("c")
	restore := f.backUp(request, "c")
	restore.OldPrefix = []byte("b")
	require.NoError(t, f.client.Restore(f.ctx, restore))
	_, values, err = client.Scan(f.ctx, []byte("c"), nil, 100)
	require.NoError(t, err)
	require.Equal(t, expectedValues[4:], values)
	f.checkStore()
}

// The second pass's upload stalls until a raw write has returned. The rows exceed what the upload and the queue hold.
func TestRawBackupCompletesWhileItsStorageStallsAndRawWritesContinue(t *testing.T) {
	const rowCount, keptRowCount, addedRowCount = 40, 30, 56
	var uploadCount atomic.Int64
	isStalled, isReleased := [2]chan struct{}{make(chan struct{}), make(chan struct{})}, make(chan struct{})
	var stalls [2]sync.Once
	server := s3test.StartMock(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Has("uploads") {
			if index := uploadCount.Add(1) - 1; index < 2 {
				stalls[index].Do(func() { close(isStalled[index]); <-isReleased })
			}
		}
		return false
	})
	t.Cleanup(func() { close(isReleased) })
	f := startFixture(t, 0, server.GetAllowListEntry())
	client, random := f.newRawClient(), rand.NewChaCha8([32]byte{})
	var original, expected sst.Checksum
	for index := range rowCount {
		value := make([]byte, 1<<20)
		_, _ = random.Read(value)
		require.NoError(t, client.Put(f.ctx, makeKey("a", index), value))
		if original.AddRow(makeKey("a", index), value); index >= keptRowCount {
			value = []byte("new")
		}
		expected.AddRow(makeKey("a", index), value)
	}
	f.moveRegion("a") // The new owner has no chunk in its cache.
	request, result := f.newRequest("a"), make(chan backuptest.Backup, 1)
	request.IsRawKv, request.StorageBackend = true, server.NewBackend("")
	go func() {
		backup, err := f.client.BackUp(f.ctx, request)
		assert.NoError(t, err)
		result <- backup
	}()
	<-isStalled[0]
	for index := keptRowCount; index < rowCount; index++ {
		require.NoError(t, client.Put(f.ctx, makeKey("a", index), []byte("new")))
	}
	for index := range addedRowCount {
		value := make([]byte, 1<<20)
		require.NoError(t, client.Put(f.ctx, makeKey("aa", index), value))
		expected.AddRow(makeKey("aa", index), value)
	}
	isReleased <- struct{}{}
	select {
	case <-isStalled[1]:
	case backup := <-result:
		require.Equal(t, original, backup.GetChecksum())
		t.Log("the backup has read the replaced values without a second pass")
		return
	}
	ctx, cancel := context.WithTimeout(f.ctx, 45*time.Second) // After a minute, the stalled request would end by itself.
	defer cancel()
	require.NoError(t, client.Put(ctx, []byte("z"), []byte("v")))
	isReleased <- struct{}{}
	require.Equal(t, expected, (<-result).GetChecksum())
}

func TestCutS3ResponsesAreRepeatedOrRetryable(t *testing.T) {
	var cutCount atomic.Int64
	server := s3test.StartMock(t, func(response http.ResponseWriter, request *http.Request) bool {
		first, last, isRange := strings.Cut(strings.TrimPrefix(request.Header.Get("Range"), "bytes="), "-")
		if !isRange || cutCount.Add(-1) < 0 {
			return false
		}
		start, _ := strconv.Atoi(first)
		end, _ := strconv.Atoi(last)
		response.Header().Set("Content-Length", strconv.Itoa(end+1-start))
		response.WriteHeader(http.StatusPartialContent)
		return true
	})
	f := startFixture(t, 0, server.GetAllowListEntry())
	f.writeRows("a", 100, 1, 200, 1000)
	request := f.newRequest("a")
	request.StorageBackend = server.NewBackend("")
	restore := f.backUp(request, "b")
	downloads := f.newDownloads(restore)
	cutCount.Store(3)
	_, err := import_sstpb.NewImportSSTClient(f.getOwner("b")).Download(f.ctx, downloads[0])
	require.Equal(t, codes.Unavailable, status.Code(err))
	metas := f.download(downloads...)
	cutCount.Store(3)
	require.Contains(t, f.ingest(metas...), "server_is_busy")
	f.requireNothingRestored()
	cutCount.Store(2)
	require.Empty(t, f.ingest(metas...))
	require.Equal(t, restore.Backup.GetChecksum(), f.computeChecksum("b", "a", f.getTimestamp()))
}

func TestSpeedLimitOfATaskExpires(t *testing.T) {
	f, restore := startWithBackup(t)
	for _, connection := range f.client.Connections {
		// task_id is "a", and ttl_seconds is 1.
		_, err := import_sstpb.NewImportSSTClient(connection).SetDownloadSpeedLimit(f.ctx,
			&import_sstpb.SetDownloadSpeedLimitRequest{SpeedLimit: 1, XXX_unrecognized: []byte{2<<3 | 2, 1, 'a', 3 << 3, 1}})
		require.NoError(t, err)
	}
	f.requireRestore(restore)
}
