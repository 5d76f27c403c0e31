package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// runWithFilter runs test in virtual time, where synctest.Wait waits for the filter's loads.
func runWithFilter(t *testing.T, test func(t *testing.T, o *owner)) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CacheBytes = 1 << 20
		test(t, startOwner(t, memkv.New(), config))
	})
}

// loadFilter reads enough absent keys to start a load, and waits until that has ended or is blocked.
func (o *owner) loadFilter() {
	for index := range 64 {
		require.Equal(o.t, "absent", o.getAt(fmt.Sprint("missing", index), 100))
	}
	synctest.Wait()
}

func isFilterLoad(queries []kv.Query) bool { return queries[0].Reverse }

func TestInsertCostsNoReadOnceFilterIsLoaded(t *testing.T) {
	runWithFilter(t, func(t *testing.T, o *owner) {
		require.NoError(t, o.put("old", 10, "value"))
		o = o.failOver()
		o.loadFilter()

		readCount := o.countReads()
		require.NoError(t, o.put("new", 20, "value"))
		require.Equal(t, "value", o.getAt("new", 20))
		require.Zero(t, *readCount)
		require.Equal(t, "value", o.getAt("old", 20))

		o.Release()
		require.Zero(t, o.engine.tables.GetUsage().FilterBytes)
	})
}

func TestSmallRangeIsCoveredAfterTwoAbsentReads(t *testing.T) {
	runWithFilter(t, func(t *testing.T, o *owner) {
		require.Equal(t, "absent", o.getAt("a", 100))
		require.Equal(t, "absent", o.getAt("b", 100))
		synctest.Wait()

		readCount := o.countReads()
		require.Equal(t, "absent", o.getAt("c", 100))
		require.Zero(t, *readCount)
	})
}

func TestKeyFilterLoadSeesOverlay(t *testing.T) {
	runWithFilter(t, func(t *testing.T, o *owner) {
		require.NoError(t, o.put("key", 10, "value"))
		o.loadFilter()
		require.Equal(t, "value", o.getAt("key", 10))
	})
}

func TestFilterHoldsKeyPublishedDuringItsLoad(t *testing.T) {
	runWithFilter(t, func(t *testing.T, o *owner) {
		hold := o.faults.HoldRead(isFilterLoad, faultkv.AfterStore)
		o.loadFilter()
		receive(t, hold.Reached())
		require.NoError(t, o.put("key", 10, "value"))
		hold.Release()
		synctest.Wait()

		require.Positive(t, o.engine.tables.GetUsage().FilterBytes)
		require.Equal(t, "value", o.getAt("key", 10))
	})
}

func TestReturningRegionStartsWithoutFilter(t *testing.T) {
	runWithFilter(t, func(t *testing.T, o *owner) {
		o.loadFilter()
		other := startOwner(t, o.store, newTestConfig())
		require.NoError(t, other.put("key", 10, "value"))
		require.NoError(t, other.Close(t.Context()))
		require.Equal(t, "value", o.reopen("", "", false).getAt("key", 10))
	})
}

// The values are long enough for many partial segments, and the inserts for full ones.
func TestFilterNeverHidesKey(t *testing.T) {
	t.Run("plain heads", func(t *testing.T) { testFilterNeverHidesKey(t, true) })
	t.Run("packed heads", func(t *testing.T) { testFilterNeverHidesKey(t, false) })
}

func testFilterNeverHidesKey(t *testing.T, isPlain bool) {
	runWithFilter(t, func(t *testing.T, o *owner) {
		if isPlain {
			o.setFormat2()
		}
		const keyCount, stepCount = 40_000, 30_000
		var partialLoadCount atomic.Int64
		o.faults.FailRead(func(queries []kv.Query) bool {
			// A load next to an existing segment does not start at the beginning of the table.
			if isFilterLoad(queries) && len(queries[0].Begin) > 1 {
				partialLoadCount.Add(1)
			}
			return false
		}, nil)
		random, values := rand.New(rand.NewPCG(1, 2)), map[string]string{}
		for step := range stepCount {
			index := random.IntN(keyCount)
			key := fmt.Sprintf("%05d", index)
			if _, isStored := values[key]; !isStored {
				require.Equal(t, "absent", o.getAt(key, 100))
				values[key] = strings.Repeat("v", 1+1000*(index/(keyCount/2)))
				require.NoError(t, o.put(key, 10, values[key]))
			}
			require.Equal(t, values[key], o.getAt(key, 100))
			if step%5000 == 4999 {
				o = o.reopen("", "", true)
			}
		}
		synctest.Wait()
		// The store sees a load of packed heads only as reads of blocks.
		require.True(t, !isPlain || partialLoadCount.Load() > 3, "%d partial loads", partialLoadCount.Load())

		require.NoError(t, errors.Join(o.Close(t.Context()), o.CutForSplit([][]byte{[]byte("25000")})))
		o = o.reopen("25000", "", true)
		require.Positive(t, o.engine.tables.GetUsage().FilterBytes)
		for key, value := range values {
			if key >= "25000" {
				require.Equal(t, value, o.getAt(key, 100))
			}
		}
	})
}
