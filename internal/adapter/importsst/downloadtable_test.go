package importsst

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/sst"
)

func TestDownloadTableIsBoundedAndForgetsCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table downloadTable
		addDownload := func(regionID uint64) *download {
			d := &download{request: &import_sstpb.DownloadRequest{Sst: import_sstpb.SSTMeta{RegionId: regionID}}, keys: &sst.KeyRange{}}
			d.name, _ = parseFileName(&d.request.Sst)
			table.addDownload(d)
			return d
		}
		// The expiry timers change the table on other goroutines.
		countEntries := func() int {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			return len(table.entries)
		}
		first := addDownload(0)
		var last *download
		for regionID := range uint64(10_000) {
			last = addDownload(1 + regionID)
		}
		require.Nil(t, table.findDownload(&first.request.Sst))
		require.InDelta(t, maxDownloadTableBytes/downloadOverheadBytes, countEntries(), 100)

		time.Sleep(time.Minute)
		replacement := addDownload(10_000)
		table.removeDownloads(nil, last)
		time.Sleep(stagedFileTTL - time.Second)
		require.Same(t, replacement, table.findDownload(&last.request.Sst))
		require.Equal(t, 1, countEntries())
		time.Sleep(time.Minute)
		require.Nil(t, table.findDownload(&last.request.Sst))
		require.Zero(t, table.byteCount)
	})
}
