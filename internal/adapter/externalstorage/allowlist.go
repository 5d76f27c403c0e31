package externalstorage

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
)

// AllowList holds the locations that requests may use. The zero value allows none.
type AllowList struct {
	directories []string
	buckets     []bucketLocation
	httpClient  *http.Client
}

// bucketLocation is a prefix in a bucket. The prefix has no slash at either end.
type bucketLocation struct {
	// endpoint has the form SCHEME://HOST or SCHEME://HOST:PORT, without a default port.
	endpoint, bucket, prefix string
}

// ParseAllowList takes absolute directories, and URLs of the form https://HOST[:PORT]/BUCKET[/PREFIX].
// Each also allows what lies below it.
func ParseAllowList(entries []string) (list AllowList, _ error) {
	for index, entry := range entries {
		if path.IsAbs(entry) {
			list.directories = append(list.directories, path.Clean(entry))
			continue
		}
		// The errors omit the entry, which could contain a password.
		endpoint, rest, err := parseURL(entry)
		if err == nil {
			err = checkName(rest)
		}
		if err != nil {
			return AllowList{}, fmt.Errorf("entry %d is neither an absolute directory nor a URL of the form http[s]://HOST[:PORT]/BUCKET[/PREFIX]", index+1)
		}
		bucket, prefix, _ := strings.Cut(rest, "/")
		list.buckets = append(list.buckets, bucketLocation{endpoint, bucket, prefix})
	}
	if len(list.buckets) > 0 {
		list.httpClient = newHTTPClient()
	}
	return list, nil
}

// parseURL returns the canonical endpoint of text, and its path without a slash at either end.
func parseURL(text string) (endpoint, urlPath string, _ error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.User != nil || strings.ContainsAny(text, "?#") {
		return "", "", errors.New("expected a URL with the scheme http or https, and without user, query or fragment")
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	address := net.JoinHostPort(strings.ToLower(parsed.Hostname()), cmp.Or(parsed.Port(), defaultPort))
	return parsed.Scheme + "://" + strings.TrimSuffix(address, ":"+defaultPort), strings.Trim(parsed.Path, "/"), nil
}

// Open returns the storage of a request, if the list allows it. It makes no network request.
func (l AllowList) Open(backend *brpb.StorageBackend) (Storage, error) {
	switch {
	case backend.GetLocal() != nil:
		return l.openDirectory(backend.GetLocal().Path)
	case backend.GetS3() != nil:
		return l.openBucket(backend.GetS3())
	case backend.GetNoop() != nil:
		return discardStorage{}, nil
	}
	return nil, fmt.Errorf("%w: kvbridge serves only the storage backends local, s3 and noop", ErrNotAllowed)
}

func (l AllowList) openDirectory(directory string) (Storage, error) {
	cleaned := path.Clean(directory)
	index := slices.IndexFunc(l.directories, func(allowed string) bool { return isWithin(cleaned, allowed) })
	if index < 0 || slices.Contains(strings.Split(directory, "/"), "..") {
		return nil, fmt.Errorf(`%w: directory %.256q is not listed, or contains ".."`, ErrNotAllowed, directory)
	}
	allowed := l.directories[index]
	storage := localStorage{allowedDirectory: allowed, subdirectory: "./" + cleaned[len(allowed):]}
	root, err := storage.openRoot()
	if err != nil {
		return nil, err
	}
	return storage, root.Close()
}

func (l AllowList) openBucket(config *brpb.S3) (Storage, error) {
	region := cmp.Or(config.Region, defaultRegion)
	endpoint, endpointPath, err := parseURL(cmp.Or(config.Endpoint, "https://s3."+region+".amazonaws.com"))
	if err != nil {
		return nil, fmt.Errorf("%w: endpoint: %w", ErrNotAllowed, err)
	}
	location := bucketLocation{endpoint, config.Bucket, strings.Trim(config.Prefix, "/")}
	if endpointPath != "" || !slices.ContainsFunc(l.buckets, func(allowed bucketLocation) bool {
		return allowed.endpoint == endpoint && allowed.bucket == location.bucket && isWithin(location.prefix, allowed.prefix)
	}) {
		return nil, fmt.Errorf("%w: %.256q is not listed", ErrNotAllowed, endpoint+"/"+path.Join(endpointPath, location.bucket)+"/"+location.prefix)
	}
	if location.prefix != "" {
		if err := checkName(location.prefix); err != nil {
			return nil, err
		}
	}
	return newS3Storage(l.httpClient, location, region, config)
}
