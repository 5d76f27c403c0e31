// Package files stores small checksummed files in the data directory of a stand-in
// store process, on a file system that tests can replace. The process locks the
// directory and checks FormatVersion with package datadir beforehand.
package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FormatVersion covers every file of a log or storage data directory.
const FormatVersion = 1

// ErrCorrupt means that stored data fails its checksum or is inconsistent.
var ErrCorrupt = errors.New("data directory is corrupt")

// Directory is a data directory.
type Directory struct {
	FS   vfs.FS
	Path string
}

// envelope is the content of a small file.
type envelope struct {
	Checksum uint32          `json:"crc32"`
	Content  json.RawMessage `json:"content"`
}

// Open creates the directory if necessary. A nil fileSystem is the disk.
func Open(fileSystem vfs.FS, path string) (*Directory, error) {
	if fileSystem == nil {
		fileSystem = vfs.Default
	}
	if err := CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("cannot create data directory %s: %w", path, err)
	}
	return &Directory{FS: fileSystem, Path: path}, nil
}

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(path)
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

// GetPath returns the path of the file called name.
func (d *Directory) GetPath(name string) string { return d.FS.PathJoin(d.Path, name) }

// ReadFile decodes a file that WriteFile stored.
func (d *Directory) ReadFile(name string, content any) (exists bool, err error) {
	encoded, err := d.ReadBytes(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var stored envelope
	if json.Unmarshal(encoded, &stored) != nil || crc32.ChecksumIEEE(stored.Content) != stored.Checksum {
		return false, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, d.GetPath(name))
	}
	return true, json.Unmarshal(stored.Content, content)
}

// ReadBytes returns the whole content of a file.
func (d *Directory) ReadBytes(name string) ([]byte, error) {
	file, err := d.FS.Open(d.GetPath(name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, err
}

// WriteFile replaces a file atomically and durably with content as JSON.
func (d *Directory) WriteFile(name string, content any) error {
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	temporaryPath := d.GetPath(name + ".tmp")
	file, err := d.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "{\"crc32\":%d,\"content\":%s}\n", crc32.ChecksumIEEE(encoded), encoded)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("cannot write %s: %w", temporaryPath, err)
	}
	if err := d.FS.Rename(temporaryPath, d.GetPath(name)); err != nil {
		return err
	}
	return d.Sync()
}

// Sync makes file creations, renames and removals durable.
func (d *Directory) Sync() error { return syncDirectory(d.FS, d.Path) }

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
