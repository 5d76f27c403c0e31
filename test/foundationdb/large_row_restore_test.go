package foundationdb

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/connect"
)

func TestRestoreToATimestampUndoesTheDeletionOfALargeRow(t *testing.T) {
	t.Parallel()
	largeEntryFlags := map[string][]string{launcher.RoleAdapter: {"--max-entry-mib", "32"}}
	f := &backupFixture{t: t, source: startPrivateServer(t), workingDirectory: t.TempDir()}
	f.original = launchertest.Start(t, launcher.Config{FDBClusterFile: f.source.clusterFile, AdapterCount: 1, ExtraFlags: largeEntryFlags})
	f.environment = append(os.Environ(), "SOURCE="+f.source.clusterFile, "SOURCE_PD="+f.original.GetPDAddresses()[0],
		"DESTINATION=file://"+f.workingDirectory+"/backups", "KVBRIDGE="+launchertest.Binary)
	key, value := []byte(probeKey), bytes.Repeat([]byte("v"), 9<<20)
	f.startContinuousBackup()
	f.waitForCoverage(0)
	var targetTS uint64
	withClient(t, f.original, func(client *txnkv.Client) {
		insertion, err := client.Begin()
		require.NoError(t, err)
		require.NoError(t, insertion.Set(key, value))
		require.NoError(t, insertion.Commit(t.Context()))
		deletion, err := client.Begin()
		require.NoError(t, err)
		require.NoError(t, deletion.Delete(key))
		require.NoError(t, deletion.Commit(t.Context()))
		targetTS = deletion.StartTS()
	})
	f.waitForCoverage(targetTS)

	config := f.selectTarget(startPrivateServer(t), connect.DefaultKeyPrefix)
	f.environment = append(f.environment, fmt.Sprint("TIME=", targetTS))
	f.runSection("To a timestamp")
	config.DataDirectory = t.TempDir()
	withClient(t, launchertest.Start(t, config), func(client *txnkv.Client) {
		txn, err := client.Begin()
		require.NoError(t, err)
		actual, err := txn.Get(t.Context(), key)
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, actual.Value))
	})
}
