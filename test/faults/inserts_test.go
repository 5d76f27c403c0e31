package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const (
	insertSessionCount = 8
	keysPerInsert      = 8
	// Each session runs insertsPerPhase transactions between two region changes.
	insertsPerPhase = 25
	phasesPerRepeat = 6
	keysPerRepeat   = 10_000
)

// slowLoadDB delays the replies to key filter loads, so that inserts commit during them.
type slowLoadDB struct {
	kv.DB
	loadCount *atomic.Int64
}

func (db slowLoadDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	const loadDelay = 20 * time.Millisecond
	results, err := db.DB.Read(ctx, version, queries)
	// The queries do not show a load: on packed rows it reads blocks, as any command does.
	if err == nil && bytes.Contains(debug.Stack(), []byte("tables.(*Region).readSegment(")) {
		db.loadCount.Add(1)
		err = clock.Sleep(ctx, loadDelay)
	}
	return results, err
}

// insertWorkload writes only keys that it has read as absent. Under snapshot
// isolation each key therefore has one value forever, and a transaction that starts
// after that value was observed must read it.
type insertWorkload struct {
	t      *testing.T
	client *txnkv.Client
	// values holds the first observed value of each key, or nil.
	values []atomic.Pointer[string]
	// recentIndexes lets sessions contend for the keys that were just drawn.
	recentIndexes [256]atomic.Int64
	commitCount   atomic.Int64
}

func formatInsertKey(index int) []byte { return fmt.Appendf(nil, "insert/%06d", index) }

func (w *insertWorkload) observeValue(index int, value string) {
	if !w.values[index].CompareAndSwap(nil, &value) && *w.values[index].Load() != value {
		w.t.Errorf("violation of write conflict: key %d had the value %.30q, and has %.30q", index, *w.values[index].Load(), value)
	}
}

// readKeys starts a transaction, checks its read of indexes, and returns those that are absent.
func (w *insertWorkload) readKeys(indexes []int) (txn *txnkv.KVTxn, absentIndexes []int, err error) {
	keys, wasObserved := make([][]byte, len(indexes)), make([]bool, len(indexes))
	for position, index := range indexes {
		keys[position], wasObserved[position] = formatInsertKey(index), w.values[index].Load() != nil
	}
	if txn, err = w.client.Begin(); err != nil {
		return nil, nil, err
	}
	entries, err := txn.BatchGet(w.t.Context(), keys)
	if err != nil {
		return nil, nil, err
	}
	for position, index := range indexes {
		if entry, isFound := entries[string(keys[position])]; isFound {
			w.observeValue(index, string(entry.Value))
		} else if wasObserved[position] {
			w.t.Errorf("violation of snapshot read: key %d was observed, and is absent at %d", index, txn.StartTS())
		} else {
			absentIndexes = append(absentIndexes, index)
		}
	}
	return txn, absentIndexes, nil
}

func (w *insertWorkload) runInsert(random *rand.Rand) {
	indexes := make([]int, keysPerInsert)
	for position := range indexes {
		recent := &w.recentIndexes[random.IntN(len(w.recentIndexes))]
		if indexes[position] = int(recent.Load()); random.IntN(3) > 0 {
			indexes[position] = random.IntN(len(w.values))
			recent.Store(int64(indexes[position]))
		}
	}
	txn, absentIndexes, err := w.readKeys(indexes)
	if !assert.NoError(w.t, err) {
		return
	}
	txn.SetEnableAsyncCommit(random.IntN(2) == 0)
	txn.SetEnable1PC(random.IntN(2) == 0)
	// Long values end a load at its byte limit, so a region needs several segments.
	value := fmt.Sprintf("%d%*s", txn.StartTS(), 3000*random.IntN(2), "")
	for _, index := range absentIndexes {
		assert.NoError(w.t, txn.Set(formatInsertKey(index), []byte(value)))
	}
	if txn.Commit(w.t.Context()) == nil {
		w.commitCount.Add(1)
		for _, index := range absentIndexes {
			w.observeValue(index, value)
		}
	}
}

func (w *insertWorkload) readAllKeys() {
	indexes := make([]int, len(w.values))
	for index := range indexes {
		indexes[index] = index
	}
	_, _, err := w.readKeys(indexes)
	require.NoError(w.t, err)
}

// changeRegion splits or moves the region of key. The balancer's own changes can make either fail.
func changeRegion(ctx context.Context, operator *admin.Client, key []byte, targetID uint64, isMove bool) error {
	if !isMove {
		return operator.SplitAtKey(ctx, key)
	}
	located, err := operator.FindRegion(ctx, key)
	if err != nil {
		return err
	}
	return operator.MoveRegion(ctx, located.ID, targetID)
}

// The history checker's rounds have five keys, which never fill a key filter. Here
// segments are loaded in parts, overflow, pass to the halves of a split and are
// dropped by moves, all while keys are inserted.
func TestInsertsWhileKeyFiltersChange(t *testing.T) {
	t.Parallel()
	var loadCount atomic.Int64
	var stores [adapterCount]*faultkv.DB
	cluster := testcluster.Start(t, testcluster.Options{ConfigureAdapter: func(index int, config *adapter.Config) {
		stores[index] = faultkv.Wrap(config.DB)
		config.DB = slowLoadDB{stores[index], &loadCount}
		// A load that finds all rows in the overlay or in the block cache does not read the store.
		config.Engine.CacheBytes, config.Engine.CheckpointDelay = 256<<10, 50*time.Millisecond
	}})
	for index, store := range stores {
		store.SetFaults(faultkv.NewErrorFaults(uint64(index)))
	}
	operator, err := admin.Connect(t.Context(), cluster.PlacementAddresses(), transport.Security{})
	require.NoError(t, err)
	defer operator.Close()
	w := &insertWorkload{t: t, client: cluster.NewClient(), values: make([]atomic.Pointer[string], keysPerRepeat**repeatCount)}

	random, changeCount, phaseCount := rand.New(rand.NewPCG(1, 0)), 0, phasesPerRepeat**repeatCount
	for phase := 0; phase < phaseCount && !t.Failed(); phase++ {
		var sessions sync.WaitGroup
		for session := range insertSessionCount {
			sessions.Go(func() {
				random := rand.New(rand.NewPCG(uint64(phase), uint64(1+session)))
				for range insertsPerPhase {
					w.runInsert(random)
				}
			})
		}
		time.Sleep(pollInterval)
		targetID := cluster.Adapter(random.IntN(adapterCount)).Regions().StoreID()
		if phase > 0 && changeRegion(t.Context(), operator, formatInsertKey(random.IntN(len(w.values))), targetID, phase%3 == 0) == nil {
			changeCount++
		}
		sessions.Wait()
		w.readAllKeys()
	}
	t.Logf("commits=%d filter_loads=%d region_changes=%d", w.commitCount.Load(), loadCount.Load(), changeCount)
	require.Greater(t, int(w.commitCount.Load()), phaseCount*insertSessionCount*insertsPerPhase/4)
	require.Greater(t, int(loadCount.Load()), phaseCount)
	require.Greater(t, changeCount, phaseCount/3)
}
