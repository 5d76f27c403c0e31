package table

import (
	"encoding/binary"
	"encoding/hex"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testTable = &Table{Name: "test", ID: 5, ColumnCount: 2}

func TestLayout(t *testing.T) {
	row := Row{ID: 7, Columns: [MaxColumnCount]int64{-1, 300}, Size: 100}
	assert.Equal(t, "74"+"8000000000000005"+"5f72"+"8000000000000007", hex.EncodeToString(testTable.EncodeKey(7)))
	// Version, flags, 3 columns, 0 nulls; ids; end offsets; -1 and 300.
	assert.Equal(t, "8000"+"0300"+"0000"+"020304"+"010003005200"+"ff"+"2c01", hex.EncodeToString(testTable.EncodeRow(nil, &row)[:18]))

	prefix := "74" + "8000000000000005" + "5f69" + "8000000000000002" + "03800000000000012c"
	for unique, expected := range map[bool][2]string{true: {prefix, "0000000000000007"}, false: {prefix + "038000000000000007", "30"}} {
		index := Index{TableID: 5, ID: 2, Columns: []int{1}, Unique: unique}
		key, value := index.EncodeEntry(&row)
		assert.Equal(t, expected, [2]string{hex.EncodeToString(key), hex.EncodeToString(value)})
		decoded, err := index.DecodeEntry(key, value)
		require.NoError(t, err)
		assert.Equal(t, Row{ID: 7, Columns: [MaxColumnCount]int64{1: 300}}, decoded)
	}
}

func TestRowRoundTripsAndDetectsAnyChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tbl := Table{ID: 1, ColumnCount: rapid.IntRange(0, MaxColumnCount).Draw(t, "columns"), Incompressible: rapid.Bool().Draw(t, "incompressible")}
		row := Row{ID: rapid.Int64().Draw(t, "id"), Size: rapid.IntRange(MinRowSize, 140_000).Draw(t, "size")}
		for i := range tbl.ColumnCount {
			row.Columns[i] = rapid.Int64().Draw(t, "value")
		}
		value := tbl.EncodeRow(nil, &row)
		decoded, err := tbl.DecodePair(tbl.EncodeKey(row.ID), value)
		require.NoError(t, err)
		require.Equal(t, row, decoded)

		_, err = tbl.DecodeRow(row.ID+1, value)
		require.Error(t, err)
		_, err = tbl.DecodeRow(row.ID, value[:rapid.IntRange(0, len(value)-1).Draw(t, "length")])
		require.Error(t, err)
		value[rapid.IntRange(0, len(value)-1).Draw(t, "position")] ^= rapid.ByteMin(1).Draw(t, "bits")
		_, err = tbl.DecodeRow(row.ID, value)
		require.Error(t, err)
	})
}

func TestCompressionRatio(t *testing.T) {
	for _, test := range []struct {
		size           int
		incompressible bool
		expected       float64
	}{{200, false, 2}, {300, false, 2}, {1000, false, 2}, {27_000, true, 1}} {
		tbl := Table{ID: 1, ColumnCount: 3, Incompressible: test.incompressible}
		var block []byte
		for id := int64(1); len(block) < 60_000; id++ {
			block = tbl.EncodeRow(block, &Row{ID: id, Columns: [MaxColumnCount]int64{id * 7919, id, 3}, Size: test.size})
		}
		assert.InEpsilon(t, test.expected, float64(len(block))/float64(len(s2.EncodeSnappyBetter(nil, block))), 0.1, "size %d", test.size)
	}
}

func encodeDatums(row Row) []byte {
	payload, _ := testTable.decodeColumns(&Row{}, testTable.EncodeRow(nil, &row))
	data := binary.AppendVarint([]byte{varintDatumFlag}, row.Columns[0])
	data = appendInt(append(data, intDatumFlag), row.Columns[1])
	data = appendInt(append(data, intDatumFlag), row.ID)
	return append(binary.AppendVarint(append(data, compactBytesDatumFlag), int64(len(payload))), payload...)
}

func TestDecodeResultWithDefaultEncoding(t *testing.T) {
	row, plan := Row{ID: 7, Columns: [MaxColumnCount]int64{-1, 300}, Size: 100}, NewTablePlan(testTable)
	rows, err := plan.DecodeResult(nil, &tipb.SelectResponse{Chunks: []tipb.Chunk{{RowsData: append(encodeDatums(row), encodeDatums(row)...)}}})
	require.NoError(t, err)
	assert.Equal(t, []Row{row, row}, rows)
}

func FuzzDecode(f *testing.F) {
	row := Row{ID: 7, Size: 100}
	f.Add(testTable.EncodeKey(7), testTable.EncodeRow(nil, &row))
	f.Add([]byte{}, encodeDatums(row))
	index := &Index{TableID: 5, ID: 2, Columns: []int{1}}
	key, value := index.EncodeEntry(&row)
	f.Add(key, value)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if row, err := testTable.DecodePair(key, value); err == nil {
			require.Equal(t, key, testTable.EncodeKey(row.ID))
		}
		_, _ = index.DecodeEntry(key, value)
		for _, plan := range []Plan{NewTablePlan(testTable), NewIndexPlan(index)} {
			for _, encoding := range []tipb.EncodeType{tipb.EncodeType_TypeDefault, tipb.EncodeType_TypeChunk} {
				rows, _ := plan.DecodeResult(nil, &tipb.SelectResponse{EncodeType: encoding, Chunks: []tipb.Chunk{{RowsData: value}}})
				require.LessOrEqual(t, len(rows), len(value))
			}
		}
	})
}
