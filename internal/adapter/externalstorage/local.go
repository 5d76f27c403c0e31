package externalstorage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"syscall"
)

const (
	fileMode, directoryMode = 0o640, 0o750
	// syncBytes bounds the unsynced part of an upload. One sync of a whole file would delay the store's syncs on the same disk.
	syncBytes = 4 << 20
)

// localStorage resolves every path with os.Root, so no symbolic link leads out of its directory.
type localStorage struct {
	allowedDirectory, subdirectory string
}

func (s localStorage) openRoot() (*os.Root, error) {
	allowed, err := os.OpenRoot(s.allowedDirectory)
	if err != nil {
		return nil, err
	}
	defer allowed.Close()
	// The last element makes the lookup fail on a named pipe, whose open would block.
	root, err := allowed.OpenRoot(s.subdirectory + "/.")
	if err != nil {
		return nil, fmt.Errorf("open directory %.256q: %w", path.Join(s.allowedDirectory, s.subdirectory), err)
	}
	return root, nil
}

type localFile struct {
	*os.File
	size int64
}

func (f localFile) GetSize() int64 { return f.size }

// OpenFile implements Storage.
func (s localStorage) OpenFile(_ context.Context, name string) (File, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	root, err := s.openRoot()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%.256q is not a regular file", name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return localFile{file, info.Size()}, nil
}

// localUpload writes a temporary file, and renames it.
type localUpload struct {
	// root is nil once the upload has ended.
	root                *os.Root
	file                *os.File
	name, temporaryName string
	unsyncedBytes       int
}

// CreateFile implements Storage.
func (s localStorage) CreateFile(_ context.Context, name string) (_ Upload, err error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	u := &localUpload{name: name, temporaryName: name + ".tmp" + rand.Text()}
	if u.root, err = s.openRoot(); err != nil {
		return nil, err
	}
	if err = u.root.MkdirAll(path.Dir(name), directoryMode); err == nil {
		u.file, err = u.root.OpenFile(u.temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	}
	if err != nil {
		return nil, errors.Join(err, u.root.Close())
	}
	return u, nil
}

func (u *localUpload) Write(data []byte) (int, error) {
	byteCount, err := u.file.Write(data)
	if u.unsyncedBytes += byteCount; err == nil && u.unsyncedBytes >= syncBytes {
		u.unsyncedBytes, err = 0, u.file.Sync()
	}
	return byteCount, err
}

// Commit implements Upload.
func (u *localUpload) Commit() error {
	defer u.Abort()
	err := errors.Join(u.file.Sync(), u.file.Close())
	if err == nil {
		err = u.root.Rename(u.temporaryName, u.name)
	}
	for name := u.name; err == nil && name != "."; name = path.Dir(name) {
		err = u.syncDirectory(path.Dir(name))
	}
	return err
}

func (u *localUpload) syncDirectory(name string) error {
	directory, err := u.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Abort implements Upload.
func (u *localUpload) Abort() {
	if u.root != nil {
		// Commit may have closed and renamed the file. No response names a file that remains.
		_, _, _ = u.file.Close(), u.root.Remove(u.temporaryName), u.root.Close()
		u.root = nil
	}
}
