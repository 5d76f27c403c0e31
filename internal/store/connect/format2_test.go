package connect

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestResetOfACopyKeepsTheOriginalPrefixOnlyInFormat2(t *testing.T) {
	const boundPrefix, recordedPrefix, actualPrefix = "copy/", "kb/", "second-copy/"
	for name, testCase := range map[string]struct {
		format, bindingFormat, expectedBindingFormat byte
		expectedPrefix                               string
	}{
		"last reset by c28cc45": {2, bindingFormat, adoptedBindingFormat, boundPrefix},
		"last reset by 955d00c": {2, adoptedBindingFormat, adoptedBindingFormat, recordedPrefix},
		"created in format 3":   {3, bindingFormat, bindingFormat, actualPrefix},
	} {
		ctx, backEnd := t.Context(), &movableBackEnd{DB: memkv.New()}
		backEnd.setAddresses("a:1")
		located, err := attachLocated(ctx, backEnd, actualPrefix, false)
		require.NoError(t, err)
		require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
			transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, testCase.format))
			transaction.Set([]byte(originalPrefixKey), []byte(recordedPrefix))
			return setBinding(transaction, testCase.bindingFormat, Binding{Location: Location{KeyPrefix: []byte(boundPrefix)}})
		}))
		require.NoError(t, located.ResetBinding(ctx))
		node, err := AttachForNode(ctx, backEnd, actualPrefix, nil)
		require.NoError(t, err)
		require.Equal(t, len(actualPrefix)-len(testCase.expectedPrefix), node.Limits().PrefixGrowthBytes, name)
		require.NoError(t, node.Close())
		require.NoError(t, transact(ctx, located, func(transaction *kv.Transaction) error {
			encoded, _, err := transaction.Get(ctx, []byte(bindingKey))
			require.Equal(t, testCase.expectedBindingFormat, encoded[0], name)
			return err
		}))
	}
}
