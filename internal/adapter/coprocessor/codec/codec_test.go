package codec_test

import (
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	keycodec "github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// parseColumns parses comma-separated ID:TYPE items, where "int" alone is the integer handle.
func parseColumns(text string) (columns []plan.Column) {
	for item := range strings.SplitSeq(text, ",") {
		idText, typeName, hasID := strings.Cut(item, ":")
		id, _ := strconv.ParseInt(idText, 10, 64)
		if !hasID {
			id, typeName = -1, item
		}
		columns = append(columns, plan.Column{ID: id, Type: plantest.ParseType(typeName), IsHandle: !hasID})
	}
	return columns
}

// formatRow also checks that each cell survives the default encoding and a copy.
func formatRow(t *testing.T, schema []sqltype.FieldType, row codec.Row) (texts []string) {
	context := sqltype.NewContext()
	for index := range row {
		datum, err := row[index].AppendDatum(nil, context, &schema[index])
		require.NoError(t, err)
		var reencoded, copied codec.Cell
		_, err = reencoded.SetNextDatum(datum)
		require.NoError(t, err)
		require.NoError(t, copied.CopyFrom(sqltype.NewContext(), &row[index]))
		var variants []string
		for _, cell := range []*codec.Cell{&row[index], &reencoded, &copied} {
			value, err := cell.GetValue(context, &schema[index])
			require.NoError(t, err)
			variants = append(variants, plantest.FormatValue(schema[index], value))
		}
		require.Len(t, slices.Compact(variants), 1)
		texts = append(texts, variants[0])
	}
	return texts
}

func decodeHex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func checkIndexCase(t *testing.T, inputs, expected []string) {
	handle := parseColumns(inputs[1])
	primaryCount := len(slices.DeleteFunc(slices.Clone(handle), func(column plan.Column) bool { return column.ID < 0 }))
	decoder, err := codec.NewIndexDecoder(plan.NewColumnInfos(append(parseColumns(inputs[0]), handle...)...), primaryCount)
	require.NoError(t, err)
	row := make(codec.Row, len(decoder.Schema))
	require.NoError(t, decoder.Decode(row, decodeHex(t, inputs[2]), decodeHex(t, inputs[3]), 0))
	require.Equal(t, expected, formatRow(t, decoder.Schema, row))
}

func TestIndexEntriesFromTiKV(t *testing.T) {
	plantest.RunCases(t, "testdata/tikv_index.txt", checkIndexCase)
}

func TestPartitionIDOfIndexEntries(t *testing.T) {
	prefix := hex.EncodeToString(codec.EncodeIndexPrefix(7, 1)) + "038000000000000005"
	const partition, handle = "7e8000000000000009", "038000000000000003"
	checkIndexCase(t, []string{"1:int", "int,-2:int,-3:int", prefix + partition + handle, "30"}, []string{"5", "3", "9", "9"})
	checkIndexCase(t, []string{"1:int", "int,-2:int", prefix + handle, "00" + partition}, []string{"5", "3", "9"})
	checkIndexCase(t, []string{"1:int", "int,-2:int", prefix + handle, "30"}, []string{"5", "3", "7"})
}

func decodeTableRow(t *testing.T, columns []plan.Column, primaryIDs []int64, key, value []byte) ([]string, error) {
	decoder, err := codec.NewTableDecoder(plan.NewColumnInfos(columns...), primaryIDs, nil)
	require.NoError(t, err)
	row := make(codec.Row, len(columns))
	if err = decoder.Decode(row, key, value, 99); err != nil {
		return nil, err
	}
	return formatRow(t, decoder.Schema, row), nil
}

// These rows are the expected bytes of TiKV v8.5.8's tests of row format 2.
var (
	smallRow = []byte{
		128, 0, 11, 0, 1, 0, 1, 3, 6, 7, 8, 9, 12, 13, 14, 15, 16, 33, 2, 0, 3, 0, 11, 0, 14, 0, 16, 0, 24, 0, 25, 0, 33, 0,
		36, 0, 65, 0, 69, 0, 232, 3, 3, 64, 3, 51, 51, 51, 51, 51, 50, 97, 98, 99, 255, 127, 191, 252, 204, 204, 204, 204, 204,
		205, 2, 0, 0, 0, 135, 51, 230, 158, 25, 1, 0, 129, 1, 1, 0, 0, 0, 28, 0, 0, 0, 19, 0, 0, 0, 3, 0, 12, 22, 0, 0, 0, 107,
		101, 121, 5, 118, 97, 108, 117, 101, 0, 202, 154, 59,
	}
	largeRow = []byte{
		128, 1, 4, 0, 1, 0, 1, 0, 0, 0, 3, 0, 0, 0, 8, 0, 0, 0, 12, 0, 0, 0, 79, 1, 0, 0,
		2, 0, 0, 0, 3, 0, 0, 0, 5, 0, 0, 0, 6, 0, 0, 0, 232, 3, 3, 255, 127, 2,
	}
	unsignedRow = []byte{128, 0, 2, 0, 0, 0, 1, 2, 8, 0, 9, 0, 255, 255, 255, 255, 255, 255, 255, 255, 255}
)

func TestTableRows(t *testing.T) {
	withChecksum := append(slices.Clone(unsignedRow), 0, 1, 2, 3, 4)
	withChecksum[1] = 2
	for _, testCase := range []struct {
		columns  string
		value    []byte
		expected string
	}{
		{
			"1:int,12:int,33:int,3:uint,8:int,7:varchar,9:real,6:real,13:datetime,14:decimal,16:duration,15:json", smallRow,
			"1000|2|NULL|3|32767|abc|1.8|-1.8|2018-01-19 03:14:07|1|00:00:01|" + string(smallRow[76:105]),
		},
		{"1:int,12:int,335:int,3:int,8:int,2:int", largeRow, "1000|2|NULL|3|32767|NULL"},
		{"1:uint,2:int,257:int", unsignedRow, "18446744073709551615|-1|NULL"},
		{"2:int,int,-3:int,-5:int", withChecksum, "-1|-4|7|99"},
		{"3:enum,1:ubit,12:year", smallRow, "a|1000|2"},
		// Format 1, in which the first of two equal ids wins.
		{"2:varchar,1:int,3:int", []byte{8, 2, 8, 5, 8, 2, 8, 7, 8, 4, 2, 4, 'h', 'i'}, "hi|-3|NULL"},
		{"int,1:int", []byte{0}, "-4|NULL"},
	} {
		actual, err := decodeTableRow(t, parseColumns(testCase.columns), nil, codec.EncodeRowKey(7, -4), testCase.value)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, strings.Join(actual, "|"))
	}
}

func TestDefaultsApplyOnlyToAbsentColumns(t *testing.T) {
	columns := parseColumns("33:int,34:int")
	columns[0].Default, columns[1].Default = []byte{codec.FlagVarint, 2}, []byte{codec.FlagVarint, 4}
	actual, err := decodeTableRow(t, columns, nil, codec.EncodeRowKey(7, 1), smallRow)
	require.NoError(t, err)
	require.Equal(t, []string{"NULL", "2"}, actual)

	columns[1].Default, columns[1].Type.Flags = nil, sqltype.FlagNotNull
	_, err = decodeTableRow(t, columns, nil, codec.EncodeRowKey(7, 1), smallRow)
	require.ErrorContains(t, err, "missing data for NOT NULL column (offset = 1)")
}

func TestClusteredHandlePrefersTheValue(t *testing.T) {
	key := codec.AppendIntDatum(codec.EncodeRecordPrefix(7), 5, false)
	key = keycodec.EncodeBytes(append(key, codec.FlagBytes), []byte{0, 'A', 0, 'B', 0, 'C'})
	key = keycodec.EncodeBytes(append(key, codec.FlagBytes), []byte("only in the key"))
	actual, err := decodeTableRow(t, parseColumns("7:varchar@-45,21:char,1:int"), []int64{20, 7, 21}, key, smallRow)
	require.NoError(t, err)
	require.Equal(t, []string{"abc", "only in the key", "1000"}, actual)
}

func TestTimestampUsesTheRequestTimeZone(t *testing.T) {
	context, timestamp := sqltype.NewContext(), plantest.ParseType("timestamp")
	var err error
	context.Location, err = time.LoadLocation("America/New_York")
	require.NoError(t, err)
	// The clock shows 01:30 twice on this day; the earlier instant is chosen.
	stored := plan.EncodeDatum(timestamp, plantest.ParseValue(timestamp, "2019-11-03 05:30:00"))
	var cell codec.Cell
	_, err = cell.SetNextDatum(stored)
	require.NoError(t, err)
	value, err := cell.GetValue(context, &timestamp)
	require.NoError(t, err)
	require.Equal(t, "2019-11-03 01:30:00", value.GetTime().String())
	encoded, err := codec.AppendValueDatum(nil, context, &timestamp, value)
	require.NoError(t, err)
	require.Equal(t, stored, encoded)
}

func TestChunkLayout(t *testing.T) {
	for typeName, testCase := range map[string]struct{ values, expected string }{
		"int":      {"1 -1", "02000000 00000000 0100000000000000 ffffffffffffffff"},
		"float":    {"NULL 1", "02000000 01000000 02 00000000 0000803f"},
		"varchar":  {"ab NULL", "02000000 01000000 01 0000000000000000 0200000000000000 0200000000000000 6162"},
		"ubit(9)":  {"258", "01000000 00000000 0000000000000000 0200000000000000 0102"},
		"duration": {"00:00:01", "01000000 00000000 00ca9a3b00000000"},
		"date":     {"0001-01-01", "01000000 00000000 0e00000000420400"},
	} {
		fieldType := plantest.ParseType(typeName)
		var column codec.ChunkColumn
		for text := range strings.FieldsSeq(testCase.values) {
			column.Append(&fieldType, new(plantest.ParseValue(fieldType, text)))
		}
		require.Equal(t, strings.ReplaceAll(testCase.expected, " ", ""), hex.EncodeToString(column.Flush(nil)), typeName)
	}
}

// encodeEveryWay must not panic, whatever the stored bytes were.
func encodeEveryWay(schema []sqltype.FieldType, row codec.Row) {
	context := sqltype.NewContext()
	for index := range row {
		_, _ = row[index].AppendDatum(nil, context, &schema[index])
		if value, err := row[index].GetValue(context, &schema[index]); err == nil {
			new(codec.ChunkColumn).Append(&schema[index], value)
			_, _ = codec.AppendValueDatum(nil, context, &schema[index], value)
		}
	}
}

func FuzzTableRow(f *testing.F) {
	for _, value := range [][]byte{smallRow, largeRow, {8, 2, 8, 5, 8, 30, 10, 12, 1, 'a'}} {
		f.Add([]byte{3, 0, 0, 0, 0, 0, 0, 0, 1}, value)
	}
	columns := plan.NewColumnInfos(parseColumns("1:int,3:enum,6:float,7:varchar,8:set,9:vector,12:ubit(3),13:timestamp,14:decimal,15:json,16:duration")...)
	f.Fuzz(func(t *testing.T, handle, value []byte) {
		decoder, err := codec.NewTableDecoder(columns, []int64{1}, nil)
		require.NoError(t, err)
		row := make(codec.Row, len(columns))
		if err = decoder.Decode(row, append(codec.EncodeRecordPrefix(1), handle...), value, 0); err != nil {
			require.ErrorIs(t, err, codec.ErrCorrupt)
			return
		}
		encodeEveryWay(decoder.Schema, row)
	})
}

func FuzzIndexEntry(f *testing.F) {
	datums := []byte{1, 'a', 0, 0, 0, 0, 0, 0, 0, 0xf8, 3, 0x80, 0, 0, 0, 0, 0, 0, 1}
	f.Add(datums, []byte{0, 125, 1, 128, 0, 1, 0, 0, 0, 1, 1, 0, 2}, true)
	f.Add(datums, []byte{8, 126, 0x80, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0, 1}, false)
	f.Fuzz(func(t *testing.T, datums, value []byte, isClustered bool) {
		columns, primaryCount := parseColumns("1:varchar,int,-3:int"), 0
		if isClustered {
			columns, primaryCount = parseColumns("1:varchar,2:varchar@-45,-2:int"), 1
		}
		decoder, err := codec.NewIndexDecoder(plan.NewColumnInfos(columns...), primaryCount)
		require.NoError(t, err)
		row := make(codec.Row, len(columns))
		if decoder.Decode(row, append(codec.EncodeIndexPrefix(1, 1), datums...), value, 0) == nil {
			encodeEveryWay(decoder.Schema, row)
		}
	})
}
