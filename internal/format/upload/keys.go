package upload

import (
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	filePrefix   = "uf" // FileID
	dataPrefix   = "ud" // AttemptID, frame index, part index
	ingestPrefix = "ui" // AttemptID of the first file
	// mvcc.MakeStagedRunKey has the remaining prefix, because the check of segments reads it.

	// UUIDBytes is the length of FileID.UUID.
	UUIDBytes = 16
)

// FileID identifies a file as TiKV does. A file can be ingested only at the epoch that it was written for.
type FileID struct {
	UUID                           [UUIDBytes]byte
	RegionID, ConfVersion, Version uint64
}

func (id FileID) append(buffer []byte) []byte {
	return appendNumbers(append(buffer, id.UUID[:]...), id.RegionID, id.ConfVersion, id.Version)
}

func readFileID(reader *binaryreader.Reader) (id FileID) {
	copy(id.UUID[:], reader.ReadBytes(UUIDBytes))
	id.RegionID, id.ConfVersion, id.Version = reader.ReadBigEndian(), reader.ReadBigEndian(), reader.ReadBigEndian()
	return id
}

func (id FileID) makeKey() []byte {
	return id.append([]byte(filePrefix))
}

// AttemptID identifies one upload of a file, and is never reused.
type AttemptID struct {
	Incarnation, Sequence uint64
}

func (id AttemptID) makeKey(prefix string) []byte {
	return appendNumbers([]byte(prefix), id.Incarnation, id.Sequence)
}

func readAttemptID(reader *binaryreader.Reader) AttemptID {
	return AttemptID{Incarnation: reader.ReadBigEndian(), Sequence: reader.ReadBigEndian()}
}

func (id AttemptID) makeFramePrefix(frameIndex int) []byte {
	return binary.BigEndian.AppendUint32(id.makeKey(dataPrefix), uint32(frameIndex))
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	return buffer
}

// IngestRange returns the store keys of all Ingest records.
func IngestRange() kv.Range {
	return kv.PrefixRange([]byte(ingestPrefix))
}
