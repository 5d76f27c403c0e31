package locktable

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// indexLocks returns a spilled table whose index has locks[i] at makeKey(i). freeBytes is what other regions leave of the budget.
func indexLocks(locks []*mvcc.Lock, freeBytes int64) *Table[int] {
	table := &Table[int]{Budget: &Budget{}, IsSpilled: true}
	table.Budget.indexBytes.Store(minIndexBudgetBytes - freeBytes)
	table.StartIndex()
	parts := []*Blocks{NewBlocks(table.Budget), NewBlocks(table.Budget)}
	for index, lock := range locks {
		if lock != nil {
			parts[index/max(1000, len(locks)-1000)%2].Add(makeKey(index), lock)
		}
	}
	table.Index.Finish(parts)
	return table
}

func drawLock(random *rand.Rand, transactionCount int) *mvcc.Lock {
	drawMember := func() *mvcc.Lock { return &mvcc.Lock{StartTS: random.Uint64N(uint64(transactionCount)) << 18} }
	switch random.IntN(10) {
	case 0:
		return nil
	case 1:
		return &mvcc.Lock{Type: mvcc.LockShared, Members: []*mvcc.Lock{drawMember(), drawMember()}}
	default:
		return drawMember()
	}
}

func TestIndexMissesNoLockWithinAnyBudget(t *testing.T) {
	t.Parallel()
	const keyCount = 3000
	random, searchCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 60 {
		transactionCount, freeBytes := []int{2, 30, 2000}[random.IntN(3)], []int64{0, 20 << 10, 100 << 10, 1 << 20}[random.IntN(4)]
		var locks []*mvcc.Lock
		for maxRunLength := []int{1, 50}[random.IntN(2)]; len(locks) < keyCount; {
			locks = append(locks, slices.Repeat([]*mvcc.Lock{drawLock(random, transactionCount)}, 1+random.IntN(maxRunLength))...)
		}
		table := indexLocks(locks, freeBytes)
		changeLocks := func() {
			for range random.IntN(30) {
				index, lock := random.IntN(keyCount/10), drawLock(random, transactionCount)
				table.Index.ChangeLock(makeKey(index), locks[index], lock)
				locks[index] = lock
			}
		}
		for range 20 {
			foundTS, foundKeys := random.Uint64N(uint64(transactionCount))<<18, [][]byte(nil)
			for index, lock := range locks {
				if lock != nil && BelongsToAny(lock, []uint64{foundTS}) {
					foundKeys = append(foundKeys, makeKey(index))
				}
			}
			changeLocks()
			table.Index.SetFoundKeys(foundTS, foundKeys)
			changeLocks()
			require.LessOrEqual(t, table.Budget.GetIndexBytes(), int64(minIndexBudgetBytes+2*minBlocksBytes))
			transactions := []uint64{foundTS, random.Uint64N(uint64(transactionCount)) << 18}
			if slices.Sort(transactions); !table.Index.Covers(transactions) {
				continue
			}
			bounds := mvcc.Span{Start: makeKey(random.IntN(keyCount / 20)), End: [][]byte{nil, makeKey(random.IntN(keyCount))}[random.IntN(2)]}
			spans := table.Index.MakeSearch(transactions).ListSpans(bounds)
			for index, span := range spans {
				require.True(t, !span.IsEmpty() && bounds.Covers(span.Span) && (index == 0 || bytes.Compare(spans[index-1].End, span.Start) < 0))
			}
			for index, lock := range locks {
				if lock != nil && BelongsToAny(lock, transactions) && bounds.Contains(makeKey(index)) {
					key := makeKey(index)
					require.True(t, slices.ContainsFunc(spans, func(span LockSpan) bool { return span.Contains(key) }), "key %s", key)
				}
			}
			searchCount++
		}
		table.Spill()
		require.Equal(t, minIndexBudgetBytes-freeBytes, table.Budget.GetIndexBytes())
	}
	require.Greater(t, searchCount, 500)
}

func TestAdjacentLocksOfATransactionTakeOneBlock(t *testing.T) {
	t.Parallel()
	locks := slices.Repeat([]*mvcc.Lock{{StartTS: 5}}, 50_000)
	locks[0], locks[len(locks)-1] = &mvcc.Lock{StartTS: 6}, &mvcc.Lock{StartTS: 6}
	table := indexLocks(locks, minIndexBudgetBytes)
	require.Less(t, table.Budget.GetIndexBytes(), int64(1000))
	spans := table.Index.MakeSearch([]uint64{6}).ListSpans(mvcc.Span{})
	require.Len(t, spans, 2)
	require.Equal(t, minBlockLockCount+1, spans[0].LockCount+spans[1].LockCount)
}

func TestLargeTransactionLeavesTheIndexToTheOthers(t *testing.T) {
	t.Parallel()
	table := indexLocks(nil, minIndexBudgetBytes)
	for index := range 100_000 {
		table.Index.ChangeLock(makeKey(index), nil, &mvcc.Lock{StartTS: 5})
	}
	table.Index.ChangeLock([]byte("other"), nil, &mvcc.Lock{StartTS: 6})
	require.False(t, table.Index.Covers([]uint64{5}))
	require.True(t, table.Index.Covers([]uint64{4, 6}))
	require.Less(t, table.Budget.GetIndexBytes(), int64(1000))
}
