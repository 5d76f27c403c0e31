package table

import (
	"encoding/binary"
	"errors"

	"github.com/pingcap/tipb/go-tipb"
)

// MySQL's column types, flags and collations.
const (
	typeBigInt      = 8
	typeLongBlob    = 251
	flagNotNull     = 1
	flagPrimaryKey  = 2
	flagBinary      = 128
	collationBinary = -63
)

// Flags of the datums in a reply with the default encoding.
const (
	compactBytesDatumFlag = 2
	varintDatumFlag       = 8
)

var errMalformedResult = errors.New("the result rows are malformed")

// Plan is a pushed-down range read with a limit: a table scan in ascending
// order or an index scan in descending order. It returns the integer columns,
// then the handle, then for a table the payload.
type Plan struct {
	table *Table
	scan  *tipb.Executor
	// columns holds the positions in Row.Columns of the returned integer columns.
	columns []int
}

func describeColumns(columns []int) []*tipb.ColumnInfo {
	var infos []*tipb.ColumnInfo
	for _, column := range columns {
		infos = append(infos, &tipb.ColumnInfo{ColumnId: int64(column + 2), Tp: typeBigInt, Collation: collationBinary, Flag: flagNotNull})
	}
	return append(infos, &tipb.ColumnInfo{ColumnId: 1, Tp: typeBigInt, Collation: collationBinary, Flag: flagNotNull | flagPrimaryKey, PkHandle: true})
}

// NewTablePlan returns the plan that reads all columns of t.
func NewTablePlan(t *Table) Plan {
	columns := make([]int, t.ColumnCount)
	for i := range columns {
		columns[i] = i
	}
	payload := &tipb.ColumnInfo{ColumnId: int64(t.ColumnCount + 2), Tp: typeLongBlob, Collation: collationBinary, Flag: flagNotNull | flagBinary}
	return Plan{table: t, columns: columns, scan: &tipb.Executor{
		Tp: tipb.ExecType_TypeTableScan, TblScan: &tipb.TableScan{TableId: t.ID, Columns: append(describeColumns(columns), payload)},
	}}
}

// NewIndexPlan returns the plan that reads x backwards.
func NewIndexPlan(x *Index) Plan {
	return Plan{columns: x.Columns, scan: &tipb.Executor{
		Tp: tipb.ExecType_TypeIndexScan, IdxScan: &tipb.IndexScan{TableId: x.TableID, IndexId: x.ID, Columns: describeColumns(x.Columns), Desc: true},
	}}
}

// IsDescending reports the scan's direction.
func (p *Plan) IsDescending() bool { return p.table == nil }

// EncodeRequest returns the DAG request for at most limit rows. Like TiDB, it asks for the chunk encoding.
func (p *Plan) EncodeRequest(limit int) ([]byte, error) {
	offsets := make([]uint32, len(p.scan.GetTblScan().GetColumns())+len(p.scan.GetIdxScan().GetColumns()))
	for i := range offsets {
		offsets[i] = uint32(i)
	}
	request := tipb.DAGRequest{
		Executors:     []*tipb.Executor{p.scan, {Tp: tipb.ExecType_TypeLimit, Limit: &tipb.Limit{Limit: uint64(limit)}}},
		OutputOffsets: offsets,
		EncodeType:    tipb.EncodeType_TypeChunk,
	}
	return request.Marshal()
}

// DecodeResult appends the rows of result, in either encoding, and verifies their payloads.
func (p *Plan) DecodeResult(rows []Row, result *tipb.SelectResponse) (_ []Row, err error) {
	for _, chunk := range result.Chunks {
		input := &resultReader{data: chunk.RowsData}
		for len(input.data) > 0 && err == nil {
			if result.EncodeType == tipb.EncodeType_TypeChunk {
				rows, err = p.decodeColumns(rows, input)
			} else {
				rows, err = p.decodeDatums(rows, input)
			}
		}
	}
	return rows, err
}

// getInteger returns the field of row that holds the returned column at position.
func (p *Plan) getInteger(row *Row, position int) *int64 {
	if position == len(p.columns) {
		return &row.ID
	}
	return &row.Columns[p.columns[position]]
}

// decodeColumns decodes one chunk. Each column has a row count, a null count
// (zero here), offsets if its values vary in size, and the values.
func (p *Plan) decodeColumns(rows []Row, input *resultReader) ([]Row, error) {
	if len(input.data) < 8 {
		return rows, errMalformedResult
	}
	// With a zero null count, the two 32-bit counts read as the row count.
	header := binary.LittleEndian.Uint64(input.data)
	if header > uint64(len(input.data)/8) {
		return rows, errMalformedResult
	}
	rows = append(rows, make([]Row, header)...)
	added := rows[len(rows)-int(header):]
	for position := range len(p.columns) + 1 {
		input.expectUint64(header)
		for i := range added {
			*p.getInteger(&added[i], position) = int64(input.readUint64())
		}
	}
	if p.table != nil {
		input.expectUint64(header)
		offsets := &resultReader{data: input.readBytes(8 * (header + 1))}
		start := offsets.readUint64()
		for i := range added {
			end := offsets.readUint64()
			if err := p.table.VerifyPayload(&added[i], input.readBytes(end-start)); err != nil {
				return rows, err
			}
			start = end
		}
	}
	return rows, input.err
}

// decodeDatums decodes one row of flagged values.
func (p *Plan) decodeDatums(rows []Row, input *resultReader) ([]Row, error) {
	var row Row
	for position := range len(p.columns) + 1 {
		switch input.readByte() {
		case intDatumFlag:
			if encoded := input.readBytes(8); encoded != nil {
				*p.getInteger(&row, position) = decodeInt(encoded)
			}
		case varintDatumFlag:
			*p.getInteger(&row, position) = input.readVarint()
		default:
			return rows, errMalformedResult
		}
	}
	if p.table != nil {
		if input.readByte() != compactBytesDatumFlag {
			return rows, errMalformedResult
		}
		if err := p.table.VerifyPayload(&row, input.readBytes(uint64(input.readVarint()))); err != nil {
			return rows, err
		}
	}
	return append(rows, row), input.err
}

// resultReader returns zero values, and sets err, once data is exhausted or unexpected.
type resultReader struct {
	data []byte
	err  error
}

func (r *resultReader) readBytes(size uint64) (value []byte) {
	if size > uint64(len(r.data)) {
		r.data, r.err = nil, errMalformedResult
		return nil
	}
	value, r.data = r.data[:size], r.data[size:]
	return value
}

func (r *resultReader) readByte() byte {
	if value := r.readBytes(1); value != nil {
		return value[0]
	}
	return 0
}

func (r *resultReader) readUint64() uint64 {
	if value := r.readBytes(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

func (r *resultReader) expectUint64(expected uint64) {
	if r.readUint64() != expected {
		r.data, r.err = nil, errMalformedResult
	}
}

func (r *resultReader) readVarint() int64 {
	value, size := binary.Varint(r.data)
	if size <= 0 {
		r.data, r.err = nil, errMalformedResult
		return 0
	}
	r.data = r.data[size:]
	return value
}
