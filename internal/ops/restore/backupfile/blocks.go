package backupfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// maxBlockBytes bounds a buffer. FoundationDB's blocks have 1 MiB by default.
	maxBlockBytes = 128 << 20
	paddingByte   = 0xff
)

// ErrMalformed means that fdbbackup cannot have written a file as it is.
var ErrMalformed = errors.New("malformed file")

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

// readBlock returns the next blockBytes of reader, or fewer at its end. The result is valid until buffer changes.
func readBlock(reader io.Reader, buffer *bytes.Buffer, blockBytes int64) ([]byte, error) {
	if blockBytes <= 0 || blockBytes > maxBlockBytes {
		return nil, newMalformedError("its block size is %d, expected 1 to %d", blockBytes, maxBlockBytes)
	}
	buffer.Reset()
	_, err := buffer.ReadFrom(io.LimitReader(reader, blockBytes))
	return buffer.Bytes(), err
}

// visitBlocks calls visit with the strings of each block, which are valid during the call. It returns the file's size.
func visitBlocks(reader io.Reader, blockBytes int64, format uint32, visit func(fields [][]byte) error) (byteCount int64, _ error) {
	var buffer bytes.Buffer
	var fields [][]byte
	for isPadded := false; ; {
		block, err := readBlock(reader, &buffer, blockBytes)
		switch {
		case err != nil:
			return byteCount, err
		case len(block) == 0 && isPadded:
			return byteCount, newMalformedError("it ends after the padding of a block, at offset %d", byteCount)
		case len(block) == 0:
			return byteCount, nil
		case len(block) < 4 || binary.LittleEndian.Uint32(block) != format:
			return byteCount, newMalformedError("the block at offset %d does not have format %d", byteCount, format)
		}
		byteCount += int64(len(block))
		for fields, block = fields[:0], block[4:]; len(block) > 0 && block[0] != paddingByte; {
			if len(block) < 4 || int64(binary.BigEndian.Uint32(block)) > int64(len(block)-4) {
				return byteCount, newMalformedError("the string at offset %d exceeds its block", byteCount-int64(len(block)))
			}
			end := 4 + int(binary.BigEndian.Uint32(block))
			fields, block = append(fields, block[4:end]), block[end:]
		}
		if isPadded = len(block) > 0; len(fields) < 2 || bytes.Count(block, []byte{paddingByte}) != len(block) {
			return byteCount, newMalformedError("the block before offset %d has no pair, or invalid padding", byteCount)
		}
		if err := visit(fields); err != nil {
			return byteCount, err
		}
	}
}
