package externalstorage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"regexp"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	brpb "github.com/pingcap/kvproto/pkg/brpb"
)

const (
	defaultRegion = "us-east-1"
	// partBytes is the least that S3 allows. An upload holds up to partsInFlight+2 parts.
	partBytes     = 5 << 20
	partsInFlight = 2
	// requestTimeout covers one attempt of a request, with its body. The client makes three attempts.
	requestTimeout = time.Minute
	// abortTimeout bounds the removal of a failed upload's parts.
	abortTimeout = 10 * time.Second
)

var regionPattern = regexp.MustCompile(`^[\w-]{1,63}$`)

// newHTTPClient returns a client without a proxy, which follows no redirect.
func newHTTPClient() *http.Client {
	transport := awshttp.NewBuildableClient().GetTransport()
	transport.Proxy, transport.DisableCompression = nil, true
	return &http.Client{Transport: transport, Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// endpointClient refuses any other endpoint that the SDK derives from a request's settings.
type endpointClient struct {
	client   *http.Client
	endpoint string
}

// Do implements s3.HTTPClient.
func (c endpointClient) Do(request *http.Request) (*http.Response, error) {
	if endpoint := request.URL.Scheme + "://" + request.URL.Host; endpoint != c.endpoint {
		return nil, fmt.Errorf("%w: endpoint %.256q is not listed", ErrNotAllowed, endpoint)
	}
	return c.client.Do(request)
}

type s3Storage struct {
	client   *s3.Client
	location bucketLocation
	config   *brpb.S3
}

func newS3Storage(httpClient *http.Client, location bucketLocation, region string, config *brpb.S3) (Storage, error) {
	switch {
	case config.AccessKey == "" || config.SecretAccessKey == "":
		return nil, fmt.Errorf("%w: the request has no access_key or secret_access_key, and adapters use no credentials of their machine", fs.ErrPermission)
	case config.RoleArn != "":
		return nil, fmt.Errorf("%w: adapters do not assume role_arn; send the role's temporary credentials", fs.ErrPermission)
	case !regionPattern.MatchString(region):
		return nil, fmt.Errorf("%w: region %.64q does not match %s", fs.ErrPermission, region, regionPattern)
	}
	credentials := aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretAccessKey, SessionToken: config.SessionToken}
	return &s3Storage{location: location, config: config, client: s3.New(s3.Options{
		// With virtual hosts, a request would go to a host that the list does not name.
		BaseEndpoint: &location.endpoint, UsePathStyle: true, Region: region, HTTPClient: endpointClient{httpClient, location.endpoint},
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}, nil
}

// convertS3Error adds the error of package fs that corresponds to the response's status, or ErrUnavailable.
func convertS3Error(err error) error {
	if response, hasResponse := errors.AsType[*awshttp.ResponseError](err); hasResponse {
		if kind := map[int]error{http.StatusNotFound: fs.ErrNotExist, http.StatusForbidden: fs.ErrPermission}[response.HTTPStatusCode()]; kind != nil {
			return fmt.Errorf("%w: %w", kind, err)
		}
	}
	if _, isTransient := errors.AsType[*retry.MaxAttemptsError](err); isTransient && !errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}

// s3File reads one version of an object.
type s3File struct {
	ctx    context.Context
	client *s3.Client
	input  s3.GetObjectInput
	size   int64
}

// OpenFile implements Storage.
func (s *s3Storage) OpenFile(ctx context.Context, name string) (File, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	bucket, key := &s.location.bucket, new(path.Join(s.location.prefix, name))
	head, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})
	if err != nil {
		return nil, convertS3Error(err)
	}
	return &s3File{ctx: ctx, client: s.client, input: s3.GetObjectInput{Bucket: bucket, Key: key, IfMatch: head.ETag}, size: aws.ToInt64(head.ContentLength)}, nil
}

func (f *s3File) GetSize() int64 { return f.size }
func (f *s3File) Close() error   { return nil }

func (f *s3File) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) > f.size {
		return 0, io.EOF
	} else if len(buffer) == 0 {
		return 0, nil
	}
	input := f.input
	input.Range = new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1))
	// The SDK's attempts end with the response's header.
	for attempt := 1; ; attempt++ {
		output, err := f.client.GetObject(f.ctx, &input)
		if err != nil {
			return 0, convertS3Error(err)
		} else if length := aws.ToInt64(output.ContentLength); length != int64(len(buffer)) {
			return 0, errors.Join(fmt.Errorf("S3 has answered %s with %d bytes", *input.Range, length), output.Body.Close())
		}
		_, err = io.ReadFull(output.Body, buffer)
		if _ = output.Body.Close(); err == nil {
			return len(buffer), nil
		} else if attempt == retry.DefaultMaxAttempts {
			// It wraps no io.EOF, which would mean a truncated file.
			return 0, fmt.Errorf("%w: read %s: %s", ErrUnavailable, *input.Range, err.Error())
		}
	}
}

// s3Upload feeds the SDK's uploader, which runs on a goroutine.
type s3Upload struct {
	*io.PipeWriter
	cancel context.CancelFunc
	wait   func() error
}

// CreateFile implements Storage.
func (s *s3Storage) CreateFile(ctx context.Context, name string) (Upload, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	input := &transfermanager.UploadObjectInput{
		Bucket: &s.location.bucket, Key: new(path.Join(s.location.prefix, name)), Body: reader, StorageClass: types.StorageClass(s.config.StorageClass),
		ServerSideEncryption: types.ServerSideEncryption(s.config.Sse), ACL: types.ObjectCannedACL(s.config.Acl),
	}
	if s.config.SseKmsKeyId != "" {
		input.SSEKMSKeyID = &s.config.SseKmsKeyId
	}
	uploader := transfermanager.New(s.client, func(options *transfermanager.Options) {
		options.PartSizeBytes, options.MultipartUploadThreshold, options.Concurrency, options.FailTimeout = partBytes, partBytes, partsInFlight, abortTimeout
		// Object Lock requires a checksum, and some other servers refuse it.
		if !s.config.ObjectLockEnabled {
			options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		}
	})
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		_, err := uploader.UploadObject(ctx, input)
		err = convertS3Error(err)
		reader.CloseWithError(err)
		result <- err
	}()
	return s3Upload{writer, cancel, sync.OnceValue(func() error { return <-result })}, nil
}

// Commit implements Upload.
func (u s3Upload) Commit() error {
	defer u.cancel()
	return errors.Join(u.Close(), u.wait())
}

// Abort implements Upload.
func (u s3Upload) Abort() {
	u.CloseWithError(errAborted)
	u.cancel()
	_ = u.wait() // It is the abort's own error.
}
