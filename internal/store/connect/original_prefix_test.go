package connect

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// excludesEarlierReleases reports whether c28cc45 refuses the binding of node.
func excludesEarlierReleases(t *testing.T, node *NodeStore) bool {
	var encoded []byte
	require.NoError(t, transact(t.Context(), node, func(transaction *kv.Transaction) (err error) {
		encoded, _, err = transaction.Get(t.Context(), []byte(bindingKey))
		return err
	}))
	return encoded[0] != bindingFormat
}

func TestNodeThatDetectsACopyOfFormat1DiscardsItsBoundPrefix(t *testing.T) {
	for format, expectsExclusion := range map[int]bool{1: true, 2: false} {
		ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
		backEnd.setAddresses("a:1")
		located, err := attachLocated(ctx, backEnd, "copy/", false)
		require.NoError(t, err)
		require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
			transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, format))
			transaction.Set([]byte("1key"), []byte("raw row"))
			return nil
		}))
		// With an existing binding, AttachForNode records no original prefix, so the result depends on BlockNodes.
		require.NoError(t, located.ConfirmMove(ctx))
		node, err := AttachForNode(ctx, backEnd, "copy/", nil)
		require.NoError(t, err)
		require.NoError(t, node.Close())
		require.NoError(t, node.BlockNodes(ctx, "the original is running"))
		require.NoError(t, located.ResetBinding(ctx))
		node, err = AttachForNode(ctx, backEnd, "copy/", nil)
		require.NoError(t, err)
		require.Equal(t, expectsExclusion, excludesEarlierReleases(t, node))
		require.NoError(t, node.Close())
	}
}

func TestUndetectedCopyOfFormat1KeepsItsLongRawKeys(t *testing.T) {
	for name, testCase := range map[string]struct {
		format           int
		prefix, rowKey   string
		expectsExclusion bool
	}{
		"first raw table": {1, "copy/", "1key", true},
		"last raw table":  {1, "copy/", "5\xff", true},
		"no raw row":      {1, "copy/", "hkey", false},
		"default prefix":  {1, DefaultKeyPrefix, "1key", false},
		"format 2":        {2, "copy/", "1key", false},
	} {
		for _, hasBinding := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasBinding=", hasBinding), func(t *testing.T) {
				ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
				backEnd.setAddresses("a:1")
				located, err := attachLocated(ctx, backEnd, testCase.prefix, false)
				require.NoError(t, err)
				isExcluded := func() bool {
					node, err := AttachForNode(ctx, backEnd, testCase.prefix, nil)
					require.NoError(t, err)
					defer node.Close()
					return excludesEarlierReleases(t, node)
				}
				require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
					transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, testCase.format))
					transaction.Set([]byte(testCase.rowKey), []byte("row"))
					return nil
				}))
				if hasBinding {
					// A node of c28cc45 stores this binding, and must be able to restart until a reset.
					require.NoError(t, located.ConfirmMove(ctx))
					require.False(t, isExcluded())
				} else {
					require.Equal(t, testCase.expectsExclusion, isExcluded())
				}
				exclusive, err := located.BeginReset(ctx, func(*kv.Transaction) error { return nil })
				require.NoError(t, err)
				require.NoError(t, exclusive.ResetBinding(ctx))
				require.NoError(t, exclusive.Close())
				require.Equal(t, testCase.expectsExclusion, isExcluded())
			})
		}
	}
}

func TestCopyOfFormat1ThatAnEarlierReleaseBoundKeepsItsLongRawKeys(t *testing.T) {
	for name, testCase := range map[string]struct {
		format  int
		isReset bool
	}{
		"format 1 without a reset":   {1, false},
		"reset after upgrade-format": {2, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
			backEnd.setAddresses("a:1")
			key, original := make([]byte, 8850), mvcc.Format{Limits: backEnd.Limits().WithKeyPrefix(len(DefaultKeyPrefix))}
			require.Len(t, original.ShortenKey(key), len(key))
			located, err := attachLocated(ctx, backEnd, "copy/", false)
			require.NoError(t, err)
			require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
				transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, testCase.format))
				transaction.Set(mvcc.HeadRange(mvcc.Raw, mvcc.Span{Start: key}).Begin, []byte("raw row"))
				return nil
			}))
			// A node of c28cc45 stores this binding.
			require.NoError(t, located.ConfirmMove(ctx))
			if testCase.isReset {
				require.NoError(t, located.BlockNodes(ctx, "reset"))
				require.NoError(t, located.ResetBinding(ctx))
			}
			node, err := AttachForNode(ctx, backEnd, "copy/", nil)
			require.NoError(t, err)
			defer node.Close()
			format := mvcc.Format{Version: uint64(testCase.format), Limits: node.Limits()}
			storedKeys, _ := format.ListStoredKeys(key, mvcc.Span{})
			require.Contains(t, storedKeys, key)
		})
	}
}

func TestUpgradeOfFormat1LeavesPrefixGrowthForARestore(t *testing.T) {
	const prefix = "production/"
	ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
	backEnd.setAddresses("a:1")
	located, err := attachLocated(ctx, backEnd, prefix, false)
	require.NoError(t, err)
	require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
		transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, 1))
		transaction.Set([]byte("1key"), []byte("raw row"))
		return nil
	}))
	node, err := AttachForNode(ctx, backEnd, prefix, nil)
	require.NoError(t, err)
	defer node.Close()
	require.Zero(t, node.Limits().PrefixGrowthBytes)
}

func TestResetByAnEarlierReleaseReplacesTheOriginalPrefix(t *testing.T) {
	const boundPrefix = "copy/"
	for _, actualPrefix := range []string{boundPrefix, "second-copy/"} {
		ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
		backEnd.setAddresses("a:1")
		located, err := attachLocated(ctx, backEnd, actualPrefix, false)
		require.NoError(t, err)
		// c28cc45 binds the data to its new prefix, and leaves originalPrefixKey unchanged.
		require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
			binding, _, err := located.readBinding(ctx, transaction)
			require.NoError(t, err)
			binding.KeyPrefix = []byte(boundPrefix)
			document, err := json.Marshal(binding)
			transaction.Set([]byte(bindingKey), append([]byte{bindingFormat}, document...))
			transaction.Set([]byte(originalPrefixKey), []byte(DefaultKeyPrefix))
			return err
		}))
		isCopy := actualPrefix != boundPrefix
		if isCopy {
			require.NoError(t, located.BlockNodes(ctx, "reset"))
			require.NoError(t, located.ResetBinding(ctx))
		}
		node, err := AttachForNode(ctx, backEnd, actualPrefix, nil)
		require.NoError(t, err)
		require.Equal(t, len(actualPrefix)-len(boundPrefix), node.Limits().PrefixGrowthBytes)
		require.Equal(t, isCopy, excludesEarlierReleases(t, node))
		require.NoError(t, node.Close())
	}
}
