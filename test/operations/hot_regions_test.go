package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pdhttp "github.com/tikv/pd/client/http"

	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

func TestBusyTablesAppearInTheHotRegionsAndTheSlowLog(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1, ExtraFlags: map[string][]string{launcher.RoleAdapter: {"--slow-request-threshold", "1ns"}}})
	client, value := f.newClient(), strings.Repeat("v", 50_000)
	readKey, writtenKey := (&table.Table{ID: 18}).EncodeKey(1), (&table.Table{ID: 19}).EncodeKey(1)
	f.requireCommand("pause-scheduling", "1h")
	for tableID := range int64(3) {
		f.requireCommand("split", admin.Key((&table.Table{ID: 18 + tableID}).EncodeKey(0)[:9]).String())
	}
	readTS := f.put(client, string(readKey), value)
	readRegion, writtenRegion := f.listRegions(admin.Key(readKey).String())[0], f.listRegions(admin.Key(writtenKey).String())[0]

	ctx, stopLoad := context.WithCancel(f.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for ctx.Err() == nil {
			_, _ = client.GetSnapshot(readTS).Get(ctx, readKey)
			if txn, err := client.Begin(); err == nil && txn.Set(writtenKey, []byte(value)) == nil {
				_ = txn.Commit(ctx)
			}
		}
	})

	placement := pdhttp.NewClientWithServiceDiscovery("test", client.GetPDClient().GetServiceDiscovery())
	defer placement.Close()
	for direction, expected := range map[string]struct {
		regionID      uint64
		getHotRegions func(context.Context) (*pdhttp.StoreHotPeersInfos, error)
	}{"read": {readRegion.ID, placement.GetHotReadRegions}, "write": {writtenRegion.ID, placement.GetHotWriteRegions}} {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			stores, err := expected.getHotRegions(f.ctx)
			require.NoError(collect, err)
			store := stores.AsLeader[readRegion.OwnerID]
			require.NotNil(collect, store)
			require.Len(collect, store.Stats, 1)
			hot := store.Stats[0]
			require.Equal(collect, expected.regionID, hot.RegionID)
			require.Positive(collect, hot.HotDegree)
			// Each request has one key. Half of the writes are commits, which have no value.
			require.InEpsilon(collect, hot.QueryRate, hot.KeyRate, 0.2)
			require.InEpsilon(collect, map[string]int{"read": len(value), "write": len(value) / 2}[direction], hot.ByteRate/hot.KeyRate, 0.2)
		}, timeout, pollInterval, direction)
		for _, order := range []string{"flow", "query"} {
			var top pdhttp.RegionsInfo
			require.NoError(t, json.Unmarshal(f.fetch(t, f.GetPDAddresses()[1], "/pd/api/v1/regions/"+direction+order+"?limit=1"), &top))
			require.Len(t, top.Regions, 1)
			require.EqualValues(t, expected.regionID, top.Regions[0].ID)
		}
		var rates map[string]map[uint64]float64
		require.NoError(t, json.Unmarshal(f.fetch(t, f.GetPDAddresses()[2], "/pd/api/v1/hotspot/stores"), &rates))
		for _, unit := range []string{"bytes", "keys", "query"} {
			require.Positive(t, rates[unit+"-"+direction+"-rate"][readRegion.OwnerID], unit)
		}
	}
	require.Regexp(t, fmt.Sprintf(`^REGION .*\n%d .*iB +19 +\[.*\n%d .*iB +\S+ +18 +\[.*\n$`, writtenRegion.ID, readRegion.ID), f.requireCommand("regions", "--hottest", "2"))
	_, err := f.runCommand("regions", "--hottest", "0")
	require.ErrorContains(t, err, "--hottest expects")

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		content, err := os.ReadFile(f.GetNodes(launcher.RoleAdapter)[0].LogFile)
		require.NoError(collect, err)
		require.Regexp(collect, fmt.Sprintf(`msg="slow request" command=KvPrewrite .* region=%d table=19 .*commit_ms=`, writtenRegion.ID), string(content))
	}, timeout, pollInterval)
}

func TestEveryNodeReportsItsRelease(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	output, err := runProgram(exec.CommandContext(f.ctx, launchertest.Binary, "version"))
	require.NoError(t, err)
	release := strings.TrimSpace(strings.TrimPrefix(output, "kvbridge version"))
	f.waitForStatus(func(collect *assert.CollectT, status admin.Status) {
		assert.Len(collect, status.Releases[release], len(f.Nodes))
		assert.Len(collect, status.Releases, 1)
	})
	for _, node := range f.Nodes {
		require.Contains(t, string(f.fetch(t, node.StatusAddress, "/metrics")), fmt.Sprintf("\nkvbridge_build_info{release=%q} 1\n", release))
	}
}
