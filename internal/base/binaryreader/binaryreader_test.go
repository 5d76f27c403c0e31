package binaryreader

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReaderAcceptsOnlyTheWholeRecord(f *testing.F) {
	f.Add(uint64(300), []byte("field"))
	f.Fuzz(func(t *testing.T, number uint64, field []byte) {
		encoded := binary.LittleEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{7}, number), number)
		encoded = AppendPrefixed(AppendPrefixed(binary.AppendUvarint(encoded, number), field), field)
		for length := range len(encoded) + 1 {
			r := Reader{Rest: encoded[:length]}
			actual := []any{r.ReadUint8(), r.ReadBigEndian(), r.ReadLittleEndian(), r.ReadUvarint(),
				string(r.ReadPrefixed()), string(r.ReadBytes(uint64(r.ReadCount())))}
			require.Empty(t, r.Rest)
			require.Equal(t, length < len(encoded), r.IsInvalid)
			if !r.IsInvalid {
				require.Equal(t, []any{byte(7), number, number, number, string(field), string(field)}, actual)
			}
		}
	})
}
