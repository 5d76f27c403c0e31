package restore

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage/s3test"
)

func TestBlobStoreTakesCredentialsFromAFile(t *testing.T) {
	requests := make(chan *http.Request, 10)
	server := s3test.StartMock(t, func(_ http.ResponseWriter, request *http.Request) bool {
		requests <- request.Clone(t.Context())
		return false
	})
	path := filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"accounts":{"named@127.0.0.1":{"secret":"s"},"@127.0.0.1":{"api_key":"stored","secret":"s"}}}`), 0o600))
	t.Setenv("FDB_BLOB_CREDENTIALS", path+"-absent:"+path)
	for credentials, expectedKey := range map[string]string{"named@": "named", "@": "stored", "unknown@": ""} {
		backup, err := OpenBackup("blobstore://"+credentials+strings.TrimPrefix(server.Endpoint, "http://")+"/a/b?sc=0&region=r&bucket="+s3test.Bucket, nil)
		require.NoError(t, err)
		if err = backup.readRecord(t.Context(), endRecordName, &endRecord{}); expectedKey == "" {
			require.ErrorContains(t, err, "FDB_BLOB_CREDENTIALS")
			continue
		}
		require.ErrorIs(t, err, ErrNoChecksum)
		request := <-requests
		require.Equal(t, "/backups/data/a/b/kvbridge/end.json", request.URL.Path)
		require.Regexp(t, "Credential="+expectedKey+`/\d+/r/s3`, request.Header.Get("Authorization"))
	}
}

func TestBlobStoreRefusesASecretInTheURL(t *testing.T) {
	for _, credentials := range []string{"key:top/hidden", "key:hidden:token", ":hidden", "key:hidden@x"} {
		_, err := OpenBackup("blobstore://"+credentials+"@127.0.0.1/name?bucket=b", nil)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func TestBlobStoreRefusesUnsupportedParametersByName(t *testing.T) {
	const backupURL = "blobstore://@127.0.0.1/name?bucket=b&"
	for _, name := range []string{"sdk_auth", "sa", "proxy", "header"} {
		_, err := OpenBackup(backupURL+name+"=secret", nil)
		require.ErrorContains(t, err, "the parameter "+name+",")
		require.NotContains(t, err.Error(), "secret")
	}
	_, err := OpenBackup(backupURL+"sdk_auth=0&proxy=none", nil)
	require.NoError(t, err)
}

func FuzzParseBlobURL(f *testing.F) {
	f.Add("blobstore://key@s3.us-west-2.amazonaws.com:443/name?bucket=b&sse=AES256")
	f.Fuzz(func(t *testing.T, backupURL string) {
		if storage, err := parseBlobURL(backupURL); err == nil {
			require.Regexp(t, `^https?://[\w.-]+(:\d+)?$`, storage.config.Endpoint)
		}
	})
}

func FuzzSelectLogs(f *testing.F) {
	f.Add("range 5 k/range,5,a,1\nlog 0 l/log,0,10,a,1\nsnapshotManifest 5 s/snapshot,5,5,5\n", int64(9))
	f.Fuzz(func(t *testing.T, listing string, version int64) {
		selected, _ := selectLogs(parseListing(listing), 0, version)
		for _, file := range selected {
			require.LessOrEqual(t, file.firstVersion, version)
		}
	})
}
