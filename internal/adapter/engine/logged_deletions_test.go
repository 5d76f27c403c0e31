package engine

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	deletionTestKeyCount = 20_000
	// maxShortReadBytes is a fifth of the size of deletionTestKeyCount/2 mutations.
	maxShortReadBytes = 100 << 10
)

func (o *owner) changeKeys(keyspace mvcc.Keyspace, keys [][]byte, change func(w mvcc.Writer, key []byte)) {
	for batch := range slices.Chunk(keys, 500) {
		require.NoError(o.t, o.Write(o.t.Context(), WriteOptions{Keyspace: keyspace, Keys: batch}, func(w mvcc.Writer) error {
			for _, key := range batch {
				change(w, key)
			}
			return nil
		}))
	}
}

// scanFirstKeys returns the keys of up to options.ExpectedRowCount rows.
func (o *owner) scanFirstKeys(readOptions ReadOptions, options mvcc.ScanOptions) (keys [][]byte) {
	options.Timestamp = readOptions.Timestamp
	require.NoError(o.t, o.Read(o.t.Context(), readOptions, func(s mvcc.Snapshot) error {
		for iterator := s.Scan(options); len(keys) < options.ExpectedRowCount; {
			row, err := iterator.Next()
			if row == nil {
				return err
			}
			keys = append(keys, row.Key)
		}
		return nil
	}))
	return keys
}

// measureAllocatedBytes takes the minimum of several calls, which excludes cache fills and background work.
func measureAllocatedBytes(call func()) int {
	byteCount := math.MaxInt
	var before, after runtime.MemStats
	for range 5 {
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		byteCount = min(byteCount, int(after.TotalAlloc-before.TotalAlloc))
	}
	return byteCount
}

func reverseIf(isReverse bool, keys [][]byte) [][]byte {
	if keys = slices.Clone(keys); isReverse {
		slices.Reverse(keys)
	}
	return keys
}

func TestShortScanCostDoesNotDependOnLoggedDeletions(t *testing.T) {
	for _, keyspace := range []mvcc.Keyspace{mvcc.Transactional, mvcc.Raw} {
		o := startOwner(t, memkv.New(), newTestConfig())
		keys, commitTS := makeKeys(deletionTestKeyCount), mvcc.RawTimestamp
		o.changeKeys(keyspace, keys, func(w mvcc.Writer, key []byte) { w.PutRecord(key, makePut(commitTS, "value")) })
		require.NoError(t, o.Checkpoint(t.Context()))
		// Every second key is deleted, and so are all keys of the middle half.
		var deleted, remaining [][]byte
		for index, key := range keys {
			if index%2 == 0 || index >= len(keys)/4 && index < 3*len(keys)/4 {
				deleted = append(deleted, key)
			} else {
				remaining = append(remaining, key)
			}
		}
		o.changeKeys(keyspace, deleted, func(w mvcc.Writer, key []byte) { w.DeleteRecord(key, commitTS) })
		readOptions := ReadOptions{Keyspace: keyspace, Timestamp: commitTS, Atomic: keyspace == mvcc.Raw}
		for _, isReverse := range []bool{false, true} {
			expected, description := reverseIf(isReverse, remaining), fmt.Sprintf("keyspace %v, reverse %v", keyspace, isReverse)
			require.Less(t, measureAllocatedBytes(func() {
				require.Equal(t, expected[:10], o.scanFirstKeys(readOptions, mvcc.ScanOptions{Reverse: isReverse, ExpectedRowCount: 10}))
			}), maxShortReadBytes, description)
			require.Equal(t, expected, o.scanFirstKeys(readOptions, mvcc.ScanOptions{Reverse: isReverse, ExpectedRowCount: len(keys)}), description)
		}
		// The pages grow while they are empty.
		initialCount := o.faults.GetStats().ReadCount
		require.Equal(t, remaining[len(remaining)/2:][:1], o.scanFirstKeys(readOptions, mvcc.ScanOptions{Start: keys[len(keys)/4], ExpectedRowCount: 1}))
		require.Less(t, o.faults.GetStats().ReadCount-initialCount, 40)
	}
}

func TestShortCommandsBesideALargeCommitCopyFewOfItsReleasedLocks(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	keys := makeKeys(deletionTestKeyCount)
	locked := keys[20 : len(keys)-20]
	unlocked := slices.Concat(keys[:20], keys[len(keys)-20:])
	require.NoError(t, o.putAll(unlocked, 10, "value"))
	o.locks.Spill()
	o.changeKeys(mvcc.Transactional, locked, func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: 15}) })
	require.NoError(t, o.Checkpoint(t.Context()))
	o.changeKeys(mvcc.Transactional, locked[:len(locked)-1], mvcc.Writer.DeleteLock)

	for _, isReverse := range []bool{false, true} {
		require.Less(t, measureAllocatedBytes(func() {
			require.Equal(t, reverseIf(isReverse, unlocked)[:10], o.scanFirstKeys(ReadOptions{Timestamp: 20}, mvcc.ScanOptions{Reverse: isReverse, ExpectedRowCount: 10}))
		}), maxShortReadBytes, "reverse %v", isReverse)
	}
	// The keys of this write enclose the released locks.
	written := append(slices.Clone(unlocked), locked[len(locked)-1])
	require.Less(t, measureAllocatedBytes(func() {
		o.changeKeys(mvcc.Transactional, written, func(w mvcc.Writer, key []byte) {
			lock, err := w.GetLock(key)
			require.NoError(t, err)
			require.Equal(t, string(key) == string(locked[len(locked)-1]), lock != nil)
		})
	}), 2*maxShortReadBytes)
	require.Equal(t, 1, o.countLocks())
}
