package command

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// shareKeys gives each of transactionCount transactions a shared lock on all keys.
func (f *fixture) shareKeys(transactionCount int, keys [][]byte, isPrewritten bool) (requests []*kvrpcpb.PessimisticLockRequest) {
	primary := bytes.Repeat([]byte("p"), 40)
	for range transactionCount {
		startTS := f.allocateTS()
		lock := &kvrpcpb.PessimisticLockRequest{Context: f.context, StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: primary, LockTtl: 3000}
		prewrite := &kvrpcpb.PrewriteRequest{Context: f.context, StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: primary, LockTtl: 3000}
		for _, key := range keys {
			lock.Mutations = append(lock.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_SharedPessimisticLock, Key: key})
			prewrite.Mutations = append(prewrite.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_SharedLock, Key: key})
			prewrite.PessimisticActions = append(prewrite.PessimisticActions, kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK)
		}
		response, err := f.KvPessimisticLock(f.ctx, lock)
		require.NoError(f.t, err)
		require.Empty(f.t, response.Errors)
		if requests = append(requests, lock); isPrewritten {
			response, err := f.KvPrewrite(f.ctx, prewrite)
			require.NoError(f.t, err)
			require.Empty(f.t, response.Errors)
		}
	}
	return requests
}

func (f *fixture) scanAllLocks() []*kvrpcpb.LockInfo {
	response, err := f.KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{Context: f.context, MaxVersion: f.allocateTS()})
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
	return response.Locks
}

func TestResolveLockEndsLargeSharedSets(t *testing.T) {
	f := newFixture(t)
	holders := f.shareKeys(41, buildKeys(300), true)
	request := &kvrpcpb.ResolveLockRequest{Context: f.context}
	for index, holder := range holders[1:] {
		request.TxnInfos = append(request.TxnInfos, &kvrpcpb.TxnInfo{Txn: holder.StartVersion, Status: uint64(index%2) * f.allocateTS()})
	}
	response, err := f.KvResolveLock(f.ctx, request)
	require.NoError(t, err)
	require.Nil(t, response.RegionError)
	require.Nil(t, response.Error)
	locks := f.scanAllLocks()
	require.Len(t, locks, 300)
	for _, lock := range locks {
		require.Len(t, lock.SharedLockInfos, 1)
		require.Equal(t, holders[0].StartVersion, lock.SharedLockInfos[0].LockVersion)
	}
}

// A rollback collapses the previous record only if an earlier step wrote it.
func TestResolveLockDividesASharedSet(t *testing.T) {
	f := newFixture(t)
	keys, request := buildKeys(1), &kvrpcpb.ResolveLockRequest{Context: f.context}
	var expected, actual []uint64
	for _, holder := range f.shareKeys(270, keys, false) {
		request.TxnInfos, expected = append(request.TxnInfos, &kvrpcpb.TxnInfo{Txn: holder.StartVersion}), append(expected, holder.StartVersion)
	}
	_, err := f.KvResolveLock(f.ctx, request)
	require.NoError(t, err)
	response, err := f.MvccGetByKey(f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: f.context, Key: keys[0]})
	require.NoError(t, err)
	for _, write := range slices.Backward(response.Info.Writes) {
		actual = append(actual, write.StartTs)
	}
	require.Equal(t, slices.Delete(expected, 255, 256), actual)
}

func TestFlashbackEndsLargeSharedSets(t *testing.T) {
	f := newFixture(t)
	version := f.allocateTS()
	f.shareKeys(40, buildKeys(300), true)
	response, err := f.KvPrepareFlashbackToVersion(f.ctx, &kvrpcpb.PrepareFlashbackToVersionRequest{Context: f.context, Version: version, StartTs: f.allocateTS()})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.PrepareFlashbackToVersionResponse{}, response)
	_, err = f.KvFlashbackToVersion(f.ctx, &kvrpcpb.FlashbackToVersionRequest{Context: f.context, Version: version, CommitTs: f.allocateTS()})
	require.NoError(t, err)
	require.Empty(t, f.scanAllLocks())
}

// TiKV writes 317 bytes for each of these keys, so it ends a step after 104 keys.
func TestFailedResolveLockKeepsCompleteSteps(t *testing.T) {
	for failingIndex, expectedCount := range map[int]int{103: 0, 104: 104, 250: 208, 311: 208, 312: 312, 599: 520} {
		f := newFixture(t)
		keys, value := buildKeys(600), strings.Repeat("v", 255)
		failingTS := f.prewriteKeys(value, keys[failingIndex])
		startTS := f.prewriteKeys(value, slices.Delete(keys, failingIndex, failingIndex+1)...)
		response, err := f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{
			Context: f.context, TxnInfos: []*kvrpcpb.TxnInfo{{Txn: startTS, Status: f.allocateTS()}, {Txn: failingTS, Status: failingTS}}})
		require.NoError(t, err)
		require.Contains(t, response.Error.GetAbort(), "InvalidTxnTso")
		require.Equal(t, expectedCount, f.countValues(f.allocateTS())[value], "failing key %d", failingIndex)
	}
}

func TestResolveLockContinuesAcrossScans(t *testing.T) {
	f := newFixture(t)
	keys := buildKeys(700)
	for index := range keys {
		keys[index] = append(keys[index], make([]byte, 7000)...)
	}
	request := f.buildPrewrite(f.allocateTS(), []byte("v"), keys...)
	request.PrimaryLock = []byte("p")
	_, err := f.KvPrewrite(f.ctx, request)
	require.NoError(t, err)
	_, err = f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: request.StartVersion, CommitVersion: f.allocateTS()})
	require.NoError(t, err)
	require.Equal(t, map[string]int{"v": 700}, f.countValues(f.allocateTS()))
}

func TestRepeatedKeyDoesNotCopyItsSharedSet(t *testing.T) {
	const memberCount, repeatCount = 1000, 20_000
	f := newFixture(t)
	keys := buildKeys(1)
	holder := f.shareKeys(memberCount, keys, false)[0]
	requireLinearMemory := func(run func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		// A copy for each repeat would take 8 bytes for each member.
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*memberCount*repeatCount))
	}
	requireLinearMemory(func() {
		holder.ForUpdateTs, holder.Mutations = f.allocateTS(), slices.Repeat(holder.Mutations, repeatCount)
		response, err := f.KvPessimisticLock(f.ctx, holder)
		require.NoError(t, err)
		require.NotNil(t, response.RegionError.GetRaftEntryTooLarge())
	})
	requireLinearMemory(func() {
		response, err := f.KVPessimisticRollback(f.ctx, &kvrpcpb.PessimisticRollbackRequest{
			Context: f.context, StartVersion: holder.StartVersion, ForUpdateTs: holder.ForUpdateTs, Keys: slices.Repeat(keys, repeatCount)})
		require.NoError(t, err)
		require.NotNil(t, response.RegionError.GetRaftEntryTooLarge())
	})
}

func TestLocksInWriteRepliesCountTowardTheReplyLimit(t *testing.T) {
	f := newFixture(t)
	keys := slices.Repeat(buildKeys(1), 1000)
	holder := f.buildPrewrite(f.allocateTS(), nil, keys[0])
	holder.PrimaryLock = make([]byte, 1<<20)
	_, err := f.KvPrewrite(f.ctx, holder)
	require.NoError(t, err)

	prewrite, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, keys...))
	require.NoError(t, err)
	require.NotNil(t, prewrite.RegionError.GetRaftEntryTooLarge())
	check, err := f.KvCheckSecondaryLocks(f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{Context: f.context, StartVersion: holder.StartVersion, Keys: keys})
	require.NoError(t, err)
	require.NotNil(t, check.RegionError.GetRaftEntryTooLarge())
}
