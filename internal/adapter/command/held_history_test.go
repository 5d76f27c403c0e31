package command

import (
	"bytes"
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// retentionStore counts the older records that it has returned and that are still reachable.
type retentionStore struct {
	kv.DB
	mutex         sync.Mutex
	records       []weak.Pointer[byte]
	peakHeldCount int
}

func (s *retentionStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := s.DB.Read(ctx, version, queries)
	for _, result := range results {
		for index, pair := range result.Pairs {
			if mvcc.GetTableClass(pair.Key) == mvcc.HistoryClass && len(pair.Value) > 0 {
				result.Pairs[index].Value = bytes.Clone(pair.Value)
				s.trackRecord(result.Pairs[index].Value)
			}
		}
	}
	return results, err
}

func (s *retentionStore) trackRecord(record []byte) {
	const recordsPerSample = 4096
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records = append(s.records, weak.Make(&record[0])); len(s.records)%recordsPerSample != 0 {
		return
	}
	runtime.GC()
	heldCount := 0
	for _, pointer := range s.records {
		if pointer.Value() != nil {
			heldCount++
		}
	}
	s.peakHeldCount = max(s.peakHeldCount, heldCount)
}

func (s *retentionStore) resetCounts() (readCount, peakHeldCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	readCount, peakHeldCount = len(s.records), s.peakHeldCount
	s.records, s.peakHeldCount = nil, 0
	return readCount, peakHeldCount
}

func TestWriteHoldsTheHistoryOfABoundedCountOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The bound is the 512 keys that are searched together, and one prefetch.
		const keyCount, versionCount, maxHeldCount = 2048, 12, 512*12 + 1024
		store := &retentionStore{DB: memkv.New()}
		// The store can track only records that are keys of their own.
		config := engine.Config{Packing: engine.DefaultConfig().Packing}
		config.Packing.ArchiveRowCount = math.MaxInt
		f := newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour, Engine: config})
		s := &commandScript{fixture: f, dataShape: dataShape{valueBytes: 1000, versionCount: versionCount}, table: table.Table{ID: 1, ColumnCount: 1}}
		s.measure = func(name string, send func()) {
			store.resetCounts()
			send()
			readCount, peakHeldCount := store.resetCounts()
			t.Logf("%s read %d records and held %d", name, readCount, peakHeldCount)
			assert.Greater(t, readCount, 2*maxHeldCount, name)
			assert.LessOrEqual(t, peakHeldCount, maxHeldCount, name)
		}
		for id := range int64(keyCount) {
			s.keys = append(s.keys, s.table.EncodeKey(id))
		}
		startTS, commitTS := s.writeHistory(s.keys, s.buildRowPrewrite)
		measureCommand(s, "Commit", s.KvCommit, &kvrpcpb.CommitRequest{Context: s.context, Keys: s.keys, StartVersion: startTS, CommitVersion: commitTS})
		measureCommand(s, "BatchRollback", s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, Keys: s.keys, StartVersion: startTS - 1})
	})
}

// newMeteredScript returns a script whose measured commands must take few serial store calls.
func newMeteredScript(t *testing.T, shape dataShape) *commandScript {
	store := &meteredStore{DB: memkv.New()}
	store.peakQueryCount.Store(new(atomicmax.Value[int64]))
	f := newFixtureWithCache(t, store, smallCacheBytes)
	s := &commandScript{fixture: f, dataShape: shape, table: table.Table{ID: 1, ColumnCount: 1}}
	s.measure = func(name string, send func()) {
		f.checkpointOpenRegions()
		startTime := time.Now()
		store.isMetering.Store(true)
		send()
		store.isMetering.Store(false)
		roundTripCount := int(time.Since(startTime) / roundTripTime)
		t.Logf("%s of %s took %d round trips", name, shape.name, roundTripCount)
		assert.LessOrEqual(t, roundTripCount, shape.maxRoundTripCount, "round trips of %s", name)
		time.Sleep(roundTripTime) // Background calls that are still delayed must end before the test does.
	}
	for id := range int64(shape.keyCount) {
		s.keys = append(s.keys, s.table.EncodeKey(id))
	}
	return s
}

func (s *commandScript) acquireSharedLocks(startTS uint64) {
	request := s.buildRowLocks(startTS, s.keys)
	request.PrimaryLock, request.ReturnValues = []byte("primary"), false
	for _, mutation := range request.Mutations {
		mutation.Op = kvrpcpb.Op_SharedPessimisticLock
	}
	requireSuccess(s, s.KvPessimisticLock, request)
}

func TestResolveLockReadsNoHistoryForOtherHoldersOfASharedLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newMeteredScript(t, dataShape{name: "old holder", keyCount: 8, valueBytes: 2000, versionCount: 400, maxRoundTripCount: 25})
		oldStartTS := s.allocateTS()
		s.writeHistory(s.keys, s.buildRowPrewrite)
		startTS := s.allocateTS()
		s.versionCount, s.lockRecordCount = 1, 10
		s.writeHistory(s.keys, s.buildRowPrewrite)
		s.acquireSharedLocks(oldStartTS)
		s.acquireSharedLocks(startTS)
		measureCommand(s, "ResolveLock", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, StartVersion: startTS})
	})
}

func TestResolveLockReadsTheHistoryOnceForAllHoldersOfASharedLock(t *testing.T) {
	const holderCount = 4
	for _, shape := range []dataShape{
		{name: "wide versions", keyCount: txn.StepKeyCount, valueBytes: 2000, versionCount: 3, maxRoundTripCount: 50},
		{name: "lock records", keyCount: txn.StepKeyCount, valueBytes: 64, versionCount: 1, lockRecordCount: 40, maxRoundTripCount: 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newMeteredScript(t, shape)
			var holders []*kvrpcpb.TxnInfo
			for range holderCount {
				holders = append(holders, &kvrpcpb.TxnInfo{Txn: s.allocateTS()})
			}
			s.writeHistory(s.keys, s.buildRowPrewrite)
			for _, holder := range holders {
				s.acquireSharedLocks(holder.Txn)
			}
			measureCommand(s, "ResolveLock", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, TxnInfos: holders})
			require.Empty(t, s.scanAllLocks())
		})
	}
}

func TestBlockedPrewriteSearchesTheHistoryOfAllKeysTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newMeteredScript(t, dataShape{name: "locked keys", keyCount: 256, valueBytes: 64, versionCount: 6, maxRoundTripCount: 100})
		s.writeHistory(s.keys, s.buildRowPrewrite)
		request := s.buildRowPrewrite(kvrpcpb.Op_Put, 0)
		request.ForUpdateTs, request.PessimisticActions = request.StartVersion, make([]kvrpcpb.PrewriteRequest_PessimisticAction, s.keyCount)
		s.writeHistory(s.keys, s.buildRowPrewrite)
		requireSuccess(s, s.KvPrewrite, s.buildRowPrewrite(kvrpcpb.Op_Put, 0))
		s.measure("Prewrite", func() {
			response, err := s.KvPrewrite(s.ctx, request)
			require.NoError(t, err)
			require.Len(t, response.Errors, s.keyCount)
		})
	})
}
