package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func startFilteredOwner(t *testing.T) *owner {
	config := newTestConfig()
	config.CacheBytes = 1 << 20
	return startOwner(t, memkv.New(), config)
}

// readAbsentKeys reads enough absent keys below prefix to start a load.
func (o *owner) readAbsentKeys(prefix string) {
	for index := range absentReadsPerLoad {
		require.Equal(o.t, "absent", o.getAt(fmt.Sprint(prefix, index), 100))
	}
}

func (o *owner) waitForFilterLoads() {
	require.Eventually(o.t, func() bool { return o.engine.filterBudget.loadCount.Load() == 0 }, testTimeout, time.Millisecond)
}

func TestInsertCostsNoReadOnceFilterIsLoaded(t *testing.T) {
	o := startFilteredOwner(t)
	require.NoError(t, o.put("old", 10, "value"))
	o = o.failOver()
	o.readAbsentKeys("missing")
	o.waitForFilterLoads()

	readCount := o.countReads()
	require.NoError(t, o.put("new", 20, "value"))
	require.Equal(t, "value", o.getAt("new", 20))
	require.Zero(t, *readCount)
	require.Equal(t, "value", o.getAt("old", 20))

	o.Release()
	require.Zero(t, o.engine.filterBudget.usedBytes.Load())
}

func TestSmallRangeIsCoveredAfterTwoAbsentReads(t *testing.T) {
	o := startFilteredOwner(t)
	require.Equal(t, "absent", o.getAt("a", 100))
	require.Equal(t, "absent", o.getAt("b", 100))
	o.waitForFilterLoads()

	readCount := o.countReads()
	require.Equal(t, "absent", o.getAt("c", 100))
	require.Zero(t, *readCount)
}

func TestFilterHoldsKeyPublishedDuringItsLoad(t *testing.T) {
	o := startFilteredOwner(t)
	hold := o.faults.HoldRead(func(queries []kv.Query) bool { return queries[0].Reverse }, faultkv.AfterStore)
	o.readAbsentKeys("missing")
	receive(t, hold.Reached())
	require.NoError(t, o.put("key", 10, "value"))
	hold.Release()
	o.waitForFilterLoads()

	require.Len(t, o.filter.segments, 1)
	require.Equal(t, "value", o.getAt("key", 10))
}

func TestReturningRegionStartsWithoutFilter(t *testing.T) {
	o := startFilteredOwner(t)
	o.readAbsentKeys("missing")
	o.waitForFilterLoads()
	other := startOwner(t, o.store, newTestConfig())
	require.NoError(t, other.put("key", 10, "value"))
	require.NoError(t, other.Close(t.Context()))
	require.Equal(t, "value", o.reopen("", "", false).getAt("key", 10))
}

// The values are long enough for many partial segments, and the inserts for full ones.
func TestFilterNeverHidesKey(t *testing.T) {
	const keyCount, stepCount = 40_000, 30_000
	o, random := startFilteredOwner(t), rand.New(rand.NewPCG(1, 2))
	values, maxSegmentCount := map[string]string{}, 0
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
		o.filter.mutex.Lock()
		maxSegmentCount = max(maxSegmentCount, len(o.filter.segments))
		o.filter.mutex.Unlock()
	}
	o.waitForFilterLoads()
	require.Greater(t, maxSegmentCount, 3)

	o = o.reopen("25000", "", true)
	require.NotEmpty(t, o.filter.segments)
	for key, value := range values {
		if key >= "25000" {
			require.Equal(t, value, o.getAt(key, 100))
		}
	}
}
