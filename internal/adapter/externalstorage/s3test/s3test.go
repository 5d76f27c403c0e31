// Package s3test runs an S3 server on loopback for tests.
package s3test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Bucket exists on every Server.
const Bucket = "backups"

const accessKey, secretKey = "test-access-key", "test-secret-key"

// Server is a running S3 server.
type Server struct {
	Endpoint string
	// ChecksSignatures is false for the mock.
	ChecksSignatures bool
}

// Start runs SeaweedFS until the test ends, or the mock if its program weed is not on PATH.
func Start(t testing.TB) Server {
	if _, err := exec.LookPath("weed"); err != nil {
		return StartMock(t, nil)
	}
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write"]}]}`, accessKey, secretKey), 0o600))
	arguments := []string{"server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=" + directory, "-s3.config=" + configPath,
		"-s3.port.iceberg=0", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=32",
		"-filer.localSocket=" + filepath.Join(directory, "filer"), "-s3.localSocket=" + filepath.Join(directory, "s3")}
	var reservations []net.Listener
	for _, name := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		reservations, arguments = append(reservations, listener), append(arguments, fmt.Sprintf("-%s=%d", name, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range reservations {
		require.NoError(t, listener.Close())
	}
	process := exec.CommandContext(t.Context(), "weed", arguments...)
	process.Dir = directory
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context has killed it.
	server := Server{Endpoint: "http://" + reservations[0].Addr().String(), ChecksSignatures: true}
	client := server.NewClient()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(Bucket)})
		require.NoError(attempt, err)
	}, time.Minute, 100*time.Millisecond)
	return server
}

// StartMock runs a server in this process. intercept, unless nil, sees each request first, and reports whether it has answered it.
func StartMock(t testing.TB, intercept func(http.ResponseWriter, *http.Request) (isAnswered bool)) Server {
	objects := s3mem.New()
	require.NoError(t, objects.CreateBucket(Bucket))
	handler := gofakes3.New(objects).Server()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if intercept == nil || !intercept(response, request) {
			handler.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return Server{Endpoint: server.URL}
}

// GetAllowListEntry returns the entry that allows Bucket.
func (s Server) GetAllowListEntry() string {
	return s.Endpoint + "/" + Bucket
}

// NewBackend returns the storage of a request.
func (s Server) NewBackend(prefix string) *brpb.StorageBackend {
	return &brpb.StorageBackend{Backend: &brpb.StorageBackend_S3{S3: &brpb.S3{
		Endpoint: s.Endpoint, Region: "us-east-1", Bucket: Bucket, Prefix: prefix, AccessKey: accessKey, SecretAccessKey: secretKey, ForcePathStyle: true}}}
}

// NewClient returns a client that may do everything.
func (s Server) NewClient() *s3.Client {
	return s3.New(s3.Options{BaseEndpoint: &s.Endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		})})
}
