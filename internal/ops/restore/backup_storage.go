package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	brpb "github.com/pingcap/kvproto/pkg/brpb"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
)

// backupDirectoryPattern matches the directory that `fdbbackup start` creates in a file:// destination.
const backupDirectoryPattern = "backup-????-??-??-*"

var (
	// blobURLPattern matches the credentials, host, port, name and parameters of a blobstore:// URL.
	blobURLPattern = regexp.MustCompile(`(?s)^blobstore://(?:([^@]*)@)?([\w.-]+)(:\d+)?/([^?]+)\?(.*)$`)
	awsHostPattern = regexp.MustCompile(`s3[.-]([a-z0-9-]+)\.amazonaws\.com$`)
)

// openStorage returns the files of the backup at backupURL. It makes no network request, and its errors contain no credentials.
func openStorage(backupURL string) (externalstorage.Storage, error) {
	if directory, isLocal := strings.CutPrefix(backupURL, "file://"); isLocal && path.IsAbs(directory) {
		// fdbbackup takes any directory for an unfinished backup, and writes into it. Open reports an unreadable one.
		if names, _ := fs.Glob(os.DirFS(directory), backupDirectoryPattern); len(names) > 0 {
			return nil, fmt.Errorf("BACKUP_URL is a destination of backups, expected one backup; its newest is file://%s", path.Join(directory, slices.Max(names)))
		}
		allowed, err := externalstorage.ParseAllowList([]string{directory})
		if err != nil {
			return nil, err
		}
		return allowed.Open(&brpb.StorageBackend{Backend: &brpb.StorageBackend_Local{Local: &brpb.Local{Path: directory}}})
	}
	storage, err := parseBlobURL(backupURL)
	if err != nil {
		return nil, err
	}
	if storage.allowed, err = externalstorage.ParseAllowList([]string{storage.config.Endpoint + "/" + storage.config.Bucket}); err != nil {
		return nil, errors.New("BACKUP_URL has an invalid host or bucket")
	}
	return storage, nil
}

// blobStorage reads the credential files for each file, as FoundationDB does for each connection, because they can be rotated.
type blobStorage struct {
	allowed externalstorage.AllowList
	config  brpb.S3
	host    string
}

func parseBlobURL(backupURL string) (*blobStorage, error) {
	match := blobURLPattern.FindStringSubmatch(backupURL)
	if match == nil {
		return nil, errors.New("BACKUP_URL is neither file:///PATH nor blobstore://[KEY]@HOST[:PORT]/NAME?bucket=BUCKET; `fdbbackup list` prints the URLs of backups")
	}
	parameters := map[string]string{}
	for parameter := range strings.SplitSeq(match[5], "&") {
		name, value, _ := strings.Cut(parameter, "=")
		if (name == "sdk_auth" || name == "sa") && value != "0" || name == "proxy" && value != "none" || name == "header" {
			return nil, fmt.Errorf("BACKUP_URL has the parameter %s, which kvbridge does not support: it connects directly, with the keys of FDB_BLOB_CREDENTIALS "+
				"and no extra header. Omit the parameter, or run fdbrestore yourself (see \"Other copies\" in docs/operators/backup.md)", name)
		}
		parameters[name] = value
	}
	storage, scheme := &blobStorage{host: match[2]}, "https://"
	if cmp.Or(parameters["secure_connection"], parameters["sc"]) == "0" {
		scheme = "http://"
	}
	storage.config = brpb.S3{Endpoint: scheme + match[2] + match[3], Bucket: parameters["bucket"], Prefix: "data/" + match[4], Region: parameters["region"]}
	if storage.config.Bucket == "" {
		return nil, errors.New("BACKUP_URL lacks the parameter bucket")
	}
	if host := awsHostPattern.FindStringSubmatch(storage.host); host != nil {
		storage.config.Region = cmp.Or(storage.config.Region, host[1])
	}
	if encryption := cmp.Or(parameters["server_side_encryption"], parameters["sse"]); encryption != "none" {
		storage.config.Sse = encryption
	}
	if storage.config.AccessKey = match[1]; strings.Contains(match[1], ":") {
		return nil, errors.New("BACKUP_URL contains a secret, which every user of this machine could read in the arguments of fdbrestore, and which FoundationDB " +
			"would store. Write blobstore://KEY@HOST/..., and give this command and the backup agents the secret in a file of FDB_BLOB_CREDENTIALS")
	}
	return storage, nil
}

func (s *blobStorage) open() (externalstorage.Storage, error) {
	config, account := s.config, s.config.AccessKey+"@"+s.host
	for _, path := range filepath.SplitList(os.Getenv("FDB_BLOB_CREDENTIALS")) {
		var file struct {
			Accounts map[string]struct {
				Key           string `json:"api_key"`
				Secret, Token string
			}
		}
		// FoundationDB also skips a file that it cannot read.
		if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &file) == nil && config.SecretAccessKey == "" {
			found := file.Accounts[account]
			config.AccessKey, config.SecretAccessKey, config.SessionToken = cmp.Or(config.AccessKey, found.Key), found.Secret, found.Token
		}
	}
	if config.AccessKey == "" || config.SecretAccessKey == "" {
		return nil, fmt.Errorf("no file of FDB_BLOB_CREDENTIALS has a key and a secret for %s", s.host)
	}
	return s.allowed.Open(&brpb.StorageBackend{Backend: &brpb.StorageBackend_S3{S3: &config}})
}

// CreateFile implements externalstorage.Storage.
func (s *blobStorage) CreateFile(ctx context.Context, name string) (externalstorage.Upload, error) {
	storage, err := s.open()
	if err != nil {
		return nil, err
	}
	return storage.CreateFile(ctx, name)
}

// OpenFile implements externalstorage.Storage.
func (s *blobStorage) OpenFile(ctx context.Context, name string) (externalstorage.File, error) {
	storage, err := s.open()
	if err != nil {
		return nil, err
	}
	return storage.OpenFile(ctx, name)
}
