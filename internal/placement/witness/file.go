package witness

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

const (
	fileName = "witness.log"
	// fileBytes gives room for 2 MiB of entries, which is over 10,000 locks.
	fileBytes = 8 << 20
)

// File is storage of a fixed size, which is a multiple of two pages.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() int
	// Sync makes the earlier writes durable.
	Sync() error
}

type diskFile struct {
	*os.File
}

func (diskFile) GetSize() int { return fileBytes }

func (f diskFile) Sync() error { return fileutil.Fdatasync(f.File) }

// OpenFile opens the log file in a data directory that the caller has locked. A new file is
// filled with zeros, so that a sync writes no metadata and needs no free space.
func OpenFile(directory string) (File, error) {
	path := filepath.Join(directory, fileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := datadir.WriteFileAtomically(path, make([]byte, fileBytes)); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return wrapFile(diskFile{file}), nil
}
