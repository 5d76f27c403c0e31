package clientgo_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/rangetask"
	pdhttp "github.com/tikv/pd/client/http"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
)

// runOnRegions sends a command to each region of the keys "a" to "d", with the part of that range which it holds.
func (f *fixture) runOnRegions(newRequest func(start, end []byte) *tikvrpc.Request) {
	runner := rangetask.NewRangeTaskRunner("flashback", f.client, 2, func(ctx context.Context, keys kv.KeyRange) (rangetask.TaskStat, error) {
		backoffer := tikv.NewBackoffer(ctx, int(timeout.Milliseconds()))
		for start := keys.StartKey; len(start) > 0 && string(start) < string(keys.EndKey); {
			region, err := f.client.GetRegionCache().LocateKey(backoffer, start)
			if err != nil {
				return rangetask.TaskStat{}, err
			}
			response, err := f.client.SendReq(backoffer, newRequest(start, region.EndKey), region.Region, timeout)
			if err != nil {
				return rangetask.TaskStat{}, err
			} else if regionError, _ := response.GetRegionError(); regionError != nil {
				if err := backoffer.Backoff(tikv.BoRegionMiss(), errors.New(regionError.String())); err != nil {
					return rangetask.TaskStat{}, err
				}
				continue
			} else if text := response.Resp.(interface{ GetError() string }).GetError(); text != "" {
				return rangetask.TaskStat{}, errors.New(text)
			}
			start = region.EndKey
		}
		return rangetask.TaskStat{}, nil
	})
	require.NoError(f.t, runner.RunOnRange(f.ctx, []byte("a"), []byte("d")))
}

// The steps are those that TiDB is believed to take for FLASHBACK CLUSTER.
func TestCallsOfFlashbackCluster(t *testing.T) {
	f, keys := newFixture(t), buildKeys(300)
	f.putKeys("old", keys[100:]...)
	version := f.getTimestamp()
	f.putKeys("new", keys[:800]...)
	deletion := f.beginTransaction()
	require.NoError(t, deletion.Delete(keys[850]))
	require.NoError(t, deletion.Commit(f.ctx))
	f.sendRequest(keys[860], tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: keys[860], Value: []byte("locked")}}, PrimaryLock: keys[860], StartVersion: f.getTimestamp(), LockTtl: 1})

	placement := pdhttp.NewClient("flashback", f.PlacementAddresses())
	defer placement.Close()
	require.Eventually(t, func() bool {
		resolvedTS, _, err := placement.GetMinResolvedTSByStoresIDs(f.ctx, nil)
		return err == nil && resolvedTS > version && f.client.GetMinSafeTS(oracle.GlobalTxnScope) > version
	}, timeout, pollInterval)
	original, err := placement.GetScheduleConfig(f.ctx)
	require.NoError(t, err)
	saved, paused := map[string]any{}, map[string]any{}
	for _, scheduler := range []string{"hot-region", "leader", "merge", "region", "replica"} {
		name := fmt.Sprintf("%s-schedule-limit", scheduler)
		require.NotZero(t, original[name], name)
		saved[name], paused[name] = original[name], 0
	}
	require.NoError(t, placement.SetScheduleConfig(f.ctx, paused))
	_, err = f.client.SplitRegions(f.ctx, [][]byte{[]byte("a"), []byte("d")}, false, nil)
	require.NoError(t, err)

	backupTS, startTS := f.getTimestamp(), f.getTimestamp()
	f.runOnRegions(func(start, end []byte) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdPrepareFlashbackToVersion, &kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: start, EndKey: end, StartTs: startTS, Version: version})
	})
	_, err = f.client.GetSnapshot(f.getTimestamp()).Get(f.ctx, keys[0])
	require.ErrorContains(t, err, "flashback")

	// A backup from before the flashback works meanwhile, and a failover keeps the mark.
	backups, err := backuptest.Connect(f.ctx, f.PlacementAddresses(), len(prefixes))
	require.NoError(t, err)
	defer backups.Close()
	backup, err := backups.BackUp(f.ctx, brpb.BackupRequest{EndVersion: backupTS, StorageBackend: &brpb.StorageBackend{Backend: &brpb.StorageBackend_Noop{Noop: &brpb.Noop{}}}})
	require.NoError(t, err)
	require.EqualValues(t, 899, backup.GetChecksum().RowCount)
	f.KillAdapter(f.FindOwner(keys[300]))

	commitTS := f.getTimestamp()
	f.runOnRegions(func(start, end []byte) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdFlashbackToVersion, &kvrpcpb.FlashbackToVersionRequest{StartKey: start, EndKey: end, StartTs: startTS, CommitTs: commitTS, Version: version})
	})
	require.NoError(t, placement.SetScheduleConfig(f.ctx, saved))
	restored, err := placement.GetScheduleConfig(f.ctx)
	require.NoError(t, err)
	require.Equal(t, original, restored)
	require.Equal(t, map[string]int{"old": 800}, f.countLatestValues())
	require.Equal(t, map[string]int{"new": 800, "old": 99}, f.countValues(f.client.GetSnapshot(backupTS)))
	f.putKeys("later", keys...)
}
