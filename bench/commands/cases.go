package main

import (
	"fmt"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	smallOperationCount = 200
	largeOperationCount = 20
)

// operation is the requests that are timed together, usually one.
type operation []proto.Message

type benchmarkCase struct {
	command, input string
	operationCount int
	// build makes the untimed set-up of one operation.
	build func(*session) operation
}

// input is a count of keys in one state.
type input struct {
	state    string
	keyCount int
	source   keySource
}

var (
	cachedInputs = []input{{"cached", 1, takeCachedKeys}, {"cached", largeKeyCount, takeCachedKeys}}
	coldInputs   = []input{{"cold", 1, takeColdKeys}, {"cold", largeKeyCount, takeColdKeys}}
	newInputs    = []input{{"new", 1, takeNewKeys}, {"new", largeKeyCount, takeNewKeys}}
	deepInputs   = []input{{"1,000 versions", 1, takeDeepKeys}, {"1,000 versions", deepRowCount, takeDeepKeys}}
	largeValue   = []input{{"1 MiB", 1, takeLargeValueKeys}}
	rawInputs    = []input{{"raw", 1, takeRawKeys}, {"raw", largeKeyCount, takeRawKeys}}
)

// newCases returns a case of command for each input.
func newCases(command string, inputs []input, build func(*session, [][]byte) proto.Message) (cases []benchmarkCase) {
	for _, in := range inputs {
		c := benchmarkCase{command: command, input: fmt.Sprintf("%d, %s", in.keyCount, in.state), operationCount: smallOperationCount,
			build: func(s *session) operation { return operation{build(s, in.source(s, in.keyCount))} }}
		if in.keyCount > 1 || in.state == largeValue[0].state {
			c.operationCount = largeOperationCount
		}
		cases = append(cases, c)
	}
	return cases
}

// newLockedCases is newCases for a command on the keys of an open transaction.
func newLockedCases(command string, inputs []input, build func(s *session, keys [][]byte, startTS uint64) proto.Message) []benchmarkCase {
	return newCases(command, inputs, func(s *session, keys [][]byte) proto.Message {
		prewrite := s.buildPrewrite(keys, rowBytes)
		s.execute(prewrite)
		return build(s, keys, prewrite.StartVersion)
	})
}

func withOperationCount(count int, cases []benchmarkCase) []benchmarkCase {
	for index := range cases {
		cases[index].operationCount = count
	}
	return cases
}

func getEndKey(keys [][]byte) []byte { return kv.KeyAfter(keys[len(keys)-1]) }

// listCases returns the cases in an order in which none disturbs a later one.
func listCases() []benchmarkCase {
	return slices.Concat(listReadCases(), listRawCases(), listWriteCases(), listLockCases(), listRangeCases())
}

func listReadCases() []benchmarkCase {
	single := slices.Concat(cachedInputs[:1], coldInputs[:1], deepInputs[:1], largeValue)
	several := slices.Concat(cachedInputs[1:], coldInputs[1:], deepInputs[1:])
	scanned := slices.Concat(coldInputs, deepInputs[1:])
	return slices.Concat(
		newCases("Get", single, func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.GetRequest{Key: keys[0], Version: s.getTimestamp()}
		}),
		newCases("Get, old snapshot", deepInputs[:1], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.GetRequest{Key: keys[0], Version: s.middleTS}
		}),
		newCases("BatchGet", several, func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.BatchGetRequest{Keys: keys, Version: s.getTimestamp()}
		}),
		newCases("BatchGet, old snapshot", deepInputs[1:], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.BatchGetRequest{Keys: keys, Version: s.middleTS}
		}),
		newCases("Scan", scanned, func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.ScanRequest{StartKey: keys[0], EndKey: getEndKey(keys), Limit: uint32(len(keys)), Version: s.getTimestamp()}
		}),
		newCases("Scan, reverse", scanned[1:], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.ScanRequest{StartKey: getEndKey(keys), EndKey: keys[0], Limit: uint32(len(keys)), Version: s.getTimestamp(), Reverse: true}
		}),
		newCases("Scan, old snapshot", deepInputs[1:], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.ScanRequest{StartKey: keys[0], EndKey: getEndKey(keys), Limit: uint32(len(keys)), Version: s.middleTS}
		}),
		newCases("MvccGetByKey", single[1:3], func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.MvccGetByKeyRequest{Key: keys[0]}
		}),
		[]benchmarkCase{{"MvccGetByStartTs", "whole region, no match", 3, func(s *session) operation {
			return operation{&kvrpcpb.MvccGetByStartTsRequest{StartTs: s.middleTS}}
		}}},
	)
}

func listWriteCases() []benchmarkCase {
	return slices.Concat(
		newCases("Prewrite, 1PC", slices.Concat(newInputs, coldInputs), func(s *session, keys [][]byte) proto.Message {
			return s.buildOnePhaseCommit(keys, rowBytes)
		}),
		newCases("Prewrite, 1PC", []input{{largeValue[0].state, 1, takeNewKeys}}, func(s *session, keys [][]byte) proto.Message {
			return s.buildOnePhaseCommit(keys, largeValueBytes)
		}),
		newLockedCases("Commit", newInputs, func(s *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.CommitRequest{Keys: keys, StartVersion: startTS, CommitVersion: s.getTimestamp()}
		}),
		newLockedCases("BatchRollback", newInputs, func(_ *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: startTS}
		}),
		newCases("BatchRollback, after a conflict", coldInputs[1:], func(s *session, keys [][]byte) proto.Message {
			startTS := s.getTimestamp()
			s.execute(s.buildOnePhaseCommit(keys, rowBytes))
			return &kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: startTS}
		}),
		newCases("BatchRollback, old transaction", deepInputs, func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: s.takeOldTimestamp()}
		}),
		newLockedCases("Cleanup", newInputs[:1], func(_ *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.CleanupRequest{Key: keys[0], StartVersion: startTS}
		}),
		newLockedCases("ResolveLock, with keys", newInputs, func(s *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.ResolveLockRequest{Keys: keys, StartVersion: startTS, CommitVersion: s.getTimestamp()}
		}),
		withOperationCount(largeOperationCount, newLockedCases("ResolveLock, region", newInputs, func(s *session, _ [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.ResolveLockRequest{StartVersion: startTS, CommitVersion: s.getTimestamp()}
		})),
		newCases("PessimisticRollback", newInputs, func(s *session, keys [][]byte) proto.Message {
			lock := s.buildLock(keys)
			s.execute(lock)
			return &kvrpcpb.PessimisticRollbackRequest{Keys: keys, StartVersion: lock.StartVersion, ForUpdateTs: lock.ForUpdateTs}
		}),
	)
}

// listLockCases returns the cases that leave their locks in the region.
func listLockCases() []benchmarkCase {
	buildFlush := func(s *session, keys [][]byte) *kvrpcpb.FlushRequest {
		prewrite := s.buildPrewrite(keys, rowBytes)
		return &kvrpcpb.FlushRequest{
			Mutations: prewrite.Mutations, PrimaryKey: keys[0], StartTs: prewrite.StartVersion, Generation: 1, LockTtl: lockTTL}
	}
	return slices.Concat(
		newCases("PessimisticLock", slices.Concat(newInputs, coldInputs), func(s *session, keys [][]byte) proto.Message { return s.buildLock(keys) }),
		newCases("Prewrite", slices.Concat(newInputs, coldInputs), func(s *session, keys [][]byte) proto.Message { return s.buildPrewrite(keys, rowBytes) }),
		newCases("Prewrite, locked keys", newInputs, func(s *session, keys [][]byte) proto.Message {
			lock, prewrite := s.buildLock(keys), s.buildPrewrite(keys, rowBytes)
			s.execute(lock)
			prewrite.StartVersion, prewrite.ForUpdateTs = lock.StartVersion, lock.ForUpdateTs
			prewrite.PessimisticActions = slices.Repeat([]kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}, len(keys))
			return prewrite
		}),
		newCases("Flush", newInputs, func(s *session, keys [][]byte) proto.Message { return buildFlush(s, keys) }),
		newCases("BufferBatchGet", newInputs, func(s *session, keys [][]byte) proto.Message {
			flush := buildFlush(s, keys)
			s.execute(flush)
			return &kvrpcpb.BufferBatchGetRequest{Keys: keys, Version: flush.StartTs}
		}),
		newLockedCases("TxnHeartBeat", newInputs[:1], func(_ *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: keys[0], StartVersion: startTS, AdviseLockTtl: lockTTL + 1}
		}),
		newLockedCases("CheckTxnStatus", newInputs[:1], func(s *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: keys[0], LockTs: startTS, CurrentTs: s.getTimestamp()}
		}),
		newLockedCases("CheckSecondaryLocks", newInputs, func(_ *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.CheckSecondaryLocksRequest{Keys: keys, StartVersion: startTS}
		}),
		newLockedCases("ScanLock", newInputs, func(_ *session, keys [][]byte, startTS uint64) proto.Message {
			return &kvrpcpb.ScanLockRequest{StartKey: keys[0], EndKey: getEndKey(keys), MaxVersion: startTS}
		}),
		newCases("BroadcastTxnStatus", newInputs[:1], func(s *session, _ [][]byte) proto.Message {
			return &kvrpcpb.BroadcastTxnStatusRequest{TxnStatus: []*kvrpcpb.TxnStatus{{StartTs: s.getTimestamp(), RolledBack: true}}}
		}),
		[]benchmarkCase{{"GetLockWaitInfo", "no waiter", smallOperationCount, func(*session) operation {
			return operation{&kvrpcpb.GetLockWaitInfoRequest{}}
		}}},
	)
}

func listRangeCases() []benchmarkCase {
	return slices.Concat(
		newCases("DeleteRange", coldInputs[1:], func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.DeleteRangeRequest{StartKey: keys[0], EndKey: getEndKey(keys)}
		}),
		newCases("UnsafeDestroyRange", coldInputs[1:], func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: keys[0], EndKey: getEndKey(keys)}
		}),
		[]benchmarkCase{{"Flashback, both phases", fmt.Sprint(largeKeyCount, ", updated"), largeOperationCount, buildFlashback}},
		withOperationCount(largeOperationCount, newCases("SplitRegion", newInputs[:1], func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.SplitRegionRequest{SplitKeys: keys}
		})),
	)
}

func buildFlashback(s *session) operation {
	keys, version := takeColdKeys(s, largeKeyCount), s.getTimestamp()
	s.execute(s.buildOnePhaseCommit(keys, rowBytes))
	startTS, start, end := s.getTimestamp(), keys[0], getEndKey(keys)
	return operation{
		&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: start, EndKey: end, StartTs: startTS, Version: version},
		&kvrpcpb.FlashbackToVersionRequest{StartKey: start, EndKey: end, StartTs: startTS, CommitTs: s.getTimestamp(), Version: version},
	}
}

func listRawCases() []benchmarkCase {
	splitRanges := func(keys [][]byte) (ranges []*kvrpcpb.KeyRange) {
		for part := range slices.Chunk(keys, 8) {
			ranges = append(ranges, &kvrpcpb.KeyRange{StartKey: part[0], EndKey: getEndKey(part)})
		}
		return ranges
	}
	// storeKeys makes the keys exist before the command.
	storeKeys := func(s *session, keys [][]byte) [][]byte {
		s.execute(s.buildRawPut(keys))
		return keys
	}
	return slices.Concat(
		newCases("RawGet", rawInputs[:1], func(_ *session, keys [][]byte) proto.Message { return &kvrpcpb.RawGetRequest{Key: keys[0]} }),
		newCases("RawBatchGet", rawInputs[1:], func(_ *session, keys [][]byte) proto.Message { return &kvrpcpb.RawBatchGetRequest{Keys: keys} }),
		newCases("RawScan", rawInputs, func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawScanRequest{StartKey: keys[0], EndKey: getEndKey(keys), Limit: uint32(len(keys))}
		}),
		newCases("RawBatchScan, 32 ranges", rawInputs[1:], func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawBatchScanRequest{Ranges: splitRanges(keys), EachLimit: largeKeyCount}
		}),
		newCases("RawChecksum", rawInputs[1:], func(_ *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawChecksumRequest{Ranges: []*kvrpcpb.KeyRange{{StartKey: keys[0], EndKey: getEndKey(keys)}}}
		}),
		newCases("RawPut", newInputs[:1], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawPutRequest{Key: keys[0], Value: s.makeValue(rowBytes)}
		}),
		newCases("RawBatchPut", newInputs[1:], func(s *session, keys [][]byte) proto.Message { return s.buildRawPut(keys) }),
		newCases("RawCompareAndSwap", newInputs[:1], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawCASRequest{Key: keys[0], Value: s.makeValue(rowBytes), PreviousNotExist: true}
		}),
		newCases("RawDelete", newInputs[:1], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawDeleteRequest{Key: storeKeys(s, keys)[0]}
		}),
		newCases("RawBatchDelete", newInputs[1:], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawBatchDeleteRequest{Keys: storeKeys(s, keys)}
		}),
		newCases("RawDeleteRange", newInputs[1:], func(s *session, keys [][]byte) proto.Message {
			return &kvrpcpb.RawDeleteRangeRequest{StartKey: storeKeys(s, keys)[0], EndKey: getEndKey(keys)}
		}),
	)
}
