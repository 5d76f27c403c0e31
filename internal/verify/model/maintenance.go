package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func (e *execution) deleteRange(request *kvrpcpb.DeleteRangeRequest, _ *kvrpcpb.DeleteRangeResponse) *failure {
	if err := e.checkAPIVersion(); err != nil {
		return err
	}
	if err := e.checkRegion(access{skipsSnapshot: true}); err != nil {
		return err
	}
	start, end := string(request.StartKey), string(request.EndKey)
	if err := e.region.checkDeletion(encodeKey(start), encodeKey(end)); err != nil || request.NotifyOnly {
		return err
	}
	e.destroyKeys(start, end)
	return nil
}

// unsafeDestroyRange stands for the request's delivery to every store.
func (e *execution) unsafeDestroyRange(request *kvrpcpb.UnsafeDestroyRangeRequest, _ *kvrpcpb.UnsafeDestroyRangeResponse) *failure {
	if len(request.StartKey) == 0 || len(request.EndKey) == 0 {
		return newPanic("UnsafeDestroyRange has an empty bound")
	}
	if string(request.StartKey) > string(request.EndKey) {
		e.result.Unspecified = "UnsafeDestroyRange has an inverted range"
	}
	e.destroyKeys(string(request.StartKey), string(request.EndKey))
	return nil
}

// destroyKeys removes stored locks and records, and wakes no waiter.
func (e *execution) destroyKeys(start, end string) {
	for _, key := range e.listKeys(start, end) {
		remaining := keyState{}
		if e.hasInMemoryLock(key) {
			remaining.locks = e.keys[key].locks
			remaining.locks.stored = &lockSet{}
		}
		e.storeKey(key, remaining)
	}
}

func (e *execution) mvccGetByKey(request *kvrpcpb.MvccGetByKeyRequest, response *kvrpcpb.MvccGetByKeyResponse) *failure {
	if err := e.checkRegion(access{isRead: true}); err != nil {
		return err
	}
	_, err := e.load(string(request.Key))
	response.Info = e.getInspectedState(string(request.Key)).toMvccInfo()
	return err
}

func (e *execution) mvccGetByStartTS(request *kvrpcpb.MvccGetByStartTsRequest, response *kvrpcpb.MvccGetByStartTsResponse) *failure {
	if err := e.checkRegion(access{isRead: true}); err != nil {
		return err
	}
	response.Info = &kvrpcpb.MvccInfo{}
	for _, key := range e.listRegionKeys("", "") {
		state := e.getInspectedState(key)
		if index := slices.IndexFunc(state.records, func(r record) bool { return r.startTS == request.StartTs }); index >= 0 {
			// TiKV's iterator only moves forward, so it omits the records above the one that it found.
			state.records = state.records[index:]
			response.Key, response.Info = []byte(key), state.toMvccInfo()
			break
		}
	}
	return nil
}

// getInspectedState hides the leader's in-memory locks from a follower.
func (e *execution) getInspectedState(key string) keyState {
	state := e.keys[key]
	if e.region.Leader.GetStoreId() != e.call.StoreID {
		state.locks = e.getStoredLocks(key)
	}
	return state
}

// ListLockViews returns each lock that MvccGetByKey may show for key: TiKV
// picks any member of a shared set, and the model picks the oldest.
func (m *Model) ListLockViews(key []byte) []*kvrpcpb.MvccLock {
	var views []*kvrpcpb.MvccLock
	for _, member := range m.keys[string(key)].locks.members {
		views = append(views, keyState{locks: newExclusiveSet(member)}.toMvccInfo().Lock)
	}
	return views
}

// IsValueLeaked reports whether no lock or record of key refers to the long value of startTS.
func (m *Model) IsValueLeaked(key []byte, startTS uint64) bool {
	state := m.keys[string(key)]
	own, _ := state.locks.findMember(startTS)
	return len(own.value) <= maxShortValueBytes &&
		!slices.ContainsFunc(state.records, func(r record) bool { return r.startTS == startTS && len(r.value) > maxShortValueBytes })
}

func (s keyState) toMvccInfo() *kvrpcpb.MvccInfo {
	info := &kvrpcpb.MvccInfo{}
	getShortValue := func(value string) []byte {
		return []byte(value[:countIf(len(value) <= maxShortValueBytes, len(value))])
	}
	if !s.locks.isEmpty() {
		l := s.locks.members[0]
		info.Lock = &kvrpcpb.MvccLock{
			Type: l.kind, StartTs: l.startTS, Primary: []byte(l.primary), ShortValue: getShortValue(l.value),
			LastChangeTs: l.lastChange.commitTS, VersionsToLastChange: l.lastChange.versionCount,
		}
	}
	for _, r := range s.records {
		write := &kvrpcpb.MvccWrite{Type: r.kind, StartTs: r.startTS, CommitTs: r.commitTS, ShortValue: getShortValue(r.value)}
		if r.isProtected {
			write.ShortValue = []byte("p")
		}
		info.Writes = append(info.Writes, write)
	}
	for _, v := range s.longValues {
		info.Values = append(info.Values, &kvrpcpb.MvccValue{StartTs: v.startTS, Value: []byte(v.value)})
	}
	return info
}
