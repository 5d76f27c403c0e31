package witness

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openAsyncFile(t *testing.T) *asyncFile {
	opened, err := OpenFile(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	file, isAsync := opened.(*asyncFile)
	if !isAsync {
		t.Skip("the temporary directory has no asynchronous direct I/O")
	}
	return file
}

func TestDirectWritesAreSynchronousAndComplete(t *testing.T) {
	require.Equal(t, []uintptr{64, 32}, []uintptr{unsafe.Sizeof(controlBlock{}), unsafe.Sizeof(completionEvent{})})
	file := openAsyncFile(t)
	flags, err := unix.FcntlInt(uintptr(file.request.descriptor), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_DSYNC)
	require.NoError(t, file.Sync())
	var expected []byte
	for index, pageCount := range []int{1, 300, 1, 2} {
		data := bytes.Repeat([]byte{byte(index + 1)}, pageCount*pageBytes)
		count, err := file.WriteAt(data, int64(len(expected)))
		require.NoError(t, err)
		require.Equal(t, len(data), count)
		require.True(t, file.isSynced, "the write was not direct")
		expected = append(expected, data...)
	}
	require.NoError(t, file.Close())
	stored, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(stored, expected))
	_, err = file.WriteAt(expected, 0)
	require.ErrorIs(t, err, os.ErrClosed)
}

// A closed descriptor makes each sync that reaches the kernel fail.
func TestFirstSyncAndThoseAfterABufferedWriteReachTheKernel(t *testing.T) {
	file := openAsyncFile(t)
	require.NoError(t, file.File.Close())
	require.Error(t, file.Sync())

	file = openAsyncFile(t)
	require.NoError(t, file.Sync())
	file.request.operation = 1<<16 - 1 // The kernel refuses it as invalid.
	_, err := file.WriteAt(make([]byte, pageBytes), 0)
	require.NoError(t, err)
	require.NoError(t, file.File.Close())
	require.Error(t, file.Sync())
	require.Error(t, file.Sync())
}

func TestFailedDirectWriteIsReported(t *testing.T) {
	file := openAsyncFile(t)
	file.request.address = pageBytes // No memory is mapped there.
	_, err := file.WriteAt(make([]byte, pageBytes), 0)
	require.ErrorIs(t, err, unix.EFAULT)
}
