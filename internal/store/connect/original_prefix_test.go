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
			transaction.Set([]byte("1key"), []byte("raw row"))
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

func TestUndetectedCopyOfFormat1KeepsItsLongRawKeys(t *testing.T) {
	for name, testCase := range map[string]struct {
		format              int
		prefix, rowKey      string
		expectedGrowthBytes int
	}{
		"first raw table": {1, "copy/", "1key", len("copy/")},
		"last raw table":  {1, "copy/", "5\xff", len("copy/")},
		"no raw row":      {1, "copy/", "hkey", 0},
		"default prefix":  {1, DefaultKeyPrefix, "1key", 0},
		"format 2":        {2, "copy/", "1key", 0},
	} {
		for _, hasBinding := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasBinding=", hasBinding), func(t *testing.T) {
				ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
				backEnd.setAddresses("a:1")
				located, err := attachLocated(ctx, backEnd, testCase.prefix, false)
				require.NoError(t, err)
				getGrowthBytes := func() int {
					node, err := AttachForNode(ctx, backEnd, testCase.prefix, nil)
					require.NoError(t, err)
					defer node.Close()
					return node.Limits().PrefixGrowthBytes
				}
				require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
					transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, testCase.format))
					transaction.Set([]byte(testCase.rowKey), []byte("row"))
					return nil
				}))
				if hasBinding {
					// A node of c28cc45 stores this binding, and must be able to restart until a reset.
					require.NoError(t, located.ConfirmMove(ctx))
					require.Zero(t, getGrowthBytes())
				} else {
					require.Equal(t, testCase.expectedGrowthBytes, getGrowthBytes())
				}
				exclusive, err := located.BeginReset(ctx, func(*kv.Transaction) error { return nil })
				require.NoError(t, err)
				require.NoError(t, exclusive.ResetBinding(ctx))
				require.NoError(t, exclusive.Close())
				require.Equal(t, testCase.expectedGrowthBytes, getGrowthBytes())
			})
		}
	}
}
