package upload

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// rowOverheadBytes is about what the store counts for a row's mutation, besides its key and value.
	rowOverheadBytes = 64
	// maxPartBytes is the length of the store values that hold a frame.
	maxPartBytes = 64 << 10

	framePlain, frameMinLZ = 1, 2
	// frameRestoredFlag in a frame's encoding means that each row has the fields of a restored one. It needs format 4.
	frameRestoredFlag = 0x80
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Row is one version of a key.
type Row struct {
	Key, Value []byte
	CommitTS   uint64
	IsDelete   bool

	// Only a restored row has the remaining fields. Its start timestamp is CommitTS minus StartDistance.
	HasOverlappedRollback    bool
	StartDistance, TxnSource uint64
}

// NewRow returns the row of a Put, whose value it aliases, or of a Delete. isValid is false for other records, and for a value that is not in memory.
func NewRow(key []byte, record *mvcc.Record) (row Row, isValid bool) {
	row = Row{Key: key, CommitTS: record.CommitTS, IsDelete: record.Type == mvcc.RecordDelete,
		HasOverlappedRollback: record.HasOverlappedRollback, StartDistance: record.CommitTS - record.StartTS, TxnSource: record.TxnSource}
	if record.Type == mvcc.RecordPut {
		row.Value, isValid = record.Value.Bytes()
	}
	return row, isValid || row.IsDelete
}

// GetBytes returns about the size of the store mutations that write the row.
func (r *Row) GetBytes() int {
	return len(r.Key) + len(r.Value) + rowOverheadBytes
}

// MakeRecord returns the record of a transactional row, or of a raw Put.
func (r *Row) MakeRecord() mvcc.Record {
	record := mvcc.Record{Type: mvcc.RecordDelete, StartTS: r.CommitTS - r.StartDistance, CommitTS: r.CommitTS,
		HasOverlappedRollback: r.HasOverlappedRollback, TxnSource: r.TxnSource}
	if !r.IsDelete {
		record.Type, record.Value = mvcc.RecordPut, mvcc.NewValue(r.Value)
	}
	return record
}

// Frame collects rows that the owner applies in one write. The zero value is empty.
type Frame struct {
	// IsRestored must be set before the first row, if any has the fields of a restored row.
	IsRestored bool

	payload   []byte
	byteCount int
}

// AddRow copies row into the frame.
func (f *Frame) AddRow(row *Row) {
	f.byteCount += row.GetBytes()
	f.payload = binary.BigEndian.AppendUint64(binaryreader.AppendPrefixed(f.payload, row.Key), row.CommitTS)
	if f.IsRestored {
		f.payload = append(binary.AppendUvarint(binary.AppendUvarint(f.payload, row.StartDistance), row.TxnSource), encodeFlag(row.HasOverlappedRollback))
	}
	if row.IsDelete {
		f.payload = append(f.payload, 0)
	} else {
		f.payload = append(binary.AppendUvarint(f.payload, uint64(len(row.Value))+1), row.Value...)
	}
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

// GetBytes returns the sum of Row.GetBytes.
func (f *Frame) GetBytes() int {
	return f.byteCount
}

// Encode returns the mutations that store the frame as number frameIndex of attempt.
func (f *Frame) Encode(attempt AttemptID, frameIndex int, limits kv.Limits) (mutations []kv.Mutation) {
	data, encoding := f.payload, byte(framePlain)
	// MinLZ refuses a block above 8 MiB.
	if compressed, err := minlz.Encode(nil, data, minlz.LevelFastest); err == nil && len(compressed) < len(data) {
		data, encoding = compressed, frameMinLZ
	}
	prefix := attempt.makeFramePrefix(frameIndex)
	data = append(data, encoding|frameRestoredFlag*encodeFlag(f.IsRestored))
	data = binary.BigEndian.AppendUint32(data, computeChecksum(prefix, data))
	for part := range slices.Chunk(data, min(maxPartBytes, limits.ValueBytes)) {
		key := binary.BigEndian.AppendUint32(slices.Clip(prefix), uint32(len(mutations)))
		mutations = append(mutations, kv.Mutation{Type: kv.Set, Key: key, Value: part})
	}
	return mutations
}

func computeChecksum(prefix, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(prefix, crcTable), crcTable, data)
}

// decodeFrame takes the concatenated values under prefix.
func decodeFrame(prefix, data []byte) (rows []Row, err error) {
	const trailerBytes = 1 + crc32.Size
	if len(data) < trailerBytes || computeChecksum(prefix, data[:len(data)-crc32.Size]) != binary.BigEndian.Uint32(data[len(data)-crc32.Size:]) {
		return nil, fmt.Errorf("%w: staged frame %x is missing or fails its checksum", mvcc.ErrCorrupt, prefix)
	}
	reader, flags := binaryreader.Reader{Rest: data[:len(data)-trailerBytes]}, data[len(data)-trailerBytes]
	encoding := flags &^ frameRestoredFlag
	if encoding == frameMinLZ {
		reader.Rest, err = minlz.Decode(nil, reader.Rest)
	}
	for err == nil && len(reader.Rest) > 0 {
		row := Row{Key: reader.ReadPrefixed(), CommitTS: reader.ReadBigEndian()}
		if flags&frameRestoredFlag != 0 {
			row.StartDistance, row.TxnSource, row.HasOverlappedRollback = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUint8() != 0
		}
		if length := reader.ReadUvarint(); length > 0 {
			row.Value = reader.ReadBytes(length - 1)
		} else {
			row.IsDelete = true
		}
		rows = append(rows, row)
	}
	if err != nil || reader.IsInvalid || encoding != framePlain && encoding != frameMinLZ {
		return nil, fmt.Errorf("%w: staged frame %x has an invalid encoding", mvcc.ErrCorrupt, prefix)
	}
	return rows, nil
}

// ReadFrame returns the rows of one of the file's frames.
func (f *File) ReadFrame(ctx context.Context, db kv.DB, frameIndex int) ([]Row, error) {
	prefix := f.Attempt.makeFramePrefix(frameIndex)
	var data []byte
	// The data is immutable, so each page can have its own version.
	err := mvcc.ScanStore(freshReader{ctx, db}, kv.PrefixRange(prefix), func(pair kv.Pair) (bool, error) {
		data = append(data, pair.Value...)
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return decodeFrame(prefix, data)
}

// freshReader implements mvcc.StoreReader with a new read version for each call.
type freshReader struct {
	ctx context.Context
	db  kv.DB
}

// ReadStore implements mvcc.StoreReader.
func (r freshReader) ReadStore(queries []kv.Query) (results []kv.Result, err error) {
	err = transact(r.ctx, r.db, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		results, err = versionReader{r.ctx, r.db, transaction.ReadVersion()}.ReadStore(queries)
		return err
	})
	return results, err
}

// versionReader implements mvcc.StoreReader at one version.
type versionReader struct {
	ctx     context.Context
	db      kv.DB
	version kv.Version
}

// ReadStore implements mvcc.StoreReader.
func (r versionReader) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	return sentinel.Read(func(queries []kv.Query) ([]kv.Result, error) { return r.db.Read(r.ctx, r.version, queries) }, queries)
}
