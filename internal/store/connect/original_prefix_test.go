package connect

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestNodeThatDetectsACopyOfFormat1DiscardsItsBoundPrefix(t *testing.T) {
	for format, expectedGrowthBytes := range map[int]int{1: len("copy/"), 2: 0} {
		ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
		backEnd.setAddresses("a:1")
		located, err := attachLocated(ctx, backEnd, "copy/", false)
		require.NoError(t, err)
		require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
			transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, format))
			return nil
		}))
		node, err := AttachForNode(ctx, backEnd, "copy/", nil)
		require.NoError(t, err)
		require.NoError(t, node.Close())
		require.NoError(t, node.BlockNodes(ctx, "the original is running"))
		require.NoError(t, located.ResetBinding(ctx))
		node, err = AttachForNode(ctx, backEnd, "copy/", nil)
		require.NoError(t, err)
		require.Equal(t, expectedGrowthBytes, node.Limits().PrefixGrowthBytes)
		require.NoError(t, node.Close())
	}
}
