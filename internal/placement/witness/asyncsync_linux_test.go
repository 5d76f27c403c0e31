package witness

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAsynchronousSyncLeavesNoUnwrittenPage(t *testing.T) {
	require.Equal(t, []uintptr{64, 32}, []uintptr{unsafe.Sizeof(controlBlock{}), unsafe.Sizeof(completionEvent{})})
	opened, err := OpenFile(t.TempDir())
	require.NoError(t, err)
	defer opened.Close()
	file, isAsync := opened.(*asyncSyncFile)
	if !isAsync {
		t.Skip("the kernel offers no asynchronous I/O")
	}
	countUnwrittenPages := func() uint64 {
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
			t.Skip("cachestat:", err)
		}
		return pages.Dirty + pages.Writeback
	}
	const syncCount = 20
	var dirtiedCount uint64
	for index := range int64(syncCount) {
		_, err := file.WriteAt(make([]byte, 16*pageBytes), index*pageBytes)
		require.NoError(t, err)
		dirtiedCount += countUnwrittenPages()
		require.NoError(t, file.Sync())
		require.Zero(t, countUnwrittenPages())
	}
	var counter [8]byte
	require.NoError(t, file.completions.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = file.completions.Read(counter[:])
	require.NoError(t, err, "no sync was asynchronous")
	require.NoError(t, file.Close())
	require.Error(t, file.Sync())
	if dirtiedCount == 0 {
		t.Skip("the temporary directory's file system has no dirty pages")
	}
}
