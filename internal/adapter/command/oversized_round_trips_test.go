package command

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// checkRoundTrips bounds the round trips and the queries in flight of each command that run passes to measure.
func checkRoundTrips(t *testing.T, maxRoundTripCount int, run func(f *fixture, measure func(name string, send func()))) {
	// This is one part of a command's read, and the adapter's background reads.
	const maxQueriesInFlight = 512 + 16
	synctest.Test(t, func(t *testing.T) {
		store := &meteredStore{DB: memkv.New()}
		run(newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour}), func(name string, send func()) {
			startTime := time.Now()
			store.peakQueryCount.Store(new(atomicmax.Value[int64]))
			store.isMetering.Store(true)
			send()
			store.isMetering.Store(false)
			roundTripCount, queryCount := int(time.Since(startTime)/roundTripTime), int(store.peakQueryCount.Load().Load())
			t.Logf("%-45s %5d round trips, %4d queries in flight", name, roundTripCount, queryCount)
			assert.LessOrEqual(t, roundTripCount, maxRoundTripCount, "round trips of %s", name)
			assert.LessOrEqual(t, queryCount, maxQueriesInFlight, "queries in flight of %s", name)
		})
		time.Sleep(roundTripTime) // Delayed background calls must return before the test does.
	})
}

func checkScriptRoundTrips(t *testing.T, shape dataShape, run func(*commandScript)) {
	checkRoundTrips(t, shape.maxRoundTripCount, func(f *fixture, measure func(string, func())) {
		run(&commandScript{fixture: f, dataShape: shape, keys: buildKeys(shape.keyCount), measure: measure})
	})
}

func TestRoundTripsAndQueriesOfLongKeysAreBounded(t *testing.T) {
	checkScriptRoundTrips(t, dataShape{keyCount: 256, maxRoundTripCount: 100}, (*commandScript).measureLongKeys)
}

// A lock above the store's value limit takes one round trip, which then transfers at least 100 KB. ResolveLock reads it twice.
func TestRoundTripsAndQueriesOfLargeLocksAreLinear(t *testing.T) {
	const lockCount = 64
	checkScriptRoundTrips(t, dataShape{keyCount: lockCount, maxRoundTripCount: 2*lockCount + 32}, (*commandScript).measureLargeLocks)
}

// measureLongKeys uses keys with one ordered prefix, whose tails are too long to be stored inline.
func (s *commandScript) measureLongKeys() {
	prefix, startTS := bytes.Repeat([]byte("k"), 14_000), s.allocateTS()
	var pairs []*kvrpcpb.KvPair
	for index := range s.keys {
		s.keys[index] = fmt.Appendf(bytes.Clone(prefix), "%06d", index)
		pairs = append(pairs, &kvrpcpb.KvPair{Key: s.keys[index], Value: []byte("value")})
	}
	const batchKeyCount = 256
	for first := 0; first < s.keyCount; first += batchKeyCount {
		measureCommand(s, "RawBatchPut", s.RawBatchPut, &kvrpcpb.RawBatchPutRequest{Context: s.context, Pairs: pairs[first:][:batchKeyCount], ForCas: true})
		measureCommand(s, "BatchRollback", s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, Keys: s.keys[first:][:batchKeyCount], StartVersion: startTS})
	}
	require.Len(s.t, measureCommand(s, "RawBatchGet", s.RawBatchGet, &kvrpcpb.RawBatchGetRequest{Context: s.context, Keys: s.keys[:batchKeyCount]}).Pairs, batchKeyCount)
	for _, isKeyOnly := range []bool{false, true} {
		scanned := measureCommand(s, fmt.Sprintf("RawScan (key only: %t)", isKeyOnly), s.RawScan,
			&kvrpcpb.RawScanRequest{Context: s.context, Limit: math.MaxInt32, KeyOnly: isKeyOnly}).Kvs
		require.Len(s.t, scanned, s.keyCount)
		for index, pair := range scanned {
			require.True(s.t, bytes.Equal(s.keys[index], pair.Key), "key %d", index)
			require.Equal(s.t, !isKeyOnly, string(pair.Value) == "value", "value %d", index)
		}
	}
	measureCommand(s, "RawBatchDelete", s.RawBatchDelete, &kvrpcpb.RawBatchDeleteRequest{Context: s.context, Keys: s.keys[:batchKeyCount], ForCas: true})
	require.Empty(s.t, measureCommand(s, "MvccGetByStartTs", s.MvccGetByStartTs, &kvrpcpb.MvccGetByStartTsRequest{Context: s.context, StartTs: startTS + 1}).Key)
	measureCommand(s, "DeleteRange", s.KvDeleteRange, &kvrpcpb.DeleteRangeRequest{Context: s.context, StartKey: prefix, EndKey: []byte("l")})
	require.Empty(s.t, requireSuccess(s, s.MvccGetByStartTs, &kvrpcpb.MvccGetByStartTsRequest{Context: s.context, StartTs: startTS}).Key)
}

// measureLargeLocks makes each key the primary of an async commit with 105 KB of secondary keys.
func (s *commandScript) measureLargeLocks() {
	region, secondaries := *s.context, slices.Repeat([][]byte{bytes.Repeat([]byte("s"), 7000)}, 15)
	var transactions []*kvrpcpb.TxnInfo
	for _, key := range s.keys {
		request := s.buildPrewrite(s.allocateTS(), []byte("value"), key)
		request.UseAsyncCommit, request.Secondaries = true, secondaries
		require.NotZero(s.t, requireSuccess(s, s.KvPrewrite, request).MinCommitTs)
		region.ResolvedLocks, transactions = append(region.ResolvedLocks, request.StartVersion), append(transactions, &kvrpcpb.TxnInfo{Txn: request.StartVersion})
	}
	// Reads at the maximum timestamp take the locks from the store.
	measureCommand(s, "BatchGet", s.KvBatchGet, &kvrpcpb.BatchGetRequest{Context: &region, Keys: s.keys, Version: math.MaxUint64})
	measureCommand(s, "Scan", s.KvScan, &kvrpcpb.ScanRequest{Context: &region, Version: math.MaxUint64, Limit: math.MaxInt32})
	spilling := buildKeys(33_000)
	for index, key := range spilling {
		spilling[index] = append([]byte("y"), key...)
	}
	s.prewriteKeys("value", spilling...)
	measureCommand(s, "spilled BatchGet", s.KvBatchGet, &kvrpcpb.BatchGetRequest{Context: &region, Keys: s.keys, Version: s.allocateTS()})
	measureCommand(s, "spilled ScanLock", s.KvScanLock, &kvrpcpb.ScanLockRequest{Context: s.context, MaxVersion: s.allocateTS(), EndKey: []byte("y")})
	measureCommand(s, "spilled ResolveLock", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, TxnInfos: transactions})
}
