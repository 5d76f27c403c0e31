package locktable

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func makeKey(index int) []byte { return fmt.Appendf(nil, "key%07d", index) }

func listKeys(table *Table[int]) (keys [][]byte) {
	table.Visit(mvcc.Span{}, false, func(entry *Entry[int]) bool {
		keys = append(keys, entry.Key)
		return true
	})
	return keys
}

func fillTable(lockCount int) *Table[int] {
	table := &Table[int]{Budget: &Budget{LimitBytes: 1 << 30}}
	for index := range lockCount {
		table.SetLock(makeKey(index), &mvcc.Lock{StartTS: uint64(1 + index/100), Value: mvcc.NewValue([]byte("value"))})
	}
	return table
}

func TestSpillKeepsPendingMarksAndVisitsNoOtherLock(t *testing.T) {
	const lockCount = 20_000
	table, write := fillTable(lockCount), new(int)
	var marks []*Entry[int]
	for _, index := range []int{3, 5, 7, lockCount} {
		marks = append(marks, table.MarkPending(makeKey(index), write, 10))
	}
	table.ClearPending(marks[0])
	unmarked := table.Get(makeKey(4))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	table.Spill()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8*lockCount))
	require.NotNil(t, unmarked.Lock)
	require.Zero(t, table.Budget.GetUsedBytes())
	require.Zero(t, table.Budget.valueBytes.Load())
	require.Equal(t, [][]byte{makeKey(5), makeKey(7), makeKey(lockCount)}, listKeys(table))
	for _, mark := range marks[1:] {
		require.Same(t, write, table.Get(mark.Key).GetBlocker(10))
		require.Nil(t, mark.Lock)
		table.ClearPending(mark)
	}
	require.Empty(t, listKeys(table))
	require.Empty(t, table.marked)
}

func TestRemovalOfManyLocksSpills(t *testing.T) {
	t.Parallel()
	table := fillTable(MaxLocksPerTransaction + 20)
	table.RemoveLocks(mvcc.Span{End: makeKey(10)})
	require.Len(t, listKeys(table), MaxLocksPerTransaction+10)
	require.False(t, table.IsSpilled)
	table.RemoveLocks(mvcc.Span{Start: makeKey(15)})
	require.True(t, table.IsSpilled)
	require.Zero(t, table.Budget.GetUsedBytes())
}
