package command

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func checkScriptRoundTrips(t *testing.T, shape dataShape, run func(*commandScript)) {
	checkRoundTrips(t, shape.maxRoundTripCount, func(f *fixture, measure func(string, func())) {
		run(&commandScript{fixture: f, dataShape: shape, keys: buildKeys(shape.keyCount), measure: measure})
	})
}

func TestRoundTripsAndQueriesOfLongKeysAreBounded(t *testing.T) {
	checkScriptRoundTrips(t, dataShape{keyCount: 256, maxRoundTripCount: 100}, (*commandScript).measureLongKeys)
}

func TestRoundTripsAndQueriesOfSharedLocksAreLinear(t *testing.T) {
	const totalMemberCount = 1024
	for _, keyCount := range []int{1, 8, 256} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			shape := dataShape{keyCount: keyCount, lockRecordCount: 40, maxRoundTripCount: totalMemberCount * 3 / 5}
			checkScriptRoundTrips(t, shape, func(s *commandScript) { s.measureSharedLocks(totalMemberCount / keyCount) })
		})
	}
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

// measureSharedLocks gives each key a shared lock of memberCount transactions, below lockRecordCount newer records.
func (s *commandScript) measureSharedLocks(memberCount int) {
	var transactions []*kvrpcpb.TxnInfo
	for range memberCount {
		request := s.buildRowLocks(s.allocateTS(), s.keys)
		request.PrimaryLock, request.ReturnValues = []byte("primary"), false
		for _, mutation := range request.Mutations {
			mutation.Op = kvrpcpb.Op_SharedPessimisticLock
		}
		requireSuccess(s, s.KvPessimisticLock, request)
		transactions = append(transactions, &kvrpcpb.TxnInfo{Txn: request.StartVersion})
	}
	var newerTimestamps []uint64
	for range s.lockRecordCount {
		newerTimestamps = append(newerTimestamps, s.allocateTS())
	}
	// In descending order, no Rollback record collapses another.
	for _, startTS := range slices.Backward(newerTimestamps) {
		requireSuccess(s, s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, Keys: s.keys, StartVersion: startTS})
	}
	measureCommand(s, "ScanLock", s.KvScanLock, &kvrpcpb.ScanLockRequest{Context: s.context, MaxVersion: s.allocateTS()})
	measureCommand(s, "ResolveLock of one member", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, StartVersion: transactions[0].Txn})
	measureCommand(s, "ResolveLock of all members", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, TxnInfos: transactions})
	require.Empty(s.t, s.scanAllLocks())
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
