package engine

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// countReads counts the store reads of data, leaving out those of the fence.
func (o *owner) countReads() *int {
	count := new(int)
	o.faults.FailRead(func(queries []kv.Query) bool {
		if queries[0].Begin[0] != 'R' {
			*count++
		}
		return false
	}, nil)
	return count
}

func TestWriteOfCachedKeyCostsOneCommitAndNoRead(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	readCount := o.countReads()
	require.Equal(t, "absent", o.getAt("key", 5))
	require.Equal(t, 1, *readCount)

	require.NoError(t, o.put("key", 10, "first"))
	require.NoError(t, o.put("key", 20, "second"))
	require.Equal(t, "second", o.getAt("key", 20))
	require.Equal(t, 1, *readCount)
	require.Equal(t, 2, o.countCommits())
}

func TestScanCostDoesNotDependOnVersionCount(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	keys := makeKeys(10)
	for commitTS := uint64(1); commitTS <= 300; commitTS++ {
		require.NoError(t, o.putAll(keys, commitTS, "value"))
	}
	readCount := o.countReads()
	for ts, expectedReadCount := range map[uint64]int{300: 1, 70: 2, 7: 1} {
		*readCount = 0
		scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: ts}, func() {})
		require.NoError(t, err)
		require.Len(t, scanned, len(keys))
		require.Equal(t, expectedReadCount, *readCount, "timestamp %d", ts)
	}
}

func TestWaitingWritesShareOneCommitAndPassBulkWork(t *testing.T) {
	synctest.Test(t, testWaitingWritesShareOneCommit)
}

func testWaitingWritesShareOneCommit(t *testing.T) {
	config := newTestConfig()
	config.CommitInterval = time.Hour
	o := startOwner(t, memkv.New(), config)
	hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
	var results []<-chan error
	for index, key := range makeKeys(20) {
		results = append(results, startAsync(func() error { return o.put(string(key), 10, "value") }))
		if index == 0 {
			receive(t, hold.Reached())
		}
	}
	synctest.Wait()
	bulkHold := o.faults.HoldCommit(func(commit *kv.Commit) bool { return commit.Priority == kv.PriorityBatch }, faultkv.BeforeStore)
	bulk := startAsync(func() error { return o.put("large", 10, string(make([]byte, 2*maxForegroundBytes))) })
	receive(t, bulkHold.Reached())

	hold.Release()
	for _, result := range results {
		require.NoError(t, receive(t, result))
	}
	require.Equal(t, 3, o.countCommits(), "the first write, the group and the held bulk write")
	bulkHold.Release()
	require.NoError(t, receive(t, bulk))
}

// putWithOptions is put with the write's options.
func (o *owner) putWithOptions(options WriteOptions, key string, commitTS uint64, value string) error {
	options.Keys = [][]byte{[]byte(key)}
	return o.Write(o.t.Context(), options, func(w mvcc.Writer) error {
		w.PutRecord([]byte(key), makePut(commitTS, value))
		return nil
	})
}

func TestFourUrgentWritesPassTheCommitInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CommitInterval = time.Hour
		o := startOwner(t, memkv.New(), config)
		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		start := func(key string, skipsCommitInterval bool) <-chan error {
			defer synctest.Wait()
			return startAsync(func() error {
				return o.putWithOptions(WriteOptions{SkipsCommitInterval: skipsCommitInterval}, key, 10, "value")
			})
		}
		held, ordinary := start("held", false), start("ordinary", false)
		require.Equal(t, "absent", o.getAt("ordinary", 10))
		require.NoError(t, receive(t, start("urgent", true)))
		require.NoError(t, receive(t, ordinary), "the urgent write takes the queue with it")
		for _, key := range []string{"second", "third", "fourth"} {
			require.NoError(t, receive(t, start(key, true)))
		}

		fifth := start("fifth", true)
		require.Equal(t, "absent", o.getAt("fifth", 10))
		hold.Release()
		require.NoError(t, errors.Join(receive(t, held), receive(t, fifth)))
	})
}

func TestWriteThatBypassesCacheRemovesTheOldHead(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.put("key", 10, "first"))
	require.NoError(t, o.putWithOptions(WriteOptions{BypassesCache: true}, "key", 20, "second"))
	require.NoError(t, o.Checkpoint(t.Context()))
	readCount := o.countReads()
	require.Equal(t, "second", o.getAt("key", 20))
	require.Equal(t, 1, *readCount)
}

func TestGarbageCollectionReadsOnlyGarbage(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	keys := makeKeys(5000)
	require.NoError(t, o.putAll(keys, 10, "value"))
	require.NoError(t, o.putAll(keys[:3], 20, "value"))
	readCount := o.countReads()
	require.NoError(t, o.CollectGarbage(t.Context(), 30))
	require.Equal(t, 5, *readCount, "the queue, three steps in the archive, and the history table")
	require.Equal(t, len(keys), o.checkStore().RecordCount)
}

func TestGarbageCollectionReadsEachHistoryOnce(t *testing.T) {
	const keyCount, safePoint = 100, 30
	// The long history ends the first page, so its key needs a query of its own.
	for longHistoryLength, expectedQueryCount := range map[int]int{0: 1, 1500: 3} {
		o := startOwner(t, memkv.New(), newTestConfig())
		o.closeArchive()
		keys := makeKeys(keyCount)
		for commitTS := uint64(10); commitTS <= safePoint+10; commitTS += 10 {
			require.NoError(t, o.putAll(keys, commitTS, "value"))
		}
		for index := range longHistoryLength {
			require.NoError(t, o.put(string(keys[keyCount/2]), uint64(100+index), "value"))
		}
		queryCount := 0
		o.faults.FailRead(func(queries []kv.Query) bool {
			if queries[0].Begin[0] == 'v' {
				queryCount += len(queries)
			}
			return false
		}, nil)
		require.NoError(t, o.CollectGarbage(t.Context(), safePoint))
		require.Equal(t, expectedQueryCount, queryCount)
		require.Equal(t, 2*keyCount+longHistoryLength, o.checkStore().RecordCount)
	}
}

func TestRepeatedScanCostsNoReadAndSeesEveryWrite(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	o.setFormat2() // The scan cache holds only plain heads.
	scan := func() []string {
		keys, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 10, ExpectedRowCount: 10}, func() {})
		require.NoError(t, err)
		return keys
	}
	require.Empty(t, scan())
	require.NoError(t, o.put("logged", 10, "value"))
	readCount := o.countReads()
	require.Equal(t, []string{"logged"}, scan())
	require.Zero(t, *readCount)
	require.NoError(t, o.Checkpoint(t.Context()))
	require.Equal(t, []string{"logged"}, scan())
	require.NoError(t, o.putInBulk("direct", 10, "value"))
	require.Equal(t, []string{"direct", "logged"}, scan())
}
