package trace

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// This file generates commands that TiKV accepts although they exceed a limit
// of the store (10 KB a key, 100 KB a value, 10 MB a transaction) or the size
// of one Raft entry, and commands at the edge of TiKV's own limits.

// maxStoredKeyBytes is about the longest key whose encoded form fits a store key.
const maxStoredKeyBytes = 8_800

// maxSplitKeyBytes is the longest split key that kvbridge accepts, without the replay's prefix.
const maxSplitKeyBytes = 7807 - prefixBytes

// longKeySizes lie at and beyond TiKV's key limit and the store's key and value limits.
var longKeySizes = []int{maxRelativeKeyBytes, maxRelativeKeyBytes + 9, maxStoredKeyBytes, 9_980, 14_000, 110_000}

var volumeScenarios = []func(*generator){
	(*generator).emitManySharedLocks, (*generator).emitLargeSharedLock, (*generator).emitManyLongKeys, (*generator).emitLargeValues,
	(*generator).emitEntrySizeBoundary, (*generator).emitRepeatedKeys, (*generator).emitLargeRawData,
}

// addLongKeys lets every command of the trace use long keys, as a key, a primary or a bound.
func (g *generator) addLongKeys() {
	g.keys = g.keys[:min(len(g.keys), 3)]
	for _, index := range g.Perm(len(longKeySizes))[:2] {
		g.keys = append(g.keys, slices.Repeat([]byte(pick(g, "b", "z")), longKeySizes[index]))
	}
}

func (g *generator) emitRequests(requests ...proto.Message) {
	for _, request := range requests {
		g.emit(NewStep(request))
	}
}

// setKeys replaces the trace's keys by keyCount ordered keys of about keyBytes.
func (g *generator) setKeys(keyCount, keyBytes int) {
	g.keys = nil
	for index := range keyCount {
		g.keys = append(g.keys, slices.Repeat(fmt.Appendf(nil, "k%04d", index), keyBytes/5))
	}
}

func newMutations(op kvrpcpb.Op, keys [][]byte, value []byte) []*kvrpcpb.Mutation {
	var mutations []*kvrpcpb.Mutation
	for _, key := range keys {
		mutations = append(mutations, &kvrpcpb.Mutation{Op: op, Key: key, Value: value})
	}
	return mutations
}

// lockAllKeys locks g.keys for a new transaction, in requests of chunkSize keys. It
// takes pessimistic locks for the ops that need them, and prewrites for the others.
func (g *generator) lockAllKeys(op kvrpcpb.Op, primary, value []byte, chunkSize int) (startTS uint64) {
	startTS = g.nextTS()
	isPessimistic := op == kvrpcpb.Op_PessimisticLock || op == kvrpcpb.Op_SharedPessimisticLock
	for keys := range slices.Chunk(g.keys, chunkSize) {
		lock := &kvrpcpb.PessimisticLockRequest{StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: primary, WaitTimeout: -1}
		prewrite := &kvrpcpb.PrewriteRequest{StartVersion: startTS, PrimaryLock: primary, Mutations: newMutations(op, keys, value)}
		switch {
		case isPessimistic:
			lock.Mutations, lock.ReturnValues = newMutations(op, keys, nil), g.drawBool(50)
			g.emitRequests(lock)
		case op == kvrpcpb.Op_SharedLock:
			lock.Mutations, prewrite.ForUpdateTs = newMutations(kvrpcpb.Op_SharedPessimisticLock, keys, nil), startTS
			prewrite.PessimisticActions = slices.Repeat([]kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}, len(keys))
			g.emitRequests(lock, prewrite)
		default:
			g.emitRequests(prewrite)
		}
	}
	return startTS
}

func (g *generator) writeAllKeys(value []byte, chunkSize int) (commitTS uint64) {
	startTS := g.lockAllKeys(kvrpcpb.Op_Put, []byte("p"), value, chunkSize)
	commitTS = g.nextTS()
	g.emitRequests(&kvrpcpb.ResolveLockRequest{StartVersion: startTS, CommitVersion: commitTS})
	return commitTS
}

func (g *generator) emitWholeFlashback(version uint64) {
	startTS := g.nextTS()
	g.emitRequests(&kvrpcpb.PrepareFlashbackToVersionRequest{Version: version, StartTs: startTS},
		&kvrpcpb.FlashbackToVersionRequest{Version: version, StartTs: startTS, CommitTs: g.nextTS()})
}

func (g *generator) readAllKeys() {
	g.emitRequests(&kvrpcpb.ScanLockRequest{MaxVersion: model.MaxTimestamp, Limit: pick[uint32](g, 0, 100, 1024)}, pick[proto.Message](g,
		&kvrpcpb.ScanRequest{Version: g.nextTS(), Limit: 10_000},
		&kvrpcpb.ScanRequest{Version: g.nextTS(), Limit: 10_000, Reverse: true, StartKey: []byte("z")},
		&kvrpcpb.BatchGetRequest{Version: g.nextTS(), Keys: g.keys}))
}

// finishAllLocks ends the transactions with single commands that cover every
// key. Consecutive rounds of a scenario take different region-wide commands.
func (g *generator) finishAllLocks(startTimestamps ...uint64) {
	startTS, resolve := pick(g, startTimestamps...), &kvrpcpb.ResolveLockRequest{}
	commitPercent := pick(g, 0, 50, 100)
	for _, ts := range startTimestamps {
		resolve.TxnInfos = append(resolve.TxnInfos, &kvrpcpb.TxnInfo{Txn: ts, Status: pickIf(g, commitPercent, g.nextTS())})
	}
	g.readAllKeys()
	switch g.volumeRound % 4 {
	case 1:
		g.emitWholeFlashback(startTimestamps[0])
	case 2:
		g.emitRequests(&kvrpcpb.PessimisticRollbackRequest{StartVersion: startTS, ForUpdateTs: startTS, Keys: pickIf(g, 30, g.keys)},
			&kvrpcpb.CheckSecondaryLocksRequest{StartVersion: startTS, Keys: g.keys}, pick[proto.Message](g,
				&kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: g.nextTS(), Keys: g.keys},
				&kvrpcpb.BatchRollbackRequest{StartVersion: startTS, Keys: g.keys},
				&kvrpcpb.ResolveLockRequest{StartVersion: startTS, CommitVersion: pickIf(g, 50, g.nextTS()), Keys: g.keys}))
	case 3:
		g.emitRequests(pick[proto.Message](g, &kvrpcpb.DeleteRangeRequest{StartKey: g.keys[0], EndKey: []byte("z")},
			&kvrpcpb.UnsafeDestroyRangeRequest{StartKey: g.keys[0], EndKey: []byte("z")}))
	}
	g.emitRequests(&kvrpcpb.ScanLockRequest{MaxVersion: model.MaxTimestamp, Limit: 3}, resolve)
	g.readAllKeys()
}

func (g *generator) emitSharedLocks(transactionCount, primaryBytes int) {
	var startTimestamps []uint64
	for range transactionCount {
		op := pick(g, kvrpcpb.Op_SharedLock, kvrpcpb.Op_SharedLock, kvrpcpb.Op_SharedPessimisticLock)
		startTimestamps = append(startTimestamps, g.lockAllKeys(op, slices.Repeat([]byte("p"), primaryBytes), nil, len(g.keys)))
	}
	g.finishAllLocks(startTimestamps...)
}

// emitManySharedLocks makes a resolution rewrite far more than one Raft entry holds.
func (g *generator) emitManySharedLocks() {
	g.setKeys(pick(g, 256, 260), 5)
	g.emitSharedLocks(40, 40)
}

// emitLargeSharedLock gives one key's lock more bytes than a store value, or more members than a step.
func (g *generator) emitLargeSharedLock() {
	g.setKeys(2, 5)
	if g.drawBool(50) {
		g.emitSharedLocks(20, 7000)
	} else {
		g.emitSharedLocks(pick(g, 250, 270), 1)
	}
}

// emitManyLongKeys locks more key bytes than a store transaction holds.
func (g *generator) emitManyLongKeys() {
	g.setKeys(pick(g, 600, 1500), 7000)
	op := pick(g, kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Lock, kvrpcpb.Op_PessimisticLock)
	startTS := g.lockAllKeys(op, []byte("p"), slices.Repeat([]byte("v"), pick(g, 1, 300)), 400)
	primary := &kvrpcpb.PrewriteRequest{
		StartVersion: startTS, PrimaryLock: []byte("p"), Mutations: newMutations(kvrpcpb.Op_Del, [][]byte{[]byte("p")}, nil),
		UseAsyncCommit: true, Secondaries: g.keys,
	}
	g.emitRequests(primary, &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte("p"), LockTs: startTS})
	g.finishAllLocks(startTS)
}

// emitLargeValues reads and restores more value bytes than a store transaction holds.
func (g *generator) emitLargeValues() {
	g.setKeys(pick(g, 3, 12, 100), 5)
	value, chunkSize := slices.Repeat([]byte("v"), 12_000_000/len(g.keys)), len(g.keys)/3
	version := g.writeAllKeys(value, chunkSize)
	g.finishAllLocks(g.lockAllKeys(kvrpcpb.Op_PessimisticLock, g.keys[0], nil, len(g.keys)))
	g.writeAllKeys([]byte("short"), len(g.keys))
	g.emitWholeFlashback(version)
	g.readAllKeys()
	startTS := g.lockAllKeys(kvrpcpb.Op_Put, g.keys[0], value[1:], chunkSize)
	g.emitRequests(&kvrpcpb.BufferBatchGetRequest{Version: startTS, Keys: g.keys})
	g.finishAllLocks(startTS)
}

// emitEntrySizeBoundary writes within a few hundred bytes of model.MaxEntryBytes.
func (g *generator) emitEntrySizeBoundary() {
	g.setKeys(3, 5)
	g.writeAllKeys(nil, len(g.keys))
	for range 3 {
		value, startTS := slices.Repeat([]byte("v"), model.MaxEntryBytes-g.IntN(500)), g.nextTS()
		mutations := append(newMutations(pick(g, kvrpcpb.Op_Lock, kvrpcpb.Op_Del, kvrpcpb.Op_Put), g.keys[1:], nil), &kvrpcpb.Mutation{Key: g.keys[0], Value: value})
		context := &kvrpcpb.Context{ResourceControlContext: pickIf(g, 50, &kvrpcpb.ResourceControlContext{ResourceGroupName: "default"})}
		g.emitRequests(pick[proto.Message](g,
			&kvrpcpb.FlushRequest{Context: context, StartTs: startTS, PrimaryKey: g.keys[0], Mutations: mutations, Generation: 1},
			&kvrpcpb.PrewriteRequest{Context: context, StartVersion: startTS, PrimaryLock: g.keys[0], Mutations: mutations, LockTtl: 3000, TxnSize: 3},
			&kvrpcpb.PrewriteRequest{
				Context: context, StartVersion: startTS, PrimaryLock: g.keys[0], Mutations: mutations, UseAsyncCommit: true, Secondaries: g.keys[1:], TryOnePc: g.drawBool(50),
			}), &kvrpcpb.BatchRollbackRequest{StartVersion: startTS, Keys: g.keys})
	}
}

// emitRepeatedKeys names the same keys thousands of times in each request.
func (g *generator) emitRepeatedKeys() {
	g.setKeys(2, pick(g, 5, 2000))
	g.keys = slices.Repeat(g.keys, 1500)
	g.finishAllLocks(g.lockAllKeys(pick(g, kvrpcpb.Op_Put, kvrpcpb.Op_PessimisticLock), []byte("p"), nil, len(g.keys)))
	g.emitRequests(&kvrpcpb.BatchRollbackRequest{StartVersion: g.nextTS(), Keys: g.keys})
	g.keys = g.keys[:2]
}

func (g *generator) emitLargeRawData() {
	g.setKeys(12, 5)
	g.isRaw = true
	for index, key := range g.keys {
		size := 400_000
		if index < 2 {
			size = model.MaxEntryBytes - g.IntN(120)
		}
		g.emitRequests(&kvrpcpb.RawPutRequest{Key: key, Value: slices.Repeat([]byte("v"), size), ForCas: g.drawBool(30)})
	}
	all := &kvrpcpb.KeyRange{StartKey: g.keys[0], EndKey: []byte("z")}
	g.emitRequests(&kvrpcpb.RawScanRequest{StartKey: all.StartKey, Limit: 100}, &kvrpcpb.RawBatchGetRequest{Keys: g.keys},
		&kvrpcpb.RawChecksumRequest{Ranges: []*kvrpcpb.KeyRange{all}}, pick[proto.Message](g,
			&kvrpcpb.RawBatchDeleteRequest{Keys: g.keys}, &kvrpcpb.RawDeleteRangeRequest{StartKey: all.StartKey, EndKey: all.EndKey}))
}

// exceedsStoreKeyLimit reports a split at a key above maxSplitKeyBytes, which
// kvbridge refuses unlike TiKV, as docs/reference/compatibility.md says.
func exceedsStoreKeyLimit(request proto.Message) bool {
	_, isSplit := request.(*kvrpcpb.SplitRegionRequest)
	return isSplit && hasOverlongKey(request)
}

func hasOverlongKey(message proto.Message) (isFound bool) {
	visitValues(reflect.ValueOf(message), field{}, func(value reflect.Value, f field) {
		isFound = isFound || (slices.Contains(keyFieldNames, f.name) && value.Len() > maxSplitKeyBytes)
	})
	return isFound
}
