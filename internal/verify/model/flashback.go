package model

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

const partialPanicReason = "TiKV panics after an earlier step of the command"

// checkConfVersion is the extra check for setting or clearing a flashback mark.
func (e *execution) checkConfVersion() *failure {
	if len(e.regions) > 0 && e.context.GetRegionEpoch().GetConfVer() != e.region.Meta.GetRegionEpoch().GetConfVer() {
		return e.newEpochNotMatch()
	}
	return nil
}

// listChangedKeys returns the region's keys in the range whose newest Put or
// Del is above version. The first one carries the flashback's marker lock.
func (e *execution) listChangedKeys(start, end []byte, version uint64) []string {
	var keys []string
	for _, key := range e.listRegionKeys(string(start), string(end)) {
		if change, _ := e.keys[key].records.findChange(); change.commitTS > version {
			keys = append(keys, key)
		}
	}
	return keys
}

// newRestoringLock returns the write that brings key back to version.
func (e *execution) newRestoringLock(key string, version, startTS uint64) lock {
	l := lock{kind: kvrpcpb.Op_Del, primary: encodeKey(key), startTS: startTS, txnSize: 1}
	if put, exists := e.keys[key].records.sliceAt(version).findValue(); exists {
		l.kind, l.value = kvrpcpb.Op_Put, put.value
	}
	return l
}

func (e *execution) prepareFlashback(request *kvrpcpb.PrepareFlashbackToVersionRequest, _ *kvrpcpb.PrepareFlashbackToVersionResponse) *failure {
	if err := e.checkRegion(access{ignoresFlashback: true, skipsSnapshot: true}); err != nil {
		return err
	}
	if err := e.checkConfVersion(); err != nil {
		return err
	}
	// The mark stays even if the rest fails.
	e.flashbackMarks[e.region.Meta.GetId()] = request.StartTs
	if changed := e.listChangedKeys(request.StartKey, request.EndKey, request.Version); len(changed) > 0 && e.hasInMemoryLock(changed[0]) {
		e.result.Unspecified = "the marker lock of a flashback races with the removal of an in-memory lock"
	}
	for _, key := range e.listRegionKeys("", "") {
		state := e.keys[key]
		state.locks = e.getStoredLocks(key)
		e.storeKey(key, state)
	}
	if err := e.region.checkSeek(encodeKey(string(request.StartKey))); err != nil {
		return err
	}
	if err := e.rollBackRange(request); err != nil {
		return err
	}
	if changed := e.listChangedKeys(request.StartKey, request.EndKey, request.Version); len(changed) > 0 {
		if key := changed[0]; e.getPending(key).locks.isEmpty() {
			clear(e.writtenKeys) // The marker has a Raft entry of its own.
			marker := e.newRestoringLock(key, request.Version, request.StartTs)
			e.putLongValue(key, marker, false)
			e.putLocks(key, newExclusiveSet(marker))
		}
	}
	// A flashback wakes no waiter, and tells none about its marker lock.
	if e.releases = nil; len(e.waiters) > 0 {
		e.result.Unspecified = "a flashback starts while requests wait for locks"
	}
	return e.applyInSteps()
}

func (e *execution) rollBackRange(request *kvrpcpb.PrepareFlashbackToVersionRequest) *failure {
	for _, key := range e.listRegionKeys(string(request.StartKey), string(request.EndKey)) {
		locks := e.keys[key].locks
		if len(locks.members) > maxStepLockCount+1 {
			e.result.Unspecified = "a flashback drops the members of a shared lock that exceed one step, without a rollback"
		}
		for _, l := range locks.members {
			if l.startTS == request.StartTs {
				if l.primary != encodeKey(key) {
					e.result.Unspecified = "a flashback shares its start_ts with a transaction"
				}
			} else if err := e.rollBackLock(key, e.getPending(key).locks, l, true); err != nil {
				e.result.Unspecified = partialPanicReason
				return err
			}
		}
	}
	return nil
}

func (e *execution) flashback(request *kvrpcpb.FlashbackToVersionRequest, _ *kvrpcpb.FlashbackToVersionResponse) *failure {
	if err := e.checkRegion(access{ignoresFlashback: true}); err != nil {
		return err
	}
	if request.CommitTs <= request.StartTs {
		return newInvalidTxnTSO(request.StartTs, request.CommitTs)
	}
	if err := e.region.checkSeek(encodeKey(string(request.StartKey))); err != nil {
		return err
	}
	if changed := e.listChangedKeys(request.StartKey, request.EndKey, request.Version); len(changed) > 0 {
		if err := e.restoreKeys(changed, request); err != nil {
			return err
		}
	}
	if err := e.checkConfVersion(); err != nil {
		return err
	}
	delete(e.flashbackMarks, e.region.Meta.GetId())
	return nil
}

func (e *execution) restoreKeys(changed []string, request *kvrpcpb.FlashbackToVersionRequest) *failure {
	first := e.keys[changed[0]]
	atCommit := first.records.sliceAt(request.CommitTs)
	if first.locks.isEmpty() && len(atCommit) > 0 && atCommit[0].commitTS == request.CommitTs && atCommit[0].startTS == request.StartTs {
		return nil // The marker is committed last, so this is a repeat.
	}
	marker, isLocked := first.locks.getExclusive()
	notPrepared := &failure{regionError: &errorpb.Error{
		FlashbackNotPrepared: &errorpb.FlashbackNotPrepared{RegionId: e.region.Meta.GetId()},
	}}
	if !isLocked || marker.startTS != request.StartTs {
		return notPrepared
	}
	for index, key := range changed {
		change, _ := e.keys[key].records.findChange()
		switch {
		case change.commitTS > request.CommitTs || marker.isPessimistic():
			e.result.Unspecified = partialPanicReason
			return newPanic("a flashback commits beneath an existing version, or commits a pessimistic lock")
		case index == 0:
			e.putCommit(key, marker, request.CommitTs)
			e.putLocks(key, lockSet{})
		case change.commitTS < request.CommitTs:
			restoring := e.newRestoringLock(key, request.Version, request.StartTs)
			e.putLongValue(key, restoring, false)
			e.putCommit(key, restoring, request.CommitTs)
		}
	}
	// Only the write itself is checked against the region's mark.
	if !e.IsInFlashback(e.region.Meta.GetId()) {
		notPrepared.regionError.Message = fmt.Sprintf("region %d not prepared the flashback", e.region.Meta.GetId())
		return notPrepared
	}
	return e.applyInSteps()
}
