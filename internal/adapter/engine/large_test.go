package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func makeKeys(count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "key%06d", index)
	}
	return keys
}

func (o *owner) putAll(keys [][]byte, commitTS uint64, value string) error {
	return o.Write(o.t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
		for _, key := range keys {
			w.PutRecord(key, makePut(commitTS, value))
		}
		return nil
	})
}

func TestLargeCommandIsAtomicAtEveryCrashPoint(t *testing.T) {
	shapes := map[string]struct{ keyCount, valueBytes int }{
		"one large value": {1, 9000}, "many small keys": {120, 10}, "many large values": {40, 450},
	}
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keys := makeKeys(shape.keyCount)
			oldValue, newValue := strings.Repeat("a", shape.valueBytes), strings.Repeat("b", shape.valueBytes)
			outcomes := map[string]int{}
			for commitCount, isComplete := 1, false; !isComplete; commitCount++ {
				o := startOwner(t, newSmallStore(), newTestConfig())
				require.NoError(t, o.putAll(keys, 10, oldValue))
				o.faults.CutOffAfterCommits(commitCount)
				written := startAsync(func() error { return o.putAll(keys, 10, newValue) })
				require.Eventually(t, func() bool { return o.faults.IsCutOff() || len(written) > 0 }, testTimeout, time.Millisecond)
				isComplete = len(written) > 0
				o.checkStore()

				successor := o.failOver()
				value := successor.getAt(string(keys[0]), 10)
				for _, key := range keys {
					require.Equal(t, value, successor.getAt(string(key), 10), "crash after commit %d", commitCount)
				}
				outcomes[value]++
				if err := receive(t, written); err == nil {
					require.Equal(t, newValue, value)
				} else if value == newValue {
					require.ErrorIs(t, err, ErrUnknownOutcome)
				}
				require.NoError(t, successor.engine.CollectAbandoned(t.Context(), func(id uint64) bool { return id == o.lease.incarnation }))
				report := successor.checkStore()
				require.Zero(t, report.StagedChunkCount+report.IntentCount)
				successor.stop()
			}
			require.Len(t, outcomes, 2)
			require.Positive(t, outcomes[oldValue])
			require.Greater(t, outcomes[newValue], 1)
		})
	}
}

func TestLargeCommandIsInvisibleUntilComplete(t *testing.T) {
	o := startOwner(t, newSmallStore(), newTestConfig())
	keys := makeKeys(200)
	hold := o.faults.HoldCommit(matchLoggedHead("key000199"), faultkv.BeforeStore)
	written := startAsync(func() error { return o.putAll(keys, 10, "value") })
	receive(t, hold.Reached())

	scanned := startAsync(func() []string {
		keys, _ := o.scanKeys(mvcc.ScanOptions{Timestamp: 10}, func() {})
		return keys
	})
	value := startAsync(func() string { return o.getAt("key000000", 10) })
	drained := startAsync(func() error { return o.WaitForAdmittedWrites(t.Context()) })
	requireBlocked(t, scanned)
	requireBlocked(t, value)
	requireBlocked(t, drained)
	hold.Release()
	require.NoError(t, receive(t, written))
	require.Len(t, receive(t, scanned), len(keys))
	require.Equal(t, "value", receive(t, value))
}

func TestScanOutlivesVersionWindowAndRegion(t *testing.T) {
	store := memkv.New()
	o := startOwner(t, store, newTestConfig())
	keys := makeKeys(300)
	require.NoError(t, o.putAll(keys, 10, "value"))

	var successor *owner
	rowCount := 0
	scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 15, ExpectedRowCount: 2}, func() {
		store.AdvanceVersion(6 * kv.VersionsPerSecond)
		if rowCount++; rowCount == 20 {
			require.NoError(t, o.Close(t.Context()))
			o.Release()
			successor = startOwner(t, store, newTestConfig())
			require.NoError(t, successor.put("key000200x", 20, "newer"))
			require.NoError(t, successor.write("key000201", func(w mvcc.Writer, key []byte) {
				w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordDelete, StartTS: 19, CommitTS: 20})
			}))
		}
	})
	require.NoError(t, err)
	require.Len(t, scanned, len(keys))
	require.Contains(t, scanned, "key000201")
}

func TestLockTableSpillsForLargeTransactionAndRecovers(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	keys := makeKeys(locktable.MaxLocksPerTransaction + 1)
	changeAll := func(change func(mvcc.Writer, []byte)) {
		require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
			for _, key := range keys {
				change(w, key)
			}
			return nil
		}))
		require.NoError(t, o.RestoreLockTable(t.Context()))
	}
	changeAll(func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: 5}) })
	require.True(t, o.locks.IsSpilled)
	require.Zero(t, o.engine.GetLockTableBytes())
	locked, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 10}, func() {})
	require.NoError(t, err)
	require.Len(t, locked, len(keys))

	changeAll(mvcc.Writer.DeleteLock)
	require.False(t, o.locks.IsSpilled)
}
