package externalstorage

import (
	"io"
	"slices"
)

const minReadAheadBytes, maxReadAheadBytes = 128 << 10, 4 << 20

// ReadAhead turns ascending small reads of a file into large ones. It is not safe for concurrent use.
type ReadAhead struct {
	file      io.ReaderAt
	fileBytes int64
	// window holds the file's bytes from offset on.
	window []byte
	offset int64
}

// NewReadAhead returns a reader of the first fileBytes of file.
func NewReadAhead(file io.ReaderAt, fileBytes int64) *ReadAhead {
	return &ReadAhead{file: file, fileBytes: fileBytes}
}

// ReadAt implements io.ReaderAt.
func (r *ReadAhead) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		if position < r.offset || position >= r.offset+int64(len(r.window)) {
			if err := r.moveWindow(position); err != nil {
				return byteCount, err
			}
		}
		byteCount += copy(buffer[byteCount:], r.window[position-r.offset:])
	}
	return byteCount, nil
}

// moveWindow doubles the window while reads are sequential.
func (r *ReadAhead) moveWindow(position int64) error {
	if position < 0 || position >= r.fileBytes {
		return io.EOF
	}
	length := minReadAheadBytes
	if position == r.offset+int64(len(r.window)) {
		length = min(max(length, 2*len(r.window)), maxReadAheadBytes)
	}
	length = int(min(int64(length), r.fileBytes-position))
	r.window, r.offset = slices.Grow(r.window[:0], length), position
	if byteCount, err := r.file.ReadAt(r.window[:length], position); byteCount < length {
		return err
	}
	r.window = r.window[:length]
	return nil
}
