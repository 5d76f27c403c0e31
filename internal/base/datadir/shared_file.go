package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// WriteSharedFileAtomically is WriteFileAtomically for a path with concurrent writers, none of which blocks another.
// After it succeeds, path only holds results of readContent calls that began after this call did.
// It calls readContent again if a later writer finishes first.
func WriteSharedFileAtomically(path string, readContent func() ([]byte, error)) error {
	for {
		if isSuperseded, err := attemptSharedWrite(path, readContent); !isSuperseded {
			return err
		}
	}
}

// attemptSharedWrite creates its temporary file before readContent, and deletes those of
// earlier writers before its rename. Their renames then fail, and cannot replace its content.
func attemptSharedWrite(path string, readContent func() ([]byte, error)) (isSuperseded bool, err error) {
	directory, namePrefix := filepath.Dir(path), filepath.Base(path)+".kvb-tmp-"
	earlierEntries, err := os.ReadDir(directory)
	if err != nil {
		return false, err
	}
	file, err := os.CreateTemp(directory, namePrefix+"*")
	if err != nil {
		return false, err
	}
	defer func() {
		if err != nil {
			_, _ = file.Close(), os.Remove(file.Name()) // It may have been closed and renamed.
		}
	}()
	content, err := readContent()
	if err != nil {
		return false, err
	}
	for _, entry := range earlierEntries {
		if strings.HasPrefix(entry.Name(), namePrefix) {
			// Another user's file in a sticky directory must not fail every later write.
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
	err = writeAndRename(file, path, content)
	if err != nil {
		_, statErr := os.Lstat(file.Name())
		isSuperseded = errors.Is(err, fs.ErrNotExist) && errors.Is(statErr, fs.ErrNotExist)
	}
	return isSuperseded, err
}
