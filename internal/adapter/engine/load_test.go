package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// replaceEngine stops the owner and returns unloaded ranges of a new engine, one
// between each two bounds.
func (o *owner) replaceEngine(bounds ...string) (parts []*owner, ranges []*Range) {
	o.stop()
	o.revoke()
	successor := startUnloadedOwner(o.t, o.store, o.engine.config)
	for index := range len(bounds) - 1 {
		part := successor.openRange(bounds[index], bounds[index+1], nil)
		parts, ranges = append(parts, part), append(ranges, part.Range)
	}
	return parts, ranges
}

func (o *owner) lockKeys(prefix string, count, primaryBytes int) {
	for index := range count {
		require.NoError(o.t, o.write(fmt.Sprintf("%s%04d", prefix, index), func(w mvcc.Writer, key []byte) {
			w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: make([]byte, primaryBytes), StartTS: 7, ForUpdateTS: 7})
		}))
	}
}

func (o *owner) countLocks() (lockCount int) {
	require.NoError(o.t, o.Read(o.t.Context(), ReadOptions{Timestamp: 8}, func(s mvcc.Snapshot) error {
		return s.ScanLocks(mvcc.ScanLocksOptions{}, func([]byte, *mvcc.Lock) bool { lockCount++; return true })
	}))
	return lockCount
}

func TestSharedLoadGivesEachRangeItsLocksWithOneRead(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	o.lockKeys("a", 2, 1)
	o.lockKeys("c", 3, 1)
	require.NoError(t, o.Close(t.Context()))
	parts, ranges := o.replaceEngine("a", "b", "c", "d")
	matchLocks := faultkv.MatchReadKey(mvcc.IntentRange().Begin)
	read := parts[0].faults.HoldRead(matchLocks, faultkv.BeforeStore)
	parts[0].faults.FailRead(matchLocks, errors.New("a second load was started"))
	parts[0].engine.StartLoads(ranges)
	parts[0].engine.StartLoads(ranges)
	receive(t, read.Reached())
	lockCount := startAsync(parts[2].countLocks)
	require.Never(t, func() bool { return len(lockCount) > 0 }, 20*time.Millisecond, time.Millisecond)
	read.Release()
	require.Equal(t, []int{2, 0, 3}, []int{parts[0].countLocks(), parts[1].countLocks(), receive(t, lockCount)})
}

func TestSharedLoadFindsOutWhetherItsRangesHavePlainHeads(t *testing.T) {
	for plainKey, isPacked := range map[string]bool{"a": false, "c": false, "d": true} {
		o := startOwner(t, memkv.New(), newTestConfig())
		o.setFormat2()
		require.NoError(t, o.putAll([][]byte{[]byte(plainKey)}, 10, "value"))
		require.NoError(t, o.Close(t.Context()))
		parts, ranges := o.replaceEngine("a", "b", "c", "d")
		parts[0].engine.StartLoads(ranges)
		for _, part := range parts {
			require.NoError(t, part.Load(t.Context()))
		}
		for _, part := range parts {
			require.Equal(t, isPacked, part.hasNoPlainKeys.Load(), plainKey)
		}
		readCount := parts[1].faults.GetStats().ReadCount
		_, err := parts[1].PackPlainHeads(t.Context())
		require.NoError(t, err)
		require.Equal(t, isPacked, parts[1].faults.GetStats().ReadCount-readCount < 3, "store reads of the search")
	}
}

func TestRangeThatIsLoadedInFormat2CanGetPlainHeads(t *testing.T) {
	parts, _ := startOwner(t, memkv.New(), newTestConfig()).replaceEngine("a", "b")
	parts[0].setFormat2()
	require.NoError(t, parts[0].Load(t.Context()))
	require.False(t, parts[0].hasNoPlainKeys.Load())
}

func TestSharedLoadReadsLocksPastTheFirstPage(t *testing.T) {
	const lockCount, primaryBytes = 200, 4000
	require.Greater(t, lockCount*primaryBytes, mvcc.ScanPageBytes/2)
	config := newTestConfig()
	config.Packing.TailBytes = 2 * lockCount * primaryBytes // The locks stay plain.
	o := startOwner(t, memkv.New(), config)
	o.lockKeys("a", lockCount, primaryBytes)
	o.lockKeys("b", 1, 1)
	require.NoError(t, o.Close(t.Context()))
	parts, ranges := o.replaceEngine("a", "b", "c")
	parts[0].engine.StartLoads(ranges)
	require.Equal(t, []int{lockCount, 1}, []int{parts[0].countLocks(), parts[1].countLocks()})
}

func TestRangesOfFailedSharedLoadAreLoadedAgain(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	o.lockKeys("b", 1, 1)
	require.NoError(t, o.Close(t.Context()))
	parts, ranges := o.replaceEngine("a", "b", "c", "d")
	require.NoError(t, parts[2].Close(t.Context()))
	parts[0].faults.FailRead(faultkv.MatchReadKey(mvcc.IntentRange().Begin), errors.New("injected read error"))
	parts[0].engine.StartLoads(ranges)
	require.NoError(t, parts[1].WaitForAdmittedWrites(t.Context()))
	require.False(t, parts[1].isLoaded.Load())
	require.Equal(t, 1, parts[1].countLocks())
	require.ErrorIs(t, parts[2].Load(t.Context()), ErrRangeClosed)
}

func TestSharedLoadFinishesInterruptedCommand(t *testing.T) {
	keys, value := makeKeys(120), strings.Repeat("v", 10)
	for commitCount := 1; ; commitCount++ {
		o := startOwner(t, newSmallStore(), newTestConfig())
		// Its command is bounded by the middle range below.
		o = o.reopen("k", "l", false)
		o.faults.CutOffAfterCommits(commitCount)
		written := startAsync(func() error { return o.putAll(keys, 10, value) })
		require.Eventually(t, func() bool { return o.faults.IsCutOff() || len(written) > 0 }, testTimeout, time.Millisecond)
		require.Empty(t, written, "no crash point left an intent")
		if o.checkStore().IntentCount == 0 {
			continue
		}
		parts, ranges := o.replaceEngine("j", "k", "l", "m")
		parts[0].engine.StartLoads(ranges)
		for _, key := range keys {
			require.Equal(t, value, parts[1].getAt(string(key), 10))
		}
		require.Zero(t, parts[1].checkStore().IntentCount)
		return
	}
}
