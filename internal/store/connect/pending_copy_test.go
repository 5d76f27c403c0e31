package connect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestDataWithoutItsBindingIsRefused(t *testing.T) {
	ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
	backEnd.setAddresses("a:1")
	located, err := attachLocated(ctx, backEnd, DefaultKeyPrefix, false)
	require.NoError(t, err)
	binding, actual, err := located.LoadBinding(ctx)
	require.NoError(t, err)
	require.NoError(t, binding.CheckLocation(actual), "a format marker alone is a new cluster")

	require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
		transaction.Set([]byte("Qa-accepted-by-955d00c"), nil)
		return nil
	}))
	_, err = AttachForNode(ctx, backEnd, DefaultKeyPrefix, nil)
	require.ErrorIs(t, err, ErrRestored)
	require.ErrorContains(t, located.ConfirmMove(ctx), `lacks the key "Qb"`)
}

func FuzzDecodePendingCopy(f *testing.F) {
	f.Add(PendingCopy{KeyPrefix: `"kb/"`, RestoreTag: "tag"}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if pending, err := decodePendingCopy(encoded); err == nil {
			decoded, err := decodePendingCopy(pending.encode())
			require.NoError(t, err)
			require.Equal(t, pending, decoded)
		}
	})
}
