package connect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestReadFormatMarkerReturnsTheStoredVersion(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	_, err := ReadFormatMarker(t.Context(), db)
	require.Error(t, err)
	_, err = kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		transaction.Set([]byte(formatKey), []byte(formatMagic+"1"))
		return nil
	})
	require.NoError(t, err)
	version, err := ReadFormatMarker(t.Context(), db)
	require.NoError(t, err)
	require.EqualValues(t, 1, version)
}
