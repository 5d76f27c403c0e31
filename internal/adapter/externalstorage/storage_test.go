package externalstorage_test

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
	"github.com/parvane/kvbridge/internal/adapter/externalstorage/s3test"
)

func parseAllowList(t testing.TB, entries ...string) externalstorage.AllowList {
	list, err := externalstorage.ParseAllowList(entries)
	require.NoError(t, err)
	return list
}

func makeContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
}

func writeFile(t testing.TB, list externalstorage.AllowList, backend *brpb.StorageBackend, name string, content []byte) error {
	storage, err := list.Open(backend)
	if err != nil {
		return err
	}
	upload, err := storage.CreateFile(t.Context(), name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	if _, err := upload.Write(content); err != nil {
		return err
	}
	return upload.Commit()
}

func readFile(t testing.TB, list externalstorage.AllowList, backend *brpb.StorageBackend, name string) ([]byte, error) {
	storage, err := list.Open(backend)
	if err != nil {
		return nil, err
	}
	file, err := storage.OpenFile(t.Context(), name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(externalstorage.NewReadAhead(file, file.GetSize()), 0, file.GetSize()))
}

func TestOnlyCommittedFilesExist(t *testing.T) {
	server, directory := s3test.Start(t), t.TempDir()
	list := parseAllowList(t, directory, server.GetAllowListEntry())
	for _, backend := range []*brpb.StorageBackend{backuptest.NewLocalBackend(directory + "/"), server.NewBackend("/a b/%2e%2e?#/")} {
		storage, err := list.Open(backend)
		require.NoError(t, err)
		for _, byteCount := range []int{1, 5 << 20, 11<<20 + 1} {
			content := makeContent(byteCount)
			upload, err := storage.CreateFile(t.Context(), "7/aborted")
			require.NoError(t, err)
			_, err = upload.Write(content)
			require.NoError(t, err)
			upload.Abort()
			_, err = readFile(t, list, backend, "7/aborted")
			require.ErrorIs(t, err, fs.ErrNotExist)

			require.NoError(t, writeFile(t, list, backend, "7/file", content))
			actual, err := readFile(t, list, backend, "7/file")
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, actual))
		}
	}
	names, err := filepath.Glob(directory + "/*/*")
	require.NoError(t, err)
	require.Equal(t, []string{directory + "/7/file"}, names)
	uploads, err := server.NewClient().ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(s3test.Bucket)})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)

	if backend := server.NewBackend(""); server.ChecksSignatures {
		backend.GetS3().SecretAccessKey = "wrong-secret"
		err := writeFile(t, list, backend, "file", []byte("x"))
		require.ErrorIs(t, err, fs.ErrPermission)
		require.NotContains(t, err.Error(), "wrong-secret")
	}
}

func TestNoPathLeavesTheAllowedDirectory(t *testing.T) {
	parent := t.TempDir()
	allowed, other := filepath.Join(parent, "allowed"), filepath.Join(parent, "allowed-not")
	for _, directory := range []string{allowed, other} {
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte("original"), 0o600))
	}
	for name, target := range map[string]string{"absolute": other, "relative": "../allowed-not", "link": "../allowed-not/file", "parent": ".."} {
		require.NoError(t, os.Symlink(target, filepath.Join(allowed, name)))
	}
	require.NoError(t, syscall.Mkfifo(filepath.Join(allowed, "pipe"), 0o600))
	list := parseAllowList(t, allowed+"/")
	for _, location := range [][2]string{
		{other, "file"}, {parent, "allowed/file"}, {allowed + "/../allowed-not", "file"}, {allowed + "/relative/../allowed", "file"}, {"allowed", "file"}, {"", "file"},
		{allowed + "/absolute", "file"}, {allowed + "/relative", "file"}, {allowed + "/parent/allowed-not", "file"}, {allowed + "/pipe", "file"}, {allowed + "/missing", "file"},
		{allowed, "../allowed-not/file"}, {allowed, other + "/file"}, {allowed, "absolute/file"}, {allowed, "relative/file"}, {allowed, "parent/new/file"},
		{allowed, "pipe/file"}, {allowed, ""}, {allowed, "."}, {allowed, "a//b"}, {allowed, "a\x00"},
	} {
		backend := backuptest.NewLocalBackend(location[0])
		_, err := readFile(t, list, backend, location[1])
		require.Error(t, err, location)
		require.Error(t, writeFile(t, list, backend, location[1], []byte("changed")), location)
	}
	backend := backuptest.NewLocalBackend(allowed)
	for _, name := range []string{"link", "pipe"} {
		_, err := readFile(t, list, backend, name)
		require.Error(t, err)
		// A write replaces the directory entry, and not its target.
		require.NoError(t, writeFile(t, list, backend, name, []byte("changed")))
	}
	content, err := os.ReadFile(filepath.Join(other, "file"))
	require.NoError(t, err)
	require.Equal(t, "original", string(content))
	for directory, expectedCount := range map[string]int{parent: 2, other: 1} {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
	_, err = readFile(t, externalstorage.AllowList{}, backend, "file")
	require.ErrorIs(t, err, externalstorage.ErrNotAllowed)
}

// startCountingServer returns a server and the count of its requests.
func startCountingServer(t *testing.T) (s3test.Server, *atomic.Int64) {
	requestCount := &atomic.Int64{}
	return s3test.StartMock(t, func(http.ResponseWriter, *http.Request) bool { return requestCount.Add(1) < 0 }), requestCount
}

func TestNoRequestLeavesTheAllowedPrefix(t *testing.T) {
	allowed, allowedCount := startCountingServer(t)
	other, otherCount := startCountingServer(t)
	// An SDK that loaded the machine's configuration would use these.
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL_STS", "AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_CONTAINER_CREDENTIALS_FULL_URI"} {
		t.Setenv(name, other.Endpoint)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "ambient")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "ambient")
	list, otherAddress := parseAllowList(t, allowed.GetAllowListEntry()+"/daily"), strings.TrimPrefix(other.Endpoint, "http://")
	for name, change := range map[string]func(*brpb.S3){
		"other endpoint":      func(c *brpb.S3) { c.Endpoint = other.Endpoint },
		"endpoint as user":    func(c *brpb.S3) { c.Endpoint += "@" + otherAddress },
		"endpoint with path":  func(c *brpb.S3) { c.Endpoint += "/other" },
		"endpoint with query": func(c *brpb.S3) { c.Endpoint += "?" },
		"other scheme":        func(c *brpb.S3) { c.Endpoint = strings.Replace(c.Endpoint, "http", "https", 1) },
		"host in the region":  func(c *brpb.S3) { c.Region = "@" + otherAddress + "/" },
		"other bucket":        func(c *brpb.S3) { c.Bucket += "2" },
		"path in the bucket":  func(c *brpb.S3) { c.Bucket += "/../other" },
		"no prefix":           func(c *brpb.S3) { c.Prefix = "" },
		"longer prefix":       func(c *brpb.S3) { c.Prefix = "daily2" },
		"parent prefix":       func(c *brpb.S3) { c.Prefix = "daily/../other" },
		"backslash":           func(c *brpb.S3) { c.Prefix = `daily/..\x` },
		"no credentials":      func(c *brpb.S3) { c.AccessKey, c.SecretAccessKey, c.Profile = "", "", "default" },
		"role":                func(c *brpb.S3) { c.RoleArn = "role" },
	} {
		backend := allowed.NewBackend("daily")
		change(backend.GetS3())
		require.ErrorIs(t, writeFile(t, list, backend, "file", []byte("x")), fs.ErrPermission, name)
	}
	backend := allowed.NewBackend("daily/1")
	for _, name := range []string{"../../file", "/file", "a/./b", "a\r\nHost: b"} {
		_, err := readFile(t, list, backend, name)
		require.ErrorIs(t, err, externalstorage.ErrNotAllowed)
		require.ErrorIs(t, writeFile(t, list, backend, name, nil), externalstorage.ErrNotAllowed)
	}
	for _, backend := range []*brpb.StorageBackend{nil, backend, {Backend: &brpb.StorageBackend_Gcs{Gcs: &brpb.GCS{Endpoint: other.Endpoint}}}} {
		require.ErrorIs(t, writeFile(t, externalstorage.AllowList{}, backend, "file", nil), externalstorage.ErrNotAllowed)
	}
	require.Zero(t, allowedCount.Load())

	backend.GetS3().ForcePathStyle = false
	require.NoError(t, writeFile(t, list, backend, "file", []byte("x")))
	require.EqualValues(t, 1, allowedCount.Load())
	require.Zero(t, otherCount.Load())
}

func TestRedirectsAreNotFollowed(t *testing.T) {
	other, otherCount := startCountingServer(t)
	for _, code := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect, http.StatusPermanentRedirect} {
		server := s3test.StartMock(t, func(response http.ResponseWriter, request *http.Request) bool {
			http.Redirect(response, request, other.Endpoint+request.URL.Path, code)
			return true
		})
		list := parseAllowList(t, server.GetAllowListEntry())
		require.Error(t, writeFile(t, list, server.NewBackend(""), "file", []byte("x")))
		_, err := readFile(t, list, server.NewBackend(""), "file")
		require.Error(t, err)
	}
	require.Zero(t, otherCount.Load())
}

func TestUploadSendsItsSettingsAndReportsAFailedPart(t *testing.T) {
	var header atomic.Pointer[http.Header]
	server := s3test.StartMock(t, func(response http.ResponseWriter, request *http.Request) bool {
		if header.CompareAndSwap(nil, new(request.Header.Clone())); request.URL.Query().Get("partNumber") != "2" {
			return false
		}
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(http.StatusForbidden)
		return true
	})
	list, backend := parseAllowList(t, server.GetAllowListEntry()), server.NewBackend("")
	config := backend.GetS3()
	config.StorageClass, config.Sse, config.SseKmsKeyId, config.Acl, config.SessionToken, config.ObjectLockEnabled = "STANDARD_IA", "aws:kms", "key", "private", "token", true
	require.ErrorIs(t, writeFile(t, list, backend, "file", makeContent(30<<20)), fs.ErrPermission)
	_, err := readFile(t, list, backend, "file")
	require.ErrorIs(t, err, fs.ErrNotExist)
	for name, expected := range map[string]string{"Storage-Class": "STANDARD_IA", "Server-Side-Encryption": "aws:kms",
		"Server-Side-Encryption-Aws-Kms-Key-Id": "key", "Acl": "private", "Security-Token": "token", "Checksum-Algorithm": "CRC32"} {
		require.Equal(t, expected, header.Load().Get("X-Amz-"+name), name)
	}
}

func TestAllowListRefusesAmbiguousEntries(t *testing.T) {
	for _, entry := range []string{"", "backups", "s3://bucket", "https://host", "https://host/", "https://user:password@host/bucket", "https://host/bucket/..", "https://host/bucket?x"} {
		_, err := externalstorage.ParseAllowList([]string{"/backups", entry})
		require.ErrorContains(t, err, "entry 2 is neither", entry)
	}
	// Open makes no request.
	backend := s3test.Server{}.NewBackend("")
	_, err := parseAllowList(t, "https://S3.us-east-1.amazonaws.com:443/"+s3test.Bucket).Open(backend)
	require.NoError(t, err)
}

// countingReader counts the reads of a file.
type countingReader struct {
	io.ReaderAt
	readCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestReadAheadMakesFewReads(t *testing.T) {
	content := makeContent(12 << 20)
	file := &countingReader{ReaderAt: bytes.NewReader(content)}
	_, err := io.Copy(io.Discard, io.NewSectionReader(externalstorage.NewReadAhead(file, 12<<20), 0, 12<<20))
	require.NoError(t, err)
	require.Equal(t, 8, file.readCount)
	require.NoError(t, iotest.TestReader(io.NewSectionReader(externalstorage.NewReadAhead(file, 300_000), 0, 300_000), content[:300_000]))
	_, err = externalstorage.NewReadAhead(file, 13<<20).ReadAt(make([]byte, 2), 12<<20-1)
	require.ErrorIs(t, err, io.EOF)
}

func TestRateLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := externalstorage.NewRateLimiter(1<<20), time.Now()
		require.NoError(t, limiter.Wait(t.Context(), 10<<20))
		limiter.SetLimit(0)
		require.NoError(t, limiter.Wait(t.Context(), 10<<20))
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.3)
	})
}

// FuzzOpenBucket checks that an accepted request stays below the allowed prefix of the allowed server.
func FuzzOpenBucket(f *testing.F) {
	var lastPath atomic.Pointer[string]
	server := s3test.StartMock(f, func(response http.ResponseWriter, request *http.Request) bool {
		lastPath.Store(&request.URL.Path)
		response.WriteHeader(http.StatusNotFound)
		return true
	})
	list := parseAllowList(f, server.GetAllowListEntry()+"/daily")
	f.Add(s3test.Bucket, "daily/%2e%2e", "..%2f..%2ffile")
	f.Fuzz(func(t *testing.T, bucket, prefix, name string) {
		backend := server.NewBackend(prefix)
		backend.GetS3().Bucket = bucket
		lastPath.Store(nil)
		_, err := readFile(t, list, backend, name)
		require.Error(t, err)
		if path := lastPath.Load(); path != nil {
			require.True(t, strings.HasPrefix(filepath.Clean(*path), "/"+s3test.Bucket+"/daily/"), *path)
		}
	})
}
