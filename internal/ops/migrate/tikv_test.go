package migrate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
)

func TestFollowFromTiKVCoversEveryKeyPrefixAndOrphanedLocks(t *testing.T) {
	addresses := tikvtest.Start(t, "--cores", "2").PDAddresses
	client, err := txnkv.NewClient(addresses)
	require.NoError(t, err)
	defer client.Close()
	source, target := &testSide{t: t, client: client}, startSide(t)
	m := openMigration(target, target, func(config *Config) { config.SourceAddresses = addresses })
	source.writeValues(map[string]string{"removed": "value"})
	requireCopy(t, m, false)
	startFollow(t, m)
	source.writeValues(map[string]string{"removed": ""})
	requireEqualSyncPoints(t, m, source, target)

	transaction, err := client.Begin()
	require.NoError(t, err)
	transaction.SetEnable1PC(true)
	// With a zero as its last byte, TiKV's change-data service can decode a record as a raw value.
	for prefix := range 256 {
		require.NoError(t, transaction.Set([]byte{byte(prefix), 1}, []byte("value\x00")))
	}
	require.NoError(t, transaction.Commit(t.Context()))
	source.prewriteKey("abandoned", "abandoned", source.getTimestamp())
	require.Empty(t, requireComparison(t, m, CompareOptions{}).DifferingRanges)
	require.Len(t, target.readAll(), 256)
}
