package model

import (
	"reflect"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A region-wide ResolveLock runs in atomic steps, which end at these bounds.
const (
	maxStepLockCount = 256
	maxStepBytes     = 32 << 10
)

const sharedOrderReason = "the result depends on the hash order of a shared lock's members"

func (e *execution) resolveLock(request *kvrpcpb.ResolveLockRequest, _ *kvrpcpb.ResolveLockResponse) *failure {
	if len(request.Keys) > 0 && request.StartVersion == 0 {
		return newPanic("ResolveLock has keys but no start_version")
	}
	if err := e.checkRegion(access{}); err != nil {
		return err
	}
	if len(request.Keys) > 0 {
		return e.finishKeys(request.Keys, request.StartVersion, request.CommitVersion)
	}
	commitTimestamps := map[uint64]uint64{request.StartVersion: request.CommitVersion}
	if request.StartVersion == 0 {
		clear(commitTimestamps)
		for _, info := range request.TxnInfos {
			commitTimestamps[info.Txn] = info.Status
		}
	}
	if !slices.ContainsFunc(e.listRegionKeys("", ""), func(key string) bool { return len(e.keys[key].locks.members) > 1 }) {
		return e.resolveRegion(commitTimestamps, false)
	}
	// Two members that interact show it in one of the two opposite orders.
	reversed := e.Clone().newExecution(e.call)
	reversed.region = e.region
	reversedErr, err := reversed.resolveRegion(commitTimestamps, true), e.resolveRegion(commitTimestamps, false)
	if !reflect.DeepEqual(err, reversedErr) || !e.HasEqualData(reversed.Model) || !reflect.DeepEqual(e.result, reversed.result) {
		e.result.Unspecified = sharedOrderReason
	}
	return err
}

type keyedLock struct {
	key     string
	startTS uint64
}

// listStepLocks returns the first maxStepLockCount stored locks of the listed transactions.
func (e *execution) listStepLocks(start string, commitTimestamps map[uint64]uint64, reversesMembers bool) []keyedLock {
	var locks []keyedLock
	for _, key := range e.listRegionKeys(start, "") {
		firstIndex := len(locks)
		for _, l := range e.getStoredLocks(key).members {
			if _, isListed := commitTimestamps[l.startTS]; isListed && len(locks) < maxStepLockCount {
				locks = append(locks, keyedLock{key, l.startTS})
			}
		}
		if reversesMembers {
			slices.Reverse(locks[firstIndex:])
		}
	}
	return locks
}

// resolveRegion keeps the steps before a failed one.
func (e *execution) resolveRegion(commitTimestamps map[uint64]uint64, reversesMembers bool) *failure {
	for start, stepCount := "", 0; ; stepCount++ {
		locks := e.listStepLocks(start, commitTimestamps, reversesMembers)
		count, err := e.resolveStep(locks, commitTimestamps)
		if err != nil && err.panicReason != "" && stepCount > 0 {
			e.result.Unspecified = partialPanicReason
		}
		if err != nil || (count == len(locks) && count < maxStepLockCount) {
			return err
		}
		start = locks[count-1].key
	}
}

// resolveStep returns how many of the locks fitted into maxStepBytes.
func (e *execution) resolveStep(locks []keyedLock, commitTimestamps map[uint64]uint64) (count int, err *failure) {
	for ; count < len(locks) && e.stepBytes < maxStepBytes; count++ {
		l, commitTS := locks[count], commitTimestamps[locks[count].startTS]
		if commitTS != 0 && commitTS <= l.startTS {
			return 0, newInvalidTxnTSO(l.startTS, commitTS)
		}
		if err := e.finishKey(l.key, l.startTS, commitTS); err != nil {
			return 0, err
		}
	}
	if count < len(locks) && locks[count].key == locks[count-1].key {
		e.result.Unspecified = sharedOrderReason
	}
	if err := e.apply(); err != nil {
		e.result.Unspecified = "TiKV rewrites a shared lock for each member, and so can never resolve a large one"
		return 0, err
	}
	for _, l := range locks[:count] {
		if commitTimestamps[l.startTS] != 0 {
			e.cacheStatus(l.startTS, true)
		}
	}
	return count, nil
}
