package executor

import (
	"errors"
	"fmt"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// replyCopyCount counts the chunk, the serialized result and the transport's buffer.
const replyCopyCount = 3

// replyEncoder is the last operator. It encodes the output columns into one chunk for each batch.
type replyEncoder struct {
	// context has none of the request's warnings, because TiKV does not report those of encoding.
	context    *sqltype.Context
	step       *sqltype.Step
	schema     []sqltype.FieldType
	offsets    []uint32
	encodeType tipb.EncodeType
	chunks     []tipb.Chunk
	// byteCount is the size of all rows so far.
	byteCount int

	// The open chunk is in datums or in columns, according to encodeType.
	datums       []byte
	columns      []codec.ChunkColumn
	openRowCount int
}

func newReplyEncoder(context *sqltype.Context, schema []sqltype.FieldType, offsets []uint32, encodeType tipb.EncodeType) (*replyEncoder, error) {
	if len(offsets) > codec.MaxColumnCount {
		return nil, fmt.Errorf("request has %d output offsets, limit %d", len(offsets), codec.MaxColumnCount)
	}
	e := &replyEncoder{context: context.CloneWithoutWarnings(), step: &context.Step, schema: schema, offsets: offsets, encodeType: encodeType}
	for _, offset := range offsets {
		if int(offset) >= len(schema) {
			return nil, sqltype.NewPlanError("Invalid output offset (schema has %d columns, access index %d)", len(schema), offset)
		}
		if schema[offset].Kind == sqltype.KindNone {
			// TiDB decodes by the reply's encode type, not by the request's.
			e.encodeType = tipb.EncodeType_TypeDefault
		}
	}
	if e.encodeType != tipb.EncodeType_TypeDefault {
		e.encodeType, e.columns = tipb.EncodeType_TypeChunk, make([]codec.ChunkColumn, len(offsets))
	}
	return e, nil
}

func (e *replyEncoder) consume(row codec.Row) error {
	for index, offset := range e.offsets {
		expectedSize := row[offset].GetByteCount()
		if err := e.context.ReserveMemory(replyCopyCount * expectedSize); err != nil {
			return err
		}
		size, err := e.appendCell(index, &row[offset], &e.schema[offset])
		if err == nil && size > expectedSize {
			err = e.context.ReserveMemory(replyCopyCount * (size - expectedSize))
		}
		if err != nil {
			return err
		}
		e.byteCount += size
	}
	e.openRowCount++
	return nil
}

func (e *replyEncoder) appendCell(index int, cell *codec.Cell, fieldType *sqltype.FieldType) (size int, err error) {
	if e.encodeType == tipb.EncodeType_TypeDefault {
		previousSize := len(e.datums)
		e.datums, err = cell.AppendDatum(e.datums, e.context, fieldType)
		return len(e.datums) - previousSize, err
	}
	*e.step++ // TiKV encodes a chunk by column, and datums by row.
	value, err := cell.GetValue(e.context, fieldType)
	if err != nil {
		if invalid, isTimeError := errors.AsType[*codec.TimeError](err); isTimeError {
			err = invalid.Cause
		}
		return 0, err
	}
	return e.columns[index].Append(fieldType, value), nil
}

func (e *replyEncoder) closeChunk() {
	if e.openRowCount == 0 {
		return
	}
	data := e.datums
	if e.encodeType == tipb.EncodeType_TypeChunk {
		size := 0
		for index := range e.columns {
			size += e.columns[index].GetMaxEncodedSize()
		}
		data = make([]byte, 0, size)
		for index := range e.columns {
			data = e.columns[index].Flush(data)
		}
	}
	e.chunks = append(e.chunks, tipb.Chunk{RowsData: data})
	e.datums, e.openRowCount = nil, 0
}

func (e *replyEncoder) flushRows() error {
	e.closeChunk()
	clear(e.columns) // replyCopyCount does not count their buffers beside the serialized result.
	return nil
}

func (e *replyEncoder) takeChunks() []tipb.Chunk {
	e.closeChunk()
	chunks := e.chunks
	e.chunks = nil
	return chunks
}
