// Package datadir gives one process exclusive use of a data directory and
// records the directory's role and format version.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// FormatFileName is the file that holds "kvbridge ROLE VERSION".
const FormatFileName = "KVBRIDGE_FORMAT"

const (
	// lockTimeout bounds the wait for shared locks on a directory.
	lockTimeout       = 5 * time.Second
	lockRetryInterval = 10 * time.Millisecond
)

var (
	// ErrInUse means that another process holds the directory's lock.
	ErrInUse = errors.New("in use by another process")
	// ErrNewerFormat means that a later release wrote the directory.
	ErrNewerFormat = errors.New("written by a newer release")
)

// Directory is a locked data directory. The kernel releases the lock when the process ends.
type Directory struct {
	// Path is the directory as passed to Open.
	Path string
	// Version is the stored format version, at most the one passed to Open.
	Version int
	// Created is true when the directory had no format file before Open.
	Created bool

	lock *os.File
}

// Open creates the directory if necessary and locks it. It refuses, without
// changing anything, a directory that is in use, belongs to another role or has
// a format above version. The caller must keep the result reachable until Close.
func Open(path, role string, version int) (*Directory, error) {
	if path == "" {
		return nil, errors.New("--data-dir is required")
	}
	d := &Directory{Path: path}
	err := d.acquireLock()
	if err == nil {
		err = d.checkFormat(role, version)
	}
	if err != nil {
		_ = d.Close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return d, nil
}

// Close releases the lock.
func (d *Directory) Close() error {
	// A child between fork and exec shares the descriptor, and would keep the lock after a plain close.
	return errors.Join(syscall.Flock(int(d.lock.Fd()), syscall.LOCK_UN), d.lock.Close())
}

func (d *Directory) acquireLock() (err error) {
	if err := os.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	// Locking the directory itself leaves no lock file that could be deleted.
	if d.lock, err = os.Open(d.Path); err != nil {
		return err
	}
	// The shared lock of another process's IsInUse must not fail this call.
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		} else if IsInUse(d.Path) || time.Now().After(deadline) {
			return ErrInUse
		}
	}
}

// IsInUse reports whether a process has the directory at path open.
func IsInUse(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	probe := Directory{lock: file}
	defer probe.Close()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

func (d *Directory) checkFormat(role string, version int) error {
	path := filepath.Join(d.Path, FormatFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		d.Version, d.Created = version, true
		if err := WriteFileAtomically(path, fmt.Appendf(nil, "kvbridge %s %d\n", role, version)); err != nil {
			return err
		}
		return syncDirectory(filepath.Dir(filepath.Clean(d.Path)))
	}
	if err != nil {
		return err
	}
	storedRole, storedVersion, err := parseFormat(string(content))
	switch {
	case err != nil:
		return err
	case storedRole != role:
		return fmt.Errorf("belongs to role %q, expected %q", storedRole, role)
	case storedVersion > version:
		return fmt.Errorf("%w: format version is %d, this release supports up to %d", ErrNewerFormat, storedVersion, version)
	}
	d.Version = storedVersion
	return nil
}

func parseFormat(content string) (role string, version int, err error) {
	fields := strings.Fields(strings.TrimPrefix(content, "\uFEFF"))
	if len(fields) == 3 && fields[0] == "kvbridge" {
		if version, err := strconv.Atoi(fields[2]); err == nil && version > 0 {
			return fields[1], version, nil
		}
	}
	return "", 0, fmt.Errorf("%s is corrupt: expected \"kvbridge ROLE VERSION\"", FormatFileName)
}

// WriteFileAtomically durably replaces path, so that a reader or a crash sees
// either the previous content or all of the new content. path must have one writer.
func WriteFileAtomically(path string, content []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return writeAndRename(file, path, content)
}

func writeAndRename(file *os.File, path string, content []byte) error {
	_, err := file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
