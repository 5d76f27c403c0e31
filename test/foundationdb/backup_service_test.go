package foundationdb

import (
	"context"
	"fmt"
	"testing"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

// restoreSnapshot adds the changes since startTS to the copy of freight's tables under newPrefix, and compares the two.
func restoreSnapshot(ctx context.Context, client *backuptest.Client, storage *brpb.StorageBackend, newPrefix []byte, startTS uint64) (endTS uint64, err error) {
	if endTS, err = client.GetTimestamp(ctx); err != nil {
		return 0, err
	}
	restore := &backuptest.Restore{Storage: storage, OldPrefix: []byte("t"), NewPrefix: newPrefix}
	// The rate limit lets the faults meet the backups too.
	if restore.Backup, err = client.BackUp(ctx, brpb.BackupRequest{
		StartKey: []byte("t"), EndKey: []byte("u"), StartVersion: startTS, EndVersion: endTS, StorageBackend: storage, RateLimit: 8 << 20}); err != nil {
		return 0, err
	} else if err := client.Restore(ctx, restore); err != nil {
		return 0, err
	}
	expected, err := client.ComputeChecksum(mvcc.Span{Start: []byte("t"), End: []byte("u")}, endTS, nil, nil)
	if err != nil {
		return 0, err
	}
	actual, err := client.ComputeChecksum(mvcc.Span{Start: newPrefix, End: kv.PrefixEnd(newPrefix)}, endTS, restore.OldPrefix, newPrefix)
	if err == nil && (actual != expected || startTS == 0 && restore.Backup.GetChecksum() != expected) {
		err = fmt.Errorf("the tables have the checksum %+v, the backup since %d has %+v, and the copy %+v", expected, startTS, restore.Backup.GetChecksum(), actual)
	}
	return endTS, err
}

func TestBackupsOfFreightAreRestoredBesideKillsAndMoves(t *testing.T) {
	const faultCount = 4
	clusterFile, directory := getClusterFile(t), t.TempDir()
	keyPrefix, db := openStore(t, clusterFile)
	c := launchertest.Start(t, launcher.Config{FDBClusterFile: clusterFile, KeyPrefix: keyPrefix,
		ExtraFlags: map[string][]string{launcher.RoleAdapter: {"--external-storage", directory}}})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	adapters := c.GetNodes(launcher.RoleAdapter)
	client, err := backuptest.Connect(ctx, c.GetPDAddresses(), len(adapters))
	require.NoError(t, err)
	defer client.Close()

	config := newConfig()
	config.PDAddresses, config.RowCount, config.RegionCount = c.GetPDAddresses(), 30_000, 6
	config.SplitInterval, config.MoveInterval, config.Duration = 2*time.Second, 300*time.Millisecond, 20*time.Second
	config.OnMeasurementStart = func() {
		faultsEnded := make(chan struct{})
		go func() {
			defer close(faultsEnded)
			for index := range faultCount {
				time.Sleep(time.Duration(500+300*index) * time.Millisecond)
				node := adapters[index%len(adapters)]
				node.Kill()
				assert.NoError(t, node.Start())
				assert.NoError(t, node.WaitUntilReady(ctx))
			}
		}()
		for round, isLast := 0, false; !isLast; round++ {
			select {
			case <-faultsEnded:
				isLast = true
			default:
			}
			storage, newPrefix := backuptest.NewLocalBackend(directory), fmt.Appendf(nil, "u%03d", round)
			fullTS, err := restoreSnapshot(ctx, client, storage, newPrefix, 0)
			if err == nil {
				_, err = restoreSnapshot(ctx, client, storage, newPrefix, fullTS)
			}
			assert.NoError(t, err)
			t.Logf("round %d has restored a full and an incremental backup", round)
		}
	}
	report, err := workload.Run(ctx, config)
	require.NoError(t, err)
	require.Zero(t, report.Summary.Violations, report.Format())
	require.Positive(t, report.Summary.WriteCommitsPerSecond)
	data, err := mvcc.Check(ctx, db)
	require.NoError(t, err)
	require.Empty(t, data.Problems)
	uploads, err := upload.Check(ctx, db)
	require.NoError(t, err)
	require.Empty(t, uploads.Problems)
}
