package connect_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestTemporaryPrefixMustBeUnusedAndClearsOnlyItself(t *testing.T) {
	store, ctx := memkv.New(), t.Context()
	temporary, err := connect.AttachTemporary(ctx, store, "demo/")
	require.NoError(t, err)
	for _, prefix := range []string{"demo.", "demo/", "demo0"} {
		_, err = connect.Attach(ctx, store, prefix)
		require.NoError(t, err)
	}
	require.NoError(t, temporary.Clear(ctx))
	for prefix, expectedErr := range map[string]error{
		"demo/": nil, "demo.": connect.ErrForeignData, "demo0": connect.ErrForeignData, "d": connect.ErrForeignData, "demo0/": connect.ErrNestedPrefix,
	} {
		_, err = connect.AttachTemporary(ctx, store, prefix)
		require.ErrorIs(t, err, expectedErr, prefix)
	}
}
