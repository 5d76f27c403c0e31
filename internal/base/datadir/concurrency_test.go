package datadir

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenWaitsForTheSharedLockOfIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probe, err := os.Open(t.TempDir())
		require.NoError(t, err)
		defer probe.Close()
		descriptor := int(probe.Fd())
		require.NoError(t, syscall.Flock(descriptor, syscall.LOCK_SH))
		time.AfterFunc(lockRetryInterval*5/2, func() { assert.NoError(t, syscall.Flock(descriptor, syscall.LOCK_UN)) })
		directory, err := Open(probe.Name(), "log", 1)
		require.NoError(t, err)
		require.NoError(t, directory.Close())
	})
}

func TestConcurrentWritersOfASharedFileEachLeaveWholeContent(t *testing.T) {
	const blockBytes = 4096
	path := filepath.Join(t.TempDir(), "file")
	var writers sync.WaitGroup
	for blockCount := 1; blockCount <= 8; blockCount++ {
		writers.Go(func() {
			for range 5 {
				assert.NoError(t, WriteSharedFileAtomically(path, func() ([]byte, error) {
					return bytes.Repeat([]byte{byte(blockCount)}, blockCount*blockBytes), nil
				}))
				if content, _ := os.ReadFile(path); assert.NotEmpty(t, content) {
					assert.Len(t, content, int(content[0])*blockBytes)
					assert.Equal(t, len(content), bytes.Count(content, content[:1]))
				}
			}
		})
	}
	writers.Wait()
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestFailedWriterOfASharedFileDoesNotSupersedeAnEarlierOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	readCount := 0
	require.NoError(t, WriteSharedFileAtomically(path, func() ([]byte, error) {
		readCount++
		require.Equal(t, 1, readCount)
		require.ErrorIs(t, WriteSharedFileAtomically(path, func() ([]byte, error) { return nil, os.ErrNotExist }), os.ErrNotExist)
		return nil, nil
	}))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
