package externalstorage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"unicode"
)

var (
	// ErrNotAllowed refuses a location. errors.Is also matches fs.ErrPermission.
	ErrNotAllowed = fmt.Errorf("%w by --external-storage", fs.ErrPermission)
	// ErrUnavailable marks a failure that a later attempt may not have.
	ErrUnavailable = errors.New("external storage is unavailable")
	errAborted     = errors.New("upload was aborted")
)

// Storage is a directory, or a prefix in a bucket. It holds no resource. A name is a relative path with slashes.
type Storage interface {
	// CreateFile starts an upload, which ends with ctx.
	CreateFile(ctx context.Context, name string) (Upload, error)
	// OpenFile returns a file whose reads end with ctx.
	OpenFile(ctx context.Context, name string) (File, error)
}

// Upload is a file that becomes visible only when it is complete.
type Upload interface {
	io.Writer
	// Commit returns nil once the file is durable.
	Commit() error
	// Abort removes what was written. It does nothing after Commit.
	Abort()
}

// File is an open file. Each read can be a request, so reads should be large.
type File interface {
	io.ReaderAt
	io.Closer
	GetSize() int64
}

// checkName refuses what a file system, a proxy or an S3 server could resolve to a place outside the name's parent.
func checkName(name string) error {
	if !fs.ValidPath(name) || name == "." || strings.ContainsFunc(name, func(r rune) bool { return r == '\\' || unicode.IsControl(r) }) {
		return fmt.Errorf(`%w: path %.256q must be relative, without empty, "." or ".." elements, backslashes or control characters`, ErrNotAllowed, name)
	}
	return nil
}

// isWithin reports whether the clean path is parent or lies below it. An empty parent contains every path.
func isWithin(path, parent string) bool {
	return parent == "" || path == parent || strings.HasPrefix(path, strings.TrimSuffix(parent, "/")+"/")
}

// FormatError returns the text of err for a response. BR recognizes permanent errors by the names of TiKV's error kinds.
func FormatError(err error) string {
	switch {
	case errors.Is(err, fs.ErrPermission):
		return "Io(PermissionDenied): " + err.Error()
	case errors.Is(err, fs.ErrNotExist):
		return "Io(NotFound): " + err.Error()
	}
	return err.Error()
}

// discardStorage is TiKV's backend "noop", with which a backup only computes checksums.
type discardStorage struct{}

func (discardStorage) CreateFile(context.Context, string) (Upload, error) {
	return discardStorage{}, nil
}
func (discardStorage) Write(data []byte) (int, error) { return len(data), nil }
func (discardStorage) Commit() error                  { return nil }
func (discardStorage) Abort()                         {}

func (discardStorage) OpenFile(context.Context, string) (File, error) {
	return nil, fmt.Errorf("the storage backend noop has no files: %w", fs.ErrNotExist)
}
