package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

const (
	// Each block starts a page, so that a torn write damages no earlier block.
	pageBytes = 4096
	// A block is five big-endian numbers and a payload. The numbers are the CRC-32C of
	// the rest, blockFormat, the cluster ID, the generation and the payload's length.
	blockHeaderBytes = 5 * 8
	blockFormat      = 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// blockLog stores payloads in the two halves of a File. Generation g occupies half g mod 2.
// Its first block is a snapshot, which replaces all earlier payloads once it is valid.
type blockLog struct {
	file       File
	clusterID  uint64
	generation uint64
	// freeBytes is the rest of the generation's half. It is 0 after a start or a failed write.
	freeBytes int
	buffer    []byte
}

type block struct {
	format, clusterID, generation uint64
	payload                       []byte
}

func computeBlockBytes(payloadBytes int) int {
	return (blockHeaderBytes + payloadBytes + pageBytes - 1) / pageBytes * pageBytes
}

func decodeBlock(data []byte) (decoded block, isValid bool) {
	reader := binaryreader.Reader{Rest: data}
	checksum := reader.ReadBigEndian()
	decoded = block{format: reader.ReadBigEndian(), clusterID: reader.ReadBigEndian(), generation: reader.ReadBigEndian()}
	decoded.payload = reader.ReadBytes(reader.ReadBigEndian())
	return decoded, !reader.IsInvalid && checksum == uint64(crc32.Checksum(data[8:blockHeaderBytes+len(decoded.payload)], checksumTable))
}

// load returns the concatenated payloads of the cluster's newest generation, up to the first invalid block.
func (l *blockLog) load() (payloads []byte, err error) {
	content := make([]byte, l.file.GetSize())
	if _, err := l.file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for _, half := range [][]byte{content[:len(content)/2], content[len(content)/2:]} {
		for offset := 0; offset < len(half); {
			next, isValid := decodeBlock(half[offset:])
			if !isValid || next.clusterID != l.clusterID {
				break
			} else if next.format != blockFormat {
				return nil, fmt.Errorf("block has format %d, this release supports %d", next.format, blockFormat)
			}
			if offset == 0 && next.generation > l.generation {
				l.generation, payloads = next.generation, nil
			} else if next.generation != l.generation {
				break
			}
			payloads, offset = append(payloads, next.payload...), offset+computeBlockBytes(len(next.payload))
		}
	}
	return payloads, nil
}

func (l *blockLog) hasSpace(payloadBytes int) bool {
	return computeBlockBytes(payloadBytes) <= l.freeBytes
}

// write makes payload durable. Unless it is a snapshot, it requires hasSpace.
func (l *blockLog) write(payload []byte, isSnapshot bool) error {
	halfBytes, blockBytes := l.file.GetSize()/2, computeBlockBytes(len(payload))
	generation, freeBytes := l.generation, l.freeBytes
	if isSnapshot {
		generation, freeBytes = generation+1, halfBytes
	}
	if l.freeBytes = 0; blockBytes > freeBytes {
		return fmt.Errorf("block of %d bytes exceeds the %d free bytes", blockBytes, freeBytes)
	}
	l.buffer = l.buffer[:0]
	for _, number := range [...]uint64{0, blockFormat, l.clusterID, generation, uint64(len(payload))} {
		l.buffer = binary.BigEndian.AppendUint64(l.buffer, number)
	}
	l.buffer = append(l.buffer, payload...)
	binary.BigEndian.PutUint64(l.buffer, uint64(crc32.Checksum(l.buffer[8:], checksumTable)))
	l.buffer = append(l.buffer, make([]byte, blockBytes-len(l.buffer))...)
	if _, err := l.file.WriteAt(l.buffer, int64(int(generation%2+1)*halfBytes-freeBytes)); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.generation, l.freeBytes = generation, freeBytes-blockBytes
	return nil
}
