package rowv2

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeRow gives columns the ids 1, 2 and so on, and adds one null column.
func encodeRow(isLarge bool, columns ...[]byte) []byte {
	appendNumber := func(buffer []byte, number, smallBytes int) []byte {
		if isLarge {
			smallBytes = 4
		}
		return binary.LittleEndian.AppendUint32(buffer, uint32(number))[:len(buffer)+smallBytes]
	}
	row := []byte{Version, 0, byte(len(columns)), 0, 1, 0}
	if isLarge {
		row[1] = flagLarge
	}
	for index := range len(columns) + 1 {
		row = appendNumber(row, index+1, 1)
	}
	for index := range columns {
		row = appendNumber(row, len(bytes.Join(columns[:index+1], nil)), 2)
	}
	return append(row, bytes.Join(columns, nil)...)
}

// checkExcerpt returns the ids below 64 that the excerpt of data omits.
func checkExcerpt(t *testing.T, data []byte, maxBytes int) (omittedIDs []int64) {
	excerpt := MakeExcerpt(data, maxBytes)
	require.LessOrEqual(t, len(excerpt), maxBytes)
	for id := range int64(64) {
		if !excerpt.HasColumns([]int64{id}) {
			omittedIDs = append(omittedIDs, id)
			continue
		}
		var whole, partial Row
		require.True(t, whole.Parse(data) && partial.Parse(excerpt.GetRow()))
		position := whole.FindColumn(id)
		require.Equal(t, position, partial.FindColumn(id))
		if position >= 0 {
			expected, _ := whole.GetColumn(position)
			actual, isValid := partial.GetColumn(position)
			require.True(t, isValid)
			require.Equal(t, expected, actual)
		}
	}
	return omittedIDs
}

func TestExcerptKeepsTheShortestColumns(t *testing.T) {
	row := encodeRow(false, make([]byte, 200), []byte{1}, make([]byte, 5000), make([]byte, 100), make([]byte, 257), nil)
	require.Equal(t, []int64{3, 5}, checkExcerpt(t, row, 4000))
	require.Equal(t, []int64{1, 3, 5}, checkExcerpt(t, row, 200))
	require.False(t, MakeExcerpt(row, 4000).HasColumns([]int64{1, 2, 5, 7}))
	require.True(t, MakeExcerpt(row, 4000).HasColumns([]int64{-1, 1, 2, 4, 6, 7, 8}))
}

func TestOtherValuesHaveNoExcerpt(t *testing.T) {
	row := encodeRow(false, []byte{1}, make([]byte, 5000))
	require.Nil(t, MakeExcerpt(row, 10), "the layout exceeds the limit")
	require.Nil(t, MakeExcerpt(row[:len(row)-1], 4000), "an offset exceeds the row")
	require.Nil(t, MakeExcerpt(append([]byte{8}, row[1:]...), 4000), "row format 1")
	require.Nil(t, MakeExcerpt(nil, 4000))
}

func TestExcerptEqualsItsRowInTheColumnsThatItHas(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for range 500 {
		columns := make([][]byte, random.IntN(30))
		for index := range columns {
			columns[index] = make([]byte, random.IntN(1<<random.IntN(12)))
			_, _ = source.Read(columns[index])
		}
		checkExcerpt(t, encodeRow(random.IntN(2) == 0, columns...), random.IntN(2000))
	}
}

func FuzzExcerpt(f *testing.F) {
	f.Add(encodeRow(false, []byte{1}, make([]byte, 300)), uint16(100))
	f.Add(encodeRow(true, make([]byte, 30), nil), uint16(50))
	f.Fuzz(func(t *testing.T, data []byte, maxBytes uint16) {
		checkExcerpt(t, data, int(maxBytes))
		if Excerpt(data).HasColumns([]int64{1}) {
			require.NotEmpty(t, Excerpt(data).GetRow())
		}
	})
}
