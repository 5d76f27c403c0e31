package mvcc

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func FuzzDecodeSafePoint(f *testing.F) {
	for _, value := range []string{"", "12", "\x01", "\x0112", "\x01-1", "\x0212", "\x0118446744073709551616"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		safePoint, err := DecodeSafePoint(kv.Result{Pairs: []kv.Pair{{Value: []byte(value)}}})
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.Equal(t, safePointFormatVersion, value[:1])
		require.Equal(t, strings.TrimLeft(value[1:], "0"), strings.TrimLeft(strconv.FormatUint(safePoint, 10), "0"))
	})
}
